// The badge, and the sentences that explain it. It says Live only if nothing is known to be wrong.

import { feeding, isKnown } from "./definition.js";
import { FRESH_SECONDS, isDown, missing } from "./health.js";
import { byId, counted, duration, element, show } from "./show.js";
import * as streams from "./streams.js";
import * as views from "./views.js";

const PROBLEMS_SHOWN = 3;
const STATES = { suspended: ["stale", "Suspended"], lagging: ["stale", "Lagging"], building: ["warning", "Building"] };

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
const first = (texts, list) => (texts.length > PROBLEMS_SHOWN ? [...texts.slice(0, PROBLEMS_SHOWN), `the table of ${list} has more`] : texts);

function names(all) {
  const some = all.slice(0, 3).map(({ node, name }) => node ?? name).join(", ");
  return all.length > 3 ? `${some} and ${all.length - 3} more` : some;
}

/** What is wrong with the nodes and with the views, whether or not it delays this page. */
function faults(status) {
  const down = [...status.nodes.filter(isDown), ...missing(status)];
  const failing = status.views.filter(views.isFailing);
  return [
    status.trouble,
    !status.coordinated && "no coordinator answers",
    down.length && `silent or cut off: ${names(down)}`,
    failing.length && `errors may fail reads of ${names(failing)}`,
    ...first(views.problems(status.views), "views"),
  ].filter(Boolean);
}

/** What stale results are waiting for. */
function waits({ nodes, views: all, version, staleness_seconds, version_age_seconds }, isExplained) {
  const otherwise = (text) => (isExplained ? [] : [text]);
  if (staleness_seconds <= FRESH_SECONDS) return otherwise("the cluster keeps up, but this view, query or connection is slow");
  const found = [];
  const working = nodes.filter((node) => ["worker", "router"].includes(node.role) && node.state === "up");
  const [slowest] = working.sort((a, b) => a.version - b.version);
  if (slowest?.version < version && !nodes.some(isDown)) {
    found.push(`the slowest node is ${slowest.node}, ${counted(version - slowest.version, "version")} behind`);
  }
  if (version_age_seconds > FRESH_SECONDS) {
    const advice = found.length || nodes.some(isDown) ? "" : ": check the log";
    found.unshift(`no version has been logged for ${duration(version_age_seconds)}${advice}`);
  }
  const slow = all.filter((view) => view.subscribers_staleness_seconds > FRESH_SECONDS);
  if (slow.length && !found.length && !isExplained) found.push(`some subscriptions to ${names(slow)} are behind`);
  return found.length ? found : otherwise("saved records are waiting for a router");
}

/** The page's class, the badge's text, and the reasons. */
function judge(status, view, age, error) {
  const [cluster, input] = [faults(status), streams.problems(status.streams)];
  const stopped = streams.stoppage(feeding(status.streams), status.views.filter(({ is_table }) => is_table));
  const isLate = age > FRESH_SECONDS;
  const reasons = [
    error && `the subscription failed: ${error}`,
    ...cluster,
    ...(isLate && !error ? waits(status, cluster.length) : []),
    !isLate && stopped,
    ...first(input.map(({ text }) => text), "streams"),
  ];
  const badges = [
    status.staleness_seconds > FRESH_SECONDS && ["stale", "Stale"],
    STATES[view?.state],
    view && views.isFailing(view) && ["stale", "Reads fail"],
    (isLate || error) && ["stale", "Stale"],
    input.some(({ failing }) => failing) && ["failing", "Source failing"],
    stopped && ["warning", "No input"],
    cluster.length && ["warning", "Degraded"],
    input.length && ["warning", "Check input"],
    view && !isKnown() && ["", "Connecting"],
  ];
  return [...(badges.find(Boolean) ?? ["live", "Live"]), reasons.filter(Boolean)];
}

/** `outage` is why the gateway gave no status, and the last argument is the dashboard's delay. */
export function draw(status, view, outage, { silence, error }) {
  if (!status && !outage) return;
  const age = Math.max(silence, status?.staleness_seconds ?? 0, view?.status?.lag_seconds ?? 0);
  const [tone, verdict, reasons] = outage
    ? ["stale outage", "Stale", [`this gateway gives no status (${outage}), so nothing here is current`]]
    : judge(status, view, age, error);
  const lead = age > FRESH_SECONDS ? `Results are ${duration(age)} old. ` : "Results are stale. ";
  document.body.className = tone;
  document.title = [verdict !== "Live" && verdict, view?.name, "Skewproof"].filter(Boolean).join(" · ");
  show(byId("verdict"), verdict);
  show(byId("reasons"), verdict === "Stale" && element("b", {}, lead), reasons.map(sentence).join(" "));
  byId("reasons").hidden = !reasons.length;
}
