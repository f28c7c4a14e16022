import { fetchJson, pollResource } from "../api";
import {
  type Page,
  renderBadge,
  renderCard,
  renderDirection,
  renderEmpty,
  renderFields,
  renderLedgerLink,
  renderNotice,
  renderProtocol,
  renderResource,
  renderStatistics,
} from "../components";
import { type Child, createElement, patchContent } from "../dom";
import {
  formatBytes,
  formatCount,
  formatDuration,
  formatIdentifier,
  formatQuantity,
  formatRate,
  sumBy,
  UNKNOWN,
} from "../format";
import { renderGraph } from "../graph";
import { renderCondition, renderFindings } from "../problems";
import { renderTable } from "../table";
import type { Ledger, Link, Network, Overhead } from "../types";
import { buildUrl, getLedgerUrl } from "../urls";
import { formatMeanOverhead } from "./overhead";

const RANKING_LENGTH = 7;

function findLedgerName(target: EventTarget | null): string | undefined {
  return (
    (target instanceof Element ? target.closest("[data-ledger]")?.getAttribute("data-ledger") : undefined) ?? undefined
  );
}

export function showNetwork({ root, parameters, signal }: Page): void {
  let selection = parameters.get("ledger") ?? undefined;
  let hovered: string | undefined;
  const render = () => {
    patchContent(
      root,
      renderResource(network, (value) => renderNetwork(value, overhead.error ? undefined : overhead.value, hovered ?? selection, selection)),
    );
  };
  const network = pollResource(() => fetchJson<Network>(buildUrl("api/network"), signal), signal, render);
  const overheadUrl = buildUrl("api/overhead", { brief: "1" });
  const overhead = pollResource(() => fetchJson<Overhead>(overheadUrl, signal), signal, render);
  const setHovered = (name: string | undefined) => {
    if (name === hovered) return;
    hovered = name;
    render();
  };
  const toggleSelection = (name: string | undefined) => {
    selection = name === selection ? undefined : name;
    hovered = undefined;
    history.replaceState(null, "", buildUrl("", { ledger: selection }));
    render();
  };
  for (const type of ["pointerover", "focusin"]) {
    root.addEventListener(type, ({ target }) => {
      setHovered(findLedgerName(target));
    });
  }
  root.addEventListener("click", ({ target }) => {
    if (target instanceof SVGElement) toggleSelection(findLedgerName(target));
  });
  root.addEventListener("keydown", (event) => {
    const name = findLedgerName(event.target);
    if (event.key === "Escape") toggleSelection(undefined);
    if (name && (event.key === "Enter" || event.key === " ")) {
      event.preventDefault();
      toggleSelection(name);
    }
  });
  render();
}

function renderNetwork(
  network: Network,
  overhead: Overhead | undefined,
  focusName: string | undefined,
  selection: string | undefined,
): Child {
  const { ledgers, links } = network;
  const focus = ledgers.find(({ name }) => name === focusName);
  const silentNames = ledgers.filter(({ error, loading }) => error ?? loading).map(({ name }) => name);
  const liveCount = ledgers.length - silentNames.length;
  const markPartial = (total: string) => (silentNames.length > 0 && total !== UNKNOWN ? `≥ ${total}` : total);
  const omission = `They omit the messages of ${silentNames.join(", ")}, from which there is no answer.`;
  const formatTotalRate = (getRate: (ledger: Ledger) => number | null) =>
    formatRate(ledgers.some((ledger) => getRate(ledger) !== null) ? sumBy(ledgers, getRate) : null);
  const legend = [...new Set(links.map(({ protocol }) => protocol))]
    .sort()
    .map((protocol) => renderProtocol({ protocol }));
  return [
    createElement("h1", "visually-hidden", "Network"),
    renderStatistics(
      ["Ledgers live", `${liveCount} of ${ledgers.length}`, ledgers.some(({ error }) => error) ? "bad" : undefined],
      ["Links", formatCount(links.length / 2)],
      ["Sent", markPartial(formatTotalRate((ledger) => ledger.saved_rate))],
      ["Executed", markPartial(formatTotalRate((ledger) => ledger.executed_rate))],
      ["Mean overhead", createElement("a", { href: buildUrl("overhead") }, formatMeanOverhead(overhead?.overhead))],
      ["Unsettled", markPartial(formatCount(sumBy(ledgers, (ledger) => ledger.unsettled)))],
      ["Backlog", markPartial(formatBytes(sumBy(ledgers, (ledger) => ledger.backlog_bytes)))],
    ),
    createElement(
      "div",
      "notices",
      ledgers.some(({ error }) => error) && renderNotice("warning", "The totals are incomplete", omission),
    ),
    createElement(
      "div",
      "columns front",
      renderCard(
        "Topology",
        legend,
        renderGraph(network, focus?.name, selection),
        createElement(
          "p",
          "footnote",
          "Size and width show the rate. Numbers beside ledgers are the largest counts of unsettled messages. Select a ledger to isolate its links.",
        ),
      ),
      createElement("aside", "stack side-panel", focus ? renderFocus(focus, links) : renderSummary(network)),
    ),
    renderCard("Ledgers", `registry revision ${network.revision}`, renderLedgerTable(ledgers)),
    network.retired_ledgers &&
      renderCard("Retired ledgers", "not in the totals", renderLedgerTable(network.retired_ledgers)),
  ];
}

