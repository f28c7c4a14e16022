// The JSON form of proofs: the specification's section 9.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Checkpoint } from "./checkpoint.js";
import { checkRule, relabelErrors } from "./errors.js";
import { parseJson, removeByteOrderMark } from "./json.js";
import { decodeProof, getDecidingRegistry, type JourneyProof, openJourney, type Proof, PROOF_KINDS } from "./proof.js";
import type { Registry } from "./registry.js";
import { openRevisions, type Registries } from "./revisions.js";
import { asBase64, asBoolean, asCounter, asEnum, asList, asLowerHex, asMap, asNumber, asObject, asOptional, asText } from "./schema.js";
import {
  ATTEMPT_KINDS,
  encodeAttempt,
  encodeHeader,
  encodeOutcome,
  encodePosition,
  encodeQuorum,
  encodeStatus,
  getVerdictStatus,
  type HeaderExtension,
  listSigners,
  MAX_HOPS,
  type MessageId,
  SIGNATURE_SIZE,
  VERDICTS,
} from "./values.js";
import type { RegistryView } from "./view.js";
import { Writer } from "./wire.js";

const WHITESPACE_BYTES = [0x20, 0x09, 0x0a, 0x0d];

const asUint32 = asNumber(2 ** 32 - 1);
const asCheckpoint = asObject({ ledger: asText, height: asCounter, time: asNumber(), root: asLowerHex, digest: asLowerHex });
const ID_FIELDS = { id: asText, source: asText, destination: asText, application: asText, sequence: asCounter };
const VERDICT_FIELDS = {
  status: asText,
  verdict: asEnum(VERDICTS),
  certificate: asObject({ epoch: asUint32, signers: asUint32, signatures: asList(asBase64) }),
};
const PROOF_FIELDS = {
  version: asNumber(),
  network: asLowerHex,
  revisions: asList(asBase64),
  hops: asList(
    asObject({
      from: asText,
      to: asText,
      protocol: asText,
      link: asUint32,
      batch_sequence: asCounter,
      profile: asObject({ settlement: asBoolean, challenge_window_ms: asNumber(), validators: asText, key_sets: asMap(asText) }),
      checkpoint: asCheckpoint,
      merkle_proof: asBase64,
      evidence: asBase64,
      received_at: asNumber(),
      receipt: asLowerHex,
    }),
  ),
};
const asStatusDocument = asObject({
  kind: asEnum(["status"]),
  ...PROOF_FIELDS,
  message: asObject({ ...ID_FIELDS, digest: asOptional(asLowerHex) }, "digest"),
  outcome: asObject({ ...VERDICT_FIELDS, by_source: asOptional(asBoolean) }, "by_source"),
});
const asJourneyDocument = asObject({
  kind: asEnum(["journey"]),
  ...PROOF_FIELDS,
  message: asObject(
    {
      ...ID_FIELDS,
      sender: asText,
      channel: asText,
      channel_sequence: asCounter,
      deadline: asNumber(),
      policy: asObject({
        protocols: asList(asText),
        min_threshold: asNumber(255),
        max_hops: asNumber(255),
        excluded_ledgers: asList(asNumber(2 ** 16 - 1)),
      }),
      extension: asOptional(asObject({ application_version: asUint32, predecessor: asCounter, predecessor_digest: asLowerHex })),
      payload: asBase64,
      payload_hash: asLowerHex,
      digest: asLowerHex,
    },
    "extension",
  ),
  attempt: asObject({ number: asCounter, kind: asEnum(ATTEMPT_KINDS), path: asList(asUint32), settled: asCounter, hash: asLowerHex }),
  outcome: asObject({ ...VERDICT_FIELDS, result: asBase64, revision: asCounter, checkpoint: asCheckpoint, merkle_proof: asBase64 }),
});

type JourneyDocument = ReturnType<typeof asJourneyDocument>;
type StatusDocument = ReturnType<typeof asStatusDocument>;
type Document = JourneyDocument | StatusDocument;
type CheckpointDocument = ReturnType<typeof asCheckpoint>;

/** Reports whether `input` is in the JSON form. */
export function isJsonForm(input: Uint8Array): boolean {
  return removeByteOrderMark(input).find((byte) => !WHITESPACE_BYTES.includes(byte)) === 0x7b;
}

