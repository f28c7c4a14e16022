// Idempotency keys of the form hk1.INCARNATION.EXPIRY.RANDOM: the specification's section 12.
import { randomBytes } from "node:crypto";
import { base32 } from "@scure/base";
import { checkRule, quoteText } from "../verifier/errors.js";
import { MAX_INCARNATION } from "../verifier/records.js";

const PREFIX = "hk1.";
const PATTERN = /^hk1\.([0-9]{1,3})\.([1-9][0-9]{11,14})\.[0-9A-Za-z]{26}$/;
/** The time from a key's generation to its expiry. A ledger remembers a producer for as long after its last `valid_until`. */
export const KEY_LIFETIME_MS = 24 * 3_600_000;

export interface GeneratedKey {
  incarnation: number;
  expiryMs: number;
}

export function generateKey(incarnation: number, ledgerTimeMs: number): string {
  return `${PREFIX}${incarnation}.${ledgerTimeMs + KEY_LIFETIME_MS}.${base32.encode(randomBytes(20)).slice(0, 26)}`;
}

/** Returns undefined for a free-text key. */
export function parseGeneratedKey(key: string): GeneratedKey | undefined {
  if (!key.startsWith(PREFIX)) return undefined;
  const [, incarnation, expiryMs] = PATTERN.exec(key) ?? [];
  checkRule(
    Number(incarnation) <= MAX_INCARNATION,
    "invalid_argument",
    `idempotencyKey ${quoteText(key)} starts with "${PREFIX}", but is not a complete generated key`,
  );
  return { incarnation: Number(incarnation), expiryMs: Number(expiryMs) };
}

/**
 * Returns the nearest time with which the transaction ends no later than `key`, and the ledger's record of it ends later.
 * A repeat therefore finds that record or has expired.
 */
export function clampValidUntil({ expiryMs }: GeneratedKey, validUntilMs: number): number {
  return Math.min(Math.max(validUntilMs, expiryMs - KEY_LIFETIME_MS + 1), expiryMs);
}
