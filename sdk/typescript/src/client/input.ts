// Checks of the values that a JavaScript caller can pass despite their declared types.
import { checkRule, quoteText } from "../verifier/errors.js";
import { isWellFormed } from "../verifier/json.js";
import { MAX_UINT } from "../verifier/wire.js";

/** Refuses a key of `value` that would be ignored. `name` describes `value`. */
export function checkKeys<T extends object>(name: string, value: T, knownKeys: readonly (keyof T & string)[]): void {
  checkRule(typeof (value as unknown) === "object", "invalid_argument", `${name} must be an object`);
  for (const [key, element] of Object.entries(value)) {
    const isKnown = element === undefined || (knownKeys as readonly string[]).includes(key);
    checkRule(isKnown, "invalid_argument", `unknown key ${quoteText(key)} in ${name}, expected ${knownKeys.join(", ")}`);
  }
}

/** Refuses a value of `fields` that is neither undefined nor well-formed text. */
export function checkTexts(fields: Record<string, unknown>): void {
  for (const [field, text = ""] of Object.entries(fields)) {
    checkRule(typeof text === "string" && isWellFormed(text), "invalid_argument", `${field} must be well-formed text`);
  }
}

/** Copies the byte arrays, arrays and plain objects in `value`, down to `maxDepth` levels. The default covers a batch's policies. */
export function copyInput<T>(value: T, maxDepth = 4): T {
  if (maxDepth === 0 || typeof value !== "object" || value === null) return value;
  if (value instanceof Uint8Array) return new Uint8Array(value) as T;
  if (Array.isArray(value)) return value.map((element: unknown) => copyInput(element, maxDepth - 1)) as T;
  if (Object.getPrototypeOf(value) !== Object.prototype) return value;
  return Object.fromEntries(Object.entries(value).map(([key, element]) => [key, copyInput(element, maxDepth - 1)])) as T;
}

export function convertToBytes(field: string, data: Uint8Array | string): Uint8Array {
  if (data instanceof Uint8Array) return data;
  checkRule(typeof data === "string", "invalid_argument", `${field} must be a string or a Uint8Array`);
  checkRule(isWellFormed(data), "invalid_argument", `${field} has a surrogate without its pair, and so no UTF-8 encoding`);
  return Buffer.from(data);
}

/** Also accepts a safe integer and decimal text. */
export function convertCursor(cursor: unknown): bigint {
  const text = String(cursor);
  const isInteger = /^\d+$/.test(text) && (typeof cursor === "bigint" || typeof cursor === "string" || Number.isSafeInteger(cursor));
  checkRule(isInteger && BigInt(text) <= MAX_UINT, "invalid_argument", `cursor is ${quoteText(text)}, expected an integer from 0 to 2^64 - 1`);
  return BigInt(text);
}
