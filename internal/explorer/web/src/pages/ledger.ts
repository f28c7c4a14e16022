import { fetchJson, pollResource } from "../api";
import {
  type Page,
  renderBadge,
  renderCard,
  renderHeading,
  renderLedgerLink,
  renderLoading,
  renderNotice,
  renderProtocol,
  renderResource,
  renderStatistics,
  renderUnavailable,
  type Tone,
} from "../components";
import { type Child, createElement, patchContent } from "../dom";
import { formatAge, formatBytes, formatCount, formatDuration, formatIdentifier, formatRate, UNKNOWN } from "../format";
import { renderCondition } from "../problems";
import { renderReason } from "../reason";
import { renderTable } from "../table";
import type { Ledger, LedgerDetails, Link, Network, Result, Status, Stream } from "../types";
import { buildUrl, getMessagesUrl } from "../urls";
import { DECISION_COLUMNS, MESSAGE_COLUMNS, renderLateness } from "./lists";
import { formatReported } from "./network";

export function showLedger({ root, signal }: Page, name: string): void {
  const load = () =>
    Promise.all([
      fetchJson<Network>(buildUrl("api/network"), signal),
      fetchJson<LedgerDetails>(buildUrl("api/ledger", { name }), signal),
    ]);
  const render = () => {
    patchContent(
      root,
      renderResource(resource, ([{ ledgers, retired_ledgers: retiredLedgers = [], links }, details]) => {
        const ledger = [...ledgers, ...retiredLedgers].find((candidate) => candidate.name === name);
        return ledger ? renderLedger(ledger, links, details) : renderLoading();
      }),
    );
  };
  const resource = pollResource(load, signal, render);
  render();
}

function renderResult<T>({ value, error, loading }: Result<T>, renderValue: (value: T | null) => Child): Child {
  if (loading) return renderLoading();
  return error ? renderUnavailable(error) : renderValue(value);
}

function renderLedger(ledger: Ledger, links: Link[], details: LedgerDetails): Child {
  const { name } = ledger;
  const renderShortcut = (path: string, text: string) => [
    " · ",
    createElement("a", { href: buildUrl(path, { ledger: name }) }, text),
  ];
  const subtitle = [
    `Final after ${formatDuration(ledger.finality_ms)} · height ${formatReported(ledger, formatCount(ledger.height))}`,
    renderShortcut("", "Show in the graph"),
    renderShortcut("problems", "Problems"),
    renderShortcut("channels", "Channels"),
    renderShortcut("refusals", "Refusals"),
  ];
  return [
    renderHeading(name, subtitle, renderCondition(ledger)),
    createElement(
      "div",
      "notices",
      ledger.error && renderNotice("bad", "The ledger does not answer", renderReason(ledger.error)),
    ),
    renderStatistics(
      ["Sent", formatRate(ledger.saved_rate)],
      ["Forwarded", formatRate(ledger.forwarded_rate)],
      ["Executed", formatRate(ledger.executed_rate)],
      ["Unsettled", formatReported(ledger, formatCount(ledger.unsettled))],
      ["Executed in total", formatReported(ledger, formatCount(ledger.executed))],
      [
        "Failed in total",
        createElement(
          "a",
          { href: buildUrl("failed", { to: ledger.name, verdict: "failed" }) },
          formatReported(ledger, formatCount(ledger.failed)),
        ),
      ],
    ),
    createElement(
      "div",
      "columns even",
      createElement("div", "stack", renderReplicas(details), renderLinks(ledger, links), renderStreams(name, details)),
      createElement("div", "stack", renderUnsettled(ledger, details), renderExecutions(ledger, details)),
    ),
  ];
}

function renderReplicas({ replicas }: LedgerDetails): Child {
  const tones: Record<string, Tone> = { leader: "active", recovering: "warning", unreachable: "bad" };
  return renderCard(
    "Replicas",
    "",
    renderResult(replicas, (rows) =>
      renderTable(
        rows ?? [],
        "No replicas.",
        ["Replica", ({ name }) => name],
        ["Host", ({ host }) => host],
        ["Role", ({ role }) => renderBadge(tones[role] ?? "neutral", role)],
        ["Height", ({ role, height }) => (role === "unreachable" ? UNKNOWN : formatCount(height)), "number"],
        [
          "Apply lag",
          ({ role, apply_lag_ms }) => (role === "unreachable" ? UNKNOWN : formatDuration(apply_lag_ms)),
          "number",
        ],
      ),
    ),
  );
}

