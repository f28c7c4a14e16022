// Plots of durations over time.
import { type Child, createShape } from "./dom";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [640, 210, 58, 10, 188];
/** The time between two points. A longer distance than MAX_COLUMN_MS is a gap without measurements. */
const [COLUMN_MS, MAX_COLUMN_MS] = [2000, 8000];
const [MIN_RANGE_MS, MIN_SEGMENT_HEIGHT] = [60_000, 2.5];

/** A range of milliseconds, in the colour of `stage`. It is a marker if both ends are equal. */
export interface Segment {
  stage: string;
  from: number;
  to: number;
}

/** The measurements of the period that ends at `time`. */
export interface PlotColumn {
  time: number;
  segments: Segment[];
  title: string;
  isIncomplete: boolean;
}

export interface Scale {
  ticks: number[];
  /** Returns 0 for the bottom of the plot and 1 for its top. */
  getFraction: (milliseconds: number) => number;
}

export function createLinearScale(maximum: number): Scale {
  const power = 10 ** Math.floor(Math.log10(Math.max(maximum, 4) / 4));
  const step = power * ([1, 2, 5].find((factor) => 4 * factor * power >= maximum) ?? 10);
  const stepCount = Math.max(Math.ceil(maximum / step), 1);
  const ticks = Array.from({ length: stepCount + 1 }, (_, index) => index * step);
  return { ticks, getFraction: (milliseconds) => milliseconds / (stepCount * step) };
}

/** Returns a scale from 1 ms on. */
export function createLogarithmicScale(maximum: number): Scale {
  const decadeCount = Math.max(Math.ceil(Math.log10(maximum)), 1);
  const ticks = Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** index);
  return { ticks, getFraction: (milliseconds) => Math.log10(Math.max(milliseconds, 1)) / decadeCount };
}

/** Renders `columns`, which are sorted by time, on an axis that ends at `endTime`. */
export function renderPlot(
  label: string,
  columns: PlotColumn[],
  endTime: number,
  createScale: (maximum: number) => Scale,
): Child {
  const ends = columns.flatMap(({ segments }) => segments.flatMap(({ from, to }) => [from, to]));
  const scale = createScale(Math.max(1, ...ends.filter(Number.isFinite)));
  const rangeMs = Math.max(endTime - (columns[0]?.time ?? endTime) + COLUMN_MS, MIN_RANGE_MS);
  const getX = (time: number) => WIDTH - ((endTime - time) / rangeMs) * (WIDTH - LEFT);
  const getY = (milliseconds: number) => BOTTOM - Math.min(scale.getFraction(milliseconds), 1) * (BOTTOM - TOP);
  const tickMs = rangeMs > 2 * MIN_RANGE_MS ? 60_000 : 20_000;
  const times = Array.from({ length: 7 }, (_, index) => (Math.floor(endTime / tickMs) - index) * tickMs);
  const renderColumn = ({ time, segments, title, isIncomplete }: PlotColumn, index: number) => {
    const distanceMs = time - (columns[index - 1]?.time ?? 0);
    const x = getX(time - (distanceMs > MAX_COLUMN_MS ? COLUMN_MS : distanceMs));
    const width = getX(time) - x;
    return [
      segments.map(({ stage, from, to }) => {
        const padding = from === to ? MIN_SEGMENT_HEIGHT / 2 : 0;
        const height = getY(from) - getY(to) + 2 * padding;
        return createShape("rect", { "data-stage": stage, x, width, y: getY(to) - padding, height });
      }),
      createShape(
        "rect",
        { class: isIncomplete ? "column incomplete" : "column", x, width, y: TOP, height: BOTTOM - TOP },
        createShape("title", "", title),
      ),
    ];
  };
  return createShape(
    "svg",
    { class: "plot", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label },
    scale.ticks.map((tick) => [
      createShape("line", { x1: LEFT, x2: WIDTH, y1: getY(tick), y2: getY(tick) }),
      createShape("text", { x: LEFT - 6, y: getY(tick) + 4 }, tick < 1000 ? `${tick} ms` : `${tick / 1000} s`),
    ]),
    times
      .filter((time) => getX(time) >= LEFT && getX(time) <= WIDTH - 26)
      .map((time) =>
        createShape("text", { class: "time", x: getX(time), y: HEIGHT - 6 }, new Date(time).toISOString().slice(11, 19)),
      ),
    createShape("g", { "shape-rendering": "crispEdges" }, columns.map(renderColumn)),
  );
}
