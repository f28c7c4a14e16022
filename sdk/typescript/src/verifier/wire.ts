// The primitive types of the specification's section 2.
import { checkRule, HopgateError } from "./errors.js";

/** The largest `uint`. */
export const MAX_UINT = 2n ** 64n - 1n;
/** The bound of a `name` in bytes. */
export const MAX_NAME_SIZE = 64;

const textDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const textEncoder = new TextEncoder();

/** Decodes UTF-8 and keeps a byte-order mark. Invalid input is `malformed`. */
export function decodeText(bytes: Uint8Array): string {
  try {
    return textDecoder.decode(bytes);
  } catch {
    throw new HopgateError("malformed", "text is not valid UTF-8");
  }
}

/** Encodes text as UTF-8. */
export function encodeText(text: string): Uint8Array {
  return textEncoder.encode(text);
}

/** Reads values in their canonical encoding. Every failure is `malformed`. */
export class Reader {
  #offset = 0;

  constructor(private readonly input: Uint8Array) {}

  /** The number of unread bytes. */
  get remaining(): number {
    return this.input.length - this.#offset;
  }

  readByte(): number {
    const value = this.input[this.#offset++];
    checkRule(value !== undefined, "malformed", "input is truncated");
    return value;
  }

  readRaw(size: number): Uint8Array {
    checkRule(size <= this.remaining, "malformed", "input is truncated");
    return this.input.subarray(this.#offset, (this.#offset += size));
  }

  readUint(): bigint {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.readByte();
      value |= BigInt(byte & 0x7f) << shift;
      checkRule(shift < 64n && value <= MAX_UINT, "malformed", "integer exceeds 64 bits");
      checkRule(byte !== 0 || shift === 0n, "malformed", "integer is not minimally encoded");
      if (byte < 0x80) return value;
    }
  }

  readBounded(maximum: number): number {
    const value = this.readUint();
    checkRule(value <= maximum, "malformed", `value ${value} exceeds its bound ${maximum}`);
    return Number(value);
  }

  readBytes(maximum = this.remaining): Uint8Array {
    return this.readRaw(this.readBounded(maximum));
  }

  readList<T>(maximum: number, readElement: (reader: Reader) => T): T[] {
    return Array.from({ length: this.readBounded(maximum) }, () => readElement(this));
  }

  readName(): string {
    return decodeText(this.readBytes(MAX_NAME_SIZE));
  }

  /** Reads a byte that is a 1-based index into `names`. */
  readEnum<T>(names: readonly T[]): T {
    const value = this.readByte();
    const name = names[value - 1];
    checkRule(name !== undefined, "malformed", `tag ${value} is unknown, expected 1 to ${names.length}`);
    return name;
  }

  /** Reads a format version from 1 to `newest`. */
  readVersion(newest = 1): number {
    const version = this.readByte();
    checkRule(version >= 1 && version <= newest, "malformed", `format version is ${version}, expected 1 to ${newest}`);
    return version;
  }

  /** Returns the result of `read` with the bytes that it consumed. */
  readWithEncoding<T>(read: (reader: Reader) => T): [T, Uint8Array] {
    const start = this.#offset;
    return [read(this), this.input.subarray(start, this.#offset)];
  }
}

/** Decodes `input` with `read`, which must consume all of it. */
export function decodeExactly<T>(input: Uint8Array, read: (reader: Reader) => T): T {
  const reader = new Reader(input);
  const value = read(reader);
  checkRule(reader.remaining === 0, "malformed", `input has ${reader.remaining} trailing bytes`);
  return value;
}

/** Concatenates values in their canonical encoding. Integers must not be negative. */
export class Writer {
  #buffer = new Uint8Array(64);
  #size = 0;

  #reserve(size: number): void {
    if (this.#size + size <= this.#buffer.length) return;
    const grown = new Uint8Array(2 * this.#size + size);
    grown.set(this.#buffer);
    this.#buffer = grown;
  }

  writeByte(value: number): this {
    this.#reserve(1);
    this.#buffer[this.#size++] = value;
    return this;
  }

  writeRaw(bytes: Uint8Array): this {
    this.#reserve(bytes.length);
    this.#buffer.set(bytes, this.#size);
    this.#size += bytes.length;
    return this;
  }

  writeUint(value: number | bigint): this {
    let rest = BigInt(value);
    for (; rest >= 0x80n; rest >>= 7n) this.writeByte(Number(rest & 0x7fn) | 0x80);
    return this.writeByte(Number(rest));
  }

  writeBytes(bytes: Uint8Array): this {
    return this.writeUint(bytes.length).writeRaw(bytes);
  }

  writeText(text: string): this {
    return this.writeBytes(encodeText(text));
  }

  writeList<T>(elements: readonly T[], writeElement: (element: T) => unknown): this {
    this.writeUint(elements.length);
    for (const element of elements) writeElement(element);
    return this;
  }

  writeUints(values: readonly number[]): this {
    return this.writeList(values, (value) => this.writeUint(value));
  }

  /** Writes the 1-based index of `name` in `names`. */
  writeEnum<T>(names: readonly T[], name: T): this {
    return this.writeByte(names.indexOf(name) + 1);
  }

  finish(): Uint8Array {
    return this.#buffer.subarray(0, this.#size);
  }
}
