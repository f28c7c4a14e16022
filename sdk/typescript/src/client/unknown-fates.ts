// What a client remembers of its writes with an unknown fate.
import { HopgateError } from "../verifier/errors.js";
import { UnknownFateError } from "./failover.js";
import { PRODUCER_RETENTION_MS, type Resubmission, unwrapUnknownFate } from "./resend.js";
import type { Message } from "./transaction.js";

/** After these refusals of a resubmission, its sequence is used. */
const USED_SEQUENCE_CODES = ["idempotency_conflict", "pruned"];
/** After these, no transmission of it can be applied any more, and the ledger cannot tell whether one was. */
const UNDECIDABLE_CODES = ["transaction_expired", "rolled_back"];
const MAX_KEY_COUNT = 2 ** 16;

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

/** A message that its ordered channel may lack. */
interface Gap {
  cause: HopgateError;
  idempotencyKey: string | undefined;
}

/** A write had no effect, because its ordered channel may lack an earlier message. The client reports each gap once. */
export class ChannelGapError extends HopgateError {
  constructor({ code, detail }: HopgateError) {
    super(
      code,
      `not sent, because its ordered channel may lack an earlier message of unknown fate (${detail}); check that message before you send again`,
    );
  }
}

function createBlockedError(code: HopgateError["code"], detail: string): HopgateError {
  return new HopgateError(code, `not sent, because an earlier message of its ordered channel has an unknown fate (${detail})`);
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
  /** The gaps that no write has reported yet, by channel. */
  readonly #gaps = new Map<string, Gap[]>();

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
      this.#reportGaps(channels, idempotencyKey);
      const result = await submit();
      if (idempotencyKey !== undefined) this.#removeKey(idempotencyKey, channels);
      return result;
    } catch (error) {
      if (error instanceof UnknownFateError) {
        if (channels.size > 0)
          this.#transactions.add({ channels, idempotencyKey, expiresAt: Date.now() + PRODUCER_RETENTION_MS, resubmit: getResubmission() });
        if (idempotencyKey !== undefined) this.#addKey(idempotencyKey);
        throw error;
      }
      // Only the response that the ledger stores for a key says whether an earlier try was saved.
      const isRepeat = idempotencyKey !== undefined && this.#idempotencyKeys.has(idempotencyKey);
      throw isRepeat && error instanceof HopgateError && error.code !== "idempotency_conflict" ? new UnknownFateError(error) : error;
    }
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
        this.#addGaps(abandoned, new HopgateError("transaction_expired", "the ledger may have pruned its producer"));
      }
      if (this.#isBlocking(abandoned, channels)) await this.#awaitTransaction(abandoned, channels, deadline);
    }
  }

  /** Records that the caller has accounted for the ordered messages that a restore has lost. */
  reconcileChannels(): void {
    for (const abandoned of this.#transactions) abandoned.isReconciled = true;
    this.#removeGaps(this.#gaps.keys(), ({ cause }) => cause.code === "rolled_back");
  }

  #addGaps({ channels, idempotencyKey, isReconciled }: AbandonedTransaction, cause: HopgateError): void {
    if (isReconciled && cause.code === "rolled_back") return;
    this.#removeGaps(channels, (gap) => gap.idempotencyKey === idempotencyKey && gap.cause.code === cause.code);
    for (const channel of channels) this.#gaps.set(channel, [...(this.#gaps.get(channel) ?? []), { cause, idempotencyKey }]);
  }

  #removeGaps(channels: Iterable<string>, isResolved: (gap: Gap) => boolean): void {
    for (const channel of channels) {
      const remaining = this.#gaps.get(channel)?.filter((gap) => !isResolved(gap)) ?? [];
      if (remaining.length > 0) this.#gaps.set(channel, remaining);
      else this.#gaps.delete(channel);
    }
  }

  /** Removes the gaps of `channels`, and throws if there was one. A channel with a gap of `idempotencyKey` keeps its gaps and admits this repeat. */
  #reportGaps(channels: Set<string>, idempotencyKey: string | undefined): void {
    let cause: HopgateError | undefined;
    for (const channel of channels) {
      const gaps = this.#gaps.get(channel) ?? [];
      if (idempotencyKey !== undefined && gaps.some((gap) => gap.idempotencyKey === idempotencyKey)) continue;
      cause ??= gaps[0]?.cause;
      this.#gaps.delete(channel);
    }
    if (cause) throw new ChannelGapError(cause);
  }

  #addKey(idempotencyKey: string): void {
    const [oldest] = this.#idempotencyKeys.add(idempotencyKey);
    if (oldest !== undefined && this.#idempotencyKeys.size > MAX_KEY_COUNT) this.#idempotencyKeys.delete(oldest);
  }

  /** Records that the caller gets the results that the ledger stores for `idempotencyKey`. */
  #removeKey(idempotencyKey: string, channels: Set<string>): void {
    this.#idempotencyKeys.delete(idempotencyKey);
    this.#removeGaps(channels, (gap) => gap.idempotencyKey === idempotencyKey);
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
      const remaining = await abandoned.resubmit();
      if (remaining) {
        [abandoned.channels, abandoned.expiresAt] = [remaining.channels, Date.now() + PRODUCER_RETENTION_MS];
        let { refusal } = remaining;
        if (abandoned.isRolledBack && abandoned.idempotencyKey === undefined) refusal &&= new HopgateError("rolled_back", "its source was restored");
        if (!refusal || (refusal.code !== "rolled_back" && abandoned.idempotencyKey === undefined)) return refusal;
        this.#addGaps(abandoned, refusal);
      }
    } catch (error) {
      const cause = unwrapUnknownFate(error);
      if (!(cause instanceof HopgateError)) throw cause;
      if (UNDECIDABLE_CODES.includes(cause.code)) this.#addGaps(abandoned, cause);
      else if (!USED_SEQUENCE_CODES.includes(cause.code)) throw createBlockedError(cause.code, cause.detail);
    } finally {
      abandoned.running = undefined;
    }
    this.#transactions.delete(abandoned);
    return undefined;
  }
}
