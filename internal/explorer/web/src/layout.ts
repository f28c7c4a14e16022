// Places ledgers on concentric ellipses: the more links a ledger has, the closer it is to the centre.
// The result depends only on the topology, so it is the same for every viewer and on every visit.

export interface Point {
  x: number;
  y: number;
}

export interface Layout {
  width: number;
  height: number;
  positions: Map<string, Point>;
}

interface Vertex {
  name: string;
  neighbors: Vertex[];
  position: Point;
}

const MEAN_RING_SIZE = 22;
const MAX_HUB_COUNT = 4;
/** A hub has at least this multiple of the median number of links. */
const HUB_DEGREE_FACTOR = 1.75;
const MAX_SWEEP_COUNT = 30;
const MARGIN = 56;

export function computeLayout(names: string[], edges: { from: string; to: string }[]): Layout {
  const vertices = new Map(
    names.map((name): [string, Vertex] => [name, { name, neighbors: [], position: { x: 0, y: 0 } }]),
  );
  for (const { from, to } of edges) {
    const neighbor = vertices.get(to);
    if (neighbor) vertices.get(from)?.neighbors.push(neighbor);
  }
  const remaining = [...vertices.values()].sort((a, b) => b.neighbors.length - a.neighbors.length);
  const medianDegree = Math.max(remaining[remaining.length >> 1]?.neighbors.length ?? 0, 2);
  const hubs = remaining.splice(
    0,
    Math.min(
      remaining.filter(({ neighbors }) => neighbors.length >= HUB_DEGREE_FACTOR * medianDegree).length,
      MAX_HUB_COUNT,
    ),
  );
  placeRing(hubs, hubs.length > 1 ? 0.15 : 0, 0);

  const ringCount = Math.ceil(remaining.length / MEAN_RING_SIZE);
  const radii = Array.from({ length: ringCount }, (_, index) => (index + 1.6) / (ringCount + 0.6));
  const rings = radii.map((radius, index) => {
    const share = radius / radii.slice(index).reduce((sum, outer) => sum + outer);
    const ring = remaining.splice(0, Math.round(remaining.length * share));
    placeRing(ring, radius, ringCount > 1 ? 0.5 - index / 3 : 0);
    return ring;
  });
  for (let sweep = 0; sweep < MAX_SWEEP_COUNT; sweep++) {
    if (![hubs, ...rings].map(shortenEdges).includes(true)) break;
  }

  const scale = Math.max(Math.sqrt(names.length / 60), 1);
  const [width, height] = names.length > MEAN_RING_SIZE ? [1000 * scale, 700 * scale] : [740, 400];
  const project = ({ x, y }: Point) => ({
    x: width / 2 + x * (width / 2 - MARGIN),
    y: height / 2 - 6 + y * (height / 2 - MARGIN * 0.7),
  });
  return {
    width,
    height,
    positions: new Map([...vertices.values()].map(({ name, position }) => [name, project(position)])),
  };
}

function placeRing(ring: Vertex[], radius: number, slotOffset: number): void {
  ring.forEach((vertex, index) => {
    const angle = Math.PI + (2 * Math.PI * (index + slotOffset)) / ring.length;
    vertex.position = { x: radius * Math.cos(angle), y: radius * Math.sin(angle) };
  });
}

function getEdgeCost({ position, neighbors }: Vertex): number {
  return neighbors.reduce(
    (sum, other) => sum + (position.x - other.position.x) ** 2 + (position.y - other.position.y) ** 2,
    0,
  );
}

/** Swaps every pair of a ring's vertices whose edges that shortens, and reports whether there was one. */
function shortenEdges(ring: Vertex[]): boolean {
  let hasImproved = false;
  for (const [index, first] of ring.entries()) {
    for (const second of ring.slice(index + 1)) {
      const cost = getEdgeCost(first) + getEdgeCost(second);
      [first.position, second.position] = [second.position, first.position];
      if (getEdgeCost(first) + getEdgeCost(second) < cost - 1e-9) hasImproved = true;
      else [first.position, second.position] = [second.position, first.position];
    }
  }
  return hasImproved;
}
