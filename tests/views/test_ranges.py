"""`peaks` over a recent range stays exact, fresh and bounded while its keys come and go.

Run it with -s to see the figures. SKEWPROOF_RANGE_RATE sets the records a second.
"""

import bisect
import os
import random
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import duckdb
import numpy as np
import psycopg
import pyarrow as pa
import pytest

from support.harness import ARROW, BINARY, Cluster, arrow, eventually, ndjson

RATE = int(os.environ.get("SKEWPROOF_RANGE_RATE", 100_000))
STEP, LENGTH, RETENTION, SECONDS = 2, 6, 10, 84
TICKS_PER_SECOND, KILL_AT = 10, 45
PER_TICK = {
    stream: int(share * RATE / TICKS_PER_SECOND)
    for stream, share in [("machine_events", 0.02), ("job_events", 0.005), ("task_events", 0.275), ("task_usage", 0.7)]
}
# A record is stamped at most this many seconds before or after it is sent.
SKEW = 8
SEGMENT_BYTES = 32 << 20
# As often as workers report. The state peaks for only half a second, during a migration.
SIZES_PER_SECOND = 8

COLUMNS = {
    "machine_events": "machine_id BIGINT",
    "job_events": "job_id BIGINT",
    "task_events": "job_id BIGINT, task_index INT, machine_id BIGINT",
    "task_usage": "job_id BIGINT, task_index INT, machine_id BIGINT, cpu DOUBLE PRECISION, memory DOUBLE PRECISION",
}


def recent(alias, step=STEP, length=LENGTH):
    start = f"date_bin('{step} seconds', now(), TIMESTAMP '2000-01-01')"
    return f"to_timestamp({alias}.ts / 1e6) >= {start} - INTERVAL '{length} seconds'"


def peaks(conditions):
    return f"""SELECT m.machine_id, j.job_id, MAX(u.cpu) AS max_cpu, MAX(u.memory) AS max_memory, COUNT(*) AS matches
        FROM machine_events m
        JOIN task_events t ON t.machine_id = m.machine_id
        JOIN job_events j ON j.job_id = t.job_id
        JOIN task_usage u ON u.job_id = t.job_id AND u.task_index = t.task_index AND u.machine_id = t.machine_id
        WHERE {" AND ".join(conditions)} GROUP BY m.machine_id, j.job_id"""


