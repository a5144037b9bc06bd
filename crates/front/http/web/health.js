// The cluster's main figures, its staleness over time, its views' errors, and its nodes.

import { SPAN_SECONDS, byId, bytes, colour, compact, compareTexts, counted, duration } from "./show.js";
import { easel, element, show, steady, table, whole } from "./show.js";

/** What a healthy cluster promises. */
export const FRESH_SECONDS = 2;
const TONES = { up: "good", standby: "good", silent: "error", "cut off": "error" };

export const isDown = (node) => TONES[node.state] === "error";

/** The nodes that have long been silent, unless this browser's user has said since that they are gone for good. */
export const missing = ({ gone, time }) => gone.filter(({ node, seconds }) => !(localStorage[`gone ${node}`] > time - seconds));

/** By each node's name: its CPU time at the last poll, and when it came back if it has been restarted. */
const runs = new Map();

/** The coordinator remembers restarts, except its own. That one shows when its CPU time begins again. */
export function noteRestarts({ nodes, time }) {
  for (const { node, cpu_seconds: cpu, seconds_since_restart: since } of nodes.filter((it) => !isDown(it))) {
    const last = runs.get(node);
    const known = cpu < last?.cpu ? undefined : last?.backAt;
    const seen = cpu < last?.cpu ? time : undefined;
    runs.set(node, { cpu, backAt: known ?? (since === null ? seen : time - since) });
  }
}

function restart(node) {
  const time = runs.get(node)?.backAt;
  return time !== undefined && element("span", { class: "warm" }, `, restarted at ${new Date(1000 * time).toLocaleTimeString("en-GB")}`);
}

function drawFigures(values) {
  const figure = (name, index) => element("div", {}, element("dt", {}, name), element("dd", {}, values[index] || "–"));
  show(byId("figures"), ["events/s", "staleness", "version", "workers"].map(figure));
}

/** Takes away the figures that would say that all is well, when nothing is known. */
export function drawOutage() {
  drawFigures([]);
  drawNodes({ nodes: [], gone: [] });
}

/** A gateway is taken to be of a restored cluster once it has had fresh, lower versions for this long. */
const RESTORED_SECONDS = 10;
let [newest, lowerSince] = [0, null];

/** A gateway that has stalled still answers with its old version. */
function newestVersion({ version, version_age_seconds: age, time }) {
  lowerSince = version < newest && age <= FRESH_SECONDS ? (lowerSince ?? time) : null;
  if (version > newest || (lowerSince !== null && time - lowerSince > RESTORED_SECONDS)) newest = version;
  return newest;
}

export function draw(status, view, samples) {
  const last = samples.at(-1);
  const workers = status.nodes.filter((node) => node.role === "worker" && node.state === "up");
  drawFigures([
    last && status.coordinated && compact(last.saved),
    view?.cells.length !== 0 && `≤ ${duration(last?.staleness ?? status.staleness_seconds)}`,
    whole(newestVersion(status)),
    status.coordinated && whole(workers.length),
  ]);
  drawNodes(status, last);
  drawStaleness(samples);
  drawErrors(status.views.toSorted((a, b) => (b === view) - (a === view)));
}

function drawErrors(views) {
  const effects = { fail: ["error", "reads fail"], skip: ["warm", "left out"] };
  const rows = views.flatMap(({ name, on_error, errors }) => {
    const [tone, effect] = effects[on_error];
    return errors.map(({ error, count, unit, example }) => [
      name,
      element("span", { class: tone }, effect),
      error,
      counted(count, unit),
      example,
    ]);
  });
  show(byId("errors"), table(["view", "effect", "error", "count", "example"], rows));
  byId("error-panel").hidden = !rows.length;
}

function drawNodes(status, sample) {
  const { nodes, version_age_seconds: pause } = status;
  const isWell = (node) => TONES[node.state] === "good";
  const sorted = nodes.toSorted((a, b) => isWell(a) - isWell(b) || !restart(a.node) - !restart(b.node) || compareTexts(a.node, b.node));
  const gone = missing(status).map(({ node, seconds }) => [
    node,
    element("span", { class: "error" }, `silent for ${duration(seconds)}`),
    "",
    element("button", { onclick: () => (localStorage[`gone ${node}`] = status.time) }, "Forget"),
  ]);
  const rows = steady(byId("nodes"), sorted, ({ node }) => node).map((node) => [
    node.node,
    element("span", { class: TONES[node.state] ?? "warm" }, node.state, restart(node.node)),
    `${Math.round(100 * (sample?.cores.get(node.node) ?? 0))}%`,
    bytes(node.memory_bytes),
  ]);
  show(byId("nodes"), table(["node", "state", "CPU", "memory"], [...gone, ...rows]));
  const count = `${nodes.filter(isWell).length} of ${nodes.length + gone.length} up`;
  const caveat = pause > FRESH_SECONDS ? `, but no version for ${duration(pause)}` : "";
  show(byId("node-count"), nodes.length ? count + caveat : "unknown");
}

function drawStaleness(samples) {
  const { pen, width, height } = easel(byId("staleness"));
  const [left, margin] = [36, 8];
  const worst = Math.max(FRESH_SECONDS, ...samples.map((sample) => sample.staleness));
  const ceiling = 2 ** Math.ceil(Math.log2(worst));
  const x = (time) => width - ((width - left) * (samples.at(-1).time - time)) / SPAN_SECONDS;
  const y = (seconds) => height - margin - ((height - 2 * margin) * seconds) / ceiling;
  for (const seconds of [0, ceiling / 2, ceiling]) {
    pen.fillStyle = colour("dim");
    pen.fillText(`${seconds} s`, 0, y(seconds) + 4);
    pen.fillStyle = colour("line");
    pen.fillRect(left, Math.round(y(seconds)), width, 1);
  }
  pen.fillStyle = colour("warm");
  for (let dash = left; dash < width; dash += 8) pen.fillRect(dash, Math.round(y(FRESH_SECONDS)), 4, 1);
  pen.fillText("promised when healthy", left + 4, y(FRESH_SECONDS) + 14);
  if (!samples.length) return;
  const line = `M${samples.map((sample) => `${x(sample.time)} ${y(sample.staleness)}`).join(" ")}`;
  pen.strokeStyle = pen.fillStyle = colour("good");
  pen.lineWidth = 1.5;
  pen.stroke(new Path2D(line));
  pen.globalAlpha = 0.15;
  pen.fill(new Path2D(`${line} V${y(0)} H${x(samples[0].time)} z`));
}
