// The binary form of proofs and the values that it implies: the specification's sections 7 and 8.
import { sha256 } from "@noble/hashes/sha2.js";
import { checkRule, relabelErrors } from "./errors.js";
import { computeRoot, hashAttempt, hashCheckpoint, hashMessage, hashOutcomeLeaf, hashPacketLeaf, hashReceipt } from "./hashes.js";
import type { Registry } from "./registry.js";
import {
  type Attempt,
  type Header,
  MAX_HOPS,
  MAX_PAYLOAD_SIZE,
  type MessageId,
  type Outcome,
  type Position,
  type Quorum,
  readAttempt,
  readHeader,
  readLink,
  readMessageId,
  readOutcome,
  readPosition,
  readQuorum,
  readTime,
  type Verdict,
  VERDICTS,
} from "./values.js";
import { decodeExactly, type Reader } from "./wire.js";

export const PROOF_KINDS = ["journey", "status"] as const;

interface Tail {
  certificate: Quorum;
  revisions: Uint8Array[];
}
export interface JourneyProof extends Tail {
  kind: "journey";
  bundle: Uint8Array;
  outcome: Outcome;
  revision: bigint;
  position: Position;
  merkleProof: Uint8Array;
}
export interface StatusProof extends Tail {
  kind: "status";
  id: MessageId;
  verdict: Verdict;
}
export type Proof = JourneyProof | StatusProof;

export interface Checkpoint extends Position {
  root: Uint8Array;
  digest: Uint8Array;
}
export interface Hop {
  link: number;
  batchSequence: bigint;
  checkpoint: Checkpoint;
  receivedAt: number;
  evidence: Uint8Array;
  receipt: Uint8Array;
}

/** A journey proof's contents with recomputed hashes. No signature of it has been checked. */
export interface Journey {
  header: Header;
  payload: Uint8Array;
  payloadHash: Uint8Array;
  messageDigest: Uint8Array;
  attempt: Attempt;
  attemptHash: Uint8Array;
  hops: Hop[];
  /** The checkpoint of the outcome. */
  checkpoint: Checkpoint;
}

function readTail(reader: Reader): Tail {
  return { certificate: readQuorum(reader), revisions: reader.readList(Math.floor(reader.remaining / 64), () => reader.readBytes(2 ** 20)) };
}

/** Applies rule P1. */
export function decodeProof(input: Uint8Array): Proof {
  return decodeExactly(input, (reader): Proof => {
    reader.readVersion();
    const kind = reader.readEnum(PROOF_KINDS);
    if (kind === "status") return { kind, id: readMessageId(reader), verdict: reader.readEnum(VERDICTS), ...readTail(reader) };
    return {
      kind,
      bundle: reader.readBytes(2 ** 21),
      outcome: readOutcome(reader),
      revision: reader.readUint(),
      position: readPosition(reader),
      merkleProof: reader.readBytes(),
      ...readTail(reader),
    };
  });
}

/** The registries under which the destination decided and certified. */
export interface Registries {
  deciding: Registry;
  last: Registry;
}

/** Applies `revisions` to `genesis` (rule P3). `decidingRevision` selects the deciding registry. */
export function applyRevisions(genesis: Registry, revisions: Uint8Array[], decidingRevision: bigint): Registries {
  let [deciding, last] = [genesis, genesis];
  for (const signed of revisions) {
    last = last.applyRevision(signed);
    if (last.revision <= decidingRevision) deciding = last;
  }
  return { deciding, last };
}

/** Applies rule P2. */
export function checkRevisionCount(proof: JourneyProof): void {
  checkRule(
    proof.revision <= proof.revisions.length,
    "invalid_revision",
    `proof needs revision ${proof.revision} but has ${proof.revisions.length} revisions`,
  );
}

function readHopRecord(reader: Reader) {
  return {
    link: readLink(reader),
    batchSequence: reader.readUint(),
    position: readPosition(reader),
    receivedAt: readTime(reader),
    evidence: reader.readBytes(4096),
    merkleProof: reader.readBytes(),
  };
}

/** Reads a bundle of one packet. */
function readBundle(reader: Reader) {
  const records = reader.readList(MAX_HOPS, readHopRecord);
  checkRule(reader.readUint() === 1n, "malformed", "a proof's bundle must have one packet");
  const packet = { encodedHeader: reader.readBytes(8192), payload: reader.readBytes(MAX_PAYLOAD_SIZE), attempt: readAttempt(reader) };
  const indices = reader.readList(MAX_HOPS, () => reader.readBounded(MAX_HOPS));
  checkRule(
    indices.length === records.length && indices.every((value, index) => value === index),
    "malformed",
    "packet must use the bundle's hop records in order",
  );
  return { records, ...packet };
}

function completeCheckpoint(network: Uint8Array, position: Position, merkleProof: Uint8Array, leaf: Uint8Array): Checkpoint {
  const root = computeRoot(merkleProof, leaf);
  return { ...position, root, digest: hashCheckpoint(network, position, root) };
}

/** Applies rules P4 and P5. */
export function openJourney(network: Uint8Array, proof: JourneyProof): Journey {
  const { records, encodedHeader, payload, attempt } = decodeExactly(proof.bundle, readBundle);
  const payloadHash = sha256(payload);
  const messageDigest = hashMessage(network, payloadHash, encodedHeader);
  const attemptHash = hashAttempt(messageDigest, attempt);
  let receipt = attemptHash;
  const hops = records.map(({ position, merkleProof, ...hop }, index): Hop => {
    const leaf = hashPacketLeaf(receipt, index, hop.link, hop.batchSequence);
    const checkpoint = relabelErrors({ hop: index + 1 }, () => completeCheckpoint(network, position, merkleProof, leaf));
    receipt = hashReceipt(leaf, checkpoint.digest, hop.evidence, hop.receivedAt);
    return { ...hop, checkpoint, receipt };
  });
  const header = decodeExactly(encodedHeader, readHeader);
  const checkpoint = completeCheckpoint(
    network,
    proof.position,
    proof.merkleProof,
    hashOutcomeLeaf(messageDigest, receipt, proof.revision, proof.outcome),
  );
  return { header, payload, payloadHash, messageDigest, attempt, attemptHash, hops, checkpoint };
}