function rankLinks(links: Link[], getValue: (link: Link) => number): Link[] {
  return links
    .filter((link) => getValue(link) > 0)
    .sort((a, b) => getValue(b) - getValue(a))
    .slice(0, RANKING_LENGTH);
}

function renderSummary(network: Network): Child {
  const { problems, problem_count: problemCount } = network;
  const allProblems =
    problemCount > 0 && createElement("a", { href: buildUrl("problems") }, `Show all ${formatCount(problemCount)}`);
  const emptyText = network.diagnosing ? "Checking…" : "No problems found.";
  const busiest = rankLinks(network.links, ({ rate }) => rate ?? 0);
  const fullest = rankLinks(network.links, ({ bytes }) => bytes);
  return [
    renderCard("Problems", allProblems, problemCount > 0 ? renderFindings(problems) : renderEmpty(emptyText)),
    renderCard(
      "Busiest links",
      "",
      renderTable(
        busiest,
        "No traffic.",
        ["Link", renderDirection],
        ["Packets", ({ rate }) => formatRate(rate), "number"],
      ),
    ),
    renderCard(
      "Largest outboxes",
      "",
      renderTable(
        fullest,
        "All outboxes are empty.",
        ["Link", renderDirection],
        ["Size", ({ bytes }) => formatBytes(bytes), "number"],
      ),
    ),
  ];
}

/** Returns `text`, unless the ledger has not reported its state. */
export function formatReported(ledger: Ledger, text: string): string {
  return ledger.error || ledger.loading ? UNKNOWN : text;
}

function renderFocus(ledger: Ledger, links: Link[]): Child {
  return renderCard(
    ledger.name,
    createElement("a", { href: getLedgerUrl(ledger.name) }, "Open ledger →"),
    renderFields(
      ["State", renderCondition(ledger)],
      ["Sent", formatRate(ledger.saved_rate)],
      ["Forwarded", formatRate(ledger.forwarded_rate)],
      ["Executed", formatRate(ledger.executed_rate)],
      [
        "Unsettled",
        formatReported(ledger, `${formatQuantity(ledger.unsettled, "message")}, ${formatBytes(ledger.backlog_bytes)}`),
      ],
    ),
    renderTable(
      links.filter(({ from }) => from === ledger.name),
      "No links.",
      ["Link to", ({ to }) => renderLedgerLink(to)],
      ["Protocol", renderProtocol],
      [
        "Out",
        ({ rate, problem }) => (problem ? renderBadge("bad", formatIdentifier(problem)) : formatRate(rate)),
        "number",
      ],
    ),
  );
}

export function renderLedgerTable(ledgers: Ledger[]): Child {
  return renderTable(
    ledgers,
    "No ledger matches.",
    ["Ledger", ({ name }) => renderLedgerLink(name)],
    ["State", renderCondition],
    ["Finality", (ledger) => formatDuration(ledger.finality_ms), "number"],
    ["Height", (ledger) => formatReported(ledger, formatCount(ledger.height)), "number"],
    ["Sent", (ledger) => formatRate(ledger.saved_rate), "number"],
    ["Forwarded", (ledger) => formatRate(ledger.forwarded_rate), "number"],
    ["Executed", (ledger) => formatRate(ledger.executed_rate), "number"],
    ["Unsettled", (ledger) => formatReported(ledger, formatCount(ledger.unsettled)), "number"],
    ["Backlog", (ledger) => formatReported(ledger, formatBytes(ledger.backlog_bytes)), "number"],
  );
}
