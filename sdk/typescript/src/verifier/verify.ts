// The verification of proofs: the specification's section 8.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Attestation, checkAttestations, isEpochActive } from "./attestation.js";
import { checkChain } from "./chain.js";
import { isJsonForm, parseJsonProof } from "./document.js";
import { checkRule } from "./errors.js";
import { hashStatus } from "./hashes.js";
import {
  applyRevisions,
  checkRevisionCount,
  decodeProof,
  type Journey,
  type JourneyProof,
  openJourney,
  type Registries,
  type StatusProof,
} from "./proof.js";
import type { Registry } from "./registry.js";
import { type Attempt, getVerdictStatus, type MessageId, type Verdict } from "./values.js";
import { encodeText } from "./wire.js";

const MAX_PROOF_SIZE = 64 * 2 ** 20;

/** What every valid proof shows. */
export interface ReportBase {
  /** `source/destination/application/sequence`. Compare it with the ID that you expect. */
  id: string;
  status: "executed" | "failed";
  verdict: Verdict;
  /** One entry per key epoch of the proof that the latest known revision has revoked or ended. */
  warnings: string[];
}

/** A status proof shows only that the destination's validators certify the verdict. */
export interface StatusReport extends ReportBase {
  kind: "status";
}

/** A verified hop. Times are milliseconds since the Unix epoch, and `receipt` is hexadecimal. */
export interface HopReport {
  from: string;
  to: string;
  link: number;
  protocol: string;
  threshold: number;
  sentAt: number;
  receivedAt: number;
  receipt: string;
}

/** A journey proof shows the message, every hop and the outcome. Times are milliseconds since the Unix epoch. */
export interface JourneyReport extends ReportBase {
  kind: "journey";
  sender: string;
  channel: string;
  /** 0 for an unordered message. */
  channelSequence: bigint;
  deadline: number;
  payload: Uint8Array;
  attempt: Attempt;
  hops: HopReport[];
  result: Uint8Array;
  decidedAt: number;
}

export type Report = JourneyReport | StatusReport;

function isVerdictAllowed(verdict: Verdict, { header, attempt: { kind }, checkpoint }: Journey): boolean {
  switch (verdict) {
    case "executed":
    case "application_error":
      return kind === "deliver" && checkpoint.time <= header.deadline;
    case "expired":
      return checkpoint.time > header.deadline;
    case "cancelled":
      return kind === "cancel";
    case "policy_refused":
      return kind === "deliver";
    case "channel_closed":
      return header.channelSequence !== 0n;
  }
}

function buildReportBase(latest: Registry, id: MessageId, verdict: Verdict, attestations: Attestation[], now: number): ReportBase {
  const warnings = attestations.flatMap(({ keySet, quorum }) => {
    const current = keySet && latest.records.keySets.get(keySet.name);
    const epoch = current?.epochs[quorum.epoch - 1];
    return current && epoch && !isEpochActive(epoch, now)
      ? [`epoch ${quorum.epoch} of key set ${current.name} is revoked or has ended in revision ${latest.revision}`]
      : [];
  });
  return { id: latest.formatMessageId(id), status: getVerdictStatus(verdict), verdict, warnings: [...new Set(warnings)] };
}

/** Applies rules P4 to P11. */
function verifyJourney(proof: JourneyProof, { deciding, last }: Registries, latest: Registry): JourneyReport {
  const journey = openJourney(last.network, proof);
  const {
    header: { id, sender, channel, channelSequence, deadline },
    payload,
    attempt,
    checkpoint,
  } = journey;
  const { verdict, result } = proof.outcome;
  const hops = checkChain(deciding, journey);
  checkRule(checkpoint.ledger === id.destination, "wrong_endpoint", "outcome's checkpoint is not of the destination");
  checkRule(checkpoint.height !== 0n && checkpoint.time !== 0, "malformed", "outcome's checkpoint has a zero height or time");
  checkRule((hops.at(-1)?.receivedAt ?? 0) <= checkpoint.time, "invalid_outcome", "outcome precedes the message's arrival", hops.length);
  checkRule(
    attempt.kind !== "acknowledge" && isVerdictAllowed(verdict, journey),
    "invalid_outcome",
    `verdict ${verdict} is impossible for this ${attempt.kind} attempt at time ${checkpoint.time}`,
  );
  const certificate = { keySet: last.getValidators(id.destination), digest: checkpoint.digest, quorum: proof.certificate };
  checkAttestations([certificate], checkpoint.time);
  return {
    kind: "journey",
    ...buildReportBase(latest, id, verdict, [...hops.flatMap((hop) => hop.attestations), certificate], checkpoint.time),
    sender,
    channel,
    channelSequence,
    deadline,
    payload,
    attempt,
    result,
    decidedAt: checkpoint.time,
    hops: hops.map(({ profile, link, threshold, checkpoint, receivedAt, receipt }) => ({
      from: profile.from.name,
      to: profile.to.name,
      link,
      protocol: profile.protocol,
      threshold,
      sentAt: checkpoint.time,
      receivedAt,
      receipt: bytesToHex(receipt),
    })),
  };
}

/** Applies rules S1 to S3. */
function verifyStatus({ id, verdict, certificate: quorum }: StatusProof, last: Registry, latest: Registry): StatusReport {
  const { ledgers } = last.records;
  checkRule(
    id.source !== id.destination && ledgers.has(id.source) && ledgers.has(id.destination),
    "wrong_endpoint",
    "source and destination must be different known ledgers",
  );
  checkRule(id.sequence !== 0n, "malformed", "sequence is 0");
  const certificate = { keySet: last.getValidators(id.destination), digest: hashStatus(last.network, id, verdict), quorum };
  checkAttestations([certificate], 0);
  return { kind: "status", ...buildReportBase(latest, id, verdict, [certificate], Infinity) };
}

/**
 * Verifies a proof in the binary or the JSON form, offline, and returns what it shows. It throws a HopgateError for an invalid proof.
 * If `known` has revisions, a proof that contradicts them is refused, and one whose keys they revoke has warnings.
 */
export function verifyProof(known: Registry, input: Uint8Array | string): Report {
  const bytes = typeof input === "string" ? encodeText(input) : input;
  checkRule(bytes.length <= MAX_PROOF_SIZE, "too_large", `proof has ${bytes.length} bytes, the limit is ${MAX_PROOF_SIZE}`);
  const parsed = isJsonForm(bytes) ? parseJsonProof(known.genesis, bytes) : undefined;
  const proof = parsed?.proof ?? decodeProof(bytes);
  for (const [index, signed] of proof.revisions.slice(0, known.revision).entries()) {
    checkRule(
      bytesToHex(sha256(signed)) === known.revisionHashes[index],
      "invalid_revision",
      `proof's revision ${index + 1} differs from the known one`,
    );
  }
  if (proof.kind === "journey") checkRevisionCount(proof);
  const registries = parsed?.registries ?? applyRevisions(known.genesis, proof.revisions, proof.kind === "journey" ? proof.revision : 0n);
  const latest = known.revision > registries.last.revision ? known : registries.last;
  return proof.kind === "journey" ? verifyJourney(proof, registries, latest) : verifyStatus(proof, registries.last, latest);
}
