import { convertError, fetchJson, pollResource, type Resource, sendRequest } from "../api";
import {
  type Page,
  renderBadge,
  renderBytes,
  renderCard,
  renderDirection,
  renderEmpty,
  renderFields,
  renderHeading,
  renderLoading,
  renderMessageLink,
  renderNotice,
  renderResource,
  renderUnavailable,
  renderUserText,
  renderVerdict,
} from "../components";
import { type Child, createElement, patchContent } from "../dom";
import { formatDuration, formatQuantity, formatTime } from "../format";
import { renderMessagesLink } from "../problems";
import { renderReason } from "../reason";
import { renderTable } from "../table";
import { getAttemptLabel, getRequestName, renderJourney } from "../timeline";
import type { Status, Verification } from "../types";
import { buildUrl, getMessageUrl } from "../urls";
import { renderPayload, renderValidity } from "./verify";

const COUNTDOWN_INTERVAL_MS = 100;
/** How often a source's proof is requested again, because the destination's may have become available. */
const SOURCE_PROOF_POLL_INTERVAL_MS = 5000;

const BLOCKER_TITLES: Record<string, string> = {
  finality: "Waiting for finality",
  challenge_window: "Waiting for a challenge window",
  relay: "The relay is late",
  link: "A link of its path is closed",
  ledger_unreachable: "A ledger does not answer",
  channel_predecessor: "Waiting for an earlier message of its channel",
  channel_closed: "Its ordered channel is closed",
  application: "The application cannot execute it yet",
  operator: "The outcome is unknown",
  retry: "Waiting for a retry",
  no_path: "There is no path",
  deadline: "The deadline has passed",
};

/** Whether the verdict is only an administrator's, which no ledger can prove. An unreachable one may have a decision. */
function isUnprovable({ resolved, resolved_verdict: resolvedVerdict, unreachable = [] }: Status): boolean {
  return resolved === true && resolvedVerdict === undefined && unreachable.length === 0;
}

function createDigestForm({ navigate }: Page, id: string, digest: string): HTMLElement {
  const input = createElement("input", { name: "digest", type: "search", value: digest, spellcheck: "false" });
  const form = createElement(
    "form",
    { class: "filters", "aria-label": "Ask with a digest" },
    createElement("label", "", "Digest that the send returned", input),
    createElement("button", "", "Ask"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    navigate(getMessageUrl(id, input.value.trim()));
  });
  return form;
}

export function showMessage(page: Page, id: string): void {
  const { root, signal } = page;
  const query = { id, digest: page.parameters.get("digest") ?? "" };
  const [output, digestForm] = [createElement("div", "stack"), createDigestForm(page, id, query.digest)];
  patchContent(root, digestForm, output);
  let clockOffsetMs = 0;
  let evidence: Resource<Verification> | undefined;
  let downloadError: string | undefined;
  const render = () => {
    if (status.value?.verdict && !isUnprovable(status.value)) {
      evidence ??= pollResource(
        () => fetchJson<Verification>(buildUrl("api/evidence", query), signal),
        signal,
        render,
        (value) => value.error !== undefined || !value.by_source,
        SOURCE_PROOF_POLL_INTERVAL_MS,
      );
    }
    // A digest replaces the answer of a source that is unavailable, or that no longer has the message.
    digestForm.hidden = !query.digest && !status.value?.unconfirmed && status.error?.status !== 503;
    patchContent(
      output,
      renderResource(status, (value) => renderMessage(value, evidence, downloadError, Date.now() + clockOffsetMs)),
    );
  };
  const loadStatus = async () => {
    const value = await fetchJson<Status & { now: string }>(buildUrl("api/message", query), signal);
    clockOffsetMs = Date.parse(value.now) - Date.now();
    return value;
  };
  const status: Resource<Status> = pollResource<Status>(
    loadStatus,
    signal,
    render,
    (value) => value.status !== "pending" && !value.unreachable && !value.needs_resolution,
  );
  const countdown = setInterval(() => {
    if (status.value?.status === "pending") render();
  }, COUNTDOWN_INTERVAL_MS);
  signal.addEventListener("abort", () => {
    clearInterval(countdown);
  });
  root.addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement && target.name === "download")) return;
    downloadError = undefined;
    void downloadProof(query, signal)
      .catch((error: unknown) => (downloadError = convertError(error).message))
      .then(render);
  });
  render();
}

async function downloadProof(query: { id: string; digest: string }, signal: AbortSignal): Promise<void> {
  const url = URL.createObjectURL(await (await sendRequest(buildUrl("api/proof", query), signal)).blob());
  createElement("a", { href: url, download: `${query.id.replaceAll("/", "_")}.proof.json` }).click();
  URL.revokeObjectURL(url);
}

function formatRelativeTime(time: string, now: number): string {
  const remainingMs = Date.parse(time) - now;
  return `${formatTime(time)} (${remainingMs >= 0 ? `in ${formatDuration(remainingMs)}` : `${formatDuration(-remainingMs)} ago`})`;
}

