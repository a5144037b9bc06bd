// The SQL box. It runs one statement at a time, so it holds one connection at most.

import { now, request } from "./api.js";
import { byId, counted, duration, failure, note, show, table } from "./show.js";

const [form, result] = [byId("sql"), byId("result")];
let running = new AbortController();

form.text.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
};

form.onsubmit = async (event) => {
  event.preventDefault();
  running.abort();
  running = new AbortController();
  const [{ signal }, start] = [running, now()];
  show(result, note("Running…"));
  try {
    const response = await request("v1/sql", { method: "POST", body: form.text.value, signal });
    const { columns, rows, truncated } = await response.json();
    const summary = `${truncated ? "The first " : ""}${counted(rows.length, "row")} in ${duration(now() - start)}`;
    show(result, note(summary), table(columns, rows));
  } catch (error) {
    if (!signal.aborted) show(result, failure(error.message));
  }
};
