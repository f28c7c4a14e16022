// The verification of proofs: the specification's section 8.
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Attestation, checkAttestations, isEpochActive } from "./attestation.js";
import { checkChain } from "./chain.js";
import { isJsonForm, parseJsonProof } from "./document.js";
import { checkRule } from "./errors.js";
import { checkExpectation, type Expectation } from "./expectation.js";
import { hashStatus } from "./hashes.js";
import { isWellFormed } from "./json.js";
import { decodeProof, getDecidingRegistry, type Journey, type JourneyProof, openJourney, type StatusProof } from "./proof.js";
import type { Registry } from "./registry.js";
import { openRevisions } from "./revisions.js";
import { type Attempt, getVerdictStatus, type MessageId, type Verdict } from "./values.js";
import type { RegistryView } from "./view.js";
import { encodeText } from "./wire.js";

const MAX_PROOF_SIZE = 64 * 2 ** 20;

/** What every valid proof shows. */
export interface ReportBase {
  /** `source/destination/application/sequence`. */
  id: string;
  status: "executed" | "failed";
  verdict: Verdict;
  /** One entry per key epoch of the proof that the latest known revision has revoked or ended. */
  warnings: string[];
}

/** A status proof shows only that a ledger's validators certify the verdict. */
export interface StatusReport extends ReportBase {
  kind: "status";
  /** The message's digest in hexadecimal, if the proof binds one. It identifies a message only together with `id`. */
  digest: string | undefined;
  /** Whether the source certifies the verdict, and not the destination. */
  bySource: boolean;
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
  /** The message's digest in hexadecimal. */
  digest: string;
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
  const isLate = checkpoint.time > header.deadline;
  switch (verdict) {
    case "executed":
    case "application_error":
      return kind === "deliver" && checkpoint.time <= header.deadline;
    case "expired":
      return isLate;
    case "cancelled":
      return kind === "cancel" || (kind === "expire" && !isLate); // a retirement
    case "policy_refused":
      return kind === "deliver";
    case "channel_closed":
      return header.channelSequence !== 0n;
    case "id_conflict":
      return false;
  }
}

/** `views` starts with the proof's last registry. Each epoch is judged by the latest view that has it. */
function buildReportBase(
  views: [RegistryView, ...RegistryView[]],
  id: MessageId,
  verdict: Verdict,
  attestations: Attestation[],
  now: number,
): ReportBase {
  const latestFirst = [...views].sort((left, right) => right.revision - left.revision);
  const warnings = attestations.flatMap(({ keySet, quorum }) => {
    for (const { records, revision } of latestFirst) {
      const epoch = keySet && records.keySets.get(keySet.name)?.epochs[quorum.epoch - 1];
      if (!epoch) continue;
      return isEpochActive(epoch, now) ? [] : [`epoch ${quorum.epoch} of key set ${keySet.name} is revoked or has ended in revision ${revision}`];
    }
    return [];
  });
  return { id: views[0].formatMessageId(id), status: getVerdictStatus(verdict), verdict, warnings: [...new Set(warnings)] };
}

/** Applies rules P4 to P10. */
function verifyJourney(proof: JourneyProof, deciding: RegistryView, last: RegistryView, known: Registry): JourneyReport {
  const journey = openJourney(deciding, proof);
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
    ...buildReportBase([last, deciding, known], id, verdict, [...hops.flatMap((hop) => hop.attestations), certificate], checkpoint.time),
    digest: bytesToHex(journey.messageDigest),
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
function verifyStatus(proof: StatusProof, last: RegistryView, known: Registry): StatusReport {
  const { id, verdict, digest, bySource, certificate: quorum } = proof;
  const { ledgers } = last.records;
  checkRule(
    id.source !== id.destination && ledgers.has(id.source) && ledgers.has(id.destination),
    "wrong_endpoint",
    "source and destination must be different known ledgers",
  );
  checkRule(id.sequence !== 0n, "malformed", "sequence is 0");
  const certificate = { keySet: last.getValidators(bySource ? id.source : id.destination), digest: hashStatus(last.network, proof), quorum };
  checkAttestations([certificate], 0);
  return { kind: "status", ...buildReportBase([last, known], id, verdict, [certificate], Infinity), digest: digest && bytesToHex(digest), bySource };
}

/**
 * Verifies a proof in the binary or the JSON form, offline, and returns what it shows. It throws a HopgateError for an invalid proof.
 * If `known` has revisions, a proof that contradicts them is refused, and one whose keys they revoke has warnings.
 * The proof must be of the `expected` message. For a status proof `digest` needs `id`, and an `id_conflict` needs both, or `allowUnbound` if it has no digest.
 */
export function verifyProof(known: Registry, input: Uint8Array | string, expected: Expectation = {}): Report {
  checkRule(typeof input !== "string" || isWellFormed(input), "malformed", "proof has a surrogate without its pair");
  const bytes = typeof input === "string" ? encodeText(input) : input;
  checkRule(bytes.length <= MAX_PROOF_SIZE, "too_large", `proof has ${bytes.length} bytes, the limit is ${MAX_PROOF_SIZE}`);
  const parsed = isJsonForm(bytes) ? parseJsonProof(known.genesis, bytes) : undefined;
  const proof = parsed?.proof ?? decodeProof(bytes);
  // The JSON form's revisions are verified already, but only against the manifest.
  const registries =
    parsed && known.revision === 0
      ? parsed.registries
      : openRevisions(known, proof.version, proof.revisions, proof.kind === "journey" ? proof.revision : 0n);
  const { last } = registries;
  const report =
    proof.kind === "status" ? verifyStatus(proof, last, known) : verifyJourney(proof, getDecidingRegistry(registries, proof), last, known);
  checkExpectation(report, expected);
  return report;
}
