// The compound types of the specification's section 2.
import { checkRule } from "./errors.js";
import { type Reader, Writer } from "./wire.js";

export const MAX_LEDGER_ID = 32767;
export const MAX_HOPS = 4;
export const MAX_PAYLOAD_SIZE = 2 ** 20;
export const MAX_POLICY_LIST_LENGTH = 64;
export const MAX_SIGNERS = 31;
export const SIGNATURE_SIZE = 64;
export const ATTEMPT_KINDS = ["deliver", "cancel", "expire", "acknowledge"] as const;
/** The verdicts that a destination decides. */
export const DECIDED_VERDICTS = ["executed", "application_error", "expired", "cancelled", "policy_refused", "channel_closed"] as const;
export const VERDICTS = [...DECIDED_VERDICTS, "id_conflict"] as const;

/** A message's outcome. `id_conflict` means that the destination decided its ID for another message. */
export type Verdict = (typeof VERDICTS)[number];

export interface MessageId {
  source: number;
  destination: number;
  application: string;
  sequence: bigint;
}
export interface Policy {
  protocols: string[];
  minThreshold: number;
  maxHops: number;
  excludedLedgers: number[];
}
export interface Header {
  id: MessageId;
  sender: string;
  channel: string;
  channelSequence: bigint;
  deadline: number;
  policy: Policy;
  extension: HeaderExtension | undefined;
}
export interface HeaderExtension {
  applicationVersion: number;
  /** The sequence of the message that must execute first, or 0. */
  predecessor: bigint;
  /** Zero without a predecessor. */
  predecessorDigest: Uint8Array;
}
export interface Attempt {
  number: bigint;
  kind: (typeof ATTEMPT_KINDS)[number];
  path: number[];
  settled: bigint;
}
export interface Position {
  ledger: number;
  height: bigint;
  time: number;
}
export interface Outcome {
  verdict: Verdict;
  result: Uint8Array;
}
export interface Status {
  id: MessageId;
  verdict: Verdict;
  /** The message's digest, if the statement binds one. */
  digest: Uint8Array | undefined;
  /** Whether the source's validators sign the statement, and not the destination's. */
  bySource: boolean;
}
export interface Quorum {
  epoch: number;
  signers: number;
  signatures: Uint8Array[];
}

/** Returns the status of a verdict. An application error counts as executed. */
export function getVerdictStatus(verdict: Verdict): "executed" | "failed" {
  return verdict === "executed" || verdict === "application_error" ? "executed" : "failed";
}

/** Returns the indices of the set bits of `signers`, lowest first. */
export function listSigners(signers: number): number[] {
  return [...Array(MAX_SIGNERS).keys()].filter((index) => (signers >>> index) & 1);
}

export const readTime = (reader: Reader): number => reader.readBounded(Number.MAX_SAFE_INTEGER);
export const readLedger = (reader: Reader): number => reader.readBounded(MAX_LEDGER_ID);

export function readLink(reader: Reader): number {
  const link = reader.readBounded(2 ** 32 - 1);
  checkRule(link >= 2, "malformed", `link ID is ${link}, expected at least 2`);
  return link;
}

export function readMessageId(reader: Reader): MessageId {
  return { source: readLedger(reader), destination: readLedger(reader), application: reader.readName(), sequence: reader.readUint() };
}

export function encodeMessageId(id: MessageId): Uint8Array {
  return new Writer().writeUint(id.source).writeUint(id.destination).writeText(id.application).writeUint(id.sequence).finish();
}

function readPolicy(reader: Reader): Policy {
  return {
    protocols: reader.readList(MAX_POLICY_LIST_LENGTH, () => reader.readName()),
    minThreshold: reader.readByte(),
    maxHops: reader.readByte(),
    excludedLedgers: reader.readList(MAX_POLICY_LIST_LENGTH, readLedger),
  };
}

export function encodePolicy(policy: Policy): Uint8Array {
  const writer = new Writer();
  writer.writeList(policy.protocols, (protocol) => writer.writeText(protocol));
  return writer.writeByte(policy.minThreshold).writeByte(policy.maxHops).writeUints(policy.excludedLedgers).finish();
}

function readHeaderExtension(reader: Reader): HeaderExtension {
  const [applicationVersion, predecessor] = [reader.readBounded(2 ** 32 - 1), reader.readUint()];
  checkRule(applicationVersion !== 0, "malformed", "header's application version is 0");
  return { applicationVersion, predecessor, predecessorDigest: predecessor === 0n ? new Uint8Array(32) : reader.readRaw(32) };
}

export function readHeader(reader: Reader): Header {
  return {
    id: readMessageId(reader),
    sender: reader.readName(),
    channel: reader.readName(),
    channelSequence: reader.readUint(),
    deadline: readTime(reader),
    policy: readPolicy(reader),
    extension: reader.remaining > 0 ? readHeaderExtension(reader) : undefined,
  };
}

export function encodeHeader(header: Header): Uint8Array {
  const writer = new Writer().writeRaw(encodeMessageId(header.id)).writeText(header.sender).writeText(header.channel);
  writer.writeUint(header.channelSequence).writeUint(header.deadline).writeRaw(encodePolicy(header.policy));
  const { extension } = header;
  if (extension) writer.writeUint(extension.applicationVersion).writeUint(extension.predecessor);
  if (extension?.predecessor) writer.writeRaw(extension.predecessorDigest);
  return writer.finish();
}

export function readAttempt(reader: Reader): Attempt {
  return { number: reader.readUint(), kind: reader.readEnum(ATTEMPT_KINDS), path: reader.readList(MAX_HOPS, readLink), settled: reader.readUint() };
}

export function encodeAttempt(attempt: Attempt): Uint8Array {
  return new Writer().writeUint(attempt.number).writeEnum(ATTEMPT_KINDS, attempt.kind).writeUints(attempt.path).writeUint(attempt.settled).finish();
}

export function readPosition(reader: Reader): Position {
  return { ledger: readLedger(reader), height: reader.readUint(), time: readTime(reader) };
}

export function encodePosition(position: Position): Uint8Array {
  return new Writer().writeUint(position.ledger).writeUint(position.height).writeUint(position.time).finish();
}

export function readOutcome(reader: Reader): Outcome {
  return { verdict: reader.readEnum(DECIDED_VERDICTS), result: reader.readBytes(1024) };
}

export function encodeOutcome(outcome: Outcome): Uint8Array {
  return new Writer().writeEnum(VERDICTS, outcome.verdict).writeBytes(outcome.result).finish();
}

/** Encodes a status without the kind of its statement. */
export function encodeStatus({ id, verdict, digest = new Uint8Array() }: Status): Uint8Array {
  return new Writer().writeRaw(encodeMessageId(id)).writeEnum(VERDICTS, verdict).writeRaw(digest).finish();
}

export function readQuorum(reader: Reader): Quorum {
  const epoch = reader.readBounded(2 ** 32 - 1);
  const signers = reader.readBounded(2 ** MAX_SIGNERS - 1);
  return { epoch, signers, signatures: listSigners(signers).map(() => reader.readRaw(SIGNATURE_SIZE)) };
}

export function encodeQuorum(quorum: Quorum): Uint8Array {
  const writer = new Writer().writeUint(quorum.epoch).writeUint(quorum.signers);
  for (const signature of quorum.signatures) writer.writeRaw(signature);
  return writer.finish();
}
