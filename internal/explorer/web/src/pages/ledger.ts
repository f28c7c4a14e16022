import { buildUrl, fetchJson, pollResource } from "../api";
import {
  type Page, renderBadge, renderCard, renderEmpty, renderHeading, renderLedgerLink, renderLoading, renderMessageLink, renderNotice,
  renderProtocol, renderResource, renderStatistics, renderTable, renderUserText, renderVerdict, type Tone,
} from "../components";
import { type Child, createElement, patchContent } from "../dom";
import { formatAge, formatBytes, formatCount, formatDuration, formatIdentifier, formatRate, formatTime, UNKNOWN } from "../format";
import { getCondition } from "../problems";
import type { Ledger, LedgerDetails, Link, Network, Result } from "../types";
import { formatReported } from "./network";

export function showLedger({ root, signal }: Page, name: string): void {
  const load = () => Promise.all([fetchJson<Network>("/api/network", signal), fetchJson<LedgerDetails>(buildUrl("/api/ledger", { name }), signal)]);
  const render = () => {
    patchContent(root, renderResource(resource, ([{ ledgers, links }, details]) => {
      const ledger = ledgers.find((candidate) => candidate.name === name);
      return ledger ? renderLedger(ledger, links, details) : renderLoading();
    }));
  };
  const resource = pollResource(load, signal, render);
  render();
}

function renderResult<T>({ value, error, loading }: Result<T>, renderValue: (value: T | null) => Child): Child {
  if (loading) return renderLoading();
  return error ? renderEmpty(`Unavailable: ${error}`) : renderValue(value);
}

function renderLedger(ledger: Ledger, links: Link[], details: LedgerDetails): Child {
  const { name } = ledger;
  const { tone, label } = getCondition(ledger);
  const renderShortcut = (path: string, parameter: string, text: string) => [" · ", createElement("a", { href: buildUrl(path, { [parameter]: name }) }, text)];
  const subtitle = [
    `Final after ${formatDuration(ledger.finality_ms)} · height ${formatReported(ledger, formatCount(ledger.height))}`,
    renderShortcut("/", "ledger", "Show in the graph"),
    renderShortcut("/refusals", "ledger", "Refusals"),
    renderShortcut("/channels", "ledger", "Stalled channels"),
  ];
  return [
    renderHeading(name, subtitle, renderBadge(tone, label)),
    createElement("div", "notices", ledger.error && renderNotice("bad", "The ledger does not answer", ledger.error)),
    renderStatistics(
      ["Sent", formatRate(ledger.saved_rate)],
      ["Forwarded", formatRate(ledger.forwarded_rate)],
      ["Executed", formatRate(ledger.executed_rate)],
      ["Unsettled", formatReported(ledger, formatCount(ledger.unsettled))],
      ["Executed in total", formatReported(ledger, formatCount(ledger.executed))],
      ["Failed in total", formatReported(ledger, formatCount(ledger.failed))],
    ),
    createElement(
      "div",
      "columns even",
      createElement("div", "stack", renderReplicas(details), renderLinks(ledger, links), renderStreams(details)),
      createElement("div", "stack", renderExecutions(details), renderUnsettled(details)),
    ),
  ];
}

function renderReplicas({ replicas }: LedgerDetails): Child {
  const tones: Record<string, Tone> = { leader: "active", recovering: "warning", unreachable: "bad" };
  return renderCard("Replicas", "", renderResult(replicas, (rows) => renderTable(
    rows ?? [],
    "No replicas.",
    ["Replica", ({ name }) => name],
    ["Host", ({ host }) => host],
    ["Role", ({ role }) => renderBadge(tones[role] ?? "neutral", role)],
    ["Height", ({ role, height }) => (role === "unreachable" ? UNKNOWN : formatCount(height)), "number"],
    ["Apply lag", ({ role, apply_lag_ms }) => (role === "unreachable" ? UNKNOWN : formatDuration(apply_lag_ms)), "number"],
  )));
}

function renderLinks(ledger: Ledger, links: Link[]): Child {
  const findInbound = (outbound: Link) => links.find(({ from, to, protocol }) => from === outbound.to && to === outbound.from && protocol === outbound.protocol);
  const renderPeer = (link: Link) => {
    const inboundProblem = findInbound(link)?.problem;
    return [renderLedgerLink(link.to), link.problem && [" ", renderBadge("bad", `out: ${link.problem}`)], inboundProblem && [" ", renderBadge("bad", `in: ${inboundProblem}`)]];
  };
  return renderCard("Links", "packets include acknowledgements", renderTable(
    links.filter(({ from }) => from === ledger.name),
    "No links.",
    ["Peer", renderPeer],
    ["Protocol", renderProtocol],
    ["Out", ({ rate }) => formatRate(rate), "number"],
    ["In", (link) => formatRate(findInbound(link)?.rate ?? null), "number"],
    ["Outbox", ({ bytes }) => formatReported(ledger, formatBytes(bytes)), "number"],
    ["Oldest", ({ oldest_time }) => formatAge(oldest_time), "number"],
  ));
}

function renderStreams({ streams }: LedgerDetails): Child {
  return renderCard("Streams", "with unsettled messages", renderResult(streams, (rows) => renderTable(
    rows ?? [],
    "Every stream is settled.",
    ["Destination", ({ destination }) => renderLedgerLink(destination)],
    ["Application", ({ application }) => application],
    ["State", ({ overdue, no_path }) => [overdue ? renderBadge("warning", no_path ? "no path" : "overdue") : "on time", no_path && ` ${no_path}`]],
    ["Unsettled", ({ unsettled }) => formatCount(unsettled), "number"],
    ["Oldest", ({ oldest_time }) => formatAge(oldest_time), "number"],
  )));
}

function renderUnsettled({ unsettled }: LedgerDetails): Child {
  return renderCard("Unsettled messages", "sent here, oldest first", renderResult(unsettled, (rows) => renderTable(
    rows ?? [],
    "The ledger knows the outcome of every message that it sent.",
    ["Message", ({ id }) => renderMessageLink(id)],
    ["State", ({ blocked_by, cancelling }) => (blocked_by ? renderBadge("warning", formatIdentifier(blocked_by)) : cancelling ? "cancelling" : "on time")],
    ["Age", ({ attempts }) => formatAge(attempts?.[0]?.time), "number"],
  )));
}

function renderExecutions({ executions }: LedgerDetails): Child {
  return renderCard("Recent executions", "decided here, newest first", renderResult(executions, (log) => renderTable(
    log?.entries?.toReversed() ?? [],
    "No message was decided in the latest blocks.",
    ["Message", ({ id }) => renderMessageLink(id)],
    ["Channel", ({ channel }) => createElement("div", "truncate", renderUserText(channel))],
    ["Verdict", ({ verdict }) => renderVerdict(verdict)],
    ["Time", ({ time }) => formatTime(time), "number"],
  )));
}
