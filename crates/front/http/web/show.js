// Builds the page's elements and formats its numbers.
// Data only ever becomes text nodes and attribute values, so it can never be taken for markup.

/** How far back the charts go. */
export const SPAN_SECONDS = 90;

export const byId = (id) => document.getElementById(id);

/** An element. Children may be elements, texts, arrays of them, or false for nothing. */
export function element(tag, { onclick = null, style, ...attributes }, ...children) {
  const made = document.createElement(tag);
  made.onclick = onclick;
  if (style) made.style.cssText = style;
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children.flat().filter((child) => child !== false));
  return made;
}

/** Gives `parent` these children. Elements are updated in place, so clicks, focus and scrolling survive. */
export function show(parent, ...children) {
  adopt(parent, element("div", {}, ...children));
}

function adopt(old, fresh) {
  const children = [...fresh.childNodes];
  while (old.childNodes.length > children.length) old.lastChild.remove();
  children.forEach((child, index) => {
    const kept = old.childNodes[index];
    if (!kept) old.append(child);
    else if (kept.nodeName !== child.nodeName) kept.replaceWith(child);
    else if (child.nodeType !== Node.TEXT_NODE) update(kept, child);
    else if (kept.data !== child.data) kept.data = child.data;
  });
}

function update(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  adopt(old, fresh);
}

export const note = (text) => element("p", { class: "note" }, text);
export const failure = (text) => element("p", { class: "error" }, text);

export function table(columns, rows) {
  const cell = (value) => element("td", {}, value ?? element("span", { class: "note" }, "NULL"));
  const heading = element("tr", {}, columns.map((name) => element("th", {}, name)));
  return element("table", {}, heading, rows.map((row) => element("tr", {}, row.map(cell))));
}

/** A pointer that has rested for this long holds nothing still, so no forgotten one can freeze a page that says Live. */
const HOLD_MS = 30_000;
let pointerMovedAt = -Infinity;
addEventListener("pointermove", () => (pointerMovedAt = performance.now()));

/** A touch screen has no pointer, although what was touched last counts as hovered. */
export const isPointedAt = (list) =>
  performance.now() < pointerMovedAt + HOLD_MS && matchMedia("(hover: hover)").matches && Boolean(list?.matches(":hover"));

const orders = new WeakMap();

/** `rows`, but in the order that `list` last had while the pointer is over it. New ones then go last. */
export function steady(list, rows, id) {
  const place = (row) => orders.get(list)?.get(id(row)) ?? Number.MAX_SAFE_INTEGER;
  const ordered = isPointedAt(list) ? rows.toSorted((a, b) => place(a) - place(b)) : rows;
  orders.set(list, new Map(ordered.map((row, index) => [id(row), index])));
  return ordered;
}

export const compareTexts = new Intl.Collator("en", { numeric: true }).compare;

/** A subscription's rows by one column, or by their first, with NULL last. */
export function inTextOrder(rows, column = Object.keys(rows[0] ?? {})[0]) {
  const compare = (a, b) => (a === null) - (b === null) || a - b || compareTexts(a, b);
  return rows.toSorted((a, b) => compare(a[column], b[column]) || compareTexts(JSON.stringify(a), JSON.stringify(b)));
}

/** A cleared canvas, ready to be drawn on in CSS pixels. */
export function easel(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return { pen, width, height };
}

export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const whole = new Intl.NumberFormat("en").format;
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
export const noun = (key) => key.replace(/(?<=.)_id$/, "");

export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  const [size, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${(seconds / size).toFixed(1)} ${unit}`;
}

export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log10(count || 1) / 3));
  return `${Math.round(count / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
