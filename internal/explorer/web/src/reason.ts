import { type Child, createElement } from "./dom";
import { escapeControls, formatTime } from "./format";

/** A command in backticks, a hash, an RFC 3339 time, or a Unix time in milliseconds from 2020 to 2064. */
const TOKEN =
  /(`hopgate [^`]+`|\b(?=\d*[a-f])[0-9a-f]{16,}\b|\b\d{4}-\d\d-\d\dT[\d:.]+Z|(?<!\/)\b(?:1[6-9]|2\d)\d{11}\b)/;
const HASH_PREFIX_LENGTH = 6;

function renderToken(token: string): Child {
  if (token.startsWith("`")) return createElement("code", "", token.slice(1, -1));
  if (/^[0-9a-f]{16,}$/.test(token))
    return createElement("abbr", { title: token }, `${token.slice(0, HASH_PREFIX_LENGTH)}…`);
  const time = token.endsWith("Z") ? Date.parse(token) : Number(token);
  return Number.isNaN(time) ? token : createElement("time", { title: token }, formatTime(time));
}

/** Renders a ledger's or the diagnosis's text with readable times, short hashes and commands as code. */
export function renderReason(text: string): Child {
  const parts = escapeControls(text).split(TOKEN);
  return createElement(
    "bdi",
    "user-text",
    parts.map((part, index) => (index % 2 ? renderToken(part) : part)),
  );
}
