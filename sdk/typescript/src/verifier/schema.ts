// Combinators that turn parsed JSON into typed values. Every failure is `malformed`.
import { base64 } from "@scure/base";
import { checkRule, HopgateError, quoteText } from "./errors.js";
import { JsonNumber, type JsonValue } from "./json.js";
import { MAX_UINT } from "./wire.js";

/** Converts the value at `path`. An absent value is undefined, and converts to the type's zero. */
export type Schema<T> = (value: JsonValue | undefined, path: string) => T;
type Fields = Record<string, Schema<unknown>>;
type Converted<F extends Fields> = { [Key in keyof F]: ReturnType<F[Key]> };

const DECIMAL = /^(?:0|[1-9]\d{0,19})$/;

function checkType(condition: unknown, path: string, expected: string): asserts condition {
  checkRule(condition, "malformed", `${path} must be ${expected}`);
}

export const asText: Schema<string> = (value = "", path) => {
  checkType(typeof value === "string", path, "a string");
  return value;
};

export const asBoolean: Schema<boolean> = (value = false, path) => {
  checkType(typeof value === "boolean", path, "true or false");
  return value;
};

function parseUint(text: string, path: string, maximum: bigint | number): bigint {
  checkType(DECIMAL.test(text) && BigInt(text) <= maximum, path, `a decimal integer from 0 to ${maximum}`);
  return BigInt(text);
}

/** A JSON number below 2^64. */
export const asUint: Schema<bigint> = (value = new JsonNumber("0"), path) => {
  checkType(value instanceof JsonNumber, path, "a number");
  return parseUint(value.text, path, MAX_UINT);
};

/** A decimal string below 2^64. */
export const asCounter: Schema<bigint> = (value, path) => parseUint(asText(value, path), path, MAX_UINT);

export function asNumber(maximum = Number.MAX_SAFE_INTEGER): Schema<number> {
  return (value, path) => Number(parseUint(String(asUint(value, path)), path, maximum));
}

/** 64 hexadecimal digits in any case, converted to lower case. */
export const asHex: Schema<string> = (value = "0".repeat(64), path) => {
  checkType(typeof value === "string" && /^[0-9a-f]{64}$/i.test(value), path, "64 hexadecimal digits");
  return value.toLowerCase();
};

export const asLowerHex: Schema<string> = (value, path) => {
  checkType(asHex(value, path) === value, path, "in lower case");
  return value;
};

export const asBase64: Schema<Uint8Array> = (value, path) => {
  const text = asText(value, path);
  try {
    return base64.decode(text);
  } catch {
    throw new HopgateError("malformed", `${path} must be canonical base64`);
  }
};

export function asEnum<const T extends string>(names: readonly T[]): Schema<T> {
  return (value, path) => {
    const name = names.find((candidate) => candidate === value);
    checkType(name !== undefined, path, `one of ${names.join(", ")}`);
    return name;
  };
}

export function asList<T>(asElement: Schema<T>): Schema<T[]> {
  return (value = [], path) => {
    checkType(Array.isArray(value), path, "a list");
    return value.map((element, index) => asElement(element, `${path}[${index}]`));
  };
}

/** A list of two elements. */
export function asPair<T>(asElement: Schema<T>): Schema<T[]> {
  return (value, path) => {
    checkType(value === undefined || (Array.isArray(value) && value.length === 2), path, "a list of two elements");
    return [0, 1].map((index) => asElement(value?.[index], `${path}[${index}]`));
  };
}

/** An object with any keys. */
export function asMap<T>(asElement: Schema<T>): Schema<Map<string, T>> {
  return (value = new Map(), path) => {
    checkType(value instanceof Map, path, "an object");
    return new Map([...value].map(([key, element]) => [key, asElement(element, `${path}[${quoteText(key)}]`)]));
  };
}

/** An object whose absent keys have their zero values. */
export function asSparseObject<F extends Fields>(fields: F): Schema<Converted<F>> {
  return (value = new Map(), path) => {
    checkType(value instanceof Map, path, "an object");
    for (const key of value.keys()) checkRule(Object.hasOwn(fields, key), "malformed", `${path} has the unknown key ${quoteText(key)}`);
    return Object.fromEntries(Object.entries(fields).map(([key, asField]) => [key, asField(value.get(key), `${path}.${key}`)])) as Converted<F>;
  };
}

/** An object that has every key of `fields`, except possibly those in `optionalKeys`. */
export function asObject<F extends Fields>(fields: F, ...optionalKeys: (keyof F)[]): Schema<Converted<F>> {
  const convert = asSparseObject(fields);
  const requiredKeys = Object.keys(fields).filter((key) => !optionalKeys.includes(key));
  return (value, path) => {
    checkType(value instanceof Map, path, "an object");
    for (const key of requiredKeys) checkRule(value.has(key), "malformed", `${path}.${key} is missing`);
    return convert(value, path);
  };
}

/** Converts an absent value to undefined, and not to the type's zero. */
export function asOptional<T>(schema: Schema<T>): Schema<T | undefined> {
  return (value, path) => (value === undefined ? undefined : schema(value, path));
}

/** Treats `null` as an absent value. */
export function asNullable<T>(schema: Schema<T>): Schema<T> {
  return (value, path) => schema(value ?? undefined, path);
}
