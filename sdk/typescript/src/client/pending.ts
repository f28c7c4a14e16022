// Says whether a pending message is late, and why. It follows client/locate.go.
import type { Registry } from "../verifier/registry.js";
import type { Blocker, Pending, RawAttempt, RawLink, Responses } from "./responses.js";

/** The time beyond a hop's delays after which its relay counts as late. */
const RELAY_TOLERANCE_MS = 2000;
/** A sender's height that no link has accepted, for which `FindArrival` says whether the link is blocked. */
const MAX_HEIGHT = String(2n ** 64n - 1n);
const PATH_FAULTS: readonly (Blocker | undefined)[] = ["relay", "link", "ledger_unreachable"];
const PATH_DELAYS: readonly (Blocker | undefined)[] = ["finality", "challenge_window"];

type SourceStatus = Responses["GetSourceStatus"]["status"];
type Explanation = Pick<Pending, "blockedBy" | "reason" | "expectedBy"> & { late?: boolean };

/** Asks the receiver of `link`. It resolves to undefined if that ledger does not answer. */
export type FindArrival = (link: RawLink, senderHeight: string) => Promise<Responses["FindArrival"] | undefined>;

function hasPassed(time: string | undefined): boolean {
  return time !== undefined && Date.now() > Date.parse(time);
}

function explainHop(registry: Registry, link: RawLink, sentAt: string, nextWindowEnd = sentAt): Explanation {
  const name = `${link.from}->${link.to}`;
  const windowMs = registry.records.links.get(link.id - (link.id % 2))?.challenge_window_ms ?? 0;
  const estimatedEnd = Date.parse(sentAt) + registry.resolveLedger(link.from).finality_delay_ms + windowMs;
  // An outage extends a window, and no batch is accepted before the window of the link's next one ends.
  const windowEnd = Math.max(estimatedEnd, Date.parse(nextWindowEnd));
  const finalAt = windowEnd + registry.resolveLedger(link.to).finality_delay_ms;
  if (windowMs > 0 && Date.now() < windowEnd) {
    return { blockedBy: "challenge_window", reason: `waits for the challenge window of link ${name}` };
  }
  if (Date.now() < finalAt + RELAY_TOLERANCE_MS) {
    return { blockedBy: "finality", reason: `waits for the relay over ${name} and the finality of ${link.to}` };
  }
  return { blockedBy: "relay", reason: `the relay over ${name} is late; \`hopgate health\` shows why` };
}

/** Describes a message whose trace ends at the receiver of `link`. */
async function explainUntraced(link: RawLink, laterLinks: RawLink[], find: FindArrival): Promise<Explanation> {
  const doubt = laterLinks.length > 0 ? ", so it is unknown whether the message has passed it" : "";
  const describeLink = async (later: RawLink) => {
    const blocked = (await find(later, MAX_HEIGHT))?.blocked;
    return blocked ? `; the later link ${later.from}->${later.to} accepts nothing: ${blocked}` : "";
  };
  const blockedLinks = (await Promise.all(laterLinks.map(describeLink))).join("");
  return { blockedBy: "ledger_unreachable", reason: `ledger ${link.to}, the next on the path, does not answer${doubt}${blockedLinks}` };
}

/** Follows `attempt` of the message `id` to the first hop that it has not passed. */
async function walkPath(getRegistry: () => Registry, id: string | undefined, attempt: RawAttempt, find: FindArrival): Promise<Explanation> {
  let { height, time } = attempt;
  for (const [index, link] of attempt.path.entries()) {
    const arrival = await find(link, height);
    if (!arrival) return explainUntraced(link, attempt.path.slice(index + 1), find);
    if (arrival.blocked) {
      return { blockedBy: "link", reason: `link ${link.from}->${link.to} accepts nothing: ${arrival.blocked}` };
    }
    if (!arrival.accepted) return explainHop(getRegistry(), link, time, arrival.windowEnd);
    if (!arrival.height || !arrival.time) break;
    // A refusal that blames this hop's own evidence is that of another submission, because the batch was accepted.
    const refusal = arrival.refusals?.find(
      ({ claimedId, error }) => claimedId === id && (error.hop !== index + 1 || error.code === "policy_violation"),
    )?.error;
    if (refusal) {
      return { blockedBy: "retry", late: true, reason: `${link.to} refused the attempt with ${refusal.code}: ${refusal.detail ?? ""}` };
    }
    ({ height, time } = { height: arrival.height, time: arrival.time });
  }
  return { blockedBy: "retry", reason: "no link holds the attempt: it has arrived, or was dropped" };
}