function renderLinks(ledger: Ledger, links: Link[]): Child {
  const findInbound = (outbound: Link) =>
    links.find(
      ({ from, to, protocol }) => from === outbound.to && to === outbound.from && protocol === outbound.protocol,
    );
  const renderPeer = (link: Link) => {
    const inboundProblem = findInbound(link)?.problem;
    return [
      renderLedgerLink(link.to),
      link.problem && [" ", renderBadge("bad", `out: ${formatIdentifier(link.problem)}`)],
      inboundProblem && [" ", renderBadge("bad", `in: ${formatIdentifier(inboundProblem)}`)],
    ];
  };
  return renderCard(
    "Links",
    "packets include acknowledgements",
    renderTable(
      links.filter(({ from }) => from === ledger.name),
      "No links.",
      ["Peer", renderPeer],
      ["Protocol", renderProtocol],
      ["Out", ({ rate }) => formatRate(rate), "number"],
      ["In", (link) => formatRate(findInbound(link)?.rate ?? null), "number"],
      ["Outbox", ({ bytes }) => formatReported(ledger, formatBytes(bytes)), "number"],
      ["Oldest", ({ oldest_time }) => formatAge(oldest_time), "number"],
    ),
  );
}

function renderStreamState({ overdue, no_path: noPath, unknown_count: unknownCount, conflict }: Stream): Child {
  const labels = [
    overdue && (noPath ? "no path" : "overdue"),
    unknownCount && `${formatCount(unknownCount)} with an unknown outcome`,
    conflict && "ID conflict",
  ].filter((label) => typeof label === "string");
  if (labels.length === 0) return "not overdue";
  return [labels.map((label) => [renderBadge("warning", label), " "]), noPath && renderReason(noPath)];
}

function renderStreams(ledger: string, { streams }: LedgerDetails): Child {
  return renderCard(
    "Streams",
    "with unsettled messages",
    renderResult(streams, (rows) =>
      renderTable(
        rows ?? [],
        "Every stream is settled.",
        ["Destination", ({ destination }) => renderLedgerLink(destination)],
        ["Application", ({ application }) => application],
        ["State", renderStreamState],
        [
          "Unsettled",
          ({ unsettled, destination: to, application: app }) =>
            createElement("a", { href: getMessagesUrl({ ledger, to, app }) }, formatCount(unsettled)),
          "number",
        ],
        ["Oldest", ({ oldest_time }) => formatAge(oldest_time), "number"],
      ),
    ),
  );
}

/** Renders the note of a card that shows the start of the list at `path`. */
function renderListNote(order: string, path: string, ledger: string, total: number): Child {
  return [
    order,
    total > 0 && createElement("a", { href: buildUrl(path, { ledger }) }, `Show all ${formatCount(total)}`),
  ];
}

function renderUnsettled(ledger: Ledger, { unsettled }: LedgerDetails): Child {
  const note = renderListNote("sent here, oldest first", "messages", ledger.name, ledger.unsettled);
  return renderCard(
    "Unsettled messages",
    note,
    renderResult(unsettled, (rows) =>
      renderTable<Status>(
        rows ?? [],
        "The ledger knows the outcome of every message that it sent.",
        ...MESSAGE_COLUMNS,
        ["State", renderLateness, "nowrap"],
        ["Age", ({ saved_at: savedAt }) => formatAge(savedAt), "number"],
      ),
    ),
  );
}

function renderExecutions(ledger: Ledger, { executions }: LedgerDetails): Child {
  const note = renderListNote("the newest that were decided here", "decisions", ledger.name, ledger.executed + ledger.failed);
  return renderCard(
    "Recent executions",
    note,
    renderResult(executions, (log) =>
      renderTable(
        log?.entries?.toReversed() ?? [],
        "No message was decided in the latest blocks.",
        ...DECISION_COLUMNS,
      ),
    ),
  );
}
