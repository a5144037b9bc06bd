// The SQL box. It runs or follows one statement at a time, so it holds one connection at most.
//
// To follow a statement is to run it again and again, because a subscription's rows have no order.

import { chosen, link } from "./address.js";
import { isSigningIn, now, pause, select } from "./api.js";
import { cell } from "./names.js";
import { byId, counted, duration, failure, isPointedAt, note, show, table } from "./show.js";

/** Between two runs it waits this many seconds, or this many times as long as the quicker of the last two took, since one may have met a stall. */
const [LEAST_PAUSE, PAUSE_PER_SECOND] = [1, 4];

/** A run is overdue once it has taken this many seconds more than twice the last. */
const OVERDUE = 2;

const [form, result] = [byId("sql"), byId("result")];
let running = new AbortController();
/** While a statement is followed: its last answer, the one that is shown, and the words before that. */
let [latest, drawn, drawnLead] = [null, null, ""];
/** When the run that is awaited began. */
let askedAt = null;

const adoptAddress = () => (form.text.value = chosen().sql ?? form.text.value);
adoptAddress();
addEventListener("hashchange", ({ oldURL }) => {
  if (new URLSearchParams(new URL(oldURL).hash.slice(1)).get("sql") !== chosen().sql) adoptAddress();
});
form.text.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
};

/** The statement's rows and a summary of them, or its error. */
async function run(sql, signal) {
  const start = (askedAt = now());
  const answer = await select(sql, signal).catch((error) => ({ error, rows: [] }));
  if (!signal.aborted) askedAt = null;
  const took = now() - start;
  const extent = `${answer.truncated ? "Only the first " : ""}${counted(answer.rows.length, "row")}`;
  return { ...answer, took, summary: `${extent} in ${duration(took)}, at ${new Date().toLocaleTimeString("en-GB")}` };
}

function showAnswer({ error, summary, columns, rows }, lead = "") {
  if (error) show(result, failure(error.message));
  else show(result, note(lead + summary), table(columns, rows.map((row) => row.map((value) => cell(value)))));
}

form.onsubmit = async (event) => {
  event.preventDefault();
  running.abort();
  running = new AbortController();
  const [{ signal }, sql] = [running, form.text.value];
  const isFollowed = event.submitter?.name === "follow";
  history.replaceState(null, "", link({ sql }));
  sessionStorage.setItem("followed", isFollowed ? sql : "");
  [latest, drawn, form.stop.hidden] = [null, null, false];
  show(result, note("Running…"));
  for (let answer = await run(sql, signal); !signal.aborted; answer = await run(sql, signal)) {
    const isWrong = !latest && answer.error?.status === 400;
    form.stop.hidden = !isFollowed || isWrong;
    if (form.stop.hidden) return showAnswer(answer);
    const cost = answer.error ? 0 : Math.min(answer.took, latest?.took ?? Infinity);
    latest = answer;
    do await pause(1000 * Math.max(LEAST_PAUSE, PAUSE_PER_SECOND * cost));
    while ((document.hidden || isSigningIn()) && !signal.aborted);
  }
};

// A statement from somebody else's address waits for a click.
if (chosen().sql && chosen().sql === sessionStorage.getItem("followed")) form.requestSubmit(form.follow);

form.stop.onclick = () => {
  sessionStorage.removeItem("followed");
  running.abort();
  if (drawn) showAnswer(drawn, "Stopped: ");
  else show(result, note("Stopped."));
  [latest, drawn, form.stop.hidden] = [null, null, true];
};

export function draw() {
  if (!latest) return;
  const isHeld = drawn?.rows.length > 0 && isPointedAt(result);
  const next = isHeld ? drawn : latest;
  const waited = askedAt === null ? 0 : now() - askedAt;
  const usual = isHeld ? "Paused under the pointer: " : "Following: ";
  const lead = waited > OVERDUE + 2 * latest.took ? `No answer for ${Math.round(waited)} s. The last was: ` : usual;
  if (next !== drawn || lead !== drawnLead) showAnswer(next, lead);
  [drawn, drawnLead] = [next, lead];
}
