// The chosen view's statement, and what feeds it.

import { viewLink } from "./address.js";
import { now, request } from "./api.js";
import { useLabels } from "./names.js";
import { byId, compact, element, note, show, table } from "./show.js";
import { lastRecord } from "./streams.js";
import { stateOf } from "./views.js";

/** An ALTER can change a definition. */
const KEPT_SECONDS = 30;

let [id, askedAt, definition] = [];

async function refresh(wanted) {
  askedAt = now();
  const next = await request(`v1/views/${wanted}`).then((response) => response.json()).catch(() => null);
  if (wanted !== id) return;
  if (!next) askedAt = -Infinity;
  else if (JSON.stringify(next) !== JSON.stringify(definition)) useLabels((definition = next).labels);
}

export const isKnown = () => Boolean(definition);

/** Those of `relations` that the chosen view's rows come from. */
export const feeding = (relations) => relations.filter(({ name }) => definition?.sources.includes(name));

export function draw(view, status) {
  if (view?.id !== id) {
    [id, askedAt, definition] = [view?.id, -Infinity, null];
    useLabels({});
  }
  byId("about").hidden = !view;
  if (view && now() - askedAt > KEPT_SECONDS) refresh(id);
  const rate = ({ records_per_second: rate }) => (rate === null ? "–" : `${compact(rate)}/s`);
  const views = feeding(status.views).filter(({ is_table }) => !is_table);
  const rows = [
    ...feeding(status.streams).map((stream) => [stream.name, rate(stream), lastRecord(stream)]),
    ...views.map((source) => [element("a", { href: viewLink(source.name) }, source.name), stateOf(source), ""]),
  ];
  show(byId("definition"), definition?.sql ?? "");
  show(byId("sources"), definition ? table(["source", "now", "last record"], rows) : note("Loading…"));
}
