import { buildUrl, fetchJson, pollResource } from "../api";
import {
  type Column, type Page, renderBadge, renderCard, renderDirection, renderHeading, renderLedgerLink, renderMessageLink, renderNotice,
  renderResource, renderTable, renderUserText,
} from "../components";
import { createElement, patchContent } from "../dom";
import { formatAge, formatCount, formatQuantity, formatTime, UNKNOWN } from "../format";
import type { Channel, List, Refusal } from "../types";

interface ListDefinition<T> {
  path: string;
  title: string;
  description: string;
  order: string;
  emptyText: string;
  columns: Column<T>[];
}

function showList<T>({ root, parameters, signal }: Page, { path, title, description, order, emptyText, columns }: ListDefinition<T>): void {
  const ledger = parameters.get("ledger") ?? "";
  const renderList = ({ rows, truncated, missing }: List<T>) => [
    createElement("div", "notices", missing.length > 0 && renderNotice("warning", "The list may be incomplete", `No answer yet from ${missing.join(", ")}.`)),
    renderCard(
      ledger ? `At ${ledger}` : "All ledgers",
      [`${truncated ? "first " : ""}${formatQuantity(rows.length, "entry", "entries")}, ${order}`, ledger && createElement("a", { href: path }, "Show all ledgers")],
      renderTable(rows, emptyText, ...columns),
    ),
  ];
  const render = () => {
    patchContent(root, renderHeading(title, description), renderResource(list, renderList));
  };
  const list = pollResource(() => fetchJson<List<T>>(buildUrl(`/api${path}`, { ledger }), signal), signal, render);
  render();
}

export function showRefusals(page: Page): void {
  showList<Refusal>(page, {
    path: "/refusals",
    title: "Refusals",
    description: "Evidence that a ledger refused. The link and the message are what the evidence claimed, and may be forged.",
    order: "newest first",
    emptyText: "No refusals.",
    columns: [
      ["Time", ({ time }) => formatTime(time), "nowrap"],
      ["Ledger", ({ ledger }) => renderLedgerLink(ledger)],
      ["Code", ({ code }) => renderBadge("bad", code), "nowrap"],
      ["Link", ({ link }) => (link ? renderDirection(link) : UNKNOWN)],
      ["Detail", ({ id, detail, hop }) => [id && createElement("div", "", renderMessageLink(id)), hop > 0 && `hop ${hop}: `, renderUserText(detail)]],
      ["Count", ({ count }) => formatCount(count), "number"],
    ],
  });
}

export function showChannels(page: Page): void {
  showList<Channel>(page, {
    path: "/channels",
    title: "Stalled channels",
    description: "Ordered channels whose messages have reached the destination and wait there for an earlier one, which the source retries.",
    order: "oldest first",
    emptyText: "No channel is stalled.",
    columns: [
      ["Channel", ({ channel }) => renderUserText(channel)],
      ["Route", ({ source, destination }) => renderDirection({ from: source, to: destination })],
      ["Application", ({ application }) => renderUserText(application)],
      ["Sender", ({ sender }) => renderUserText(sender)],
      ["Missing sequence", ({ waits_for }) => formatCount(waits_for), "number"],
      ["Waiting messages", ({ waiting }) => formatCount(waiting), "number"],
      ["Stalled for", ({ since }) => formatAge(since), "number"],
    ],
  });
}
