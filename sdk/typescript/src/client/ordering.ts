// The rule that keeps an ordered channel from skipping a message of unknown fate. It follows client/internal/ordering.
import { HopgateError } from "../verifier/errors.js";

const TRANSIENT_CODES = ["rate_limited", "backlog_full", "paused", "overloaded", "unavailable", "transaction_expired"];

/** Reports whether a refused send can succeed later unchanged. */
export function isTransientRefusal({ code, detail }: HopgateError): boolean {
  return TRANSIENT_CODES.includes(code) || (code === "too_large" && detail.startsWith("not run: "));
}

/**
 * Selects what a recovery does with a message after the ledger's final answer. `isUnsaved` is set if that proves that no transmission was saved.
 * A message with an idempotency key is never sent again: the ledger would return the stored refusal, or save the message of a pruned key twice.
 */
export function selectAction(refusal: HopgateError | undefined, isUnsaved: boolean, hasKey: boolean): "none" | "resend" | "add_gap" {
  if (!refusal) return "none";
  return isTransientRefusal(refusal) && isUnsaved && !hasKey ? "resend" : "add_gap";
}

/** A write had no effect, because its ordered channel may lack an earlier message. */
export class ChannelGapError extends HopgateError {
  constructor({ code, detail }: HopgateError) {
    super(
      code,
      `not sent, because its ordered channel may lack an earlier message of unknown fate (${detail}); check that message, and then call resumeChannel`,
    );
  }
}

/** A message that its ordered channel may lack. */
interface Gap {
  cause: HopgateError;
  idempotencyKey: string | undefined;
}

/** The channels in the state `gap`. Only `resume`, `reconcile` and `recordKeyedAnswer` end that state. */
export class ChannelGaps {
  readonly #gaps = new Map<string, Gap[]>();

  addGap(channel: string, cause: HopgateError, idempotencyKey: string | undefined): void {
    this.#removeGaps(channel, (gap) => gap.idempotencyKey === idempotencyKey && gap.cause.code === cause.code);
    this.#gaps.set(channel, [...(this.#gaps.get(channel) ?? []), { cause, idempotencyKey }]);
  }

  /** Throws if `channel` has a gap, unless the write repeats the key of one. */
  admitWrite(channel: string, idempotencyKey: string | undefined): void {
    const gaps = this.#gaps.get(channel) ?? [];
    const isRepeat = idempotencyKey !== undefined && gaps.some((gap) => gap.idempotencyKey === idempotencyKey);
    if (gaps[0] && !isRepeat) throw new ChannelGapError(gaps[0].cause);
  }

  /** Removes the gaps of `idempotencyKey`, whose sender has received the results that the ledger stores for it. */
  recordKeyedAnswer(channel: string, idempotencyKey: string): void {
    this.#removeGaps(channel, (gap) => gap.idempotencyKey === idempotencyKey);
  }

  resume(channel: string): void {
    this.#gaps.delete(channel);
  }

  /** Removes the gaps that a restore has caused. */
  reconcile(): void {
    for (const channel of this.#gaps.keys()) this.#removeGaps(channel, ({ cause }) => cause.code === "rolled_back");
  }

  #removeGaps(channel: string, isRemoved: (gap: Gap) => boolean): void {
    const remaining = this.#gaps.get(channel)?.filter((gap) => !isRemoved(gap)) ?? [];
    if (remaining.length > 0) this.#gaps.set(channel, remaining);
    else this.#gaps.delete(channel);
  }
}
