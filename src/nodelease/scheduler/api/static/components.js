// The parts that pages are made of.

import { readResource } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

const DEFAULT_ROW_COUNT = 25;
const ADDED_ROW_COUNT = 200;
const OUTPUT_MAX_AGE_MS = 2000;
const OWNER_PAGES = { pilot: "pilots", urgent: "urgent", job: "jobs" };

const addedRowCounts = new Map(); // By table id.

export const createPath = (...segments) => segments.map(encodeURIComponent).join("/");
export const createLink = (text, path) => createElement("a", { href: `#/${path}` }, text);
export const createNodeLink = (name) => name && createLink(name, createPath("nodes", name));
export const createNote = (...text) => createElement("p", { class: "note" }, text);
export const createState = (state) =>
  createElement("span", { class: `state-${state}` }, state.replace("_", " "));

/** A table cell's text that may wrap. */
export const createProse = (text) => text && createElement("span", { class: "prose" }, text);

export const createOwnerLink = (owner, user) => (owner ? createLink(owner, createOwnerPath(owner, user)) : null);

/**
 * Returns null unless `owner` is `KIND:NAME`. Each user has their own ids of runs, and `ID@` means the run whose
 * owner is exactly `KIND:ID`.
 */
export function createOwnerPath(owner, user) {
  const [, kind] = owner.match(/^(pilot|urgent|job):./) ?? [];
  if (!kind) return null;
  const suffix = kind !== "pilot" && !owner.includes("@") ? `@${user ?? ""}` : "";
  return createPath(OWNER_PAGES[kind], owner.slice(kind.length + 1) + suffix);
}

export function createSwatch(color) {
  const square = createElement("rect", { width: 1, height: 1, fill: color });
  return createElement("svg", { class: "swatch", viewBox: "0 0 1 1", "aria-hidden": "true" }, square);
}

export function createSection(title, ...content) {
  return createElement(
    "section",
    { class: "wide", "data-key": title },
    createElement("h2", {}, title),
    content,
  );
}

/** Lists names and values, omitting the empty values. */
export function createFields(fields) {
  const items = Object.entries(fields)
    .filter(([, value]) => value || value === 0)
    .map(([name, value]) => [
      createElement("dt", { "data-key": name }, name),
      createElement("dd", { "data-key": name }, value),
    ]);
  return createElement("dl", { class: "fields" }, items);
}

/** `columns` maps each header to a function of a row. The first column identifies the row. */
export function createTable(id, rows, columns, rowCount = DEFAULT_ROW_COUNT) {
  if (rows.length === 0) return createNote("None.");
  const shownRows = rows.slice(0, rowCount + (addedRowCounts.get(id) ?? 0));
  const headers = Object.keys(columns).map((header) => createElement("th", { scope: "col" }, header));
  const body = shownRows.map((row) => {
    const cells = Object.values(columns).map((getCell) => createElement("td", {}, getCell(row)));
    return createElement("tr", { "data-key": cells[0].textContent }, cells);
  });
  const head = createElement("thead", {}, createElement("tr", {}, headers));
  const table = createElement("table", { id }, head, createElement("tbody", {}, body));
  const button = createElement("button", { type: "button", "data-table": id }, "Show more");
  return [
    createElement("div", { class: "scroller" }, table),
    shownRows.length < rows.length &&
      createNote(button, ` ${shownRows.length} of ${formatCount(rows.length)}`),
  ];
}

export function showMoreRows(tableId) {
  addedRowCounts.set(tableId, (addedRowCounts.get(tableId) ?? 0) + ADDED_ROW_COUNT);
}

/** Returns `render(value)` for the answer to `path`, after the error if the latest request has failed. */
export function renderResource(path, maxAgeMs, render) {
  const { value, error } = readResource(path, maxAgeMs);
  if (value === undefined && !error) return createElement("p", { class: "note wide" }, "Loading…");
  const message = error && `${value === undefined ? "Cannot show this" : "Not current"}: ${error.message}.`;
  return [
    message && createElement("p", { class: "error wide", "data-key": "error" }, message),
    value !== undefined && render(value),
  ];
}

/** `path` names one attempt or restart, whose output only grows. It opens at its last line, and follows it. */
export function renderOutput(path, command) {
  return renderResource(path, OUTPUT_MAX_AGE_MS, ({ tail, byteCount }) => [
    byteCount > tail.length &&
      createNote(
        `The last ${formatCount(tail.length)} of the ${formatCount(byteCount)} bytes written so far.`,
        ` \`nodelease ${command}\` prints all of them.`,
      ),
    byteCount > 0
      ? createElement("pre", { tabindex: 0, "data-key": path }, new TextDecoder().decode(tail))
      : createNote("Empty."),
  ]);
}
