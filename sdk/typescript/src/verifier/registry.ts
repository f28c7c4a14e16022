// The manifest and its revisions: the specification's section 6.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { encodeEntry, type Entry, findEntry, listEntries } from "./entries.js";
import { checkRule, relabelErrors } from "./errors.js";
import { hashRole } from "./hashes.js";
import { checkOperatorQuorum, hashRevision } from "./header.js";
import { parseJson, removeByteOrderMark } from "./json.js";
import { mergeRecords } from "./merge.js";
import { asEpoch, checkRecords, RECORD_LISTS, type RecordLists, type Records } from "./records.js";
import { asHex, asNullable, asNumber, asOptional, asSparseObject, asText, asUint } from "./schema.js";
import { getRoot, insertEntry, type Tree } from "./tree.js";
import { readQuorum } from "./values.js";
import { RegistryView } from "./view.js";
import { decodeExactly, encodeText, type Reader } from "./wire.js";

const MAX_REVISION_BODY_SIZE = 2 ** 20 - 4096;
const MOVE_PREFIX = /^sequencer [1-9]\d*, term ([1-9]\d*): /;
const PROVISIONAL_HANDOVER_TEXT = "rotate the operator keys, pending confirmation";
const HANDOVER_CONFIRMATION_TEXT = "confirm the operator keys";

const asManifest = asSparseObject({ version: asNumber(), network: asHex, authority: asText, operators: asEpoch, ...RECORD_LISTS });
const asRevisionBody = asSparseObject({
  number: asUint,
  previous: asHex,
  description: asText,
  operators: asNullable(asOptional(asEpoch)),
  ...RECORD_LISTS,
});

/** What a registry keeps of an applied revision. */
export interface AppliedRevision {
  /** The hexadecimal hash of the signed revision. */
  hash: string;
  /** The revision digest. Format version 1 has none. */
  digest: Uint8Array | undefined;
  isHandover: boolean;
  /** Set if the revision makes every handover up to it final: a confirmation, or a handover that needs none. */
  finalizesHandovers: boolean;
  /** The term of the last move of the sequencer up to this revision, or 0. */
  term: bigint;
}

function readSignedRevision(reader: Reader) {
  const hasRoot = reader.readVersion(2) === 2;
  const body = reader.readBytes(MAX_REVISION_BODY_SIZE);
  const root = hasRoot ? reader.readRaw(32) : undefined;
  return { bodyHash: sha256(body), root, quorum: readQuorum(reader), changes: asRevisionBody(parseJson(body), "revision") };
}

/** A network's records at one revision. It is immutable. */
export class Registry extends RegistryView {
  private constructor(
    network: Uint8Array,
    /** The PEM certificate that issues the network's TLS certificates. */
    readonly authority: string,
    override readonly records: Records,
    /** The entries of the manifest. */
    readonly manifestEntries: readonly Entry[],
    /** The revisions from number 1 on. */
    readonly history: readonly AppliedRevision[] = [],
    private readonly tree?: Tree,
    /** The registry at revision 0, unless this is it. */
    private readonly origin?: Registry,
  ) {
    super(network, records, history.length, history.at(-1)?.digest);
  }

  /** Parses and validates a manifest, the root of trust. */
  static parseManifest(input: Uint8Array | string): Registry {
    const manifest = asManifest(parseJson(removeByteOrderMark(typeof input === "string" ? encodeText(input) : input)), "manifest");
    const network = hexToBytes(manifest.network);
    checkRule(manifest.version === 1, "malformed", `manifest.version is ${manifest.version}, expected 1`);
    checkRule(network.some(Boolean), "malformed", "manifest.network is missing or zero");
    const records = mergeRecords(undefined, manifest.operators, manifest);
    checkRecords(records);
    return new Registry(network, manifest.authority, records, listEntries(manifest));
  }

  /** The registry at revision 0. */
  get genesis(): Registry {
    return this.origin ?? this;
  }

  /** The hexadecimal hashes of the signed revisions, from number 1 on. */
  get revisionHashes(): readonly string[] {
    return this.history.map(({ hash }) => hash);
  }

  /** The term of the last move of the sequencer, or 0. */
  get term(): bigint {
    return this.history.at(-1)?.term ?? 0n;
  }

  /** Returns the index of the first revision in which `other` differs, or -1 if one registry extends the other. */
  findConflict(other: Registry): number {
    return this.history.slice(0, other.revision).findIndex(({ hash }, index) => hash !== other.history[index]?.hash);
  }

  /** Reports whether a move of the sequencer omits revisions of `other`, and none of those is a final handover. */
  supersedes(other: Registry): boolean {
    const index = this.findConflict(other);
    const finalCount = other.history.findLastIndex(({ finalizesHandovers }) => finalizesHandovers) + 1;
    return index >= 0 && this.term > other.term && !other.history.slice(index, finalCount).some(({ isHandover }) => isHandover);
  }

  /** Verifies the next signed revision (rules R1 to R7) and returns the resulting registry. */
  applyRevision(signed: Uint8Array): Registry {
    const { bodyHash, root, quorum, changes } = relabelErrors({ code: "invalid_revision" }, () => decodeExactly(signed, readSignedRevision));
    const number = this.revision + 1;
    const previousHash = this.history.at(-1)?.hash ?? bytesToHex(this.network);
    checkRule(changes.number === BigInt(number), "invalid_revision", `revision number is ${changes.number}, expected ${number}`);
    checkRule(changes.previous === previousHash, "invalid_revision", `revision ${number} has another predecessor`);
    const digest = root && hashRevision(this.network, root, { number, bodyHash, operators: changes.operators });
    checkOperatorQuorum(this.records.operators, quorum, digest ?? hashRole(bodyHash, "operator"));
    const records = relabelErrors({ code: "invalid_revision" }, () => {
      const merged = mergeRecords(this.records, changes.operators ?? this.records.operators, changes);
      checkRecords(merged);
      return merged;
    });
    const tree = this.#extendTree(records, changes);
    checkRule(!root || equalBytes(root, getRoot(tree)), "invalid_revision", `root of revision ${number} differs from that of its records`);
    checkRule(root ?? !this.revisionDigest, "invalid_revision", `revision ${number} has format version 1 after a revision of version 2`);
    const term = BigInt(MOVE_PREFIX.exec(changes.description)?.[1] ?? this.term);
    const isHandover = changes.operators !== undefined;
    const finalizesHandovers = isHandover
      ? !changes.description.endsWith(PROVISIONAL_HANDOVER_TEXT)
      : changes.description.endsWith(HANDOVER_CONFIRMATION_TEXT);
    const history = [...this.history, { hash: bytesToHex(sha256(signed)), digest, isHandover, finalizesHandovers, term }];
    return new Registry(this.network, this.authority, records, this.manifestEntries, history, tree, this.genesis);
  }

  /** Returns the change tree of `next`, the records after `changes`. */
  #extendTree(next: Records, changes: RecordLists): Tree {
    return listEntries(changes).reduce((tree, listed) => {
      const [before, after = listed] = [findEntry(this.records, listed), findEntry(next, listed)];
      return before && equalBytes(encodeEntry(before), encodeEntry(after)) ? tree : insertEntry(tree, after);
    }, this.tree);
  }
}
