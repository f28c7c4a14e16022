import { fetchJson, pollResource } from "../api";
import {
  type Page,
  renderCard,
  renderDirection,
  renderEmpty,
  renderHeading,
  renderLedgerLink,
  renderNotice,
  renderProtocol,
  renderResource,
  renderStatistics,
} from "../components";
import { type Child, createElement, createShape, patchContent } from "../dom";
import { formatCount, formatDuration, formatIdentifier, formatQuantity, formatTime, UNKNOWN } from "../format";
import { createLinearScale, createLogarithmicScale, type PlotColumn, renderPlot, type Segment } from "../plot";
import { renderFindings } from "../problems";
import { type Column, renderTable } from "../table";
import type { Bucket, Delays, Overhead, OverheadFigures, OverheadSummary } from "../types";
import { buildUrl } from "../urls";

const LEDGER_STAGES = ["block_wait", "commit", "prepare", "apply", "signing"];
const HOP_STAGES = ["commit", "prepare", "apply", "signing", "relay", "unknown", "block_wait"];
const RANKING_LENGTH = 10;

export function showOverhead({ root, parameters, signal }: Page): void {
  const render = () => {
    patchContent(
      root,
      renderHeading(
        "Overhead",
        "How much later messages execute than their paths' finality delays and challenge windows require, in about the last 10 s. " +
          "It counts from the block that sent the deciding attempt, so it omits the wait for that block and lost attempts.",
      ),
      renderResource(overhead, (value) => renderOverhead(value, parameters.has("all"))),
    );
  };
  const overhead = pollResource(() => fetchJson<Overhead>(buildUrl("api/overhead"), signal), signal, render);
  render();
}

const formatMeasured = (milliseconds: number | undefined) =>
  milliseconds === undefined ? UNKNOWN : formatDuration(milliseconds);

export function formatMeanOverhead(figures: OverheadFigures | undefined): string {
  return formatMeasured(figures?.mean_ms);
}

function formatBucket(bucket: Bucket | undefined): string {
  if (!bucket) return UNKNOWN;
  const [lower, upper] = bucket;
  if (upper === 0) return `over ${lower / 1000} s`;
  return upper < 1000 ? `${lower}–${upper} ms` : `${lower / 1000}–${upper / 1000} s`;
}

/** Puts the stages on top of each other. One that a clock offset has made negative is left out. */
function stackStages({ stages_ms: means }: Delays, stages: string[]): Segment[] {
  let to = 0;
  const segments = stages.map((stage) => ({ stage, from: to, to: (to += Math.max(means[stage] ?? 0, 0)) }));
  return segments.filter((segment) => segment.to > segment.from);
}

/** Names the total and its largest stage. */
function formatDelays({ stages_ms: means, total_ms: total }: Delays): string {
  const [stage = "", mean] = Object.entries(means).sort(([, a = 0], [, b = 0]) => b - a)[0] ?? [];
  return `${formatDuration(total)} (${formatIdentifier(stage)} ${formatMeasured(mean)})`;
}

function describePoint({ time, overhead, hop, ledgers: [ledger] = [], links: [link] = [], missing }: OverheadSummary) {
  return [
    formatTime(time),
    overhead
      ? `${formatQuantity(overhead.messages, "message")}: mean ${formatDuration(overhead.mean_ms)}, p99 ${formatBucket(overhead.p99_ms)}`
      : "No execution was measured",
    link && `Mean hop: ${formatDelays(hop)}`,
    ledger && `Slowest ledger: ${ledger.name}, ${formatDelays(ledger)}`,
    link && `Slowest link: ${link.from} → ${link.to}, ${formatDelays(link)}`,
    missing && `Without ${missing.join(", ")}`,
  ]
    .filter(Boolean)
    .join("\n");
}

function listOverheadSegments({ overhead }: OverheadSummary): Segment[] {
  if (!overhead) return [];
  const [lower, upper] = overhead.p99_ms;
  return [
    { stage: "p99", from: lower, to: upper || Infinity },
    { stage: "mean", from: overhead.mean_ms, to: overhead.mean_ms },
  ];
}

function renderLegend(stages: string[]): Child {
  return stages.map((stage) => createElement("span", { class: "legend", "data-stage": stage }, formatIdentifier(stage)));
}

