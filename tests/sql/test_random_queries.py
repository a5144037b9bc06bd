"""Random views over random data equal DuckDB's answers, while their plans keep changing.

Each seed draws five streams and 25 views. A third of the views are created before any data, a
third while it flows, and a third after. They are read and subscribed to all along, and every answer
is compared with DuckDB's over the prefix that its version holds.

SKEWPROOF_SEEDS=100-300 runs other seeds. A seed fixes the queries and the data, not the timing.
"""

import concurrent.futures
import contextlib
import os
import random
import re
import subprocess
import time

import psycopg
import pytest

from support.checkpoints import coordinator_output
from support.drawn.queries import draw_ad_hoc, draw_read, draw_view
from support.drawn.reference import Reference, assert_same
from support.drawn.streams import COLUMNS, draw_stream
from support.drawn.subscriber import Subscriber
from support.harness import BINARY, eventually, has_ended, ndjson

SEEDS = range(*map(int, os.environ.get("SKEWPROOF_SEEDS", "0-40").split("-")))
SIZES = [1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 6, 6, 7, 8]
MOST_COMBINATIONS = 10_000
FEED_STEPS = 16


def draw_useful_view(rng, streams, size, reference):
    """A view that the reference can compute quickly, and that most likely has rows."""
    may_be_empty = rng.random() < 0.08
    while True:
        query = draw_view(rng, streams, size)
        counted = f"SELECT count(*) FROM (SELECT 1 {query.join} LIMIT {MOST_COMBINATIONS})"
        [(combinations,)] = reference.rows(counted)
        if combinations < MOST_COMBINATIONS:
            if may_be_empty or (combinations and reference.rows(query.sql)):
                return query


def as_json(value):
    return value if value is None or isinstance(value, (int, float)) else str(value)


