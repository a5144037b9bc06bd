// A live dashboard for any view, made from its keys and measures.
//
// One top-N feeds every ranking: a key's best row is its first in that list, and `followers.js` adds those that it
// crowds out. One slice feeds the drill-down.
// So a page holds two of the six connections that a browser allows, and none while hidden.

import { chosen, go, link } from "./address.js";
import { Subscription, literal, quoted } from "./api.js";
import { followers } from "./followers.js";
import { cell, exactFigure, figure, keyText, learn } from "./names.js";
import * as search from "./search.js";
import { byId, element, failure, inTextOrder, isPointedAt, note, noun, show, table } from "./show.js";

const TOP_ROWS = 100;
const [FEW, MANY] = [8, 50];

const top = new Subscription();
const slice = new Subscription();
let [view, keys, measures, measure] = [undefined, [], [], undefined];
/** The key and value drilled into, and those that are unless the address names others. */
let focus, firstLeader;
/** The condition of the last chosen key that was scrolled to. */
let revealed;
let shown = FEW;
/** By a card's place, the query and the rows that it last showed. */
const drawn = [];

byId("measure").onchange = (event) => go({ view: view.name, by: event.target.value });

/** Shows `next`, which is an entry of the status's views, or nothing. */
export function setView(next) {
  const identity = (it) => JSON.stringify([it?.id, it?.name, it?.columns]);
  const isNew = identity(next) !== identity(view);
  view = next;
  if (isNew) {
    const named = (part) => (view?.columns ?? []).filter((column) => column.part === part).map(({ name }) => name);
    [keys, measures, firstLeader] = [named("key"), named("measure"), null];
    top.follow(null);
    search.setView(view, keys);
    byId("measure").replaceChildren(...measures.map((name) => new Option(name, name)));
  }
  byId("measure").value = measure = measures.find((name) => name === chosen().by) ?? measures[0];
  byId("ranking").hidden = !isRanked();
}

const isRanked = () => keys.length > 0 && measure !== undefined;

/** How long the page has had no new version, and the error that explains it, if any. */
export function delay() {
  return { silence: Math.max(top.silence(), slice.error ? 0 : slice.silence()), error: top.error };
}

export function draw() {
  const wanted = view?.cells.length > 0 && view.state !== "suspended" && !document.hidden;
  top.follow(wanted ? query("", isRanked() ? TOP_ROWS : shown + 1) : null);
  if (isRanked() && top.rows?.length) firstLeader ??= { key: keys[0], value: ranked(top.rows)[0][keys[0]] };
  const { key, value = null } = chosen();
  focus = keys.includes(key) ? { key, value } : firstLeader;
  const filter = () => `WHERE ${quoted(focus.key)} ${focus.value === null ? "IS NULL" : `= ${literal(focus.value)}`}`;
  slice.follow(wanted && focus ? query(filter(), shown + 1) : null);
  show(byId("dashboard"), cards());
  if (keys.includes(key) && slice.rows && revealed !== filter()) {
    revealed = filter();
    // On a narrow screen, the card with a key's rows lies far below.
    byId("dashboard").lastElementChild.scrollIntoView({ block: "nearest" });
  }
}

function query(filter, limit) {
  const own = (name) => `${quoted(view.name)}.${quoted(name)}`;
  const order = isRanked() ? [`${own(measure)} DESC NULLS LAST`, ...keys.map(own)] : [`${own(keys[0] ?? view.columns[0].name)} DESC`];
  // In a subscription's JSON, a document's null is SQL's, and its numbers would be taken for texts.
  const output = ({ name, is_nested }) => (is_nested ? `${quoted(name)}::text AS ${quoted(name)}` : quoted(name));
  const outputs = view.columns.some((it) => it.is_nested) ? view.columns.map(output).join(", ") : "*";
  return `SELECT ${outputs} FROM ${quoted(view.name)} ${filter} ORDER BY ${order.join(", ")} LIMIT ${limit}`;
}

