// The chain rules of the specification's section 7.
import { type Attestation, checkAttestations } from "./attestation.js";
import { checkRule, quoteText, relabelErrors } from "./errors.js";
import { hashRole } from "./hashes.js";
import type { Hop, Journey } from "./proof.js";
import { FIRST_SETTLEMENT_LINK } from "./records.js";
import { type Policy, readQuorum } from "./values.js";
import type { Profile, RegistryView } from "./view.js";
import { decodeExactly } from "./wire.js";

const CLOCK_TOLERANCE_MS = 250;

/** The roles whose quorums form each protocol's evidence. `null` stands for the sender's validators. */
export const PROTOCOL_ROLES = new Map<string, (string | null)[]>([
  ["light_client", [null]],
  ["committee", ["attestor"]],
  ["optimistic", ["proposer", "watcher"]],
]);

/** A hop that has passed the rules H1 to H11. */
export interface CheckedHop extends Hop {
  profile: Profile;
  attestations: Attestation[];
  threshold: number;
}

/** Applies rules H2 to H6. */
function authenticateHop(registry: RegistryView, hop: Hop, now: number): CheckedHop {
  const { checkpoint } = hop;
  const profile = registry.findProfile(hop.link);
  const roles = profile && PROTOCOL_ROLES.get(profile.protocol);
  checkRule(profile && roles, "unknown_link", `link ${hop.link} or its protocol is unknown`);
  checkRule(!profile.removed, "inactive_profile", `link ${hop.link} is removed`);
  checkRule(checkpoint.ledger === profile.from.id, "wrong_endpoint", `checkpoint is not of the link's sender ${profile.from.name}`);
  checkRule(
    checkpoint.height !== 0n && checkpoint.time !== 0 && checkpoint.root.some(Boolean),
    "malformed",
    "checkpoint has a zero height, time or root",
  );
  const attestations = decodeExactly(hop.evidence, (reader) =>
    roles.map((role): Attestation => ({
      keySet: registry.records.keySets.get(role === null ? profile.from.validators : (profile.keySets.get(role) ?? "")),
      digest: role === null ? hop.signedDigest : hashRole(hop.signedDigest, role),
      quorum: readQuorum(reader),
    })),
  );
  return { ...hop, profile, attestations, threshold: checkAttestations(attestations, now) };
}

/** Applies rules H7 to H11. */
function checkContinuity(hop: CheckedHop, earlier: CheckedHop[], source: number, now: number): void {
  const { from, to, challengeWindowMs } = hop.profile;
  const previous = earlier.at(-1);
  checkRule(from.id === (previous?.profile.to.id ?? source), "wrong_endpoint", `link starts at ${from.name}, where the message was not`);
  checkRule(to.id !== source && earlier.every(({ profile }) => profile.to.id !== to.id), "broken_chain", `path visits ${to.name} twice`);
  checkRule(hop.batchSequence !== 0n, "malformed", "batch sequence is 0");
  checkRule(!previous || previous.receivedAt === hop.checkpoint.time, "broken_chain", "checkpoint time differs from the previous hop's received_at");
  const elapsedMs = Math.min(hop.receivedAt, now) - hop.checkpoint.time;
  checkRule(
    challengeWindowMs === 0 || elapsedMs >= challengeWindowMs - CLOCK_TOLERANCE_MS,
    "window_open",
    `only ${elapsedMs} ms of the ${challengeWindowMs} ms challenge window had passed`,
  );
}

function checkPolicy(policy: Policy, hops: CheckedHop[], owner: string): void {
  const checkLimit = (condition: boolean, detail: string, hop = 0) => {
    checkRule(condition, "policy_violation", `${owner} policy ${detail}`, hop);
  };
  checkLimit(policy.maxHops === 0 || policy.maxHops >= hops.length, `allows ${policy.maxHops} hops, the path has ${hops.length}`);
  for (const [index, { threshold, profile }] of hops.entries()) {
    checkLimit(threshold >= policy.minThreshold, `requires threshold ${policy.minThreshold}, the hop has ${threshold}`, index + 1);
    checkLimit(
      policy.protocols.length === 0 || policy.protocols.includes(profile.protocol),
      `does not allow protocol ${profile.protocol}`,
      index + 1,
    );
    checkLimit(index === 0 || !policy.excludedLedgers.includes(profile.from.id), `excludes ledger ${profile.from.name}`, index + 1);
  }
}

/** Applies the chain rules at the time of the journey's outcome. */
export function checkChain(registry: RegistryView, journey: Journey): CheckedHop[] {
  const {
    header: { id, policy },
    attempt: { number, kind, path },
  } = journey;
  const now = journey.checkpoint.time;
  checkRule(
    path.length > 0 && path.length === journey.hops.length,
    "incomplete_chain",
    `packet has ${journey.hops.length} hops, its path has ${path.length} links`,
  );
  checkRule(number !== 0n, "malformed", "attempt number is 0");
  checkRule((id.sequence === 0n) === (kind === "acknowledge"), "malformed", `sequence ${id.sequence} does not fit an attempt of kind ${kind}`);
  const settlement = path.some((link) => link >= FIRST_SETTLEMENT_LINK);
  checkRule(
    settlement ? path.length === 1 && (kind === "expire" || kind === "acknowledge") : kind !== "expire",
    "policy_violation",
    `an attempt of kind ${kind} may not take this path`,
  );

  const hops: CheckedHop[] = [];
  for (const [index, hop] of journey.hops.entries()) {
    relabelErrors({ hop: index + 1 }, () => {
      checkRule(hop.link === path[index], "broken_chain", `link ${hop.link} is not the path's link at this hop`);
      const checked = authenticateHop(registry, hop, now);
      checkContinuity(checked, hops, id.source, now);
      hops.push(checked);
    });
  }
  checkRule(hops.at(-1)?.profile.to.id === id.destination, "wrong_endpoint", "path does not end at the destination", hops.length);
  if (settlement) return hops;

  const required = registry.records.applications.get(id.application)?.policy;
  checkRule(required, "unknown_application", `application ${quoteText(id.application)} is not registered`);
  checkPolicy(
    { protocols: required.protocols, minThreshold: required.min_threshold, maxHops: required.max_hops, excludedLedgers: required.excluded_ledgers },
    hops,
    "the application's",
  );
  checkPolicy(policy, hops, "the message's");
  return hops;
}
