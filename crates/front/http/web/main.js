// Polls the cluster's status, turns its counters into rates, and has each panel draw itself.

import { chosen, viewLink } from "./address.js";
import { askAny, isSigningIn, pause } from "./api.js";
import * as dashboard from "./dashboard.js";
import * as definition from "./definition.js";
import * as grid from "./grid.js";
import * as health from "./health.js";
import { SPAN_SECONDS, byId, element, show } from "./show.js";
import * as sql from "./sql.js";
import * as streams from "./streams.js";
import * as verdict from "./verdict.js";
import * as viewCosts from "./views.js";

const POLL_MS = 1000;
const DRAW_MS = 250;
const PATIENCE_MS = 4000;

let status, view;
/** Why the last poll failed, if it did. */
let outage;
/** What happened between each two polls, oldest first. */
let samples = [];

function sample(before, after) {
  /** Each row with its counter's growth a second. A counter that is new, or that fell, has none. */
  const rates = (list, id, counter) => {
    const old = new Map(before[list].map((row) => [id(row), counter(row)]));
    const rate = (row) => Math.max(0, counter(row) - old.get(id(row))) / (after.time - before.time) || 0;
    return after[list].map((row) => [row, rate(row)]);
  };
  const byNode = (counter) => rates("nodes", (row) => row.node, counter);
  const loads = new Map(after.views.map((view) => [view.provider, new Map()]));
  for (const [row, rate] of rates("workers", (row) => `${row.worker}\0${row.view}`, (row) => row.records_received)) {
    loads.get(row.view)?.set(row.worker, rate);
  }
  return {
    since: before.time,
    time: after.time,
    staleness: Math.max(after.staleness_seconds, dashboard.delay().silence),
    saved: byNode((row) => row.admission?.saved).reduce((sum, [, rate]) => sum + rate, 0),
    cores: new Map(byNode((row) => row.cpu_seconds).map(([row, rate]) => [row.node, rate])),
    loads,
  };
}

async function poll() {
  let next;
  try {
    next = await askAny("v1/status", AbortSignal.timeout(PATIENCE_MS));
  } catch (error) {
    outage = error.message;
    health.drawOutage();
    return;
  }
  if (status && next.time > status.time) samples.push(sample(status, next));
  samples = samples.filter(({ time }) => time > next.time - SPAN_SECONDS);
  health.noteRestarts(next);
  [status, outage] = [next, null];
  draw();
}

/** The view that the address names. Without one it is the oldest critical view, or else the oldest that is no table. */
function choose(views) {
  const own = views.filter((it) => !it.is_table && !it.is_inner);
  const wanted = chosen().view;
  const named = views.find(({ name }) => name === wanted);
  const shown = named ?? own.find((it) => it.is_critical) ?? own[0] ?? views[0];
  byId("unknown-view").hidden = !wanted || Boolean(named);
  show(byId("unknown-view"), `There is no view called ${wanted}.`, Boolean(shown) && ` This is ${shown.name}.`);
  return shown;
}

function draw() {
  if (!status || outage) return;
  view = choose(status.views);
  show(byId("view"), status.views.map(({ name }) => element("option", { value: name }, name)));
  if (byId("view").value !== view?.name) byId("view").value = view?.name;
  definition.draw(view, status);
  dashboard.setView(view);
  grid.draw(view, samples);
  health.draw(status, view, samples);
  viewCosts.draw(status.views);
  viewCosts.drawConnections(status.connections);
  streams.draw(status.streams);
}

function drawLive() {
  if (status) dashboard.draw();
  sql.draw();
  verdict.draw(status, view, outage, dashboard.delay());
}

byId("view").onchange = (event) => (location.hash = viewLink(event.target.value));
window.onhashchange = window.onresize = draw;
document.onvisibilitychange = drawLive;
setInterval(drawLive, DRAW_MS);
for (;;) {
  if (!document.hidden && !isSigningIn()) await poll();
  await pause(POLL_MS);
}
