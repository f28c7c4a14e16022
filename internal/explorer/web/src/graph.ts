import { type Child, createShape } from "./dom";
import { formatBytes, formatCount, formatIdentifier, formatRate, sumBy } from "./format";
import { computeLayout, type Layout, type Point } from "./layout";
import { getCondition } from "./problems";
import type { Ledger, Link, Network } from "./types";

/** Up to this many links, all are straight, prominent and labeled. */
const MAX_LABELED_EDGE_COUNT = 16;
/** Curved links do not hide each other when their ends are collinear. */
const CURVATURE = 0.08;
/** Without a focus, a large graph labels only this many of the largest backlogs. */
const LABELED_BACKLOG_COUNT = 10;
const MAX_LABEL_LENGTH = 14;
/** Rates are drawn relative to the network's highest, or to this one, so that a trickle looks like one. */
const MIN_REFERENCE_RATE = 10;

/** Both directions of a link. */
interface Edge {
  link: Link;
  rate: number;
  bytes: number;
  problem?: string;
}

let cachedLayout: { revision: number; ledgerCount: number; layout: Layout } | undefined;

function getLayout({ revision, ledgers, links }: Network): Layout {
  if (cachedLayout?.revision !== revision || cachedLayout.ledgerCount !== ledgers.length) {
    cachedLayout = {
      revision,
      ledgerCount: ledgers.length,
      layout: computeLayout(
        ledgers.map(({ name }) => name),
        links,
      ),
    };
  }
  return cachedLayout.layout;
}

function mergeDirections(links: Link[]): Edge[] {
  const edges = new Map<string, Edge>();
  for (const link of links) {
    const key = [...[link.from, link.to].sort(), link.protocol].join("/");
    const edge = edges.get(key) ?? { link, rate: 0, bytes: 0 };
    edges.set(key, {
      link: edge.link,
      rate: edge.rate + (link.rate ?? 0),
      bytes: edge.bytes + link.bytes,
      problem: edge.problem ?? link.problem,
    });
  }
  return [...edges.values()];
}

function getActivity(ledger: Ledger): number {
  return sumBy([ledger.saved_rate, ledger.forwarded_rate, ledger.executed_rate], (rate) => rate);
}

/** Returns the midpoint of a segment, moved perpendicular to it by `offset` times its length. */
function getMidpoint(from: Point, to: Point, offset: number): Point {
  return { x: (from.x + to.x) / 2 + (to.y - from.y) * offset, y: (from.y + to.y) / 2 - (to.x - from.x) * offset };
}

/** Renders the network. With `focus`, only that ledger, its links and its neighbors stand out. */
export function renderGraph(network: Network, focus: string | undefined, selection: string | undefined): Child {
  const { width, height, positions } = getLayout(network);
  const getPosition = (name: string) => positions.get(name) ?? { x: 0, y: 0 };
  const edges = mergeDirections(network.links);
  const isSparse = edges.length <= MAX_LABELED_EDGE_COUNT;
  const isFocused = ({ link }: Edge) => link.from === focus || link.to === focus;
  const neighbors = new Set(edges.filter(isFocused).flatMap(({ link }) => [link.from, link.to]));
  const peakRate = Math.max(MIN_REFERENCE_RATE, ...edges.map(({ rate }) => rate));
  const peakActivity = Math.max(MIN_REFERENCE_RATE, ...network.ledgers.map(getActivity));
  const largestBacklogs = network.ledgers.toSorted((a, b) => b.unsettled - a.unsettled).slice(0, LABELED_BACKLOG_COUNT);

  const renderEdge = (edge: Edge) => {
    const { link, rate, bytes, problem } = edge;
    const [from, to] = [getPosition(link.from), getPosition(link.to)];
    const control = getMidpoint(from, to, isSparse ? 0 : CURVATURE);
    const weight = Math.sqrt(rate / peakRate);
    const isProminent = isFocused(edge) || problem !== undefined || isSparse;
    const opacity = focus && !isFocused(edge) ? 0.05 : isProminent ? 0.9 : Math.min(0.16 + 1.3 * weight ** 1.5, 0.9);
    return createShape(
      "path",
      {
        class: problem ? "edge bad" : "edge",
        "data-protocol": link.protocol,
        d: `M${from.x} ${from.y}Q${control.x} ${control.y} ${to.x} ${to.y}`,
        "stroke-width": ((problem ? 2.5 : isProminent ? 1.5 : 0.8) + 5 * weight ** 1.5).toFixed(1),
        "stroke-opacity": opacity.toFixed(2),
      },
      createShape(
        "title",
        "",
        `${link.from} ↔ ${link.to}, ${formatIdentifier(link.protocol)}: ${problem ?? formatRate(rate)}, ${formatBytes(bytes)} in the outboxes`,
      ),
    );
  };

  const renderEdgeLabel = ({ link, rate }: Edge) => {
    const { x, y } = getMidpoint(getPosition(link.from), getPosition(link.to), 0);
    return createShape("text", { class: "edge-label", x, y: y + 4 }, formatRate(rate));
  };

  const renderVertex = (ledger: Ledger) => {
    const { name, unsettled } = ledger;
    const { x, y } = getPosition(name);
    const { tone, labels } = getCondition(ledger);
    const radius = (isSparse || tone === "bad" ? 13 : 6) + 13 * Math.sqrt(getActivity(ledger) / peakActivity);
    const isDimmed = focus !== undefined && name !== focus && !neighbors.has(name);
    const hasBacklogLabel = unsettled > 0 && (focus ? !isDimmed : largestBacklogs.includes(ledger));
    return createShape(
      "g",
      {
        class: `vertex ${tone}${isDimmed ? " dimmed" : ""}`,
        transform: `translate(${x} ${y})`,
        "data-ledger": name,
        tabindex: 0,
        role: "button",
        "aria-pressed": String(name === selection),
        "aria-label": [name, ...labels].join(", "),
      },
      createShape("circle", { class: "halo", r: (radius + 6).toFixed(1) }),
      createShape("circle", { class: "disc", r: radius.toFixed(1) }),
      createShape(
        "text",
        { class: "name", y: (radius + 15).toFixed(1) },
        name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name,
      ),
      createShape(
        "text",
        { class: "backlog", x: (radius + 3).toFixed(1), y: (-radius / 2 - 2).toFixed(1) },
        hasBacklogLabel && formatCount(unsettled),
      ),
    );
  };

  return createShape(
    "svg",
    { class: "graph", viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": "Ledgers and their links" },
    createShape("g", "", edges.map(renderEdge)),
    createShape(
      "g",
      "",
      edges.filter((edge) => isSparse && edge.rate > 0 && (!focus || isFocused(edge))).map(renderEdgeLabel),
    ),
    createShape("g", "", network.ledgers.map(renderVertex)),
  );
}