class Feed:
    """Every job and machine is replaced within 10 s. A hot job, with 30% of the tasks, lasts 20 s."""

    def __init__(self):
        self.start = time.time()

    def due(self, tick):
        return self.start + tick / TICKS_PER_SECOND

    def records(self, stream, tick):
        dice, size = np.random.default_rng([tick, list(PER_TICK).index(stream)]), PER_TICK[stream]
        live = lambda count: tick * count // 100 + dice.integers(count, size=size)
        skew = np.where(dice.random(size) < 0.02, dice.uniform(-SKEW, SKEW, size), 0)
        task, hot = live(2 * RATE), -1 - tick // 200
        columns = {
            "ts": ((self.due(tick) + skew) * 1e6).astype(np.int64),
            "job_id": np.where(task % 10 < 3, hot, task // 100),
            "task_index": task.astype(np.int32),
            "machine_id": task // 20,
            "cpu": dice.random(size),
            "memory": dice.random(size),
        }
        if stream == "job_events":
            columns["job_id"] = np.where(np.arange(size) == 0, hot, columns["job_id"].clip(min=0))
        return pa.table({name: columns[name] for name in ["ts", *(c.split()[0] for c in COLUMNS[stream].split(", "))]})

    def answer(self, sequences, now):
        """By the literal query. Ticks that are too old to hold a record in range are left out."""
        database = duckdb.connect(config={"threads": 4})
        oldest = int((now.timestamp() - self.start - LENGTH - STEP - SKEW - 1) * TICKS_PER_SECOND)
        for stream, size in PER_TICK.items():
            ticks = range(max(0, oldest), sequences.get(stream, 0) // size)
            parts = [self.records(stream, 0)[:0], *(self.records(stream, tick) for tick in ticks)]
            database.register(stream, pa.concat_tables(parts))
        start = f"time_bucket(INTERVAL '{STEP} seconds', $now::TIMESTAMP, TIMESTAMP '2000-01-01')"
        conditions = [f"make_timestamp({alias}.ts) >= {start} - INTERVAL '{LENGTH} seconds'" for alias in "mtju"]
        return sorted(database.execute(peaks(conditions), {"now": now.replace(tzinfo=None)}).fetchall())


def read_version(cluster, query="SELECT * FROM peaks"):
    """How far each stream had got in one version, that version's time, and its rows; None in a fault."""
    try:
        with cluster.connect() as connection:
            connection.execute("BEGIN READ ONLY")
            sequences = dict(connection.execute("SELECT stream, next_sequence FROM skewproof.producers").fetchall())
            [(now,)] = connection.execute("SELECT current_version_time()").fetchall()
            return sequences, datetime.fromisoformat(f"{now}Z"), sorted(connection.execute(query).fetchall())
    except psycopg.OperationalError:
        return None


def follow(cluster, query, take):
    """Calls `take(version, diff, row)` for each line of a subscription, until the cluster stops."""

    def run():
        try:
            with cluster.connect() as connection, connection.cursor().copy(f"COPY (SUBSCRIBE ({query})) TO STDOUT") as copy:
                for version, diff, *row in copy.rows():
                    take(int(version), int(diff), row)
        except psycopg.OperationalError:
            pass

    threading.Thread(target=run, daemon=True).start()


class Staleness:
    """From when a tick of usage was due until a subscriber to the top 50 has a version with it."""

    def __init__(self, cluster):
        self.ticks, self.arrivals = [], []
        follow(cluster, "SELECT * FROM skewproof.producers", self.note_progress)
        follow(cluster, "SELECT * FROM peaks ORDER BY max_cpu DESC, machine_id, job_id LIMIT 50", self.note_arrival)

    def note_progress(self, version, diff, row):
        if diff == 1 and row[0] == "task_usage":
            self.ticks.append((int(row[2]) // PER_TICK["task_usage"], version))

    def note_arrival(self, version, diff, _):
        if diff == 0:
            self.arrivals.append((version, time.time()))

    def of(self, feed, tick):
        _, version = self.ticks[bisect.bisect_left(self.ticks, (tick + 1,))]
        return self.arrivals[bisect.bisect_left(self.arrivals, (version,))][1] - feed.due(tick)


def workers_sizes(cluster, may_fail):
    """Their state and memory in bytes. None if the read fails as a fault allows it to."""
    try:
        return cluster.sql(
            "SELECT (SELECT sum(state_bytes) FROM skewproof.workers),"
            " (SELECT sum(memory_bytes) FROM skewproof.nodes WHERE role = 'worker')"
        )
    except (psycopg.errors.SerializationFailure, psycopg.errors.CannotConnectNow):
        if not may_fail:
            raise


def size_on_disk(directory, pattern):
    sizes = []
    for path in directory.glob(pattern):
        try:
            sizes.append(path.stat().st_size)
        except FileNotFoundError:
            pass
    return sum(sizes)


@pytest.mark.alone
def test_peaks_over_a_range_is_exact_and_bounded_through_migrations_and_a_killed_worker(tmp_path):
    flags = ["--input-partitions", 1, "--routers", 1, "--checkpoint-interval-ms", 1000]
    with Cluster(tmp_path, *flags, workers=8) as cluster, ThreadPoolExecutor(len(PER_TICK) + 1) as pool:
        for stream, columns in COLUMNS.items():
            cluster.sql(f"CREATE STREAM {stream} (ts BIGINT, {columns}) WITH (retention = '{RETENTION} seconds')")
        cluster.sql(f"CREATE MATERIALIZED VIEW peaks AS {peaks(map(recent, 'mtju'))}")
        staleness, feed = Staleness(cluster), Feed()

        def produce(stream):
            for tick in range(SECONDS * TICKS_PER_SECOND):
                body = arrow(feed.records(stream, tick))
                time.sleep(max(0, feed.due(tick) - time.time()))
                cluster.produce(stream, "feed", tick * PER_TICK[stream], body, ARROW)

        def sample_versions():
            for second in [9.3, 21.9, 33.1, KILL_AT + 0.2, KILL_AT + 4.6, 62.4, SECONDS - 2]:
                time.sleep(max(0, feed.start + second - time.time()))
                yield eventually(lambda: read_version(cluster))

        producers = [pool.submit(produce, stream) for stream in PER_TICK]
        sampled, sizes = pool.submit(list, sample_versions()), []
        for second in np.arange(1, SECONDS, 1 / SIZES_PER_SECOND):
            time.sleep(max(0, feed.start + second - time.time()))
            if second == KILL_AT + 3 / SIZES_PER_SECOND:
                cluster.kill("worker-3")
            [(state, memory)] = eventually(lambda: workers_sizes(cluster, may_fail=0 < second - KILL_AT < 10))
            logs = [size_on_disk(tmp_path, files) for files in ("log/input-*/*", "checkpoints/*/*")]
            sizes.append([int(state), int(memory), *logs])
        for producer in producers:
            producer.result()
        versions = sampled.result()
        reasons = [reason for (reason,) in cluster.sql("SELECT reason FROM skewproof.migrations")]

        # What the log has lost is refused.
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match='"task_usage" that have been trimmed'):
            cluster.sql("CREATE MATERIALIZED VIEW ever AS SELECT count(*) FROM task_usage")
        assert cluster.sql("SELECT view FROM skewproof.views") == [("peaks",)]
        command = [BINARY, "reference", "--cluster", tmp_path / "cluster.json", "--view", "peaks"]
        assert "has been trimmed" in subprocess.run(command, capture_output=True, text=True).stderr
        cluster.await_rows("SELECT count(*) FROM peaks", [(0,)])
        eventually(lambda: cluster.sql("SELECT sum(state_bytes) FROM skewproof.workers")[0][0] < sizes[-1][0] / 10)

    for sequences, now, rows in versions:
        assert rows == feed.answer(sequences, now)
        # The range empties if the input falls some 5 s behind the clock, as it does on an overloaded host.
        behind = {name: now.timestamp() - feed.due(sequences.get(name, 0) // size) for name, size in PER_TICK.items()}
        assert len(rows) > RATE / 20, f"the version is exact, but its input is behind by these seconds: {behind}"
    assert any("recovering" in reason for reason in reasons), reasons
    assert any("recovering" not in reason and "evening" not in reason for reason in reasons), reasons

    # The first 20 s fill the range and the log. The 63 s after are more than ten lengths of the range.
    parts = np.array_split(sizes[20 * SIZES_PER_SECOND :], 3)
    thirds = [np.max(part, axis=0) for part in parts]
    print("\npeak MiB of state, memory, input and checkpoints in each third:", [(t >> 20).tolist() for t in thirds])
    early, late = thirds[0], thirds[-1]
    # A step copies nothing. There are two copies of the state only during a migration.
    usual = [np.median(part[:, 0]) for part in parts]
    print("median MiB of state:", [int(size) >> 20 for size in usual])
    assert usual[-1] <= 1.15 * usual[0]
    assert late[0] <= 2.5 * usual[0]
    assert late[1] <= 1.25 * early[1]
    # The embedded log frees whole segments, in each of its partitions.
    assert all(late[2:] <= 1.25 * early[2:] + [SEGMENT_BYTES / 2, 2 * SEGMENT_BYTES])

    # What a dead worker costs is not what a step costs, so the seconds around the kill are left out.
    ticks = [t for t in range(SECONDS * TICKS_PER_SECOND) if not -1 <= t / TICKS_PER_SECOND - KILL_AT < 10]
    waits = {tick: staleness.of(feed, tick) for tick in ticks}
    at_steps = [wait for tick, wait in waits.items() if (feed.due(tick) + 0.3) % STEP < 0.6]
    for name, values in [("all", list(waits.values())), ("within 0.3 s of a step", at_steps)]:
        print(f"staleness, {name}: p50, p99, max =", np.percentile(values, [50, 99, 100]).round(3))
    assert np.percentile(at_steps, 99) < 2


@pytest.mark.alone
def test_a_maximum_falls_when_its_reading_leaves_and_the_reference_agrees(cluster):
    cluster.sql("CREATE STREAM readings (ts BIGINT, cpu INT)")
    cluster.sql(f"CREATE MATERIALIZED VIEW top AS SELECT max(cpu) AS cpu FROM readings r WHERE {recent('r', 1, 3)}")
    now, hour = int(time.time() * 1e6), 3_600_000_000
    readings = [(now - hour, 99), (None, 98), (now + 3_000_000, 9), (now + hour, 5)]
    cluster.produce("readings", "p", 0, ndjson({"ts": ts, "cpu": cpu} for ts, cpu in readings))
    cluster.await_rows("SELECT * FROM top", [(9,)])
    reference = [BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", "top"]
    subprocess.run(reference, check=True)
    _, fell_at, _ = eventually(lambda: (read := read_version(cluster, "SELECT * FROM top")) and read[2] == [(5,)] and read)
    assert fell_at - timedelta(seconds=6) > datetime.fromtimestamp(now / 1e6, fell_at.tzinfo)
    subprocess.run(reference, check=True)


def test_a_plain_now_is_exact_at_every_version_beside_a_range_in_steps(cluster):
    cluster.sql("CREATE STREAM samples (ts TIMESTAMP, k INT, cpu INT)")
    cluster.sql("CREATE STREAM owners (ts BIGINT, k INT, owner TEXT)")
    cluster.sql(
        "CREATE MATERIALIZED VIEW owned AS SELECT owner, count(*), max(cpu) FROM samples r JOIN owners o USING (k)"
        f" WHERE r.ts > now() - INTERVAL '2 seconds' AND {recent('o', 1, 2)} GROUP BY owner"
    )
    explained = "\n".join(line for (line,) in cluster.sql("EXPLAIN MATERIALIZED VIEW owned"))
    assert "range on r has no steps" in explained
    assert "range on o moves in steps of 00:00:01" in explained and "at most 3 " in explained

    def version():
        return eventually(lambda: read_version(cluster, "SELECT * FROM owned"))

    _, start, _ = version()
    # Each key's readings fall, so its maximum falls with every one that leaves. The last key's never leave.
    readings = [(start + timedelta(milliseconds=7 * n - 3000), n % 3, -n) for n in range(700)]
    readings.append((start + timedelta(days=1), 3, 5))
    owners = [(start + timedelta(seconds=seconds), k, f"owner {k}") for k, seconds in enumerate([0, 1, 9, 86400])]
    cluster.produce("samples", "p", 0, ndjson({"ts": ts.isoformat(), "k": k, "cpu": cpu} for ts, k, cpu in readings))
    micros = lambda ts: round(ts.timestamp() * 1e6)
    cluster.produce("owners", "p", 0, ndjson({"ts": micros(ts), "k": k, "owner": owner} for ts, k, owner in owners))
    eventually(lambda: version()[0].items() >= {("samples", len(readings)), ("owners", len(owners))})

    now, length = start, timedelta(seconds=2)
    while now < start + 2 * length:
        _, now, rows = version()
        expected = []
        for since, key, owner in owners:
            kept = [cpu for ts, k, cpu in readings if k == key and ts > now - length]
            if kept and since >= now.replace(microsecond=0) - length:
                expected.append((owner, len(kept), max(kept)))
        assert rows == expected, now
    assert rows == [("owner 3", 1, 5)]


def test_ranges_are_exact_beside_tables_and_under_other_views(cluster):
    cluster.sql("CREATE STREAM usage (ts BIGINT, task INT, cpu INT)")
    cluster.sql("CREATE TABLE tasks (task INT PRIMARY KEY, job INT, seen TIMESTAMP)")
    views = {
        "running": f"SELECT job, count(*) AS n, max(cpu) AS peak FROM tasks JOIN usage u USING (task) WHERE {recent('u', 1, 1)} GROUP BY job",
        "overall": "SELECT count(*) AS jobs, min(peak) AS peak FROM running",
        "lately": "SELECT job, max(task) AS task FROM tasks WHERE seen > now() - INTERVAL '1 second' GROUP BY job",
    }
    for name, select in views.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS {select}")
    _, start, _ = eventually(lambda: read_version(cluster, "SELECT * FROM overall"))
    dice, second = random.Random(0), timedelta(seconds=1)
    moment = lambda: start + timedelta(milliseconds=dice.randrange(-2000, 2000))
    usage = [(moment(), dice.randrange(20), dice.randrange(1000)) for _ in range(300)]
    lines = ({"ts": round(ts.timestamp() * 1e6), "task": task, "cpu": cpu} for ts, task, cpu in usage)
    cluster.produce("usage", "p", 0, ndjson(lines))
    eventually(lambda: (read := read_version(cluster, "SELECT * FROM overall")) and read[0].get("usage") == len(usage))

    now = start
    while now < start + 4 * second:
        puts = (f"({task}, {dice.randrange(4)}, '{moment():%F %T.%f}')" for task in dice.sample(range(20), 6))
        cluster.sql(f"INSERT INTO tasks VALUES {', '.join(puts)}")
        cluster.sql(f"DELETE FROM tasks WHERE task = {dice.randrange(20)}")
        with cluster.connect() as connection:
            connection.execute("BEGIN READ ONLY")
            [(now,)] = connection.execute("SELECT current_version_time()").fetchall()
            read = {name: sorted(connection.execute(f"SELECT * FROM {name}").fetchall()) for name in ["tasks", *views]}
        now, running, lately = now.replace(tzinfo=start.tzinfo), defaultdict(list), {}
        for task, job, seen in read["tasks"]:
            running[job] += [cpu for ts, own, cpu in usage if own == task and ts >= now.replace(microsecond=0) - second]
            if seen.replace(tzinfo=start.tzinfo) > now - second:
                lately[job] = task
        running = sorted((job, len(cpus), max(cpus)) for job, cpus in running.items() if cpus)
        assert read["running"] == running, now
        assert read["overall"] == [(len(running), min((peak for *_, peak in running), default=None))], now
        assert read["lately"] == sorted(lately.items()), now
    assert read["overall"] == [(0, None)]
