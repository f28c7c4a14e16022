// The error of a write with an idempotency key speaks for that key, and not only for one try. It follows client/idempotency.go.
import { HopgateError } from "../verifier/errors.js";
import { isUnstoredRefusal, UnknownFateError } from "./failover.js";
import { ChannelGapError } from "./ordering.js";

/** The bound of each set of keys. */
const MAX_KEY_COUNT = 2 ** 16;
/** The refusals of a message that may not be the stored result of its key. */
const UNSTORED_CODES = ["rolled_back", "transaction_expired"];

/** A write had no effect, but an earlier one with its idempotency key may have been saved. Repeat it with the same key. */
export class EarlierWriteUnknownError extends HopgateError {
  constructor(override readonly cause: HopgateError) {
    super(cause.code, `${cause.detail} (fate unknown: an earlier write with its idempotency key, if there was one, may have been saved)`, cause.hop);
    this.retryAfterMs = cause.retryAfterMs;
  }
}

/** Reports whether `refusal`, the result of a message with its own key, is certain to be the stored result of that key. */
function isStoredRefusal(refusal: HopgateError): boolean {
  const { code, detail } = refusal;
  // Rules version 4 stores a send's own backlog_full without the prefix. Unlike one for the share of keys, it advises a retry.
  if (code === "rate_limited" || (code === "backlog_full" && !detail.includes(" retry "))) return detail.startsWith("stored for its key: ");
  return !isUnstoredRefusal(refusal) && !detail.startsWith("not run: ") && !UNSTORED_CODES.includes(code);
}

function addRecentKey(keys: Set<string>, key: string): void {
  const [oldest] = keys.add(key);
  if (oldest !== undefined && keys.size > MAX_KEY_COUNT) keys.delete(oldest);
}

/** What a client knows about the earlier writes of its idempotency keys. */
export class KeyFates {
  /** The generated keys that no write has used. */
  readonly #unusedKeys = new Set<string>();
  /** The keys whose last write has an unknown fate, each encoded with its ledger. */
  readonly #unknownKeys = new Set<string>();

  addGeneratedKey(key: string): void {
    addRecentKey(this.#unusedKeys, key);
  }

  /**
   * Runs `write`, a transaction for `ledger` with the key `transactionKey` or with `messageKeys` by operation. It replaces each error that
   * is not the ledger's result for its keys.
   */
  async runWrite<T>(
    ledger: string,
    transactionKey: string | undefined,
    messageKeys: (string | undefined)[],
    write: () => Promise<(T | HopgateError)[]>,
  ): Promise<(T | HopgateError)[]> {
    const keys = [transactionKey, ...messageKeys].filter((key) => key !== undefined);
    if (keys.length === 0) return write();
    const newKeys = new Set(keys.filter((key) => this.#unusedKeys.delete(key)));
    const encodeKey = (key: string) => `${ledger}/${key}`;
    const explainError = (error: HopgateError, errorKeys: string[]) => {
      if (error instanceof UnknownFateError) {
        for (const key of errorKeys) addRecentKey(this.#unknownKeys, encodeKey(key));
        return error;
      }
      if (error.code === "idempotency_conflict" && !(error instanceof ChannelGapError)) return error;
      if (errorKeys.some((key) => this.#unknownKeys.has(encodeKey(key)))) return new UnknownFateError(error);
      return errorKeys.every((key) => newKeys.has(key)) ? error : new EarlierWriteUnknownError(error);
    };
    const results = await write().catch((error: unknown) => {
      throw error instanceof HopgateError ? explainError(error, keys) : error;
    });
    if (transactionKey !== undefined) this.#unknownKeys.delete(encodeKey(transactionKey));
    return results.map((result, index) => {
      const key = messageKeys[index];
      if (key === undefined) return result;
      if (result instanceof HopgateError && (!isStoredRefusal(result) || ["unknown_fate", "idempotency_conflict"].includes(result.code))) {
        return explainError(result, [key]);
      }
      this.#unknownKeys.delete(encodeKey(key));
      return result;
    });
  }
}
