// The revisions or excerpts in a proof: rules P2, E1 to E4, K1 and K2 of the specification.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Entry, readSigners } from "./entries.js";
import { checkRule, relabelErrors } from "./errors.js";
import { checkOperatorQuorum, hashRevision } from "./header.js";
import { type Application, asKeySet, type KeySet, type Link } from "./records.js";
import type { Registry } from "./registry.js";
import { getRoot, isProvedAbsent, readTree } from "./tree.js";
import { readQuorum } from "./values.js";
import { RegistryView } from "./view.js";
import { decodeExactly, type Reader } from "./wire.js";

/** The registries under which a proof's outcome was decided and certified. */
export interface Registries {
  /** Undefined if the proof lacks the deciding revision. */
  deciding: RegistryView | undefined;
  last: RegistryView;
}

function readExcerpt(network: Uint8Array, reader: Reader) {
  const header = { number: reader.readBounded(Number.MAX_SAFE_INTEGER), bodyHash: reader.readRaw(32), operators: readSigners(reader) };
  const quorum = readQuorum(reader);
  const revealed: Entry[] = [];
  const tree = readTree(reader, revealed);
  return { ...header, quorum, revealed, tree, digest: hashRevision(network, getRoot(tree), header) };
}
type Excerpt = ReturnType<typeof readExcerpt>;

/** Applies rule E4: returns the records that `excerpt` proves, with the ledgers of `previous`. */
function buildPartialView(genesis: Registry, previous: RegistryView, excerpt: Excerpt): RegistryView {
  const ledgers = new Map(previous.records.ledgers);
  const [links, applications, keySets] = [new Map<number, Link>(), new Map<string, Application>(), new Map<string, KeySet>()];
  const unchanged = genesis.manifestEntries.filter((entry) => isProvedAbsent(excerpt.tree, entry));
  for (const { kind, name, number, value } of [...excerpt.revealed, ...unchanged]) {
    if (kind === "ledger") ledgers.set(number, value);
    else if (kind === "link") links.set(number, value);
    else if (kind === "application") applications.set(name, value);
    else {
      const keySet = keySets.get(name) ?? { ...asKeySet(undefined, ""), name };
      keySet.epochs[number - 1] = value;
      keySets.set(name, keySet);
    }
  }
  return new RegistryView(genesis.network, { ledgers, links, applications, keySets }, excerpt.number, excerpt.digest);
}

/** Applies rules K1 and K2 to an excerpt that follows the one of `previousNumber`. */
function checkConsistency(known: Registry, { number, digest }: Excerpt, previousNumber: number): void {
  const expected = known.history[number - 1];
  const isSame = !expected || (expected.digest && equalBytes(expected.digest, digest));
  checkRule(isSame, "invalid_revision", `proof's revision ${number} differs from the known one`);
  const omitsHandover = known.history.slice(previousNumber, number - 1).some(({ isHandover }) => isHandover);
  checkRule(!omitsHandover, "invalid_revision", `proof's revision ${number} is signed with replaced operator keys`);
}

function openExcerpts(known: Registry, excerpts: Uint8Array[], decidingNumber: bigint): Registries {
  const { genesis } = known;
  const registries: Registries = { deciding: decidingNumber === 0n ? genesis : undefined, last: genesis };
  let [operators, previousNumber] = [genesis.records.operators, 0];
  for (const [index, encoded] of excerpts.entries()) {
    const excerpt = relabelErrors({ code: "invalid_revision" }, () => decodeExactly(encoded, (reader) => readExcerpt(known.network, reader)));
    checkRule(excerpt.number > previousNumber, "invalid_revision", `excerpt of revision ${excerpt.number} follows revision ${previousNumber}`);
    checkOperatorQuorum(operators, excerpt.quorum, excerpt.digest);
    checkConsistency(known, excerpt, previousNumber);
    const isDeciding = BigInt(excerpt.number) === decidingNumber;
    if (isDeciding || index === excerpts.length - 1) registries.last = buildPartialView(genesis, registries.last, excerpt);
    if (isDeciding) registries.deciding = registries.last;
    [operators, previousNumber] = [excerpt.operators ?? operators, excerpt.number];
  }
  return registries;
}

/** Verifies the revisions of a proof with the format `version` against the manifest and the revisions of `known`. */
export function openRevisions(known: Registry, version: number, revisions: Uint8Array[], decidingNumber: bigint): Registries {
  if (version === 2) return openExcerpts(known, revisions, decidingNumber);
  for (const [index, signed] of revisions.slice(0, known.revision).entries()) {
    const isSame = bytesToHex(sha256(signed)) === known.history[index]?.hash;
    checkRule(isSame, "invalid_revision", `proof's revision ${index + 1} differs from the known one`);
  }
  let last = known.genesis;
  let deciding = decidingNumber === 0n ? last : undefined;
  for (const signed of revisions) {
    last = last.applyRevision(signed);
    if (BigInt(last.revision) === decidingNumber) deciding = last;
  }
  return { deciding, last };
}