/** Is `walkPath` for the latest attempt of `source`, or for the first if that is ahead. Only then it sets `expectedBy`. */
async function walkAttempts(getRegistry: () => Registry, source: SourceStatus, find: FindArrival): Promise<Explanation> {
  const [first, latest = first] = source.attempts ?? [];
  if (!first || !latest) return {};
  const onPath = await walkPath(getRegistry, source.id, latest, find);
  const isSamePath = first.path.map(({ id }) => id).join() === latest.path.map(({ id }) => id).join();
  const expectedAt = Date.parse(first.expectedBy ?? ""); // It is NaN from an older replica, so each comparison is false.
  // Another path may have a ledger that does not answer, which is worth a timeout only while that attempt is on time.
  if (first === latest || !(isSamePath || Date.now() < expectedAt + RELAY_TOLERANCE_MS)) return onPath;
  const earlier = await walkPath(getRegistry, source.id, first, find);
  const isAhead = PATH_DELAYS.includes(onPath.blockedBy) ? expectedAt <= Date.parse(source.expectedBy ?? "") : expectedAt > 0;
  if (PATH_DELAYS.includes(earlier.blockedBy) && isAhead) return { ...earlier, expectedBy: new Date(expectedAt) };
  // A new attempt is not late until it reaches the fault that blocks the first.
  return isSamePath && onPath.blockedBy === "finality" && PATH_FAULTS.includes(earlier.blockedBy) ? earlier : onPath;
}

/** Is `walkAttempts`, and names the stopped link ahead of a message that is or was withheld. */
async function traceMessage(getRegistry: () => Registry, source: SourceStatus, find: FindArrival): Promise<Explanation> {
  const passedLinkIds = new Set<number>();
  const findAndRecord: FindArrival = async (link, height) => {
    const arrival = await find(link, height);
    if (arrival?.accepted) passedLinkIds.add(link.id);
    return arrival;
  };
  const onPath = source.withheld ? {} : await walkAttempts(getRegistry, source, findAndRecord);
  const link = source.stoppedLink;
  if (!link || passedLinkIds.has(link.id) || !(source.withheld || onPath.blockedBy === "finality")) return onPath;
  const [arrival, name] = [await find(link, MAX_HEIGHT), `${link.from}->${link.to}`];
  if (!arrival) return { blockedBy: "ledger_unreachable", reason: `ledger ${link.to} on the path does not answer` };
  if (arrival.blocked) return { blockedBy: "link", reason: `link ${name} accepts nothing: ${arrival.blocked}` };
  return { blockedBy: "relay", reason: `the relay over ${name} is reported as stopped; \`hopgate health\` shows why` };
}

function describeCancellation({ withheld, attempts }: SourceStatus): string {
  if (withheld) return "a cancellation is requested";
  return (attempts?.[0]?.kind ?? "deliver") === "deliver"
    ? "a cancellation is requested, but a delivery that arrives before it still executes the message"
    : "a cancellation is requested, so the message executes only if a delivery was sent before it and arrives first";
}

/** Explains a message that the source has not settled. `atDestination` is what the destination says that it waits for. */
export async function explainPending(
  getRegistry: () => Registry,
  source: SourceStatus,
  atDestination: Explanation | undefined,
  find: FindArrival,
): Promise<Explanation & Pick<Pending, "late">> {
  if (atDestination) return { ...atDestination, late: true };
  const onPath = await traceMessage(getRegistry, source, find);
  const isOverdue = hasPassed(source.overdueAt) || hasPassed(source.settleBy);
  const isPathFault = PATH_FAULTS.includes(onPath.blockedBy);
  const addCause = (blockedBy: Blocker | undefined, cause: string) => ({
    ...onPath,
    late: true,
    blockedBy,
    reason: onPath.reason ? `${cause}; ${onPath.reason}` : cause,
  });
  if (source.channelClosedBy) return addCause("channel_closed", `${source.channelClosedBy} has failed, which closed the ordered channel`);
  if (hasPassed(source.header?.deadline)) return addCause("deadline", "the deadline has passed");
  if (source.cancelling) onPath.reason = [onPath.reason, describeCancellation(source)].filter(Boolean).join("; ");
  if (source.noPath) return addCause("no_path", `the source has no path for another attempt: ${source.noPath}`);
  if (source.deferred && !isPathFault) {
    const reason = "the destination's application has deferred it, and the source retries; `hopgate health` shows why";
    return { late: true, blockedBy: "application", reason };
  }
  if (source.withheld) {
    const cause = "the source holds it back behind a stopped link, a backlog or an earlier message of its channel";
    return addCause(isPathFault ? onPath.blockedBy : "retry", cause);
  }
  if (!isOverdue) return { ...onPath, late: onPath.late ?? isPathFault };
  const keepsBlocker = isPathFault || onPath.blockedBy === "challenge_window";
  return addCause(keepsBlocker ? onPath.blockedBy : "retry", "the outcome is overdue and the source retries");
}

/** Says why `arrival`, the answer of `destination`, does not confirm that a message is undecided. */
export function explainUnknownOutcome(destination: string, arrival?: Responses["GetDestinationStatus"]): string | undefined {
  const prefix = `the outcome is unknown because the destination ${destination}`;
  if (!arrival) return `${prefix} does not answer, and may already be decided`;
  if (arrival.verdict !== "outcome_unknown") return undefined;
  return `${prefix} cannot tell whether this message executed, and will not execute it now`;
}
