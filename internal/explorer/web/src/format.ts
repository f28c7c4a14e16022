export const UNKNOWN = "–";

const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

export function formatCount(count: number): string {
  return countFormat.format(count);
}

export function formatQuantity(count: number, singular: string, plural = `${singular}s`): string {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

export function formatRate(rate: number | null): string {
  if (rate === null) return UNKNOWN;
  return `${rate > 0 && rate < 10 ? rate.toFixed(1) : formatCount(rate)}/s`;
}

export function formatBytes(bytes: number): string {
  const units = ["B", "KiB", "MiB", "GiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent] ?? ""}`;
}

export function formatDuration(milliseconds: number): string {
  const seconds = Math.floor(milliseconds / 1000);
  if (seconds < 1) return `${Math.max(Math.round(milliseconds), 0)} ms`;
  if (seconds < 60) return `${(milliseconds / 1000).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

export function formatAge(time: string | undefined): string {
  return time ? formatDuration(Date.now() - Date.parse(time)) : UNKNOWN;
}

/** Formats a time in UTC, as the command line does. The date is omitted if it is today's. */
export function formatTime(time: string | number): string {
  const [date = "", clock = ""] = new Date(time).toISOString().slice(0, -1).split("T");
  return `${new Date().toISOString().startsWith(date) ? "" : `${date} `}${clock} UTC`;
}

const UNIT_FACTORS: Record<string, number> = { ms: 1e-3, min: 60, h: 3600, KiB: 2 ** 10, MiB: 2 ** 20, GiB: 2 ** 30 };

/**
 * Reverses formatTime and, with `isQuantity`, the formats of counts, rates, bytes and durations. The result is NaN for
 * a quantity without a number, and undefined for any other text.
 */
export function parseDisplayedValue(text: string, isQuantity: boolean): number | undefined {
  const time = /^(?:(\d{4}-\d\d-\d\d) )?(\d\d:\d\d:\d\d\.\d{3}) UTC$/.exec(text);
  if (time) return Date.parse(`${time[1] ?? new Date().toISOString().slice(0, 10)}T${time[2] ?? ""}Z`);
  if (!isQuantity) return undefined;
  const terms = [...text.replaceAll(",", "").matchAll(/(\d+(?:\.\d+)?)(?: ([A-Za-z]+))?/g)];
  return terms.length > 0 ? sumBy(terms, ([, value, unit = ""]) => Number(value) * (UNIT_FACTORS[unit] ?? 1)) : NaN;
}

/** Turns an identifier such as light_client into words. */
export function formatIdentifier(identifier: string): string {
  return identifier.replaceAll("_", " ");
}

/** Replaces control and format characters, which could hide or reorder text, with their code points. */
export function escapeControls(text: string): string {
  return text.replace(
    /(?![\n\t])[\p{Cc}\p{Cf}]/gu,
    (character) => `\\u{${(character.codePointAt(0) ?? 0).toString(16)}}`,
  );
}

/** Decodes base64 to text if it is UTF-8, and otherwise to hexadecimal. With `isPrefix` the last character may be incomplete. */
export function decodeBytes(base64: string, isPrefix: boolean): { text: string; encoding: string } {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  try {
    return {
      text: escapeControls(
        new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes, { stream: isPrefix }),
      ),
      encoding: "UTF-8",
    };
  } catch {
    return { text: Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" "), encoding: "hexadecimal" };
  }
}

export function sumBy<T>(items: T[], getValue: (item: T) => number | null): number {
  return items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
}