/** Applies rule J1. */
function parseDocument(input: Uint8Array): Document {
  const tree = parseJson(removeByteOrderMark(input), { refusesSurrogates: true });
  const document = tree instanceof Map && tree.get("kind") === "status" ? asStatusDocument(tree, "proof") : asJourneyDocument(tree, "proof");
  const { signers, signatures } = document.outcome.certificate;
  checkRule(document.version === 1 || document.version === 2, "malformed", `proof.version is ${document.version}, expected 1 or 2`);
  checkRule(document.kind === "journey" || document.hops.length === 0, "malformed", "a status proof has no hops");
  checkRule(
    signatures.length === listSigners(signers).length && signatures.every(({ length }) => length === SIGNATURE_SIZE),
    "malformed",
    `certificate needs one signature of ${SIGNATURE_SIZE} bytes per signer`,
  );
  return document;
}

function resolveLedgerId(registry: RegistryView, name: string, hop = 0): number {
  return relabelErrors({ code: "wrong_endpoint", hop }, () => registry.resolveLedger(name).id);
}

function rebuildPosition(registry: RegistryView, { ledger, height, time }: CheckpointDocument, hop = 0): Uint8Array {
  return encodePosition({ ledger: resolveLedgerId(registry, ledger, hop), height, time });
}

function rebuildExtension({ extension }: JourneyDocument["message"]): HeaderExtension | undefined {
  if (!extension) return undefined;
  const { application_version: applicationVersion, predecessor } = extension;
  const predecessorDigest = hexToBytes(extension.predecessor_digest);
  checkRule(predecessor !== 0n || !predecessorDigest.some(Boolean), "malformed", "message.extension has a digest without a predecessor");
  return { applicationVersion, predecessor, predecessorDigest };
}

/** Returns the binary form of a status proof from its kind up to its tail. */
function rebuildStatus(id: MessageId, { message, outcome }: StatusDocument): Uint8Array {
  const [digest, bySource] = [message.digest === undefined ? undefined : hexToBytes(message.digest), outcome.by_source !== undefined];
  checkRule(!bySource || outcome.by_source, "malformed", "outcome.by_source must be true");
  const [sourceKind, destinationKind] = digest ? (["bound_source_status", "bound_status"] as const) : (["source_status", "status"] as const);
  const writer = new Writer().writeEnum(PROOF_KINDS, bySource ? sourceKind : destinationKind);
  return writer.writeRaw(encodeStatus({ id, verdict: outcome.verdict, digest, bySource })).finish();
}

/** Applies rules J4 to J6, and returns the binary form's fields between its kind and its tail. */
function rebuildJourney(registry: RegistryView, id: MessageId, { message, attempt, hops, outcome }: JourneyDocument): Uint8Array {
  const position = rebuildPosition(registry, outcome.checkpoint);
  const bundle = new Writer().writeUint(hops.length);
  for (const [index, hop] of hops.entries()) {
    bundle
      .writeUint(hop.link)
      .writeUint(hop.batch_sequence)
      .writeRaw(rebuildPosition(registry, hop.checkpoint, index + 1));
    bundle.writeUint(hop.received_at).writeBytes(hop.evidence).writeBytes(hop.merkle_proof);
  }
  checkRule(
    attempt.path.length >= 1 && attempt.path.length <= MAX_HOPS,
    "malformed",
    `attempt.path has ${attempt.path.length} links, expected 1 to ${MAX_HOPS}`,
  );
  const mismatch = hops.findIndex((hop, index) => hop.link !== attempt.path[index]);
  checkRule(
    hops.length === attempt.path.length,
    "incomplete_chain",
    `proof has ${hops.length} hops, its path has ${attempt.path.length} links`,
    Math.min((mismatch < 0 ? hops.length : mismatch) + 1, MAX_HOPS),
  );
  checkRule(mismatch < 0, "broken_chain", "link is not the path's link at this hop", mismatch + 1);

  const { protocols, min_threshold: minThreshold, max_hops: maxHops, excluded_ledgers: excludedLedgers } = message.policy;
  const header = encodeHeader({
    ...message,
    id,
    channelSequence: message.channel_sequence,
    policy: { protocols, minThreshold, maxHops, excludedLedgers },
    extension: rebuildExtension(message),
  });
  bundle
    .writeUint(1)
    .writeBytes(header)
    .writeBytes(message.payload)
    .writeRaw(encodeAttempt(attempt))
    .writeUints([...hops.keys()]);
  return new Writer()
    .writeBytes(bundle.finish())
    .writeRaw(encodeOutcome(outcome))
    .writeUint(outcome.revision)
    .writeRaw(position)
    .writeBytes(outcome.merkle_proof)
    .finish();
}

