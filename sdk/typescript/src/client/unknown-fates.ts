// What a client remembers of its writes with an unknown fate.
import { HopgateError } from "../verifier/errors.js";
import { UnknownFateError } from "./failover.js";
import { ChannelGaps } from "./ordering.js";
import { PRODUCER_RETENTION_MS, type Resubmission, unwrapUnknownFate } from "./resend.js";
import type { Message } from "./transaction.js";

/** After these refusals of a resubmission, no transmission of it can be applied any more, and the ledger has no result of one. */
const FINAL_CODES = ["transaction_expired", "rolled_back", "idempotency_conflict", "pruned"];

interface AbandonedTransaction {
  channels: Set<string>;
  idempotencyKey: string | undefined;
  expiresAt: number;
  resubmit: Resubmission;
  /** Whether the client has reconciled its channels since it abandoned the transaction. */
  isReconciled?: boolean;
  /** Whether the ledger has since reported that the client is unreconciled. A refusal of the resend then only hides `rolled_back`. */
  isRolledBack?: boolean;
  /** The resubmission in progress. */
  running?: Promise<HopgateError | undefined>;
}

function createBlockedError(code: HopgateError["code"], detail: string): HopgateError {
  return new HopgateError(code, `not sent, because an earlier message of its ordered channel has an unknown fate (${detail})`);
}

/** Names an ordered channel on its source. */
export type Channel = Pick<Message, "destination" | "application" | "channel">;

export function encodeChannel({ destination, application = "inbox", channel = "" }: Channel): string {
  return JSON.stringify([destination, application, channel]);
}

/** Identifies the ordered channels of `messages` on their source. */
export function listOrderedChannels(messages: readonly Message[]): Set<string> {
  return new Set(messages.filter(({ ordered }) => ordered).map(encodeChannel));
}

/** The unknown fates of one ledger. */
export class UnknownFates {
  /** Their ordered channels are in the state `recovering`. A delayed transmission stays valid, so a later message could overtake it. */
  readonly #transactions = new Set<AbandonedTransaction>();
  readonly #gaps = new ChannelGaps();

  /** After `timeoutMs`, a write waits for no further resend of a transaction. */
  constructor(private readonly timeoutMs: number) {}

  /** Runs `submit`, which submits a new transaction of `channels`, once the ledger has applied or excluded their earlier ones. */
  async submitInOrder<T>(
    channels: Set<string>,
    idempotencyKey: string | undefined,
    submit: () => Promise<T>,
    getResubmission: () => Resubmission,
  ): Promise<T> {
    try {
      await this.#awaitChannels(channels);
      for (const channel of channels) this.#gaps.admitWrite(channel, idempotencyKey);
      const result = await submit();
      // The caller gets the results that the ledger stores for the key.
      if (idempotencyKey !== undefined) for (const channel of channels) this.#gaps.recordKeyedAnswer(channel, idempotencyKey);
      return result;
    } catch (error) {
      if (error instanceof UnknownFateError && channels.size > 0) {
        this.#transactions.add({ channels, idempotencyKey, expiresAt: Date.now() + PRODUCER_RETENTION_MS, resubmit: getResubmission() });
      }
      throw error;
    }
  }

  /** Returns the error for messages of `channels` whose fate no recovery can find out because of `cause`, and gives each channel a gap. */
  abandonMessages(channels: Iterable<string>, idempotencyKey: string | undefined, cause: HopgateError): UnknownFateError {
    for (const channel of channels) this.#gaps.addGap(channel, cause, idempotencyKey);
    return new UnknownFateError(cause);
  }

  /** Resolves once the ledger has applied or excluded every abandoned transaction. */
  async awaitAllChannels(): Promise<void> {
    await this.#awaitChannels(new Set([...this.#transactions].flatMap(({ channels }) => [...channels])));
  }

  /** Makes the current resends end at their next refusal, if `fetchIsUnreconciled` resolves to true. Returns its result. */
  async markRolledBack(fetchIsUnreconciled: () => Promise<boolean>): Promise<boolean> {
    const transactions = [...this.#transactions]; // A later one may follow another process's reconciliation.
    if (!(await fetchIsUnreconciled())) return false;
    for (const abandoned of transactions) abandoned.isRolledBack = true;
    return true;
  }

  async #awaitChannels(channels: Set<string>): Promise<void> {
    const deadline = performance.now() + this.timeoutMs;
    for (const abandoned of [...this.#transactions]) {
      if (Date.now() > abandoned.expiresAt && !abandoned.running && this.#transactions.delete(abandoned)) {
        this.#addGaps(abandoned, abandoned.channels, new HopgateError("transaction_expired", "the ledger may have pruned its producer"));
      }
      if (this.#isBlocking(abandoned, channels)) await this.#awaitTransaction(abandoned, channels, deadline);
    }
  }

  /** Records that the caller has accounted for the ordered messages that a restore has lost. */
  reconcileChannels(): void {
    for (const abandoned of this.#transactions) abandoned.isReconciled = true;
    this.#gaps.reconcile();
  }

  /** Records that the caller has checked the gaps of `channel`, a result of `encodeChannel`. */
  resumeChannel(channel: string): void {
    this.#gaps.resume(channel);
  }

  #addGaps({ idempotencyKey, isReconciled }: AbandonedTransaction, channels: Iterable<string>, cause: HopgateError): void {
    if (isReconciled && cause.code === "rolled_back") return;
    for (const channel of channels) this.#gaps.addGap(channel, cause, idempotencyKey);
  }

  #isBlocking(abandoned: AbandonedTransaction, channels: Set<string>): boolean {
    return this.#transactions.has(abandoned) && [...channels].some((channel) => abandoned.channels.has(channel));
  }

  /** Resubmits `abandoned` until it has no message of `channels`, or throws. */
  async #awaitTransaction(abandoned: AbandonedTransaction, channels: Set<string>, deadline: number): Promise<void> {
    // The refusal of a resubmission that started before this write may be outdated.
    for (let isCurrent = !abandoned.running; ; isCurrent = true) {
      const refusal = await (abandoned.running ??= this.#resubmitTransaction(abandoned)).catch((error: unknown) => {
        if (this.#isBlocking(abandoned, channels)) throw error;
      });
      if (!this.#isBlocking(abandoned, channels)) return;
      if (refusal && isCurrent) throw createBlockedError(refusal.code, refusal.detail);
      if (performance.now() > deadline) throw createBlockedError("unavailable", "its resend has not finished within requestTimeoutMs");
    }
  }

  /** Resolves to the refusal that keeps the resend from continuing, if there is one. */
  async #resubmitTransaction(abandoned: AbandonedTransaction): Promise<HopgateError | undefined> {
    try {
      const { channels, refusal, gaps } = await abandoned.resubmit();
      [abandoned.channels, abandoned.expiresAt] = [channels, Date.now() + PRODUCER_RETENTION_MS];
      for (const [channel, cause] of gaps) this.#addGaps(abandoned, [channel], cause);
      if (refusal && abandoned.isRolledBack) this.#addGaps(abandoned, channels, new HopgateError("rolled_back", "its source was restored"));
      else if (channels.size > 0) return refusal;
    } catch (error) {
      const cause = unwrapUnknownFate(error);
      if (!(cause instanceof HopgateError)) throw cause;
      if (!FINAL_CODES.includes(cause.code)) throw createBlockedError(cause.code, cause.detail);
      this.#addGaps(abandoned, abandoned.channels, cause);
    } finally {
      abandoned.running = undefined;
    }
    this.#transactions.delete(abandoned);
    return undefined;
  }
}
