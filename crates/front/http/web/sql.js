// The SQL box. It runs or follows one statement at a time, so it holds one connection at most.

import { chosen, link } from "./address.js";
import { Subscription, now, select } from "./api.js";
import { FRESH_SECONDS } from "./health.js";
import { cell } from "./names.js";
import { byId, counted, duration, failure, inTextOrder, isPointedAt, note, show, table } from "./show.js";

const FOLLOWED_SHOWN = 200;

const [form, result] = [byId("sql"), byId("result")];
const live = new Subscription();
let running = new AbortController();
/** The statement that is followed, and the rows that are shown for it. */
let [followed, drawn] = [null, null];

form.text.value = chosen().sql ?? form.text.value;
form.text.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
};

const rowTable = (columns, rows) => table(columns, rows.map((row) => row.map((value, index) => cell(columns[index], value))));

form.onsubmit = async (event) => {
  event.preventDefault();
  running.abort();
  running = new AbortController();
  const [{ signal }, start, sql] = [running, now(), form.text.value];
  history.replaceState(null, "", link({ sql }));
  [followed, drawn] = [event.submitter?.name === "follow" ? sql : null, null];
  live.follow(null);
  show(result, note("Running…"));
  if (followed) return;
  try {
    const { columns, rows, truncated } = await select(sql, signal);
    const summary = `${truncated ? "Only the first " : ""}${counted(rows.length, "row")} in ${duration(now() - start)}`;
    show(result, note(`${summary}, at ${new Date().toLocaleTimeString("en-GB")}`), rowTable(columns, rows));
  } catch (error) {
    if (!signal.aborted) show(result, failure(error.message));
  }
};

export function draw() {
  live.follow(document.hidden ? null : followed);
  if (!live.rows && !live.error) return;
  const isHeld = drawn?.length > 0 && isPointedAt(result);
  if (!isHeld) drawn = inTextOrder(live.rows ?? []);
  const trouble = live.error ?? (live.silence() > FRESH_SECONDS && `These rows are ${duration(live.silence())} old.`);
  const extent = `${drawn.length > FOLLOWED_SHOWN ? `only the first ${FOLLOWED_SHOWN} of ` : ""}${counted(drawn.length, "row")}`;
  const summary = note(`${isHeld ? "Paused under the pointer" : "Following"}: ${extent}, sorted by the first column`);
  const rows = drawn.slice(0, FOLLOWED_SHOWN).map(Object.values);
  show(result, trouble ? failure(trouble) : summary, rowTable(Object.keys(drawn[0] ?? {}), rows));
}
