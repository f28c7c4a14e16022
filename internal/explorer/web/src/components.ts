import type { Resource } from "./api";
import { type Child, createElement } from "./dom";
import { decodeBytes, escapeControls, formatBytes, formatIdentifier } from "./format";
import { renderReason } from "./reason";
import type { Direction } from "./types";
import { getLedgerUrl, getMessageUrl } from "./urls";

export type Tone = "good" | "warning" | "bad" | "active" | "neutral";

/** What a page gets from the router. `signal` aborts when the user leaves the page. */
export interface Page {
  root: HTMLElement;
  parameters: URLSearchParams;
  signal: AbortSignal;
  /** Replaces the page with the one at `url`, without a new history entry. */
  redirect: (url: string) => void;
  navigate: (url: string) => void;
}

export function renderLedgerLink(name: string): Child {
  return createElement("a", { href: getLedgerUrl(name), class: "nowrap" }, name);
}

/** Renders `id` as a link, unless its sequence is 0: that is an acknowledgement, which has no page and reversed ends. */
export function renderMessageLink(id: string): Child {
  const streamName = id.replace(/^([^/]*)\/([^/]*)\/(.*)\/0$/s, "$2/$1/$3");
  if (streamName !== id) return ["Acknowledgement for ", renderUserText(streamName)];
  return createElement("a", { href: getMessageUrl(id), class: "code" }, escapeControls(id));
}

export function renderDirection({ from, to }: Pick<Direction, "from" | "to">): Child {
  return createElement(
    "span",
    "nowrap",
    renderLedgerLink(from),
    createElement("span", "muted", " → "),
    renderLedgerLink(to),
  );
}

/** Renders text that a client chose, isolated from the surrounding text's direction. */
export function renderUserText(text: string): Child {
  return createElement("bdi", "user-text", escapeControls(text));
}

export function renderBadge(tone: Tone, text: string): Child {
  return createElement("span", `badge ${tone}`, text);
}

export function renderVerdict(verdict: string): Child {
  const tones: Record<string, Tone> = { executed: "good", application_error: "warning", pending: "active", outcome_unknown: "warning" };
  return renderBadge(tones[verdict] ?? "bad", formatIdentifier(verdict));
}

export function renderProtocol({ protocol, settlement }: Pick<Direction, "protocol" | "settlement">): Child {
  return createElement(
    "span",
    { class: "protocol", "data-protocol": protocol },
    settlement ? "settlement" : formatIdentifier(protocol),
  );
}

export function renderHeading(title: Child, subtitle: Child, ...badges: Child[]): Child {
  return createElement("div", "heading", createElement("h1", "", title), badges, createElement("p", "muted", subtitle));
}

export function renderCard(title: string, note: Child, ...content: Child[]): Child {
  return createElement(
    "section",
    { class: "card", "aria-label": title },
    createElement("div", "card-title", createElement("h2", "", title), createElement("span", "muted", note)),
    content,
  );
}

export function renderNotice(tone: Tone, title: string, ...content: Child[]): Child {
  return createElement(
    "div",
    { class: `notice ${tone}`, role: tone === "bad" && "alert" },
    createElement("strong", "", title),
    createElement("span", "", content),
  );
}

export function renderEmpty(text: Child): Child {
  return createElement("p", "empty", text);
}

export function renderUnavailable(detail: string): Child {
  return renderEmpty(["Unavailable: ", renderReason(detail)]);
}

export function renderLoading(): Child {
  return createElement("p", { class: "empty", role: "status" }, "Loading…");
}

export function renderStatistics(...statistics: [label: string, value: Child, tone?: Tone][]): Child {
  return createElement(
    "dl",
    "statistics",
    statistics.map(([label, value, tone]) =>
      createElement("div", tone, createElement("dt", "", label), createElement("dd", "", value)),
    ),
  );
}

/** Renders the fields that have a value. */
export function renderFields(...fields: [label: string, value: Child][]): Child {
  return createElement(
    "dl",
    "fields",
    fields.map(([label, value]) => value && [createElement("dt", "", label), createElement("dd", "", value)]),
  );
}

/** Renders base64 bytes, which are a prefix if `size` is larger than their length. */
export function renderBytes(title: string, base64: string, size = atob(base64).length): Child {
  const shownSize = atob(base64).length;
  const { text, encoding } = decodeBytes(base64, shownSize < size);
  const note = `${shownSize < size ? `first ${formatBytes(shownSize)} of ` : ""}${formatBytes(size)}, ${encoding}`;
  return renderCard(title, note, size > 0 ? createElement("pre", { tabindex: 0 }, text) : renderEmpty("Empty."));
}

/** Renders a resource's loading and error states. After an error the last value stays, under a notice. */
export function renderResource<T>({ value, error }: Resource<T>, renderValue: (value: T) => Child): Child {
  const titles: Record<number, string> = { 400: "Invalid request", 404: "Not found" };
  const notice =
    error &&
    renderNotice(
      "bad",
      value ? "This page is out of date" : (titles[error.status] ?? "Unavailable"),
      renderReason(error.message),
    );
  return [createElement("div", "notices", notice), value ? renderValue(value) : !error && renderLoading()];
}
