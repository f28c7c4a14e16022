/** How far the local time may be ahead of a ledger's and still date a transaction after sequence 1. A ledger refuses more than 23 hours. */
const MAX_SIGNING_LEAD_MS = 22 * 3_600_000;

/** Estimates the ledgers' times. A ledger refuses a producer's first transaction that is dated ahead. */
export class LedgerClocks {
  /** Each ledger's time minus `performance.now()`, by ledger ID. */
  readonly #offsetsMs = new Map<number, number>();

  /** A replica of an earlier release reports no `timeMs`. */
  recordTime(ledger: number, timeMs: string | undefined): void {
    if (timeMs !== undefined) this.#offsetsMs.set(ledger, Number(timeMs) - performance.now());
  }

  /** Returns the earlier of the local time and the time of `ledger`, in Unix milliseconds. */
  estimateTime(ledger: number): number {
    return Math.min(Date.now(), Math.floor(performance.now() + (this.#offsetsMs.get(ledger) ?? Infinity)));
  }

  /** Returns the later of the local time and the time of `ledger`, in Unix milliseconds. */
  estimateMaxTime(ledger: number): number {
    return Math.max(Date.now(), performance.now() + (this.#offsetsMs.get(ledger) ?? -Infinity));
  }

  /** Returns the date for a producer's transaction with `sequence`, in Unix milliseconds. */
  getSigningTime(ledger: number, sequence: bigint): number {
    const ledgerTimeMs = this.estimateTime(ledger);
    return sequence === 1n || Date.now() - ledgerTimeMs > MAX_SIGNING_LEAD_MS ? ledgerTimeMs : Date.now();
  }
}
