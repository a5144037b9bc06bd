// Each view's state and costs, with those in trouble and then the costliest first, and the longest SQL
// statements and transactions.

import { viewLink } from "./address.js";
import { byId, bytes, counted, duration, element, note, show, steady, table } from "./show.js";

const SHOWN = 200;
const TONES = { live: "good", building: "warm", lagging: "warm", suspended: "error" };

const isInTrouble = ({ state }) => state === "lagging" || state === "suspended";

export const isFailing = ({ errors, on_error }) => errors.length > 0 && on_error === "fail";

export const stateOf = (view) =>
  isFailing(view) && view.state === "live"
    ? element("span", { class: "error" }, "reads fail")
    : element("span", { class: TONES[view.state] }, view.state);

/** A sentence for each view that is lagging or suspended. */
export function problems(views) {
  return views.filter(isInTrouble).map(({ name, state, reason }) => `view ${name} is ${state}: ${reason}`);
}

export function draw(views) {
  const cpu = (view) => view.status?.cpu_seconds ?? 0;
  const row = (view, { name, provider, reason, is_critical, status } = view) => [
    element("a", { href: viewLink(name), onclick: () => scrollTo(0, 0) }, is_critical ? `${name} (critical)` : name),
    stateOf(view),
    status && view.state !== "suspended" ? duration(status.lag_seconds) : "–",
    status ? duration(status.cpu_seconds) : "–",
    status ? bytes(status.state_bytes) : "–",
    reason ?? (provider === name ? "" : `read from ${provider}, whose costs these are`),
  ];
  const isUrgent = (view) => isInTrouble(view) || isFailing(view);
  const sorted = views.toSorted((a, b) => isUrgent(b) - isUrgent(a) || cpu(b) - cpu(a));
  const rows = steady(byId("view-costs"), sorted, ({ id }) => id).slice(0, SHOWN).map((view) => row(view));
  show(byId("view-count"), views.length > SHOWN && `only the first ${SHOWN} of ${counted(views.length, "view")}`);
  const columns = ["view", "state", "lag", "CPU so far", "memory", "reason"];
  show(byId("view-costs"), rows.length ? table(columns, rows) : note("No views yet."));
}

export function drawConnections(connections) {
  const row = ({ pid, user, gateway, kind, seconds }) => [String(pid), user, gateway, kind, duration(seconds)];
  const columns = ["pid", "user", "gateway", "open", "for"];
  const none = "No statement or transaction has been open for a second.";
  show(byId("connections"), connections.length ? table(columns, connections.map(row)) : note(none));
}