function renderWaitReason(status: Status, now: number): Child {
  const { late, blocked_by: blocker = "", blocker_id: blockerId, reason, expected_by: expectedBy } = status;
  const expectation =
    !late &&
    expectedBy &&
    createElement(
      "div",
      "",
      `${Date.parse(expectedBy) >= now ? "Expected" : "Was expected"} by ${formatRelativeTime(expectedBy, now)}`,
    );
  const title = BLOCKER_TITLES[blocker] ?? "Waiting";
  const links =
    late &&
    createElement(
      "div",
      "actions",
      blockerId &&
        createElement("span", "", blocker === "channel_closed" ? "Closed by " : "Waits for ", renderMessageLink(blockerId)),
      status.retired
        ? renderReason(`Retired: ${status.retired.join(", ")}. \`hopgate up ${status.retired.join(" ")}\` starts a retired ledger for reads.`)
        : createElement("a", { href: buildUrl("problems") }, "Show the network's problems"),
    );
  return renderNotice(late ? "warning" : "active", title, renderReason(reason), expectation, links);
}

function renderAdvice({ advice, status }: Status): Child {
  return (
    advice &&
    renderNotice(
      status === "failed" ? "bad" : "warning",
      advice.explanation,
      renderReason(advice.remedy),
      advice.messages && createElement("div", "", renderMessagesLink(advice.messages)),
    )
  );
}

function renderResolution(status: Status): Child {
  const { verdict, resolved_verdict: resolvedVerdict = verdict } = status;
  if (verdict && status.needs_resolution) {
    const remedy = "The outcome callback waits until an administrator runs `hopgate resolve`.";
    return renderNotice("warning", "The source cannot learn this outcome", renderReason(remedy));
  }
  return (
    status.resolved &&
    renderNotice(
      resolvedVerdict === verdict ? "active" : "bad",
      "Resolved by an administrator",
      `The outcome callback got the verdict ${resolvedVerdict ?? ""}.`,
    )
  );
}

function renderState({ verdict, outcome_unknown: isUnknown, cancelling, late }: Status): Child {
  if (verdict) return renderVerdict(verdict);
  if (isUnknown) return renderBadge("warning", "outcome unknown");
  return [renderBadge("active", cancelling ? "cancelling" : "pending"), late && renderBadge("warning", "late")];
}

function renderEvidence(
  status: Status,
  evidence: Resource<Verification> | undefined,
  downloadError: string | undefined,
): Child {
  if (status.outcome_unknown) return renderEmpty("No proof is shown while the outcome is unknown.");
  if (!evidence) return renderEmpty("A proof is available once the destination has decided.");
  if (!evidence.value) return evidence.error ? renderUnavailable(evidence.error.message) : renderLoading();
  return createElement(
    "div",
    "stack card-body",
    renderValidity(evidence.value),
    !evidence.value.error &&
      evidence.value.by_source &&
      createElement("p", "muted", "The destination has the full proof, but does not answer or has pruned it."),
    createElement("button", { class: "primary", name: "download", type: "button" }, "Download proof"),
    downloadError && renderNotice("bad", "The download failed", renderReason(downloadError)),
  );
}

function renderMessage(
  status: Status,
  evidence: Resource<Verification> | undefined,
  downloadError: string | undefined,
  now: number,
): Child {
  const { id, verdict, hops, attempts = [], unreachable } = status;
  const [from = "", to = "", application = ""] = id.split("/");
  const verification = evidence?.value;
  const proof = verification && "id" in verification ? verification : undefined;
  const latency =
    proof?.sent_at && proof.time
      ? ` · decided ${formatDuration(proof.time - proof.sent_at)} after the attempt was sent`
      : undefined;
  return [
    renderHeading(
      createElement("span", "code", id),
      [
        renderDirection({ from, to }),
        !getRequestName(status) && [hops.length > 0 && ` · ${formatQuantity(hops.length, "hop")}`, latency],
      ],
      renderState(status),
    ),
    createElement(
      "div",
      "notices",
      !verdict && renderWaitReason(status, now),
      renderResolution(status),
      renderAdvice(status),
      unreachable && renderNotice("warning", "Details may be missing", `No answer from ${unreachable.join(", ")}.`),
    ),
    createElement(
      "div",
      "columns",
      createElement(
        "div",
        "stack",
        renderJourney(status, proof, now),
        proof && renderPayload(proof),
        status.result && renderBytes("Result", status.result),
      ),
      createElement(
        "div",
        "stack",
        renderCard(
          "Message",
          "",
          renderFields(
            ["Application", application],
            ["Sender", status.sender && renderUserText(status.sender)],
            ["Channel", status.channel && renderUserText(status.channel)],
            ["Delivery", status.deadline && (status.ordered ? "ordered" : "unordered")],
            ["Digest", status.digest && renderUserText(status.digest)],
            ["Deadline", status.deadline && formatTime(status.deadline)],
          ),
        ),
        renderCard(
          "Attempts",
          "",
          renderTable(
            attempts,
            status.saved_at && !verdict ? "None has been sent." : "Not available.",
            ["Attempt", (attempt) => getAttemptLabel(status, attempt), "nowrap"],
            ["Kind", ({ kind }) => kind, "nowrap"],
            ["Path", ({ path }) => path.join(" → ")],
          ),
        ),
        renderCard(
          "Proof",
          "",
          isUnprovable(status)
            ? renderEmpty("An administrator chose this outcome, so it has no proof.")
            : renderEvidence(status, evidence, downloadError),
        ),
      ),
    ),
  ];
}
