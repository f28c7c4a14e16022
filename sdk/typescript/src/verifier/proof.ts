// The binary form of proofs and the values that it implies: the specification's sections 7 and 8.
import { sha256 } from "@noble/hashes/sha2.js";
import { type Checkpoint, openCheckpoint } from "./checkpoint.js";
import { checkRule, relabelErrors } from "./errors.js";
import { hashAttempt, hashMessage, hashOutcomeLeaf, hashPacketLeaf, hashReceipt } from "./hashes.js";
import type { Registries } from "./revisions.js";
import {
  type Attempt,
  DECIDED_VERDICTS,
  type Header,
  MAX_HOPS,
  MAX_PAYLOAD_SIZE,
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
  type Status,
  VERDICTS,
} from "./values.js";
import type { RegistryView } from "./view.js";
import { decodeExactly, type Reader } from "./wire.js";

export const PROOF_KINDS = ["journey", "status", "bound_status", "source_status", "bound_source_status"] as const;

interface Tail {
  version: number;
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
export interface StatusProof extends Tail, Status {
  kind: "status";
}
export type Proof = JourneyProof | StatusProof;

export interface Hop {
  link: number;
  batchSequence: bigint;
  checkpoint: Checkpoint;
  /** The digest of the checkpoint that `evidence` signs. */
  signedDigest: Uint8Array;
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

function readTail(reader: Reader, version: number): Tail {
  return { version, certificate: readQuorum(reader), revisions: reader.readList(Math.floor(reader.remaining / 64), () => reader.readBytes(2 ** 20)) };
}

function readStatus(reader: Reader, kind: (typeof PROOF_KINDS)[number]): Status {
  const [id, verdict] = [readMessageId(reader), reader.readEnum(kind === "status" ? DECIDED_VERDICTS : VERDICTS)];
  const digest = kind === "bound_status" || kind === "bound_source_status" ? reader.readRaw(32) : undefined;
  checkRule(!digest || digest.some(Boolean), "malformed", "message digest is zero");
  return { id, verdict, digest, bySource: kind === "source_status" || kind === "bound_source_status" };
}

/** Applies rule P1. */
export function decodeProof(input: Uint8Array): Proof {
  return decodeExactly(input, (reader): Proof => {
    const version = reader.readVersion(2);
    const kind = reader.readEnum(PROOF_KINDS);
    if (kind !== "journey") return { kind: "status", ...readStatus(reader, kind), ...readTail(reader, version) };
    return {
      kind,
      bundle: reader.readBytes(2 ** 21),
      outcome: readOutcome(reader),
      revision: reader.readUint(),
      position: readPosition(reader),
      merkleProof: reader.readBytes(),
      ...readTail(reader, version),
    };
  });
}

/** Applies rule P3. */
export function getDecidingRegistry({ deciding }: Registries, proof: JourneyProof): RegistryView {
  checkRule(deciding, "invalid_revision", `outcome was decided at revision ${proof.revision}, which the proof lacks`);
  return deciding;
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
  const form = reader.readBounded(2 * MAX_HOPS);
  const indices = Array.from({ length: form % (MAX_HOPS + 1) }, () => reader.readBounded(MAX_HOPS));
  if (form > MAX_HOPS) {
    const gaps = reader.readRaw(indices.length + 1);
    checkRule(gaps.some(Boolean) && gaps.length < packet.attempt.path.length, "malformed", "gaps are all 0, or no forwarder will read them");
  }
  checkRule(
    indices.length === records.length && indices.every((value, index) => value === index),
    "malformed",
    "packet must use the bundle's hop records in order",
  );
  return { records, ...packet };
}

/** Applies rules P4, P5 and C1. */
export function openJourney({ network, revisionDigest }: RegistryView, proof: JourneyProof): Journey {
  const { records, encodedHeader, payload, attempt } = decodeExactly(proof.bundle, readBundle);
  const payloadHash = sha256(payload);
  const messageDigest = hashMessage(network, payloadHash, encodedHeader);
  const attemptHash = hashAttempt(messageDigest, attempt);
  let receipt = attemptHash;
  const hops = records.map(({ position, merkleProof, ...hop }, index): Hop => {
    const leaf = hashPacketLeaf(receipt, index, hop.link, hop.batchSequence);
    const { checkpoint, anchor, isLinked } = relabelErrors({ hop: index + 1 }, () => openCheckpoint(network, position, merkleProof, leaf));
    receipt = hashReceipt(leaf, checkpoint.digest, hop.evidence, hop.receivedAt, isLinked);
    return { ...hop, checkpoint, signedDigest: (anchor ?? checkpoint).digest, receipt };
  });
  const header = decodeExactly(encodedHeader, readHeader);
  const outcomeLeaf = hashOutcomeLeaf(messageDigest, receipt, proof.revision, proof.outcome, revisionDigest);
  const { checkpoint, anchor } = openCheckpoint(network, proof.position, proof.merkleProof, outcomeLeaf);
  checkRule(!anchor, "malformed", "outcome's proof has a cover path");
  return { header, payload, payloadHash, messageDigest, attempt, attemptHash, hops, checkpoint };
}
