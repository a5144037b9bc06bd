// Talks to the gateway, and asks the user for a token when the gateway wants one.

import { byId } from "./show.js";

const RETRY_MS = 1000;
const MAX_ROWS = 10_000;
/** The gateway writes something at least every 15 s. */
const DEAD_AFTER_MS = 20_000;

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
/** Seconds on a clock that never goes back. */
export const now = () => performance.now() / 1000;

const dialog = byId("sign-in");
const form = dialog.querySelector("form");
form.onsubmit = () => {
  sessionStorage.setItem("token", form.token.value.trim());
  form.reset();
};

export const isSigningIn = () => dialog.open;

/** A successful response. Anything else is thrown, with the gateway's reason. */
export async function request(path, options) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  // Without `no-store`, a browser makes equal requests from two tabs wait for each other.
  const response = await fetch(path, { ...options, headers, cache: "no-store" });
  if (response.ok) return response;
  if ([401, 403].includes(response.status) && token === sessionStorage.getItem("token") && !dialog.open) {
    form.querySelector(".error").hidden = !token;
    dialog.showModal();
  }
  const body = await response.json().catch(() => ({}));
  throw Object.assign(new Error(body.error ?? `status ${response.status}`), { status: response.status });
}

export const quoted = (name) => `"${name.replaceAll('"', '""')}"`;
export const literal = (value) => `'${String(value).replaceAll("'", "''")}'`;
export const select = async (sql, signal) => (await request("v1/sql", { method: "POST", body: sql, signal })).json();

/** Parses JSON but leaves numbers as text, because a BIGINT can have more digits than a double. */
function parseExactly(json) {
  const quote = (token) => (token[0] === '"' ? token : `"${token}"`);
  return JSON.parse(json.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g, quote));
}

/** The rows of one query at a time, always of a whole version. It reconnects by itself. */
export class Subscription {
  /** In no order. `null` until the first version has come. */
  rows = null;
  error = null;
  #sql = null;
  #heardAt = 0;
  #following = new AbortController();

  /** Switches to `sql`, or with `null` gives the connection back. */
  follow(sql) {
    if (sql === this.#sql) return;
    this.#following.abort();
    this.#following = new AbortController();
    [this.#sql, this.rows, this.error, this.#heardAt] = [sql, null, null, now()];
    if (sql) this.#keepReading(sql, this.#following.signal);
  }

  get sql() {
    return this.#sql;
  }

  /** The seconds since the last version came. */
  silence() {
    return this.#sql ? now() - this.#heardAt : 0;
  }

  async #keepReading(sql, signal) {
    while (!signal.aborted) {
      try {
        if (!isSigningIn()) await this.#read(sql, signal);
      } catch (error) {
        if (!signal.aborted) this.error = error.message;
        if (error instanceof RangeError) return;
      }
      await pause(RETRY_MS);
    }
  }

  async #read(sql, signal) {
    const bag = new Map();
    for await (const line of lines(`v1/subscribe?sql=${encodeURIComponent(sql)}`, signal)) {
      if (signal.aborted || !line.startsWith("data: ")) continue;
      const { diff, row, error } = parseExactly(line.slice("data: ".length));
      if (error) throw new Error(error);
      if (row) {
        const key = JSON.stringify(row);
        const copies = bag.get(key) ?? [];
        if (diff > 0) copies.push(row);
        else copies.pop();
        if (copies.length) bag.set(key, copies);
        else bag.delete(key);
        if (bag.size > MAX_ROWS || copies.length > MAX_ROWS) throw new RangeError(`Over ${MAX_ROWS} rows: add a LIMIT.`);
      } else {
        [this.rows, this.error, this.#heardAt] = [[...bag.values()].flat(), null, now()];
      }
    }
  }
}

/** The lines of a response as they come. EventSource would do this, but cannot send a token. */
async function* lines(path, signal) {
  const connection = new AbortController();
  const watch = () => setTimeout(() => connection.abort(new Error("the gateway is silent")), DEAD_AFTER_MS);
  let [watchdog, unfinished] = [watch(), ""];
  try {
    const response = await request(path, { signal: AbortSignal.any([signal, connection.signal]) });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk; !(chunk = await reader.read()).done; ) {
      clearTimeout(watchdog);
      watchdog = watch();
      const parts = (unfinished + chunk.value).split("\n");
      unfinished = parts.pop();
      yield* parts;
    }
  } finally {
    clearTimeout(watchdog);
    connection.abort();
  }
}
