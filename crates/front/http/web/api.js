// Talks to a gateway, moves to another when that falls silent, and asks the user for a token when one is wanted.

import { byId } from "./show.js";
import siblings from "./siblings.js";

const RETRY_MS = 1000;
const MAX_ROWS = 10_000;
/** The gateway writes something at least every 15 s. */
const DEAD_AFTER_MS = 20_000;
/** Even an idle cluster has several versions a second. After this much silence, another gateway is asked too. */
const SILENCE_MS = 500;
const LONGEST_SILENCE_MS = 64_000;

/** How the gateways list this page's own, if they do. */
const listed = siblings.find((it) => [location.origin, location.origin.replace("://localhost:", "://127.0.0.1:")].includes(it));
/** What goes before a path to reach each gateway, with the one in use first. The others let in only the pages that they list. */
let gateways = ["", ...(listed ? siblings.filter((it) => it !== listed).map((it) => `${it}/`) : [])];
const moves = new EventTarget();

function prefer(gateway) {
  gateways = [gateway, ...gateways.filter((it) => it !== gateway)];
  moves.dispatchEvent(new Event("move"));
}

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
export async function request(path, options, gateway = gateways[0]) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  // Without `no-store`, a browser makes equal requests from two tabs wait for each other.
  const response = await fetch(gateway + path, { ...options, headers, cache: "no-store" });
  if (response.ok) return response;
  if ([401, 403].includes(response.status) && token === sessionStorage.getItem("token") && !dialog.open) {
    form.querySelector(".error").hidden = !token;
    dialog.showModal();
  }
  const body = await response.json().catch(() => ({}));
  throw Object.assign(new Error(body.error ?? `status ${response.status}`), { status: response.status });
}

/** Gets some JSON that is quick to make, from the next gateway too while none has answered. The first to answer is used from then on. */
export async function askAny(path, signal) {
  const answered = new AbortController();
  const options = { signal: AbortSignal.any([signal, answered.signal]) };
  let turn = Promise.resolve();
  const asks = gateways.map((gateway) => {
    const ask = turn.then(async () => [gateway, await (await request(path, options, gateway)).json()]);
    turn = turn.then(() => Promise.race([pause(SILENCE_MS), ask.then(() => pause(SILENCE_MS), () => {})]));
    return ask;
  });
  try {
    const [gateway, json] = await Promise.any(asks);
    prefer(gateway);
    return json;
  } catch ({ errors }) {
    throw errors[0];
  } finally {
    answered.abort();
  }
}

export const quoted = (name) => `"${name.replaceAll('"', '""')}"`;
export const literal = (value) => `'${String(value).replaceAll("'", "''")}'`;

/** The answer to a query. It may be costly, so another gateway is asked too only once the rest of the page has moved there. */
export function select(sql, signal) {
  const [answered, asked] = [new AbortController(), new Set()];
  const options = { method: "POST", body: sql, signal: AbortSignal.any([answered.signal, signal ?? answered.signal]) };
  return new Promise((resolve, reject) => {
    const ask = () => {
      const [gateway] = gateways;
      if (asked.has(gateway)) return;
      asked.add(gateway);
      const fail = (error) => (gateway === gateways[0] ? reject(error) : asked.delete(gateway));
      request("v1/sql", options, gateway).then((it) => it.json()).then(resolve, fail);
    };
    moves.addEventListener("move", ask, { signal: answered.signal });
    ask();
  }).finally(() => answered.abort());
}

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
  #version = 0n;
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

  /** Reads from one gateway, and from its rivals too while that is silent or has failed. */
  async #keepReading(sql, signal) {
    const feeds = new Map();
    let [used, patience, triedAt, next] = [null, SILENCE_MS, -Infinity, 0];
    const take = (gateway, version, rows) => {
      // A version means the same on every gateway. So a rival takes over unless it would show an older one.
      if (gateway !== used && feeds.has(used) && version < this.#version) return feeds.get(gateway).abort();
      if (gateway !== used || this.silence() * 1000 < SILENCE_MS) {
        for (const [other, feed] of feeds) if (other !== gateway) feed.abort();
        if (gateway !== used) prefer(gateway);
        else if (now() > triedAt + 3) patience = SILENCE_MS;
      }
      [used, next, this.rows, this.#version, this.error, this.#heardAt] = [gateway, 0, rows, version, null, now()];
    };
    let isHopeless = false;
    const open = async (gateway) => {
      const feed = new AbortController();
      const ended = AbortSignal.any([signal, feed.signal]);
      feeds.set(gateway, feed);
      try {
        await this.#read(sql, gateway, ended, take);
      } catch (error) {
        if (!ended.aborted && (gateway === used || !feeds.has(used))) this.error = error.message;
        isHopeless ||= error instanceof RangeError;
      }
      feeds.delete(gateway);
      const wasUsed = gateway === used;
      if (gateway === used) used = null;
      // One that has hung up is left at once.
      if (!ended.aborted && wasUsed && gateways.length > 1) [triedAt, next] = [-Infinity, gateways.indexOf(gateway) + 1];
    };
    for (; !signal.aborted && !isHopeless; await pause(50)) {
      const rested = (now() - triedAt) * 1000;
      const isSilent = Math.min(rested, this.silence() * 1000) > patience;
      const free = gateways.filter((it) => !feeds.has(it));
      if (isSigningIn() || !free.length || !(feeds.size ? isSilent : rested > RETRY_MS)) continue;
      // The query may be slow on every gateway.
      patience = feeds.size ? Math.min(2 * patience, LONGEST_SILENCE_MS) : SILENCE_MS;
      triedAt = now();
      open(free[next++ % free.length]);
    }
  }

  async #read(sql, gateway, signal, take) {
    const bag = new Map();
    for await (const line of lines(`v1/subscribe?sql=${encodeURIComponent(sql)}`, gateway, signal)) {
      if (signal.aborted || !line.startsWith("data: ")) continue;
      const { version, diff, row, error } = parseExactly(line.slice("data: ".length));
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
        take(gateway, BigInt(version), [...bag.values()].flat());
      }
    }
  }
}

/** The lines of a response as they come. EventSource would do this, but cannot send a token. */
async function* lines(path, gateway, signal) {
  const connection = new AbortController();
  const watch = () => setTimeout(() => connection.abort(new Error("the gateway is silent")), DEAD_AFTER_MS);
  let [watchdog, unfinished] = [watch(), ""];
  try {
    const response = await request(path, { signal: AbortSignal.any([signal, connection.signal]) }, gateway);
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
