// The manifest, its revisions and link profiles: the specification's section 6.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { checkSignatures, checkSigners } from "./attestation.js";
import { checkRule, HopgateError, quoteText, relabelErrors } from "./errors.js";
import { hashRole } from "./hashes.js";
import { parseJson, removeByteOrderMark } from "./json.js";
import { mergeRecords } from "./merge.js";
import { asEpoch, checkRecords, FIRST_SETTLEMENT_LINK, type KeySet, type Ledger, RECORD_LISTS, type Records } from "./records.js";
import { asHex, asNullable, asNumber, asSparseObject, asText, asUint } from "./schema.js";
import { type MessageId, readQuorum } from "./values.js";
import { decodeExactly, encodeText } from "./wire.js";

const MAX_REVISION_BODY_SIZE = 2 ** 20 - 4096;

const asManifest = asSparseObject({ version: asNumber(), network: asHex, authority: asText, operators: asEpoch, ...RECORD_LISTS });
const asRevisionBody = asSparseObject({
  number: asUint,
  previous: asHex,
  description: asText,
  operators: asNullable((value, path) => (value === undefined ? undefined : asEpoch(value, path))),
  ...RECORD_LISTS,
});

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

/** A network's records at one revision. It is immutable. */
export class Registry {
  private constructor(
    /** The 32-byte network ID. */
    readonly network: Uint8Array,
    /** The PEM certificate that issues the network's TLS certificates. */
    readonly authority: string,
    readonly records: Records,
    /** The hexadecimal hashes of the signed revisions, from number 1 on. */
    readonly revisionHashes: readonly string[],
    /** The registry at revision 0, unless this is it. */
    private readonly origin?: Registry,
  ) {
    checkRecords(records);
  }

  /** Parses and validates a manifest, the root of trust. */
  static parseManifest(input: Uint8Array | string): Registry {
    const manifest = asManifest(parseJson(removeByteOrderMark(typeof input === "string" ? encodeText(input) : input)), "manifest");
    const network = hexToBytes(manifest.network);
    checkRule(manifest.version === 1, "malformed", `manifest.version is ${manifest.version}, expected 1`);
    checkRule(network.some(Boolean), "malformed", "manifest.network is missing or zero");
    return new Registry(network, manifest.authority, mergeRecords(undefined, manifest.operators, manifest), []);
  }

  /** The registry at revision 0. */
  get genesis(): Registry {
    return this.origin ?? this;
  }

  /** The number of the last applied revision. */
  get revision(): number {
    return this.revisionHashes.length;
  }

  /** Verifies the next signed revision (rules R1 to R5) and returns the resulting registry. */
  applyRevision(signed: Uint8Array): Registry {
    const { body, quorum, changes } = relabelErrors({ code: "invalid_revision" }, () =>
      decodeExactly(signed, (reader) => {
        reader.readVersion();
        const body = reader.readBytes(MAX_REVISION_BODY_SIZE);
        return { body, quorum: readQuorum(reader), changes: asRevisionBody(parseJson(body), "revision") };
      }),
    );
    checkRule(
      changes.number === BigInt(this.revision + 1),
      "invalid_revision",
      `revision number is ${changes.number}, expected ${this.revision + 1}`,
    );
    checkRule(
      changes.previous === (this.revisionHashes.at(-1) ?? bytesToHex(this.network)),
      "invalid_revision",
      `revision ${changes.number} has another predecessor`,
    );
    checkRule(quorum.epoch === 0, "unauthorized", `operators' quorum has epoch ${quorum.epoch}, expected 0`);
    relabelErrors({ code: "unauthorized" }, () => {
      checkSigners(this.records.operators, quorum);
      checkSignatures(this.records.operators, quorum, hashRole(sha256(body), "operator"));
    });
    return relabelErrors({ code: "invalid_revision" }, () => {
      const records = mergeRecords(this.records, changes.operators ?? this.records.operators, changes);
      return new Registry(this.network, this.authority, records, [...this.revisionHashes, bytesToHex(sha256(signed))], this.genesis);
    });
  }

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
