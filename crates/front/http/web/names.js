// Shows values as a person would read them, and finds keys by what is shown.
//
// A key's name comes from the table that has it as its primary key, if the view reads one.

import { literal, now, quoted, select } from "./api.js";
import { compact, element, whole } from "./show.js";

const LONG_NUMBER = /^-?\d{17,}$/;
const DIGITS_SHOWN = 7;
const KEPT_SECONDS = 60;
const SHORTENED_KEPT = 10_000;

/** Where each key column's names are, and the names that have been asked for, each with when that was. */
let [labels, known] = [{}, new Map()];

export const useLabels = (next) => ([labels, known] = [next, new Map()]);

/** Starts to fetch the names of these values, unless they are fresh. */
export async function learn(key, values) {
  const [asked, id] = [known, (value) => `${key}\0${value}`];
  const wanted = values.filter((value) => value !== null && !(now() - asked.get(id(value))?.at < KEPT_SECONDS));
  if (!Object.hasOwn(labels, key) || !wanted.length) return;
  for (const [old, { at }] of asked) if (now() - at > 2 * KEPT_SECONDS) asked.delete(old);
  for (const value of wanted) asked.set(id(value), { ...asked.get(id(value)), at: now() });
  // A key reads well enough without its name.
  const rows = await lookUp(key, `${quoted(key)} IN (${wanted.map(literal)})`).catch(() => []);
  for (const [value, name] of rows) asked.set(id(value), { name, at: now() });
}

async function lookUp(key, condition) {
  const { table, column } = labels[key];
  return (await select(`SELECT ${quoted(key)}, ${quoted(column)} FROM ${quoted(table)} WHERE ${condition}`)).rows;
}

/** As a pattern of LIKE that matches only `text`. */
export const escaped = (text) => text.replace(/[\\%_]/g, "\\$&");

/** Up to `limit` values of `key`, each with its name, that end in `text` or whose name has it. */
export async function find(key, text, limit) {
  if (!Object.hasOwn(labels, key)) return [];
  const part = escaped(text.split(" · ").at(-1).replace(/^…/, ""));
  const [byKey, byName] = [`${quoted(key)}::text LIKE`, `${quoted(labels[key].column)} ILIKE`];
  return lookUp(key, `${byKey} ${literal(`%${part}`)} OR ${byName} ${literal(`%${part}%`)} LIMIT ${limit}`);
}

/** The long numbers that the page has shown cut short, the latest last. */
const shortened = new Set();

function shorten(value) {
  shortened.delete(value);
  shortened.add(value);
  if (shortened.size > SHORTENED_KEPT) shortened.delete(shortened.values().next().value);
  return `…${value.slice(-DIGITS_SHOWN)}`;
}

/** The keys that `text` may stand for: itself, and those that the page has shown as it, with or without a name. */
export function meantBy(text) {
  const bare = text.split(" · ").at(-1);
  const endings = [...shortened].filter((value) => value.slice(-DIGITS_SHOWN) === bare.replace(/^…/, ""));
  return [...new Set([text, bare, ...endings])];
}

export function keyText(key, value, name = known.get(`${key}\0${value}`)?.name) {
  const text = LONG_NUMBER.test(value) ? shorten(value) : value === "NULL" ? "'NULL'" : String(value ?? "NULL");
  return name ? `${name} · ${text}` : text;
}

/** A table's cell, whose tooltip has the exact value. */
export function cell(value, text) {
  const exact = typeof value === "object" ? JSON.stringify(value) : String(value);
  return value === null ? null : element("span", { title: exact }, text ?? exact);
}

/** A measure in few digits. */
export function figure(text) {
  const value = Number(text ?? NaN);
  if (!Number.isFinite(value)) return text;
  if (Math.abs(value) >= 1e15) return value.toExponential(3);
  if (Math.abs(value) >= 100_000) return compact(value);
  return Number.isInteger(value) ? String(value) : value.toPrecision(5);
}

/** The same where there is room, with every digit of a whole number, since a phone shows no tooltip. */
export const exactFigure = (text) => (/^-?\d{6,15}$/.test(text) ? whole(text) : figure(text));
