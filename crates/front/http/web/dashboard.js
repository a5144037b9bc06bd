// A live dashboard for any view, made from its keys and measures.
//
// One top-N feeds every ranking: a key's best row is its first in that list. One slice feeds the
// drill-down. So a page holds two of the six connections that a browser allows, and none while hidden.

import { Subscription } from "./api.js";
import { byId, compact, element, failure, note, show, table } from "./show.js";

const TOP_ROWS = 100;
const SHOWN = 8;

const top = new Subscription();
const slice = new Subscription();
let view, keys, measure;
/** The key and value drilled into. */
let focus;

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;
const equals = (value) => (value === null ? "IS NULL" : `= '${String(value).replaceAll("'", "''")}'`);
const noun = (key) => key.replace(/(?<=.)_id$/, "");
const heading = (key) => (noun(key) === key ? `Top ${key}` : `Top ${noun(key)}s`);

byId("measure").onchange = (event) => (measure = event.target.value);

/** Shows `next`, which is an entry of the status's views, or nothing. */
export function setView(next) {
  const isNew = next?.id !== view?.id;
  view = next;
  if (!isNew) return;
  const named = (part) => (view?.columns ?? []).filter((column) => column.part === part).map(({ name }) => name);
  [keys, [measure], focus] = [named("key"), named("measure"), null];
  byId("measure").replaceChildren(...named("measure").map((name) => new Option(name, name)));
  byId("ranking").hidden = !isRanked();
}

const isRanked = () => keys?.length > 0 && measure !== undefined;

/** How long the page has had no new version, and the error that explains it, if any. */
export function delay() {
  return { silence: Math.max(top.silence(), slice.silence()), error: top.error ?? slice.error };
}

export function draw() {
  const wanted = view?.cells.length > 0 && !document.hidden;
  if (isRanked() && top.rows?.length) focus ??= { key: keys[0], value: ranked(top.rows)[0][keys[0]] };
  top.follow(wanted ? query("", isRanked() ? TOP_ROWS : SHOWN) : null);
  slice.follow(wanted && focus ? query(`WHERE ${quoted(focus.key)} ${equals(focus.value)}`, SHOWN) : null);
  show(byId("dashboard"), cards());
}

function query(filter, limit) {
  const order = isRanked()
    ? [`${quoted(measure)} DESC NULLS LAST`, ...keys.map(quoted)]
    : [`${quoted(keys[0] ?? view.columns[0].name)} DESC`];
  return `SELECT * FROM ${quoted(view.name)} ${filter} ORDER BY ${order.join(", ")} LIMIT ${limit}`;
}

function cards() {
  if (!view) return card("No views yet", "", note("CREATE MATERIALIZED VIEW in psql, and it will show here."));
  if (!view.cells.length) return card(view.name, "", note("This view is being filled from the log."));
  if (!isRanked()) return card(view.name, `at most ${SHOWN} rows`, contents(top, unranked));
  const ranking = (key) => card(heading(key), `by highest ${measure}`, contents(top, (rows) => leaders(key, rows)));
  const rankings = keys.slice(0, 2).map(ranking);
  if (!focus) return rankings;
  return [...rankings, card(`${noun(focus.key)} ${focus.value ?? "NULL"}`, "drill-down", contents(slice, details))];
}

const card = (title, remark, body) => element("section", {}, element("h2", {}, title, element("small", {}, remark)), body);

function contents({ rows, error }, present) {
  if (!rows) return error ? failure(error) : note("Loading…");
  return rows.length ? present(rows) : note("No rows yet.");
}

function rowTable(columns, rows) {
  const cells = (row) => columns.map(({ name, part }) => (part === "measure" ? figure(row[name]) : row[name]?.toString()));
  return element("div", { class: "scroll" }, table(columns.map(({ name }) => name), rows.map(cells)));
}

function unranked(rows) {
  const text = (row) => Object.values(row).join();
  return rowTable(view.columns, rows.toSorted((a, b) => text(b).localeCompare(text(a), "en", { numeric: true })));
}

const details = (rows) => rowTable(view.columns.filter(({ name }) => name !== focus.key), ranked(rows));

/** As in SQL, NaN is the largest number. */
const score = (row) => (row[measure] === "NaN" ? Infinity : Number(row[measure] ?? -Infinity));
const ranked = (rows) => rows.toSorted((a, b) => score(b) - score(a) || 0);

function leaders(key, rows) {
  const best = new Map();
  for (const row of ranked(rows)) if (!best.has(row[key])) best.set(row[key], row);
  const highest = score(best.values().next().value);
  return [...best].slice(0, SHOWN).map(([value, row]) => {
    const pressed = focus?.key === key && focus.value === value;
    return element("button", { class: "row", "aria-pressed": pressed, onclick: () => (focus = { key, value }) },
      element("span", { title: value }, String(value ?? "NULL")),
      element("span", { class: "bar", style: `--fill: ${Math.max(0, (100 * score(row)) / highest) || 0}%` }),
      element("span", { title: row[measure] }, figure(row[measure]) ?? "NULL"));
  });
}

/** A measure in few digits. */
function figure(text) {
  const value = Number(text ?? NaN);
  if (!Number.isFinite(value)) return text;
  if (Math.abs(value) >= 100_000) return compact(value);
  return Number.isInteger(value) ? String(value) : value.toPrecision(5);
}
