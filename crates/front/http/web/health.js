// Whether results are fresh and if not why, staleness over time, and the nodes.

import { SPAN_SECONDS, byId, bytes, colour, compact, counted, duration, easel, element, show, table, whole } from "./show.js";
import { problems } from "./streams.js";
import { problems as viewProblems } from "./views.js";

/** What a healthy cluster promises. */
const FRESH_SECONDS = 2;
const PROBLEMS_SHOWN = 3;
const TONES = { up: "good", standby: "good", silent: "error", "cut off": "error" };

const isDown = (node) => TONES[node.state] === "error";
const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

function names(nodes) {
  const first = nodes.slice(0, 3).map(({ node }) => node).join(", ");
  return nodes.length > 3 ? `${first} and ${nodes.length - 3} more` : first;
}

/** What is wrong with the cluster. If results are stale, also what they are waiting for. */
function causes(status, stale) {
  const { nodes, version } = status;
  const found = [];
  if (status.trouble) found.push(status.trouble);
  if (!status.coordinated) found.push("no coordinator answers");
  if (nodes.some(isDown)) found.push(`silent or cut off: ${names(nodes.filter(isDown))}`);
  const failing = status.views.filter((view) => view.errors.length && view.on_error === "fail");
  if (failing.length) found.push(`errors may fail reads of ${names(failing.map(({ name }) => ({ node: name })))}`);
  found.push(...viewProblems(status.views).slice(0, PROBLEMS_SHOWN));
  if (!stale) return found;
  if (status.staleness_seconds <= FRESH_SECONDS) {
    return found.length ? found : ["the cluster keeps up, but this page's query or connection is slow"];
  }
  if (status.version_age_seconds > FRESH_SECONDS) {
    found.push(`no version has been logged for ${duration(status.version_age_seconds)}`);
  }
  const working = nodes.filter((node) => ["worker", "router"].includes(node.role) && node.state === "up");
  const [slowest] = working.sort((a, b) => a.version - b.version);
  if (slowest?.version < version && !nodes.some(isDown)) {
    found.push(`the slowest node is ${slowest.node}, ${counted(version - slowest.version, "version")} behind`);
  }
  return found.length ? found : ["saved records are waiting for a router"];
}

/** The page's class and the badge's text. Fresh results are not enough: the input must be well too. */
function badge(stale, input) {
  if (stale) return ["stale", "Stale"];
  if (input.some(({ failing }) => failing)) return ["failing", "Source failing"];
  return input.length ? ["warning", "Check input"] : ["live", "Live"];
}

/** `outage` is why the gateway gave no status, and `delay` is the dashboard's. */
export function drawVerdict(status, outage, { silence, error }) {
  const age = Math.max(silence, status?.staleness_seconds ?? 0);
  const stale = Boolean(outage || error) || age > FRESH_SECONDS;
  if (!status && !stale) return;
  const reasons = outage
    ? [`this gateway gives no status (${outage}), so nothing here is current`]
    : [...(error ? [`the subscription failed: ${error}`] : []), ...causes(status, stale && !error)];
  const lead = age > FRESH_SECONDS ? `Results are ${duration(age)} old. ` : "Results are stale. ";
  const input = outage ? [] : problems(status?.streams ?? []);
  reasons.push(...input.slice(0, PROBLEMS_SHOWN).map(({ text }) => text));
  if (input.length > PROBLEMS_SHOWN) reasons.push("the table of streams has more");
  const [tone, verdict] = badge(stale, input);
  document.body.className = tone;
  show(byId("verdict"), verdict);
  show(byId("reasons"), stale && element("b", {}, lead), reasons.map(sentence).join(" "));
  byId("reasons").hidden = !reasons.length;
}

export function draw(status, samples) {
  const last = samples.at(-1);
  const workers = status.nodes.filter((node) => node.role === "worker" && node.state === "up");
  const figures = {
    "events/s": last && status.coordinated ? compact(last.saved) : "–",
    staleness: `≤ ${duration(last?.staleness ?? status.staleness_seconds)}`,
    version: whole(status.version),
    workers: status.coordinated ? whole(workers.length) : "–",
  };
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  show(byId("figures"), Object.entries(figures).map(figure));
  drawNodes(status.nodes, last);
  drawStaleness(samples);
  drawErrors(status.views);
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

function drawNodes(nodes, sample) {
  const isWell = (node) => TONES[node.state] === "good";
  const order = new Intl.Collator("en", { numeric: true }).compare;
  const rows = nodes.toSorted((a, b) => isWell(a) - isWell(b) || order(a.node, b.node)).map((node) => [
    node.node,
    element("span", { class: TONES[node.state] ?? "warm" }, node.state),
    `${Math.round(100 * (sample?.cores.get(node.node) ?? 0))}%`,
    bytes(node.memory_bytes),
  ]);
  show(byId("nodes"), table(["node", "state", "CPU", "memory"], rows));
  show(byId("node-count"), nodes.length ? `${nodes.filter(isWell).length} of ${nodes.length} well` : "unknown");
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
