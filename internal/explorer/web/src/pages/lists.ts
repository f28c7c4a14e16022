import {
  type Page,
  renderBadge,
  renderDirection,
  renderLedgerLink,
  renderMessageLink,
  renderUserText,
  renderVerdict,
} from "../components";
import { type Child, createElement } from "../dom";
import { formatAge, formatCount, formatIdentifier, formatTime, UNKNOWN } from "../format";
import { type Field, showList } from "../list";
import { renderFindings } from "../problems";
import { renderReason, renderRefusalDetail } from "../reason";
import { type Column, renderTable } from "../table";
import type { Decision, Finding, ListedMessage, Refusal, Status } from "../types";
import { buildUrl } from "../urls";

/** Each update of an uncached list is a search on the ledgers. */
const UNCACHED_POLL_INTERVAL_MS = 5000;
const SEARCH_FIELDS: Field[] = [
  ["ledger", "Ledger"],
  ["q", "Text"],
];
const MESSAGE_FIELDS: Field[] = [
  ["ledger", "Source"],
  ["to", "Destination"],
  ["app", "Application"],
  ["sender", "Sender"],
  ["channel", "Channel"],
];

export const MESSAGE_COLUMNS: Column<{ id: string; channel?: string }>[] = [
  ["Message", ({ id }) => renderMessageLink(id), "identifier"],
  ["Channel", ({ channel }) => (channel ? renderUserText(channel) : UNKNOWN)],
];

export const DECISION_COLUMNS: Column<Decision>[] = [
  ...MESSAGE_COLUMNS,
  ["Verdict", ({ verdict }) => renderVerdict(verdict), "nowrap"],
  ["Time", ({ time }) => formatTime(time), "number"],
];

export function renderLateness({ late, blocked_by: blocker, cancelling }: Status): Child {
  if (late) return renderBadge("warning", `late: ${formatIdentifier(blocker ?? "retry")}`);
  return cancelling ? "cancelling" : "on time";
}

export function showProblems(page: Page): void {
  showList<Finding>(page, {
    path: "problems",
    title: "Problems",
    description: "What hopgate health reports: each fault with its cause, its remedy and the messages behind it.",
    order: "causes first",
    emptyText: "No problems found.",
    fields: SEARCH_FIELDS,
    countedParameter: "kind",
    renderRows: renderFindings,
  });
}

export function showChannels(page: Page): void {
  showList<Finding>(page, {
    path: "channels",
    source: ["api/problems", { kind: "channel" }],
    title: "Channels",
    description: "Ordered channels that wait for an earlier message, or that a failed message has closed.",
    order: "by ledger",
    emptyText: "No channel is stalled or closed.",
    fields: SEARCH_FIELDS,
    renderRows: renderFindings,
  });
}

export function showMessages(page: Page): void {
  const shared = Object.fromEntries(MESSAGE_FIELDS.map(([name]) => [name, page.parameters.get(name) ?? ""]));
  showList<Status>(page, {
    path: "messages",
    title: "Unsettled messages",
    description: [
      "Messages whose outcome the source has not learned yet. ",
      createElement("a", { href: buildUrl("failed", shared) }, "Show failed messages instead"),
      ", or ",
      createElement("a", { href: buildUrl("all", shared) }, "all messages"),
      ".",
    ],
    order: "by source, oldest first",
    emptyText: "No unsettled message matches.",
    fields: [
      ...MESSAGE_FIELDS,
      ["via", "Via X or A,B"],
      ["overdue", "Overdue", "checkbox"],
      ["unknown", "Needs resolution", "checkbox"],
    ],
    pollIntervalMs: UNCACHED_POLL_INTERVAL_MS,
    renderRows: (rows) =>
      renderTable<Status>(
        rows,
        "",
        ...MESSAGE_COLUMNS,
        ["State", renderLateness, "nowrap"],
        ["Reason", ({ reason }) => renderReason(reason), "wide"],
        ["Age", ({ saved_at: savedAt }) => formatAge(savedAt), "number"],
      ),
  });
}

/** The parts that the lists of all and of failed messages share. */
const MESSAGE_SEARCH = {
  order: "by source, newest outcome first",
  fields: [
    ...MESSAGE_FIELDS,
    ["verdict", "Verdicts"],
    ["since", "Since (2h, or UTC)"],
    ["until", "Until"],
    ["min_sequence", "From sequence"],
  ] satisfies Field[],
  pollIntervalMs: Infinity,
  renderRows: (rows: ListedMessage[]) =>
    renderTable<ListedMessage>(
      rows,
      "",
      ...DECISION_COLUMNS,
      ["Sender", ({ sender, caller }) => renderUserText(sender ?? caller ?? UNKNOWN), "nowrap"],
    ),
};

export function showFailed(page: Page): void {
  showList(page, {
    ...MESSAGE_SEARCH,
    path: "failed",
    source: ["api/all", page.parameters.get("verdict") ? {} : { verdict: "failed,application_error" }],
    title: "Failed messages",
    description: renderReason(
      "Failures and application errors that the source has learned of. `hopgate messages --failed --batch` prints the failures for sending again.",
    ),
    emptyText: "No message has failed.",
  });
}

export function showAllMessages(page: Page): void {
  showList(page, {
    ...MESSAGE_SEARCH,
    path: "all",
    title: "All messages",
    description: "Each source's pending messages with the times of their sends, and then its settled ones.",
    emptyText: "No message was sent.",
  });
}

export function showDecisions(page: Page): void {
  showList<Decision>(page, {
    path: "decisions",
    title: "Decisions",
    description: "Messages that a ledger executed or failed. The text is searched in their IDs, channels and verdicts.",
    order: "newest first",
    emptyText: "No decision matches.",
    fields: SEARCH_FIELDS,
    required: ["ledger"],
    pollIntervalMs: Infinity,
    renderRows: (rows) => renderTable(rows, "", ...DECISION_COLUMNS),
  });
}

export function showRefusals(page: Page): void {
  const renderDetail = ({ id, detail, hop }: Refusal) => [
    id && createElement("div", "", renderMessageLink(id)),
    hop > 0 && `hop ${hop}: `,
    renderRefusalDetail(detail),
  ];
  showList<Refusal>(page, {
    path: "refusals",
    title: "Refusals",
    description:
      "Evidence that a ledger refused. The link and the message are what the evidence claimed, and may be forged. " +
      "Of backlog_full, duplicate_message and callback errors that exceed a client's share of the log, it has only a sample.",
    order: "newest first",
    emptyText: "No refusals.",
    fields: SEARCH_FIELDS,
    countedParameter: "code",
    renderRows: (rows) =>
      renderTable(
        rows,
        "",
        ["Time", ({ time }) => formatTime(time), "nowrap"],
        ["Ledger", ({ ledger }) => renderLedgerLink(ledger)],
        ["Code", ({ code, forgery }) => renderBadge(forgery ? "bad" : "neutral", formatIdentifier(code)), "nowrap"],
        ["Link", ({ link }) => (link ? renderDirection(link) : UNKNOWN)],
        ["Detail", renderDetail, "wide"],
        ["Count", ({ count }) => formatCount(count), "number"],
      ),
  });
}
