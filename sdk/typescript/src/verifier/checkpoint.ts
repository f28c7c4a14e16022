// The checkpoint proofs of the specification's section 4.
import { checkRule } from "./errors.js";
import { computeRoot, hashCheckpoint, hashTagged } from "./hashes.js";
import { encodePosition, type Position, readTime } from "./values.js";
import { decodeExactly, type Reader } from "./wire.js";

const ANCESTRY_PREFIX = 0x04;
const COVER_PATH_PREFIX = 0x05;
const MAX_SKIPPED_COUNT = 31;
const MAX_SUCCESSOR_COUNT = 64;
const INCARNATION_SPAN = 10n ** 13n;

export interface Checkpoint extends Position {
  root: Uint8Array;
  digest: Uint8Array;
}

export interface OpenedCheckpoint {
  checkpoint: Checkpoint;
  /** The checkpoint that a `CoverPath` leads to. */
  anchor: Checkpoint | undefined;
  isLinked: boolean;
}

const readHashes = (reader: Reader, maxCount: number): Uint8Array[] => reader.readList(maxCount, () => reader.readRaw(32));

function advanceRoot(root: Uint8Array, bodyHashes: Uint8Array[]): Uint8Array {
  return bodyHashes.reduce((previous, bodyHash) => hashTagged(0x0e, previous, bodyHash), root);
}

/** Reads the part of `proof` that starts with `prefix`, if there is one, and returns it with the remaining bytes. */
function cutPart<T>(proof: Uint8Array, prefix: number, readPart: (reader: Reader) => T): [T | undefined, Uint8Array] {
  if (proof[0] !== prefix) return [undefined, proof];
  return decodeExactly(proof.subarray(1), (reader) => [readPart(reader), reader.readRaw(reader.remaining)]);
}

/** Follows the checkpoint proof of the single `leaf`, under rules L1 and L2. */
export function openCheckpoint(network: Uint8Array, position: Position, proof: Uint8Array, leaf: Uint8Array): OpenedCheckpoint {
  const completeCheckpoint = (at: Position, root: Uint8Array): Checkpoint => ({ ...at, root, digest: hashCheckpoint(network, at, root) });
  const [path, linkedProof] = cutPart(proof, COVER_PATH_PREFIX, (reader) => ({
    successors: readHashes(reader, MAX_SUCCESSOR_COUNT),
    height: reader.readUint(),
    time: readTime(reader),
  }));
  const [previousRoot, merkleProof] = cutPart(linkedProof, ANCESTRY_PREFIX, (reader) =>
    advanceRoot(reader.readRaw(32), readHashes(reader, MAX_SKIPPED_COUNT)),
  );
  const treeRoot = computeRoot(merkleProof, leaf);
  const root = previousRoot ? advanceRoot(previousRoot, [hashTagged(0x0d, treeRoot, encodePosition(position))]) : treeRoot;
  const opened = { checkpoint: completeCheckpoint(position, root), isLinked: previousRoot !== undefined };
  if (!path) return { ...opened, anchor: undefined };
  const { successors, height, time } = path;
  checkRule(successors.length > 0 && opened.isLinked, "malformed", "cover path has no successor or no ancestry");
  checkRule(
    height > position.height && time >= position.time && height / INCARNATION_SPAN === position.height / INCARNATION_SPAN,
    "malformed",
    `anchor at height ${height} and time ${time} cannot follow the checkpoint at height ${position.height} and time ${position.time}`,
  );
  return { ...opened, anchor: completeCheckpoint({ ledger: position.ledger, height, time }, advanceRoot(root, successors)) };
}
