// The box that finds a value of any of the view's keys, whether or not it is among the top ones.

import { link } from "./address.js";
import { literal, quoted, select } from "./api.js";
import { escaped, find, keyText, meantBy } from "./names.js";
import { byId, element, failure, note, noun, show } from "./show.js";

const SHOWN = 12;

const [form, found] = [byId("search"), byId("found")];
let [view, keys, latest] = [null, [], null];

export function setView(next, itsKeys) {
  [view, keys, latest, found.hidden, form.hidden] = [next, itsKeys, null, true, !itsKeys.length];
  form.text.placeholder = `Find ${keys.map(noun).join(" or ")}`;
}

async function matches(key, text) {
  const unlessMistyped = (error) => (error.status === 400 ? { rows: [] } : Promise.reject(error));
  const exact = (value) =>
    select(`SELECT ${quoted(key)} FROM ${quoted(view.name)} WHERE ${quoted(key)} = ${literal(value)} LIMIT 1`).catch(unlessMistyped);
  const [named, ...whole] = await Promise.all([find(key, text, SHOWN + 1), ...meantBy(text).slice(0, SHOWN + 2).map(exact)]);
  return [...new Map([...whole.flatMap(({ rows }) => rows), ...named])].map(([value, name]) => ({ key, value, name }));
}

/** The values of `key` that begin with `text`. That reads the whole view, so it is the last resort. */
async function beginning(key, text) {
  const condition = `${quoted(key)}::text ILIKE ${literal(`${escaped(text)}%`)}`;
  const { rows } = await select(`SELECT DISTINCT ${quoted(key)} FROM ${quoted(view.name)} WHERE ${condition} LIMIT ${SHOWN + 1}`);
  return rows.map(([value]) => ({ key, value }));
}

/** On a narrow screen, the card with a key's rows lies far below. */
function reveal() {
  byId("dashboard").lastElementChild?.scrollIntoView({ block: "nearest" });
}

function results(text, all) {
  if (!all.length) return note(`Nothing in ${view.name} matches “${text}”. If that is only part of a key, try all of it.`);
  const result = ({ key, value, name }) =>
    element("a", { href: link({ view: view.name, key, value }), title: value, onclick: reveal }, `${noun(key)} ${keyText(key, value, name)}`);
  if (all.length === 1) {
    location.hash = result(all[0]).hash;
    reveal();
  }
  return [...all.slice(0, SHOWN).map(result), all.length > SHOWN && note(`These are only the first ${SHOWN}.`)];
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const text = form.text.value.trim();
  [latest, found.hidden] = [event, !text];
  if (!text) return;
  show(found, note("Searching…"));
  try {
    const ask = async (how) => (await Promise.all(keys.map((key) => how(key, text)))).flat();
    let all = await ask(matches);
    if (!all.length) all = await ask(beginning).catch(() => []);
    if (latest === event) show(found, results(text, all));
  } catch (error) {
    if (latest === event) show(found, failure(error.message));
  }
};
