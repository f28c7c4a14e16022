// Lookups of ledgers, keys and link profiles: the specification's section 6.
import { HopgateError, quoteText } from "./errors.js";
import { FIRST_SETTLEMENT_LINK, type KeySet, type Ledger, type Records } from "./records.js";
import type { MessageId } from "./values.js";

/** One direction of a link. */
export interface Profile {
  from: Ledger;
  to: Ledger;
  protocol: string;
  settlement: boolean;
  removed: boolean;
  challengeWindowMs: number;
  /** Key set names by role. */
  keySets: ReadonlyMap<string, string>;
}

/** The records that affect proofs at one revision: all of them, or those that an excerpt proves. It is immutable. */
export class RegistryView {
  constructor(
    /** The 32-byte network ID. */
    readonly network: Uint8Array,
    readonly records: Pick<Records, "ledgers" | "links" | "keySets" | "applications">,
    /** The number of the last applied revision. */
    readonly revision: number,
    /** That revision's digest, if it has format version 2. */
    readonly revisionDigest: Uint8Array | undefined,
  ) {}

  /** Returns the ledger called `name`, or throws `unknown_ledger`. */
  resolveLedger(name: string): Ledger {
    for (const ledger of this.records.ledgers.values()) if (ledger.name === name) return ledger;
    throw new HopgateError("unknown_ledger", `ledger ${quoteText(name)} is not in the registry`);
  }

  /** Returns a ledger's name, or `#ID` for an unknown one. */
  getLedgerName(id: number): string {
    return this.records.ledgers.get(id)?.name ?? `#${id}`;
  }

  /** Returns the key set of a ledger's validators. */
  getValidators(id: number): KeySet | undefined {
    return this.records.keySets.get(this.records.ledgers.get(id)?.validators ?? "");
  }

  /** Returns `source/destination/application/sequence`. */
  formatMessageId(id: MessageId): string {
    return `${this.getLedgerName(id.source)}/${this.getLedgerName(id.destination)}/${id.application}/${id.sequence}`;
  }

  /** Returns the profile of a link ID, or undefined for an unknown link. */
  findProfile(id: number): Profile | undefined {
    const direction = id % 2;
    const settlement = id >= FIRST_SETTLEMENT_LINK;
    const link = this.records.links.get(id - direction);
    const [lower, upper] = [(id >>> 16) & 0x7fff, (id & 0xffff) >>> 1];
    const ends = (settlement && lower < upper ? [lower, upper] : (link?.between ?? [])).map((ledger) => this.records.ledgers.get(ledger));
    const [from, to] = [ends[direction], ends[1 - direction]];
    return (
      from &&
      to && {
        from,
        to,
        settlement,
        protocol: link?.protocol ?? "light_client",
        removed: link?.removed ?? false,
        challengeWindowMs: link?.challenge_window_ms ?? 0,
        keySets: link?.key_sets[direction] ?? new Map(),
      }
    );
  }
}
