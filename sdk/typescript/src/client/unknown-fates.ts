// What a client remembers of its writes with an unknown fate.
import { HopgateError } from "../verifier/errors.js";
import { UnknownFateError } from "./failover.js";
import { ResendRefusedError } from "./resend.js";
import { type Message, VALIDITY_MS } from "./transaction.js";

/** After these refusals of a resubmission, no earlier transmission of it can be applied. */
const EXCLUDING_CODES = ["transaction_expired", "idempotency_conflict", "pruned", "rolled_back"];
/** The validity of a transaction, and as much again for a ledger whose clock is behind. */
const TRANSACTION_RETENTION_MS = 2 * VALIDITY_MS;
const MAX_KEY_COUNT = 2 ** 16;

interface AbandonedTransaction {
  channels: Set<string>;
  expiresAt: number;
  resubmit: () => Promise<unknown>;
  /** The resubmission in progress. */
  running?: Promise<void>;
}

/** Identifies the ordered channels of `messages` on their source. */
export function listOrderedChannels(messages: readonly Message[]): Set<string> {
  const orderedMessages = messages.filter(({ ordered }) => ordered);
  return new Set(orderedMessages.map(({ destination, application = "inbox", channel = "" }) => JSON.stringify([destination, application, channel])));
}

/** The unknown fates of one ledger. */
export class UnknownFates {
  /** The transactions with ordered messages. A delayed transmission stays valid, so a later message could overtake it. */
  readonly #transactions = new Set<AbandonedTransaction>();
  readonly #idempotencyKeys = new Set<string>();

  /** Runs `submit`, which submits a new transaction of `channels`, once the ledger has applied or excluded their earlier ones. */
  async submitInOrder<T>(
    channels: Set<string>,
    idempotencyKey: string | undefined,
    submit: () => Promise<T>,
    getResubmission: () => () => Promise<unknown> = () => submit,
  ): Promise<T> {
    try {
      for (const abandoned of [...this.#transactions]) {
        if (Date.now() > abandoned.expiresAt) this.#transactions.delete(abandoned);
        const sharesChannel = () => [...channels].some((channel) => abandoned.channels.has(channel));
        if (this.#transactions.has(abandoned) && sharesChannel()) {
          await (abandoned.running ??= this.#resubmitTransaction(abandoned)).catch((error: unknown) => {
            if (sharesChannel()) throw error;
          });
        }
      }
      const result = await submit();
      if (idempotencyKey !== undefined) this.#idempotencyKeys.delete(idempotencyKey);
      return result;
    } catch (error) {
      if (error instanceof UnknownFateError) {
        if (channels.size > 0) this.#transactions.add({ channels, expiresAt: Date.now() + TRANSACTION_RETENTION_MS, resubmit: getResubmission() });
        if (idempotencyKey !== undefined) this.#addKey(idempotencyKey);
        throw error;
      }
      // Only the response that the ledger stores for a key says whether an earlier try was saved.
      const isRepeat = idempotencyKey !== undefined && this.#idempotencyKeys.has(idempotencyKey);
      throw isRepeat && error instanceof HopgateError && error.code !== "idempotency_conflict" ? new UnknownFateError(error) : error;
    }
  }

  #addKey(idempotencyKey: string): void {
    const [oldest] = this.#idempotencyKeys.add(idempotencyKey);
    if (oldest !== undefined && this.#idempotencyKeys.size > MAX_KEY_COUNT) this.#idempotencyKeys.delete(oldest);
  }

  async #resubmitTransaction(abandoned: AbandonedTransaction): Promise<void> {
    try {
      await abandoned.resubmit();
    } catch (error) {
      if (error instanceof ResendRefusedError) [abandoned.channels, abandoned.expiresAt] = [error.channels, Date.now() + TRANSACTION_RETENTION_MS];
      const cause = error instanceof UnknownFateError ? error.cause : error;
      if (!(cause instanceof HopgateError)) throw cause;
      if (!EXCLUDING_CODES.includes(cause.code)) {
        throw new HopgateError(cause.code, `not sent, because an earlier message of its ordered channel has an unknown fate (${cause.detail})`);
      }
    } finally {
      abandoned.running = undefined;
    }
    this.#transactions.delete(abandoned);
  }
}