def feed(cluster, streams):
    """Posts every stream in order, a little at a time."""
    names = [name for name, _, _ in COLUMNS]
    for step in range(FEED_STEPS):
        for stream in streams:
            start, end = (len(stream.records) * n // FEED_STEPS for n in (step, step + 1))
            records = [dict(zip(names, map(as_json, row))) for row in stream.records[start:end]]
            if records:
                cluster.produce(stream.name, "p", start, ndjson(records), gateway=step % 2)
        time.sleep(0.1)


class Trial:
    """One seed's streams and views, on the cluster and in the reference."""

    def __init__(self, seed, cluster):
        self.rng = rng = random.Random(seed)
        self.cluster = cluster
        self.db = cluster.connect()
        self.streams = [draw_stream(rng, f"s{seed}_{n}") for n in range(5)]
        self.reference = Reference(self.streams)
        self.queries = {
            f"v{seed}_{n}": draw_useful_view(rng, self.streams, size, self.reference)
            for n, size in enumerate(rng.sample(SIZES, len(SIZES)))
        }
        self.reads = {
            view: [draw_read(rng, view, query) for _ in range(3)]
            + [(f"SELECT * FROM {view}", False), (draw_ad_hoc(rng, view, query), False)]
            for view, query in self.queries.items()
        }
        self.subscribers = {}
        self.prefixes = {}

    def create(self, view):
        self.db.execute(f"CREATE MATERIALIZED VIEW {view} AS {self.queries[view].sql}")
        followed, _ = self.rng.choice(self.reads[view][:4])
        self.subscribers[view] = Subscriber(self.cluster.connect(self.rng.randrange(2)), followed)

    def compare(self, view, sql, rows, version, ordered=False):
        self.reference.materialize(view, self.queries[view].sql, self.prefixes[version])
        context = f"{sql}\nof {self.queries[view].sql}\nat {version}: {self.prefixes[version]}"
        assert_same(rows, self.reference.rows(sql), context, ordered)

    def check(self, view: str) -> int:
        """Reads a view in several ways at one version. Returns the version.

        A busy host can hold a worker up until it is evicted, which ends the version. Nothing else may."""
        for _ in range(2):
            evictions = self.evictions()
            try:
                return self.read_at_one_version(view)
            except psycopg.errors.SerializationFailure:
                eventually(lambda: self.evictions() > evictions, seconds=10)
                assert not any(map(has_ended, self.cluster.nodes()))
                self.db.execute("ROLLBACK")
        return self.read_at_one_version(view)

    def evictions(self) -> int:
        return len(re.findall(r"evicted worker-\d+: no heartbeat", coordinator_output(self.cluster)))

    def read_at_one_version(self, view):
        self.db.execute("BEGIN READ ONLY")
        [(version,)] = self.db.execute("SELECT current_version()")
        held = dict(self.db.execute("SELECT stream, next_sequence FROM skewproof.producers"))
        self.prefixes[version] = {s.name: held.get(s.name, 0) for s in self.streams}
        for sql, ordered in self.reads[view]:
            rows = self.db.execute(sql, binary=self.rng.random() < 0.5).fetchall()
            self.compare(view, sql, rows, version, ordered)
        self.db.execute("COMMIT")
        return version

    def await_all_records(self):
        complete = {(stream.name, len(stream.records)) for stream in self.streams}
        held = "SELECT stream, next_sequence FROM skewproof.producers"
        eventually(lambda: complete <= set(self.db.execute(held)))

    def check_subscription(self, view, last_version):
        subscriber = self.subscribers[view]
        self.compare(view, subscriber.sql, subscriber.rows_from(last_version), last_version)
        # One version for each prefix is enough, and the prefix is known for those that were read.
        known = [version for version in self.prefixes if version in subscriber.versions]
        for version in {str(self.prefixes[version]): version for version in known}.values():
            self.compare(view, subscriber.sql, subscriber.versions[version], version)

    def close(self):
        for subscriber in self.subscribers.values():
            subscriber.close()
        self.db.execute("ROLLBACK")
        for stream in self.streams:
            self.db.execute(f"DROP STREAM IF EXISTS {stream.name} CASCADE")
        self.db.close()


@pytest.fixture
def trial(seed, shuffling_cluster):
    trial = Trial(seed, shuffling_cluster)
    yield trial
    trial.close()


@pytest.mark.parametrize("seed", SEEDS)
def test_random_views_equal_the_reference(trial, shuffling_cluster):
    views = list(trial.queries)
    with_rows = sum(bool(trial.reference.rows(query.sql)) for query in trial.queries.values())
    assert with_rows > len(views) * 0.7

    for stream in trial.streams:
        trial.db.execute(f"CREATE STREAM {stream.name} ({stream.definition})")
    for view in views[:9]:
        trial.create(view)
    trial.check(views[0])

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        feeding = pool.submit(feed, shuffling_cluster, trial.streams)
        for view in views[9:17]:
            trial.check(trial.rng.choice(list(trial.subscribers)))
            trial.create(view)
            trial.check(view)
        while not feeding.done():
            trial.check(trial.rng.choice(list(trial.subscribers)))
        feeding.result()
    trial.await_all_records()

    for view in views[17:]:
        trial.create(view)
    for view in views:
        trial.check_subscription(view, trial.check(view))


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_the_reference_command_agrees_on_random_views(seed, cluster):
    with contextlib.closing(Trial(seed, cluster)) as trial:
        for stream in trial.streams:
            trial.db.execute(f"CREATE STREAM {stream.name} ({stream.definition})")
        feed(cluster, trial.streams)
        trial.await_all_records()
        for view, query in trial.queries.items():
            trial.db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query.sql}")
            command = [BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", view]
            run = subprocess.run(command, capture_output=True, text=True)
            assert run.returncode == 0, f"{query.sql}\n{run.stderr}"


def test_plans_do_change(shuffling_cluster):
    """Without this, the test above could pass and yet have tried no migration."""
    with shuffling_cluster.connect() as db:
        db.execute("CREATE STREAM moved (a INT, b INT)")
        db.execute("CREATE MATERIALIZED VIEW moving AS SELECT x.a FROM moved x JOIN moved y USING (b)")
        moves = "SELECT count(finished_at) FROM skewproof.migrations WHERE view = 'moving'"
        eventually(lambda: db.execute(moves).fetchone()[0] >= 5)
        db.execute("DROP STREAM moved CASCADE")
