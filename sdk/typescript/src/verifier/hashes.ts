// The hashes and Merkle proofs of the specification's sections 3 and 4.
import { sha256 } from "@noble/hashes/sha2.js";
import { checkRule, HopgateError } from "./errors.js";
import {
  type Attempt,
  encodeAttempt,
  encodeOutcome,
  encodePosition,
  encodeStatus,
  type Outcome,
  type Position,
  readQuorum,
  type Status,
} from "./values.js";
import { decodeExactly, encodeText, type Reader, Writer } from "./wire.js";

const MAX_TREE_DEPTH = 40;
const NODE_KINDS = ["leaf", "pruned", "inner"] as const;

export function hashTagged(tag: number, ...parts: Uint8Array[]): Uint8Array {
  return parts.reduce((state, part) => state.update(part), sha256.create().update(Uint8Array.of(tag))).digest();
}

const encodeUint = (value: number | bigint): Uint8Array => new Writer().writeUint(value).finish();

export function hashMessage(network: Uint8Array, payloadHash: Uint8Array, header: Uint8Array): Uint8Array {
  return hashTagged(0x02, network, payloadHash, header);
}

export function hashAttempt(messageDigest: Uint8Array, attempt: Attempt): Uint8Array {
  return hashTagged(0x03, messageDigest, encodeAttempt(attempt));
}

export function hashPacketLeaf(previous: Uint8Array, hopIndex: number, link: number, batchSequence: bigint): Uint8Array {
  return hashTagged(0x04, previous, Uint8Array.of(hopIndex), encodeUint(link), encodeUint(batchSequence));
}

/** Returns the epochs of evidence that is exactly one or two quorums, and otherwise none. */
function listEpochs(evidence: Uint8Array): number[] {
  try {
    return decodeExactly(evidence, (reader) => [readQuorum(reader).epoch, ...(reader.remaining > 0 ? [readQuorum(reader).epoch] : [])]);
  } catch (error) {
    if (error instanceof HopgateError) return [];
    throw error;
  }
}

export function hashReceipt(
  packetLeaf: Uint8Array,
  checkpointDigest: Uint8Array,
  evidence: Uint8Array,
  receivedAt: number,
  isLinked: boolean,
): Uint8Array {
  const epochs = isLinked ? listEpochs(evidence) : [];
  if (epochs.length > 0) return hashTagged(0x0f, packetLeaf, checkpointDigest, encodeUint(receivedAt), ...epochs.map(encodeUint));
  return hashTagged(0x06, packetLeaf, hashTagged(0x05, checkpointDigest, evidence), encodeUint(receivedAt));
}

export function hashOutcomeLeaf(
  messageDigest: Uint8Array,
  lastReceipt: Uint8Array,
  revision: bigint,
  outcome: Outcome,
  revisionDigest: Uint8Array = new Uint8Array(),
): Uint8Array {
  return hashTagged(0x08, messageDigest, lastReceipt, encodeUint(revision), encodeOutcome(outcome), revisionDigest);
}

export function hashCheckpoint(network: Uint8Array, position: Position, root: Uint8Array): Uint8Array {
  return hashTagged(0x09, network, Uint8Array.of(0x01), encodePosition(position), root);
}

export function hashStatus(network: Uint8Array, status: Status): Uint8Array {
  const [sourceKind, destinationKind] = status.digest ? [0x08, 0x05] : [0x06, 0x03];
  return hashTagged(0x09, network, Uint8Array.of(status.bySource ? sourceKind : destinationKind), encodeStatus(status));
}

export function hashRole(subject: Uint8Array, role: string): Uint8Array {
  return hashTagged(0x0b, subject, encodeText(role));
}

/** Returns the root of a Merkle proof that takes `leaf` as its only leaf. */
export function computeRoot(proof: Uint8Array, leaf: Uint8Array): Uint8Array {
  let leafCount = 0;
  const readNode = (reader: Reader, depth: number): Uint8Array => {
    checkRule(depth <= MAX_TREE_DEPTH, "malformed", `Merkle proof is deeper than ${MAX_TREE_DEPTH}`);
    switch (reader.readEnum(NODE_KINDS)) {
      case "leaf":
        checkRule(++leafCount === 1, "malformed", "Merkle proof has more than one leaf");
        return leaf;
      case "pruned":
        return reader.readRaw(32);
      case "inner": {
        const previousCount = leafCount;
        const hash = hashTagged(0x01, readNode(reader, depth + 1), readNode(reader, depth + 1));
        checkRule(leafCount > previousCount, "malformed", "Merkle proof has an inner node without a leaf");
        return hash;
      }
    }
  };
  const root = decodeExactly(proof, (reader) => readNode(reader, 0));
  checkRule(leafCount === 1, "malformed", "Merkle proof has no leaf");
  return root;
}