function checkDerived(path: string, actual: string | number | boolean | undefined, expected: string | number | boolean | Uint8Array, hop = 0): void {
  const value = expected instanceof Uint8Array ? bytesToHex(expected) : expected;
  checkRule(actual === value, "broken_chain", `${path} differs from its recomputed value ${JSON.stringify(value)}`, hop);
}

function checkDerivedCheckpoint(path: string, actual: CheckpointDocument | undefined, expected: Checkpoint, hop = 0): void {
  checkDerived(`${path}.root`, actual?.root, expected.root, hop);
  checkDerived(`${path}.digest`, actual?.digest, expected.digest, hop);
}

/** Applies rule J7, and rule J8 to the fields that only a journey has. */
function checkDerivedJourney(registry: RegistryView, document: JourneyDocument, proof: JourneyProof): void {
  const journey = openJourney(registry, proof);
  const hops = journey.hops.map((hop, index) => {
    const profile = registry.findProfile(hop.link);
    checkRule(profile, "unknown_link", `link ${hop.link} is unknown`, index + 1);
    return { ...hop, profile };
  });
  checkDerived("message.payload_hash", document.message.payload_hash, journey.payloadHash);
  checkDerived("message.digest", document.message.digest, journey.messageDigest);
  checkDerived("attempt.hash", document.attempt.hash, journey.attemptHash);
  for (const [index, { profile, checkpoint, receipt }] of hops.entries()) {
    const [actual, hop] = [document.hops[index], index + 1];
    checkDerived("from", actual?.from, profile.from.name, hop);
    checkDerived("to", actual?.to, profile.to.name, hop);
    checkDerived("protocol", actual?.protocol, profile.protocol, hop);
    checkDerived("profile.settlement", actual?.profile.settlement, profile.settlement, hop);
    checkDerived("profile.challenge_window_ms", actual?.profile.challenge_window_ms, profile.challengeWindowMs, hop);
    checkDerived("profile.validators", actual?.profile.validators, profile.from.validators, hop);
    checkDerived("the size of profile.key_sets", actual?.profile.key_sets.size, profile.keySets.size, hop);
    for (const [role, name] of profile.keySets) checkDerived("an element of profile.key_sets", actual?.profile.key_sets.get(role), name, hop);
    checkDerivedCheckpoint("checkpoint", actual?.checkpoint, checkpoint, hop);
    checkDerived("receipt", actual?.receipt, receipt, hop);
  }
  checkDerivedCheckpoint("outcome.checkpoint", document.outcome.checkpoint, journey.checkpoint);
}

/** Applies rules J1 to J8, and returns the rebuilt proof with its registries. */
export function parseJsonProof(genesis: Registry, input: Uint8Array): { proof: Proof; registries: Registries } {
  const document = parseDocument(input);
  const { message, outcome } = document;
  checkRule(document.network === bytesToHex(genesis.network), "wrong_endpoint", `proof is of network ${document.network}, not of the manifest's`);
  const registries = openRevisions(genesis, document.version, document.revisions, document.kind === "journey" ? document.outcome.revision : 0n);
  const { last } = registries;
  const id = { ...message, source: resolveLedgerId(last, message.source), destination: resolveLedgerId(last, message.destination) };

  const binary = new Writer().writeByte(document.version);
  if (document.kind === "journey") binary.writeEnum(PROOF_KINDS, "journey").writeRaw(rebuildJourney(last, id, document));
  else binary.writeRaw(rebuildStatus(id, document));
  binary.writeRaw(encodeQuorum(outcome.certificate)).writeList(document.revisions, (signed) => binary.writeBytes(signed));
  const proof = decodeProof(binary.finish());

  checkDerived("message.id", message.id, last.formatMessageId(id));
  if (document.kind === "journey" && proof.kind === "journey") checkDerivedJourney(getDecidingRegistry(registries, proof), document, proof);
  checkDerived("outcome.status", outcome.status, getVerdictStatus(outcome.verdict));
  return { proof, registries };
}
