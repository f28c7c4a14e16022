// From rules version 4 on, a transaction signs the only incarnation that may apply it: its scope.
import type { Ledger } from "../verifier/records.js";
import type { Responses } from "./responses.js";
import type { Producer, Scope } from "./transaction.js";

const SCOPE_RULES_VERSION = 4;
const UNUSED_KEYS_RULES_VERSION = 5;
/** How long a report gives the incarnation of new keys. A restore takes longer. */
export const MAX_REPORT_AGE_MS = 1000;

/** What the ledgers have reported about their incarnations. */
export class LedgerScopes {
  readonly #reports = new Map<number, { rulesVersion: number; incarnation: number }>();
  readonly #keyTimes = new WeakMap<Date, { ledger: number; timeMs: number; incarnation: number }>();

  /** A replica of an earlier release reports neither field. Answers can arrive out of order, and both only grow. */
  recordReport(ledger: number, { rulesVersion = 0, incarnation = 0 }: Responses["ListRevisions"]): void {
    const last = this.#reports.get(ledger) ?? { rulesVersion, incarnation };
    this.#reports.set(ledger, { rulesVersion: Math.max(last.rulesVersion, rulesVersion), incarnation: Math.max(last.incarnation, incarnation) });
  }

  /** The registry's record can be ahead of the ledger, so it counts only until the ledger has answered. */
  getRulesVersion(ledger: Ledger): number {
    return this.#reports.get(ledger.id)?.rulesVersion ?? ledger.rules_version;
  }

  acceptsScopes(ledger: Ledger): boolean {
    return this.getRulesVersion(ledger) >= SCOPE_RULES_VERSION;
  }

  getIncarnation(ledger: Ledger): number {
    return Math.max(this.#reports.get(ledger.id)?.incarnation ?? 0, ledger.incarnation);
  }

  /** Returns a date that scopes a free-text key. No copy of it does. */
  createKeyTime(ledger: Ledger, timeMs: number): Date {
    const keyTime = new Date(timeMs);
    this.#keyTimes.set(keyTime, { ledger: ledger.id, timeMs, incarnation: this.getIncarnation(ledger) });
    return keyTime;
  }

  /** Returns the scope of the next transaction of `producer`, or undefined for none. */
  selectScope(ledger: Ledger, producer: Producer, hasMessageKeys = false): Scope | undefined {
    // A producer keeps the incarnation in which it started, so that a restored ledger refuses it.
    producer.incarnation ??= this.getIncarnation(ledger);
    if (!this.acceptsScopes(ledger)) return undefined;
    const { key } = producer;
    const keepsKeysUnused = (key !== undefined || hasMessageKeys) && this.getRulesVersion(ledger) >= UNUSED_KEYS_RULES_VERSION;
    if (!key || key.generated) return { incarnation: key?.generated?.incarnation ?? producer.incarnation, hasEarlierKey: false, keepsKeysUnused };
    const origin = this.findKeyIncarnation(ledger, producer) ?? -1;
    return { incarnation: Math.max(origin, producer.incarnation), hasEarlierKey: origin < producer.incarnation, keepsKeysUnused };
  }

  /** Returns the incarnation in which the key of `producer` was created, if that is known. */
  findKeyIncarnation(ledger: Ledger, { key }: Producer): number | undefined {
    const origin = key?.createdAt && this.#keyTimes.get(key.createdAt);
    return key?.generated?.incarnation ?? (origin?.ledger === ledger.id && origin.timeMs === key?.createdAtMs ? origin.incarnation : undefined);
  }
}
