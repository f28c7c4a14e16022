// A JSON parser that, unlike JSON.parse, refuses repeated keys and keeps numbers exact.
import { checkRule, HopgateError, quoteText } from "./errors.js";
import { decodeText } from "./wire.js";

/** A number as it was written. */
export class JsonNumber {
  constructor(readonly text: string) {}
}

export type JsonValue = null | boolean | string | JsonNumber | JsonValue[] | Map<string, JsonValue>;

const MAX_DEPTH = 8;
const MAX_VALUE_COUNT = 2 ** 18;
const NUMBER = /-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?/y;
const WHITESPACE = /[ \t\r\n]*/y;
const LITERALS = [true, false, null];
const UNPAIRED_SURROGATE = /\p{Surrogate}/gu;

/** Reports whether `text` has a UTF-8 encoding. */
export function isWellFormed(text: string): boolean {
  return text.search(UNPAIRED_SURROGATE) < 0;
}

class Parser {
  #offset = 0;
  #valueCount = 0;

  constructor(
    private readonly text: string,
    private readonly refusesSurrogates: boolean,
  ) {}

  #newError(problem: string): HopgateError {
    let line = 1;
    for (let index = 0; index < this.#offset; index++) if (this.text[index] === "\n") line++;
    return new HopgateError("malformed", `JSON line ${line}: ${problem}`);
  }

  #match(pattern: RegExp): string {
    pattern.lastIndex = this.#offset;
    const token = pattern.exec(this.text)?.[0] ?? "";
    this.#offset += token.length;
    return token;
  }

  #accept(token: string): boolean {
    this.#match(WHITESPACE);
    const found = this.text.startsWith(token, this.#offset);
    if (found) this.#offset += token.length;
    return found;
  }

  #expect(token: string): void {
    if (!this.#accept(token)) throw this.#newError(`expected ${token}`);
  }

  /** Parses a string whose opening quote has been consumed. */
  #parseString(): string {
    const start = this.#offset - 1;
    while (this.#offset < this.text.length && this.text[this.#offset] !== '"') this.#offset += this.text[this.#offset] === "\\" ? 2 : 1;
    let value: string;
    try {
      value = JSON.parse(this.text.slice(start, ++this.#offset)) as string;
    } catch {
      throw this.#newError("string is invalid");
    }
    if (this.refusesSurrogates && !isWellFormed(value)) throw this.#newError("string has a surrogate without its pair");
    return value.replace(UNPAIRED_SURROGATE, "\uFFFD");
  }

  #parseElements(closer: string, parseElement: () => void): void {
    if (this.#accept(closer)) return;
    do parseElement();
    while (this.#accept(","));
    this.#expect(closer);
  }

  #parseValue(depth: number): JsonValue {
    if (depth > MAX_DEPTH || ++this.#valueCount > MAX_VALUE_COUNT) throw this.#newError("document is nested too deeply or has too many values");
    if (this.#accept('"')) return this.#parseString();
    if (this.#accept("[")) {
      const list: JsonValue[] = [];
      this.#parseElements("]", () => list.push(this.#parseValue(depth + 1)));
      return list;
    }
    if (this.#accept("{")) {
      const object = new Map<string, JsonValue>();
      this.#parseElements("}", () => {
        this.#expect('"');
        const key = this.#parseString();
        if (object.has(key)) throw this.#newError(`key ${quoteText(key)} is repeated`);
        this.#expect(":");
        object.set(key, this.#parseValue(depth + 1));
      });
      return object;
    }
    const number = this.#match(NUMBER);
    const value = number ? new JsonNumber(number) : LITERALS.find((literal) => this.#accept(String(literal)));
    if (value === undefined) throw this.#newError("expected a value");
    return value;
  }

  parseDocument(): JsonValue {
    const value = this.#parseValue(1);
    this.#match(WHITESPACE);
    checkRule(this.#offset === this.text.length, "malformed", "JSON has text after its value");
    return value;
  }
}

/** Returns `input` without a leading UTF-8 byte-order mark. */
export function removeByteOrderMark(input: Uint8Array): Uint8Array {
  return input[0] === 0xef && input[1] === 0xbb && input[2] === 0xbf ? input.subarray(3) : input;
}

/** Parses one JSON document. Without `refusesSurrogates`, an escaped surrogate without its pair stands for U+FFFD. */
export function parseJson(input: Uint8Array, { refusesSurrogates = false } = {}): JsonValue {
  return new Parser(decodeText(input), refusesSurrogates).parseDocument();
}
