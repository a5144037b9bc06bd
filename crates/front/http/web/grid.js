// One view's grid as a heat map, with its history, its hot keys and its migrations.
//
// Colour is load relative to the mean, so an even grid looks the same at any rate.

import { chosen, go } from "./address.js";
import { keyText, learn } from "./names.js";
import { SPAN_SECONDS, byId, bytes, colour, compact, counted, duration, easel, element, note, show, steady } from "./show.js";

/** From idle, through the mean, to twice the mean. */
const SCALE = [[24, 34, 50], [27, 72, 98], [33, 118, 122], [226, 178, 84], [255, 100, 84]];
const MOST_LABELLED_CELLS = 36;

byId("scale").style.background = `linear-gradient(90deg, ${SCALE.map((stop) => `rgb(${stop})`)})`;

function heat(relative) {
  const place = (Math.min(relative, 2) / 2) * (SCALE.length - 1);
  const [low, high] = [SCALE[Math.floor(place)], SCALE[Math.ceil(place)]];
  return `rgb(${low.map((channel, i) => Math.round(channel + (high[i] - channel) * (place % 1)))})`;
}

/** Each worker's rows a second in one sample, and the same relative to their mean. */
function loads(sample, view) {
  const rate = (worker) => sample?.loads.get(view.provider)?.get(worker) ?? 0;
  const workers = [...new Set(view.cells.filter(Boolean))];
  const mean = workers.reduce((sum, worker) => sum + rate(worker), 0) / workers.length;
  return { workers, rate, relative: (worker) => rate(worker) / mean || 0 };
}

export function draw(view, samples) {
  view ??= { axes: [], cells: [], hot_keys: [], hot_key_count: 0, migrations: [] };
  const name = (key) => `${key.variable} = ${key.value}`;
  const marked = view.hot_keys.find((key) => name(key) === chosen().hot) ?? view.hot_keys[0];
  const hotKey = (key) => {
    learn(key.variable, [key.value]);
    const onclick = () => go({ hot: name(key) });
    return element("button", { class: "row", "aria-pressed": key === marked, title: name(key), onclick },
      element("span", {}, key === marked ? "● " : "", `${key.variable} = ${keyText(key.variable, key.value)}`),
      element("span", { class: "note" }, `${compact(key.records_per_second)}/s`),
      element("span", {}, counted(key.cells.length, "cell")));
  };
  const listed = steady(byId("hot-keys"), view.hot_keys, name);
  const part = listed.length < view.hot_key_count ? `the hottest ${listed.length} of ` : "";
  show(byId("hot-keys"), listed.length ? listed.map(hotKey) : note("No value is being spread."));
  show(byId("hot-count"), view.hot_key_count ? `${part}${view.hot_key_count} spread; ● marks the cells of one` : "");
  show(byId("migrations"), steady(byId("migrations"), view.migrations, ({ started_at }) => started_at).map(migration));
  drawCells(view, loads(samples.at(-1), view), new Set(marked?.cells));
  if (!samples.length) show(byId("imbalance"), "Measuring…");
  drawHistory(view, samples);
}

function migration({ started_at, finished_at, bytes: moved, reason }) {
  const time = new Date(started_at / 1000).toLocaleTimeString("en-GB");
  const outcome = finished_at ? `${bytes(moved)} moved in ${duration((finished_at - started_at) / 1e6)}` : "running";
  return element("li", { class: finished_at ? "" : "running" }, note(`${time} · ${outcome}`), reason);
}

/** The style that lays cells out: by the last axis and the rest, the longer across, unless that is too thin. */
function arrangement({ axes, cells }) {
  const across = (count) => `grid: auto-flow 1fr / repeat(${count}, minmax(0, 1fr))`;
  const down = (count) => `grid: repeat(${count}, 1fr) / auto-flow minmax(0, 1fr)`;
  const last = axes.at(-1)?.[1] ?? 1;
  const rest = cells.length / last;
  if (axes.length > 1 && Math.max(last / rest, rest / last) <= 12) return last >= rest ? across(last) : down(last);
  const ideal = Math.ceil(Math.sqrt(cells.length * 4));
  for (let width = ideal; width >= ideal * 0.7; width--) if (cells.length % width === 0) return across(width);
  return across(Math.min(ideal, cells.length));
}

function drawCells(view, { workers, rate, relative }, sharing) {
  const dense = view.cells.length > MOST_LABELLED_CELLS;
  const cell = (worker, index) => {
    if (!worker) return element("div", { class: "cell lost", title: "lost with its worker" }, !dense && "lost");
    const attributes = {
      class: `cell${sharing.has(index) ? " shares" : ""}${relative(worker) > 1.25 ? " bright" : ""}`,
      style: `background-color: ${heat(relative(worker))}`,
      title: `${worker}: ${compact(rate(worker))} rows/s, ${relative(worker).toFixed(2)} times the mean`,
    };
    const label = [element("b", {}, `${compact(rate(worker))}/s`), element("span", {}, worker)];
    return element("div", attributes, !dense && label);
  };
  const grid = byId("grid");
  grid.classList.toggle("dense", dense);
  grid.style.cssText = arrangement(view);
  show(grid, view.cells.map(cell));
  const shape = view.axes.map(([variable, share]) => `${variable} ${share}`).join(" × ");
  show(byId("shape"), [shape, counted(view.cells.length, "cell")].filter(Boolean).join(" · "));
  const busiest = Math.max(0, ...workers.map(relative));
  show(byId("imbalance"), busiest ? `The busiest worker has ${busiest.toFixed(2)} times the mean` : "No input");
}

function drawHistory(view, samples) {
  const { pen, width, height } = easel(byId("history"));
  const x = (time) => Math.round(width * (1 - (samples.at(-1).time - time) / SPAN_SECONDS));
  const margin = 10;
  pen.fillStyle = colour("page");
  pen.fillRect(0, margin, width, height);
  for (const sample of samples) {
    const { workers, relative } = loads(sample, view);
    // Where workers outnumber pixels, a line shows the busiest of those that share it.
    const lines = new Array(Math.min(workers.length, height - margin)).fill(0);
    workers.forEach((worker, index) => {
      const line = Math.floor((index * lines.length) / workers.length);
      lines[line] = Math.max(lines[line], relative(worker));
    });
    const y = (line) => margin + Math.round((line * (height - margin)) / lines.length);
    lines.forEach((load, line) => {
      pen.fillStyle = heat(load);
      pen.fillRect(x(sample.since), y(line), x(sample.time) - x(sample.since), y(line + 1) - y(line));
    });
  }
  pen.fillStyle = colour("text");
  for (const { finished_at } of samples.length ? view.migrations : []) {
    if (finished_at) pen.fill(new Path2D(`M${x(finished_at / 1e6)} 9 l-4 -7 h8 z`));
  }
}
