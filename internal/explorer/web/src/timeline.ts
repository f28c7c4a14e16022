import {
  renderCard,
  renderDirection,
  renderEmpty,
  renderLedgerLink,
  renderProtocol,
  renderUserText,
} from "./components";
import { type Child, createElement } from "./dom";
import { formatDuration, formatIdentifier, formatQuantity, formatTime } from "./format";
import type { Attempt, Hop, Status, ValidProof } from "./types";

type StepState = "done" | "current" | "future" | "failed";

function renderStep(
  state: StepState,
  title: Child,
  time: string | undefined,
  previousTime: string | undefined,
  ...details: Child[]
): Child {
  const elapsed = time && previousTime && `+${formatDuration(Date.parse(time) - Date.parse(previousTime))}`;
  return createElement(
    "li",
    { class: state, "aria-current": state === "current" && "step" },
    createElement("div", "step", createElement("div", "step-title", title), details),
    createElement(
      "div",
      "step-time",
      time && createElement("time", { datetime: time }, formatTime(time)),
      createElement("span", "muted", elapsed),
    ),
  );
}

function renderCountdown({ window_ms: windowMs, window_end: windowEnd }: Hop, now: number): Child {
  if (!windowMs || !windowEnd) return undefined;
  const remainingMs = Math.max(Date.parse(windowEnd) - now, 0);
  return createElement(
    "div",
    "countdown",
    createElement("progress", {
      max: windowMs,
      value: Math.max(windowMs - remainingMs, 0),
      "aria-label": "Challenge window",
    }),
    createElement(
      "span",
      { role: "timer" },
      remainingMs > 0 ? `Window ends in about ${formatDuration(remainingMs)}` : "The window should have ended",
    ),
  );
}

function describeHopState(hop: Hop, isCurrent: boolean): string {
  if (hop.refusal) return `Refused by ${hop.to} with ${hop.refusal}`;
  // Without a receipt, only the arrival of the attempt's batch is known.
  if (hop.passed) return `${hop.receipt ? "Accepted" : "Received"} by ${hop.to}`;
  if (hop.unknown) return "Unknown";
  if (hop.blocked) return "Blocked: the link accepts nothing";
  return isCurrent ? "In progress" : "Not started";
}

function describeHop(hop: Hop, isCurrent: boolean, threshold: number | undefined): string {
  return [
    describeHopState(hop, isCurrent),
    threshold && `threshold of ${formatQuantity(threshold, "signature")}`,
    hop.window_ms && `challenge window of ${formatDuration(hop.window_ms)}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/** Names the attempts that are requests about a message, and cannot execute it. */
const REQUEST_NAMES: Record<string, string> = { expire: "Expiry request", cancel: "Cancellation request" };

/** Returns the attempt whose hops `status` has. */
function getTracedAttempt({ attempts, follows_first_attempt: followsFirst }: Status): Attempt | undefined {
  return attempts?.at(followsFirst ? 0 : -1);
}

export function getRequestName(status: Status): string | undefined {
  const { kind = "", time } = getTracedAttempt(status) ?? {};
  // Only a retirement makes an expire attempt before the deadline.
  const isEarly = status.verdict ? status.verdict === "cancelled" : Date.parse(time ?? "") < Date.parse(status.deadline ?? "");
  if (kind === "expire" && isEarly) return "Cancellation by a retirement";
  // On a closed channel the source makes cancel attempts by itself, to get the verdict.
  const isChannelClosed = (status.verdict ?? status.blocked_by) === "channel_closed";
  return kind === "cancel" && isChannelClosed ? "Verdict request" : REQUEST_NAMES[kind];
}

export function getAttemptLabel({ verdict }: Status, { number }: Attempt): string {
  if (verdict) return "Deciding";
  return number === 1 ? "First" : "Latest";
}

/** Says what is known of the deliveries of a message whose traced attempt is a request. */
function describeDeliveries({ attempts, verdict, outcome_unknown: isUnknown }: Status): string {
  if (verdict) return "No delivery led to an outcome. The ledgers do not keep the paths of those attempts.";
  const path = attempts?.find(({ kind }) => kind === "deliver")?.path.join(" → ");
  const outcome = isUnknown ? "Whether a delivery has executed it is unknown." : "It has no outcome so far.";
  return path ? `The message was sent over ${path}. ${outcome}` : outcome;
}

/** Renders the traced attempt as of `now`. The path of a request is not the message's journey. */
export function renderJourney(status: Status, proof: ValidProof | undefined, now: number): Child {
  const requestName = getRequestName(status);
  const timeline = renderTimeline(status, proof, now);
  if (!requestName) return renderCard("Journey", "block times", timeline);
  return [
    renderCard("Journey", "", renderEmpty(describeDeliveries(status))),
    renderCard(requestName, "it cannot execute the message", timeline),
  ];
}

function renderTimeline(status: Status, proof: ValidProof | undefined, now: number): Child {
  const { hops, verdict } = status;
  if (hops.length === 0)
    return renderEmpty("The path is not available: it was pruned, or the ledger that knows it does not answer.");
  const [source = "", destination = ""] = status.id.split("/");
  const attempt = getTracedAttempt(status);
  const sentAt = proof?.sent_at ? new Date(proof.sent_at).toISOString() : attempt?.time;
  const isWithheld = !attempt && !verdict && status.saved_at !== undefined;
  const currentIndex = isWithheld ? undefined : hops.findIndex(({ passed }) => !passed);
  const renderHop = (hop: Hop, index: number) =>
    renderStep(
      hop.refusal ? "failed" : hop.passed ? "done" : index === currentIndex ? "current" : "future",
      [createElement("span", "muted", `Hop ${index + 1}`), renderDirection(hop), renderProtocol(hop)],
      hop.time,
      index > 0 ? hops[index - 1]?.time : sentAt,
      createElement("div", "muted", describeHop(hop, index === currentIndex, proof?.hops?.[index]?.threshold)),
      hop.receipt && createElement("div", "receipt", "Receipt ", createElement("code", "", hop.receipt)),
      index === currentIndex && renderCountdown(hop, now),
    );
  const outcomeState = !verdict
    ? currentIndex === -1
      ? "current"
      : "future"
    : status.status === "failed"
      ? "failed"
      : "done";
  const outcome = !verdict
    ? getRequestName(status)
      ? "Decision"
      : "Execution"
    : status.status === "executed"
      ? "Executed"
      : `Failed (${formatIdentifier(verdict)})`;
  return createElement(
    "ol",
    "timeline",
    renderStep(
      isWithheld ? "current" : "done",
      createElement("span", "", attempt || verdict ? "Sent from " : "Saved on ", renderLedgerLink(source)),
      sentAt ?? status.saved_at,
      undefined,
      attempt && createElement("div", "muted", `${getAttemptLabel(status, attempt)} attempt, ${attempt.kind}`),
      isWithheld && createElement("div", "muted", "Held at the source"),
    ),
    hops.map(renderHop),
    renderStep(
      outcomeState,
      createElement("span", "", `${outcome} on `, renderLedgerLink(destination)),
      status.decided_at,
      undefined,
      status.outcome_unknown && createElement("div", "muted", "Unknown"),
      verdict === "application_error" && createElement("div", "muted", renderUserText(status.reason)),
    ),
  );
}
