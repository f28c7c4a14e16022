// Tables that sort by the displayed text of a column.
import { renderEmpty } from "./components";
import { type Child, createElement, setAttributes } from "./dom";
import { parseDisplayedValue } from "./format";

export type Column<T> = [
  title: string,
  renderCell: (row: T) => Child,
  className?: "number" | "nowrap" | "wide" | "identifier" | "bar",
];

/** The chosen order of each kind of table, by its column titles. It outlives updates and navigation. */
const orders = new Map<string, { columnIndex: number; isDescending: boolean }>();
const collator = new Intl.Collator("en-US", { numeric: true });

const getTableKey = (table: HTMLTableElement) => Array.from(table.querySelectorAll("th"), (cell) => cell.textContent).join();

/** Puts the rows in the table's chosen order, or in their original one. A cell without a value is last. */
function sortRows(table: HTMLTableElement): void {
  const order = orders.get(getTableKey(table));
  const direction = order?.isDescending ? "descending" : "ascending";
  table.querySelectorAll("th").forEach((cell, index) => {
    setAttributes(cell, { "aria-sort": index === order?.columnIndex && direction });
  });
  const sign = order?.isDescending ? -1 : 1;
  const rows = Array.from(table.tBodies[0]?.rows ?? [], (row) => {
    const cell = order && row.cells[order.columnIndex];
    const text = cell?.textContent ?? "";
    return { row, text, value: cell && parseDisplayedValue(text, cell.classList.contains("number")) };
  });
  rows.sort(
    (a, b) =>
      Number(Number.isNaN(a.value)) - Number(Number.isNaN(b.value)) ||
      sign * ((a.value ?? 0) - (b.value ?? 0) || collator.compare(a.text, b.text)) ||
      Number(a.row.dataset.index) - Number(b.row.dataset.index),
  );
  table.tBodies[0]?.append(...rows.map(({ row }) => row));
}

// A click on a title selects its order, then the reverse, and then the original one. Numbers start with the largest.
document.addEventListener("click", ({ target }) => {
  const cell = target instanceof Element ? target.closest("th") : null;
  const table = cell?.closest("table");
  if (!cell || !table) return;
  const key = getTableKey(table);
  const [order, isNumber] = [orders.get(key), cell.classList.contains("number")];
  if (order?.columnIndex !== cell.cellIndex) orders.set(key, { columnIndex: cell.cellIndex, isDescending: isNumber });
  else if (order.isDescending === isNumber) order.isDescending = !isNumber;
  else orders.delete(key);
  document.querySelectorAll("table").forEach(sortRows);
});

export function renderTable<T>(rows: T[], emptyText: string, ...columns: Column<T>[]): Child {
  if (rows.length === 0) return renderEmpty(emptyText);
  const head = columns.map(([title, , className]) =>
    createElement(
      "th",
      { scope: "col", class: className },
      createElement("button", { type: "button", title: "Sort the rows on this page" }, title),
    ),
  );
  const body = rows.map((row, index) =>
    createElement(
      "tr",
      { "data-index": index },
      columns.map(([title, renderCell, className]) =>
        createElement("td", { class: className, "data-label": title }, renderCell(row)),
      ),
    ),
  );
  const table = createElement("table", "", createElement("thead", "", createElement("tr", "", head)), createElement("tbody", "", body));
  sortRows(table);
  return createElement("div", "scroll", table);
}
