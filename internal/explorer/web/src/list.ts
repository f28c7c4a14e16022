// The frame of every list page: its filter form, counts and paging. The URL holds all of its state.
import { fetchJson, pollResource } from "./api";
import {
  type Page,
  renderCard,
  renderEmpty,
  renderHeading,
  renderLoading,
  renderNotice,
  renderResource,
} from "./components";
import { type Child, createElement, patchContent } from "./dom";
import { formatCount, formatIdentifier } from "./format";
import type { List } from "./types";
import { buildUrl } from "./urls";

export type Field = [parameter: string, label: string, type?: "checkbox"];

export interface ListDefinition<T> {
  path: string;
  /** The API's path and fixed parameters. The default is api/`path`. */
  source?: [path: string, parameters: Record<string, string>];
  title: string;
  description: Child;
  order: string;
  emptyText: string;
  fields: Field[];
  /** The parameters without which there is no list. */
  required?: string[];
  /** The parameter whose values `List.counts` counts. */
  countedParameter?: string;
  /** The time between updates. With Infinity the list is loaded once. */
  pollIntervalMs?: number;
  renderRows: (rows: T[]) => Child;
}

function createFilterForm({ parameters, navigate }: Page, path: string, fields: Field[]): HTMLElement {
  const inputs = fields.map(([name, , type]) => {
    const value = parameters.get(name) ?? "";
    return createElement("input", type ? { name, type, checked: value !== "" && "" } : { name, type: "search", value });
  });
  const labels = fields.map(([, label, type], index) => createElement("label", type, label, inputs[index]));
  const form = createElement(
    "form",
    { class: "filters", "aria-label": "Filter" },
    labels,
    createElement("button", "", "Filter"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const values: Record<string, string> = { ...Object.fromEntries(parameters), cursor: "" };
    for (const { name, type, checked, value } of inputs) {
      // Spaces are part of a channel's name.
      values[name] = type === "checkbox" ? (checked ? "true" : "") : name === "channel" ? value : value.trim();
    }
    navigate(buildUrl(path, values));
  });
  return form;
}

/** The total can be a second older than the rows, so it is left out where they contradict it. */
function formatRowCount({ rows, total, upper_bound: isUpperBound }: List<unknown>): string {
  const count = formatCount(rows.length);
  return total < rows.length ? count : `${count} of ${isUpperBound ? "at most " : ""}${formatCount(total)}`;
}

export function showList<T>(page: Page, definition: ListDefinition<T>): void {
  const { path, countedParameter, pollIntervalMs } = definition;
  const parameters = Object.fromEntries(page.parameters);
  const renderLink = (changes: Record<string, string>, text: string, isCurrent = false) =>
    createElement(
      "a",
      { href: buildUrl(path, { ...parameters, cursor: "", ...changes }), "aria-current": isCurrent && "true" },
      text,
    );
  const renderCounts = (name: string, counts: Record<string, number>) =>
    createElement(
      "div",
      "chips",
      renderLink({ [name]: "" }, "all", !parameters[name]),
      Object.entries(counts).map(([value, count]) =>
        renderLink({ [name]: value }, `${formatIdentifier(value)} ${formatCount(count)}`, parameters[name] === value),
      ),
    );
  const isFiltered = Object.entries(parameters).some(([name, value]) => name !== "ledger" && value !== "");
  const renderRows = ({ rows, next, loading, missing }: List<T>) => {
    if (rows.length > 0) return createElement("div", "stacked", definition.renderRows(rows));
    if (loading) return renderLoading();
    if (next) return renderEmpty("No match so far. The next page searches further.");
    if (missing.length > 0) return renderEmpty("No match on the ledgers that answer.");
    return renderEmpty(isFiltered ? "Nothing matches the filter." : definition.emptyText);
  };
  const renderList = (list: List<T>) => [
    createElement(
      "div",
      "notices",
      list.missing.length > 0 &&
        renderNotice("warning", "The list may be incomplete", `No answer from ${list.missing.join(", ")}.`),
      list.pruned && renderNotice("warning", "The list may be incomplete", "The ledger has pruned its older records."),
      ...(list.warnings ?? []).map((warning) => renderNotice("warning", "The list is not exact", warning)),
    ),
    renderCard(
      parameters.ledger ? `At ${parameters.ledger}` : "All ledgers",
      [formatRowCount(list), createElement("span", "default-order", `, ${definition.order}`)],
      countedParameter && Object.keys(list.counts).length > 0 && renderCounts(countedParameter, list.counts),
      renderRows(list),
      createElement(
        "div",
        "actions pager",
        parameters.cursor && renderLink({}, "First page"),
        list.next && renderLink({ cursor: list.next }, "Next page"),
      ),
    ),
  ];
  const output = createElement("div", "stack");
  const heading = renderHeading(definition.title, definition.description);
  patchContent(page.root, heading, createFilterForm(page, path, definition.fields), output);
  const absent = definition.fields.filter(([name]) => definition.required?.includes(name) && !parameters[name]);
  if (absent.length > 0) {
    patchContent(
      output,
      renderNotice("active", "Fill in the filter", `This list needs: ${absent.map(([, label]) => label).join(", ")}.`),
    );
    return;
  }
  const [apiPath, fixed] = definition.source ?? [`api/${path}`, {}];
  const load = () => fetchJson<List<T>>(buildUrl(apiPath, { ...parameters, ...fixed }), page.signal);
  const render = () => {
    patchContent(output, renderResource(resource, renderList));
  };
  const resource = pollResource(load, page.signal, render, () => pollIntervalMs === Infinity, pollIntervalMs);
  render();
}
