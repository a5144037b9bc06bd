// The keys that follow a ranking's leaders, when those have so many rows that the dashboard's top-N shows few others.
//
// A further subscription would take another of the browser's connections, so they are read again and again.

import { now, quoted, select } from "./api.js";

/** Between two reads it waits this many seconds, or this many times as long as the last took. */
const [LEAST_PAUSE, PAUSE_PER_SECOND] = [1, 10];

/** For each key: the query, its last rows, and when to read them again. */
const lists = new Map();

/** The `limit` values of `key` with the highest `measure`, as last read, or `null`. It reads them again if that is due. */
export function followers(view, key, measure, limit) {
  const sql = `SELECT ${quoted(key)}, max(${quoted(measure)}) FROM ${quoted(view.name)}
    GROUP BY ${quoted(key)} ORDER BY 2 DESC NULLS LAST LIMIT ${limit}`;
  if (lists.get(key)?.sql !== sql) lists.set(key, { sql, rows: null, dueAt: 0 });
  const list = lists.get(key);
  if (now() >= list.dueAt) read(list, key, measure);
  return list.rows;
}

async function read(list, key, measure) {
  const start = now();
  list.dueAt = Infinity;
  // Without them, the list says that it is cut short.
  const answer = await select(list.sql).catch(() => null);
  list.rows = answer?.rows.map(([value, best]) => ({ [key]: value, [measure]: best })) ?? null;
  list.dueAt = now() + Math.max(LEAST_PAUSE, PAUSE_PER_SECOND * (now() - start));
}
