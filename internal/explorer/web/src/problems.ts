import { renderBadge, renderMessageLink, renderUserText, type Tone } from "./components";
import { type Child, createElement } from "./dom";
import { formatAge, formatIdentifier, formatQuantity } from "./format";
import { renderReason, renderRefusalDetail } from "./reason";
import type { Finding, Ledger, MessageQuery } from "./types";
import { buildUrl, getLedgerUrl, getMessagesUrl } from "./urls";

export interface Condition {
  tone: Tone;
  labels: string[];
}

const TONES: Record<Finding["status"], Tone> = { ok: "neutral", degraded: "warning", stuck: "bad", unknown: "warning" };

/** Returns every symptom of a ledger, so that none hides another. */
export function getCondition(ledger: Ledger): Condition {
  if (ledger.retired) return { tone: "neutral", labels: ledger.error ? ["retired", "unreachable"] : ["retired"] };
  if (ledger.error) return { tone: "bad", labels: ["unreachable"] };
  if (ledger.cause === "rolled_back") return { tone: "bad", labels: ["rolled back"] };
  if (ledger.loading) return { tone: "neutral", labels: ["connecting"] };
  const labels = [
    ledger.paused && "paused",
    ledger.replicas_down > 0 && `${formatQuantity(ledger.replicas_down, "replica")} down`,
    ledger.replicas_down === 0 && !ledger.paused && ledger.cause && formatIdentifier(ledger.cause),
    ledger.overdue_streams > 0 && formatQuantity(ledger.overdue_streams, "overdue stream"),
    ledger.stalled_channels > 0 && formatQuantity(ledger.stalled_channels, "stalled channel"),
  ].filter((label) => typeof label === "string");
  return labels.length > 0 ? { tone: "warning", labels } : { tone: "good", labels: ["live"] };
}

export function renderCondition(ledger: Ledger): Child {
  const { tone, labels } = getCondition(ledger);
  return labels.map((label) => [renderBadge(tone, label), " "]);
}

export function renderMessagesLink(query: MessageQuery): Child {
  return createElement(
    "a",
    { href: getMessagesUrl(query) },
    query.failed ? "List the failed messages" : "List the messages",
  );
}

function renderFinding(finding: Finding): Child {
  const { kind, name, status, since, reason, remedy, messages, message_id: messageId } = finding;
  const [ledger] = finding.ledgers ?? [];
  const subject = renderUserText(kind === "link" ? name.replace("->", " → ") : name);
  return createElement(
    "li",
    TONES[status],
    createElement(
      "div",
      "finding-title",
      createElement("span", "muted", kind),
      createElement("strong", "", ledger ? createElement("a", { href: getLedgerUrl(ledger) }, subject) : subject),
      renderBadge(TONES[status], formatIdentifier(finding.cause)),
      createElement("span", "muted", status !== "ok" && status, since && ` for ${formatAge(since)}`),
    ),
    createElement("div", "", kind === "evidence" ? renderRefusalDetail(reason) : renderReason(reason)),
    remedy && createElement("div", "muted", "Remedy: ", renderReason(remedy)),
    createElement(
      "div",
      "actions",
      messageId && createElement("span", "", "Starts at ", renderMessageLink(messageId)),
      messages && renderMessagesLink(messages),
      kind === "evidence" && createElement("a", { href: buildUrl("refusals", { ledger }) }, "List the refusals"),
    ),
  );
}

export function renderFindings(findings: Finding[]): Child {
  return createElement("ul", "problems", findings.map(renderFinding));
}