function renderPlots({ points = [], time }: Overhead, emptyText: string): Child {
  const renderPlotCard = (
    title: string,
    stages: string[],
    listSegments: (point: OverheadSummary) => Segment[],
    createScale: typeof createLinearScale,
  ) => {
    const columns = points.map((point): PlotColumn => ({
      time: Date.parse(point.time),
      segments: listSegments(point),
      title: describePoint(point),
      isIncomplete: point.missing !== undefined,
    }));
    const hasSegments = columns.some(({ segments }) => segments.length > 0);
    return renderCard(
      title,
      renderLegend(stages),
      hasSegments ? renderPlot(title, columns, Date.parse(time), createScale) : renderEmpty(emptyText),
    );
  };
  return createElement(
    "div",
    "columns even",
    renderPlotCard("Overhead over time", ["mean", "p99"], listOverheadSegments, createLogarithmicScale),
    renderPlotCard("Mean hop by stage", HOP_STAGES, ({ hop }) => stackStages(hop, HOP_STAGES), createLinearScale),
  );
}

function listStageColumns<T extends Delays>(rows: T[], stages: string[]): Column<T>[] {
  const maximum = Math.max(1, ...rows.map((row) => stackStages(row, stages).at(-1)?.to ?? 0));
  const renderBar = (row: T) =>
    createShape(
      "svg",
      { class: "stage-bar", viewBox: `0 0 ${maximum} 1`, preserveAspectRatio: "none", "aria-hidden": "true" },
      stackStages(row, stages).map(({ stage, from, to }) =>
        createShape("rect", { "data-stage": stage, x: from, width: to - from, height: 1 }),
      ),
    );
  const formatTitle = (stage: string) => formatIdentifier(stage).replace(/^./, (letter) => letter.toUpperCase());
  return [
    ["Total", (row) => formatDuration(row.total_ms), "number"],
    ["By stage", renderBar, "bar"],
    ...stages.map((stage): Column<T> => [formatTitle(stage), (row) => formatMeasured(row.stages_ms[stage]), "number"]),
  ];
}

function renderLoadProblems({ problems, other_problem_count: otherCount, diagnosing }: Overhead): Child {
  const others = formatQuantity(otherCount, "other problem");
  return renderCard(
    "Congestion and saturation",
    otherCount > 0 && createElement("a", { href: buildUrl("problems") }, others),
    problems ? renderFindings(problems) : renderEmpty(diagnosing ? "Checking…" : "None found."),
  );
}

function renderOverhead(value: Overhead, showsAll: boolean): Child {
  const { overhead, measuring, missing, ledgers = [], links = [] } = value;
  const describeEmpty = (text: string) => (measuring ? "Measuring…" : text);
  const rank = <T>(rows: T[]) => (showsAll ? rows : rows.slice(0, RANKING_LENGTH));
  const renderToggle = ({ length }: unknown[]) =>
    length > RANKING_LENGTH &&
    createElement(
      "a",
      { href: buildUrl("overhead", { all: showsAll ? undefined : "1" }) },
      showsAll ? `Show the slowest ${RANKING_LENGTH}` : `Show all ${formatCount(length)}`,
    );
  return [
    renderStatistics(
      ["Mean", formatMeanOverhead(overhead)],
      ["p50", formatBucket(overhead?.p50_ms)],
      ["p99", formatBucket(overhead?.p99_ms)],
      ["Messages measured", overhead || !(measuring ?? missing) ? formatCount(overhead?.messages ?? 0) : UNKNOWN],
    ),
    createElement(
      "div",
      "notices",
      !measuring &&
        missing &&
        renderNotice("warning", "The figures are incomplete", `There are no current records from ${missing.join(", ")}.`),
    ),
    renderPlots(value, describeEmpty("No traffic was measured.")),
    renderLoadProblems(value),
    renderCard(
      "Slowest ledgers",
      renderToggle(ledgers),
      renderTable(
        rank(ledgers),
        describeEmpty("No block was measured."),
        ["Ledger", ({ name }) => renderLedgerLink(name)],
        ...listStageColumns(ledgers, LEDGER_STAGES),
        ["Longest stage", (ledger) => formatDuration(ledger.max_ms), "number"],
        ["Overhead of its executions", (ledger) => formatMeanOverhead(ledger.overhead), "number"],
      ),
    ),
    renderCard(
      "Slowest links",
      renderToggle(links),
      renderTable(
        rank(links),
        describeEmpty("No batch was measured."),
        ["Link", renderDirection],
        ["Protocol", renderProtocol],
        ...listStageColumns(links, HOP_STAGES),
        ["Slowest batch", (link) => formatDuration(link.max_ms), "number"],
        ["Batches", (link) => formatCount(link.batches), "number"],
      ),
      createElement(
        "p",
        "footnote",
        "Commit to signing are the sender's stages, and block wait is the receiver's. Unknown replaces the sender's stages and relay " +
          "if the explorer has no record of the sender's block. Only what has arrived is measured: a stalled link is listed under Problems.",
      ),
    ),
  ];
}
