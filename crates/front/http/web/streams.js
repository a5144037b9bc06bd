// Each stream's input: its rate, what was turned away, and how its topic fares.

import { byId, compact, counted, duration, element, note, show, table, whole } from "./show.js";

/** A reject or a duplicate is worth a warning for this long. After that it is only counted. */
const RECENT_SECONDS = 60;
/** A busy stream has stopped after the first of these silences, and any other after the second. */
const [BUSY_SILENCE_SECONDS, SILENCE_SECONDS] = [10, 300];
/** A stream is busy if it has had this many records, or if its last ones came steadily. */
const BUSY_RECORDS = 10_000;
const SOURCE_TONES = { live: "good", behind: "warm", unknown: "warm", failing: "error" };

const isRecent = (age) => age !== null && age < RECENT_SECONDS;
const known = (value, format) => (value === null ? "–" : format(value));

/** The streams that the page has known to flow. One late record does not make it forget that. */
const flows = new Set();
const wasFlowing = ({ name, was_flowing }) => was_flowing || flows.has(name);

export const lastRecord = ({ records, last_record_age_seconds: age }) =>
  records === 0 ? "none yet" : known(age, () => `${duration(age)} ago`);

/** A sentence if these streams are all silent, or the main one is, or one has stopped flowing. */
export function stoppage(streams, tables) {
  const used = streams.filter(({ records }) => records > 0);
  const most = Math.max(BUSY_RECORDS, ...used.map(({ records }) => records));
  const isMain = ({ name, records }) => records === most && !tables.some((it) => it.name === name);
  const isBusy = used.some((stream) => wasFlowing(stream) || stream.records >= BUSY_RECORDS);
  const silent = used.filter((stream) => stream.last_record_age_seconds > (isBusy ? BUSY_SILENCE_SECONDS : SILENCE_SECONDS));
  const stopped = silent.length === used.length ? silent : silent.filter((stream) => wasFlowing(stream) || isMain(stream));
  const age = Math.min(...stopped.map((stream) => stream.last_record_age_seconds));
  return stopped.length > 0 && `no record has come to ${stopped.map(({ name }) => name).join(", ")} for ${duration(age)}`;
}

/** What is wrong with the streams' input, the worst first. `failing` means that records cannot come at all. */
export function problems(streams) {
  const found = [];
  for (const { name, source, ...stream } of streams) {
    const add = (text, failing = false) => found.push({ text: `stream ${name} ${text}`, failing });
    if (source?.state === "failing") add(`cannot read its topic: ${source.error}`, true);
    if (source?.state === "unknown") add("has a topic that is not known to be copied");
    if (source?.state === "behind") add(`is ${counted(source.lag, "record")} behind its topic`);
    if (isRecent(stream.last_reject_age_seconds)) add("has rejected input in the last minute");
    if (isRecent(stream.last_duplicate_age_seconds)) {
      add("has discarded records whose numbers were used before, by a retry or by a producer that started again at 0");
    }
  }
  return found.sort((a, b) => b.failing - a.failing);
}

export function draw(streams) {
  for (const { name } of streams.filter(wasFlowing)) flows.add(name);
  const flagged = (text, age) => element("span", { class: isRecent(age) ? "warm" : "" }, text);
  const row = ({ source, ...stream }) => [
    stream.name,
    known(stream.records_per_second, compact),
    lastRecord(stream),
    known(stream.records, whole),
    flagged(known(stream.duplicates, whole), stream.last_duplicate_age_seconds),
    flagged(known(stream.rejects, whole), stream.rejects ? stream.last_reject_age_seconds : null),
    flagged(known(stream.rejected_requests, whole), stream.rejected_requests ? stream.last_reject_age_seconds : null),
    source ? element("span", { class: SOURCE_TONES[source.state] }, source.state) : "–",
    known(source?.lag ?? null, whole),
  ];
  const columns = ["stream", "records/s", "last record", "records", "duplicates", "bad messages", "bad requests", "topic", "topic lag"];
  show(byId("streams"), streams.length ? table(columns, streams.map(row)) : note("No streams yet."));
}
