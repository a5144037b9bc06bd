// Each view's state and costs, with those in trouble and then the costliest first, and the longest SQL
// statements and transactions.

import { byId, bytes, duration, element, note, show, table } from "./show.js";

const TONES = { live: "good", building: "warm", lagging: "warm", suspended: "error" };

const isInTrouble = ({ state }) => state === "lagging" || state === "suspended";

/** A sentence for each view that is lagging or suspended. */
export function problems(views) {
  return views.filter(isInTrouble).map(({ name, state, reason }) => `view ${name} is ${state}: ${reason}`);
}

export function draw(views) {
  const cpu = (view) => view.status?.cpu_seconds ?? 0;
  const row = ({ name, provider, state, reason, is_critical, status }) => [
    is_critical ? `${name} (critical)` : name,
    element("span", { class: TONES[state] }, state),
    status ? duration(status.lag_seconds) : "–",
    status ? duration(status.cpu_seconds) : "–",
    status ? bytes(status.state_bytes) : "–",
    reason ?? (provider === name ? "" : `read from ${provider}, whose costs these are`),
  ];
  const rows = views.toSorted((a, b) => isInTrouble(b) - isInTrouble(a) || cpu(b) - cpu(a)).map(row);
  const columns = ["view", "state", "lag", "CPU so far", "memory", "reason"];
  show(byId("view-costs"), rows.length ? table(columns, rows) : note("No views yet."));
}

export function drawConnections(connections) {
  const row = ({ pid, user, gateway, kind, seconds }) => [String(pid), user, gateway, kind, duration(seconds)];
  const columns = ["pid", "user", "gateway", "open", "for"];
  const none = "No statement or transaction has been open for a second.";
  show(byId("connections"), connections.length ? table(columns, connections.map(row)) : note(none));
}