function cards() {
  if (!view) return card("No views yet", "", note("CREATE MATERIALIZED VIEW in psql, and it will show here."));
  if (view.state === "suspended") return card(view.name, "", failure(`This view is suspended: ${view.reason}.`));
  if (!view.cells.length) return card(view.name, "", note(view.reason ?? "This view is being filled from the log."));
  const heading = (key) => (noun(key) === key ? `Top ${key}` : `Top ${noun(key)}s`);
  const lists = isRanked()
    ? keys.slice(0, 2).map((key) => [heading(key), `by highest ${measure}`, top, (rows) => leaders(key, rows)])
    : [[view.name, "", top, (rows) => rowTable(view.columns, rows)]];
  if (focus) {
    const { key, value } = focus;
    const others = view.columns.filter(({ name }) => name !== key || view.columns.length === 1);
    learn(key, [value]);
    lists.push([`${noun(key)} ${keyText(key, value)}`, `${key} = ${value}`, slice, (rows) => rowTable(others, rows)]);
  }
  return lists.map(liveCard);
}

const card = (title, remark, body) => element("section", {}, element("h2", {}, title, " ", element("small", {}, remark)), body);

/** A card whose rows hold still while the pointer is over them. */
function liveCard([title, remark, { sql, rows, error }, present], place) {
  const isHeld = drawn[place]?.sql === sql && drawn[place].rows?.length > 0 && isPointedAt(byId("dashboard").children[place]);
  if (isHeld) [rows, remark] = [drawn[place].rows, "paused under the pointer"];
  drawn[place] = { sql, rows };
  if (!rows) return card(title, remark, error ? failure(error) : note("Loading…"));
  return card(title, remark, [rows.length ? present(rows) : note("No rows yet."), error !== null && failure(error)].flat());
}

/** Says that a list is cut, and offers a longer or a shorter one. */
function ending(isCut, count) {
  const toggle = element("button", { onclick: () => (shown = FEW + MANY - shown) }, shown === FEW ? "Show more" : "Show fewer");
  return (isCut || count > FEW) && element("p", { class: "note more" }, isCut && `Only the first ${count}. `, toggle);
}

const keyLink = (key, value) => link({ view: view.name, key, value: value ?? undefined });

function rowTable(columns, all) {
  const rows = (isRanked() ? ranked(all) : inTextOrder(all, keys[0]).reverse()).slice(0, shown);
  for (const key of keys) learn(key, rows.map((row) => row[key]));
  const content = (value, { name, part }) => {
    if (part === "key") return element("a", { href: keyLink(name, value), title: value }, keyText(name, value));
    return cell(value, part === "measure" ? exactFigure(value) : undefined);
  };
  const cells = rows.map((row) => columns.map((column) => content(row[column.name], column)));
  return [element("div", { class: "across" }, table(columns.map(({ name }) => name), cells)), ending(all.length > shown, rows.length)];
}

/** As in SQL, NaN is the largest number. */
const score = (row) => (row[measure] === "NaN" ? Infinity : Number(row[measure] ?? -Infinity));
const ranked = (rows) => rows.toSorted((a, b) => score(b) - score(a) || 0);

function leaders(key, rows) {
  const best = new Map();
  for (const row of ranked(rows)) if (!best.has(row[key])) best.set(row[key], row);
  const isCrowded = rows.length === TOP_ROWS && best.size <= shown;
  const others = isCrowded ? followers(view, key, measure, shown + 1) : null;
  // They were read earlier, and none can now be above the last live row.
  const floor = Math.min(...rows.map(score));
  for (const row of others ?? []) if (!best.has(row[key]) && score(row) <= floor) best.set(row[key], row);
  const listed = [...best.values()].slice(0, shown);
  learn(key, listed.map((row) => row[key]));
  const percent = (row) => Math.max(0, (100 * score(row)) / score(listed[0])) || 0;
  const doBarsDiffer = percent(listed.at(-1)) < 95;
  const leader = (row) =>
    element("a", { class: "row", href: keyLink(key, row[key]), "aria-current": focus?.key === key && `${focus.value}` === `${row[key]}` },
      element("span", { title: row[key] }, keyText(key, row[key])),
      doBarsDiffer && element("span", { class: "bar", style: `--fill: ${percent(row)}%` }),
      element("span", { title: row[measure] }, figure(row[measure]) ?? "NULL"));
  return [...listed.map(leader), ending(best.size > shown || (isCrowded && !others), listed.length)];
}
