/** How far the local time may be ahead of a ledger's and still date a transaction after sequence 1. A ledger refuses more than 23 hours. */
const MAX_SIGNING_LEAD_MS = 22 * 3_600_000;

/** Estimates the ledgers' times. */
export class LedgerClocks {
  /** Each ledger's time minus `performance.now()`, by ledger ID. */
  readonly #offsetsMs = new Map<number, number>();

  /** A replica of an earlier release reports no `timeMs`. */
  recordTime(ledger: number, timeMs: string | undefined): void {
    if (timeMs !== undefined) this.#offsetsMs.set(ledger, Number(timeMs) - performance.now());
  }

  /** Returns the time of `ledger` in Unix milliseconds. The default is the local time. */
  getLedgerTime(ledger: number): number {
    const offsetMs = this.#offsetsMs.get(ledger);
    return offsetMs === undefined ? Date.now() : Math.floor(performance.now() + offsetMs);
  }

  /** Returns the earlier of the local time and the time of `ledger`, in Unix milliseconds. */
  estimateTime(ledger: number): number {
    return Math.min(Date.now(), this.getLedgerTime(ledger));
  }

  /** Returns the later of the local time and the time of `ledger`, in Unix milliseconds. */
  estimateMaxTime(ledger: number): number {
    return Math.max(Date.now(), this.getLedgerTime(ledger));
  }

  /** Returns the date for a producer's transaction with `sequence`, in Unix milliseconds. A ledger without scopes refuses a first one that is ahead. */
  getSigningTime(ledger: number, sequence: bigint, acceptsScopes: boolean): number {
    const ledgerTimeMs = acceptsScopes ? this.getLedgerTime(ledger) : this.estimateTime(ledger);
    return sequence === 1n || Date.now() - ledgerTimeMs > MAX_SIGNING_LEAD_MS ? ledgerTimeMs : Math.max(ledgerTimeMs, Date.now());
  }
}
