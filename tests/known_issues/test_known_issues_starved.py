"""Views that come late when workers and routers are short of CPU. See journal/bug-starved-views.md."""

import itertools
import time

import pytest

from support.harness import CSV, Cluster
from support.stalls import csv, known_issue, repeating, starved

FRESH_SECONDS, WATCHED_SECONDS = 2, 15
SHARE_OF_CPU = 0.05


@pytest.fixture
def ticking(tmp_path):
    """A cluster with a stream of ticks, and a small view of them."""
    with Cluster(tmp_path, "--no-restart") as cluster:
        cluster.sql("CREATE STREAM ticks (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) AS n FROM ticks GROUP BY k")
        yield cluster


def assert_fresh_when_starved(cluster, view, beside=lambda tick: None):
    """Each tick must be in the sum of `view` in time. `beside` is called before each, with its number."""
    end = time.monotonic() + WATCHED_SECONDS
    with starved(cluster, SHARE_OF_CPU):
        for tick in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            beside(tick)
            started = time.monotonic()
            cluster.produce("ticks", "p", tick, csv("k", [tick % 10]), CSV)
            cluster.await_rows(f"SELECT sum(n) FROM {view}", [(tick + 1,)])
            seconds = time.monotonic() - started
            assert seconds < FRESH_SECONDS


@known_issue("each view that reads another costs time at every version, and versions do not become rare enough", strict=False)
def test_many_small_views_of_a_view_stay_fresh(ticking):
    for n in range(65):
        ticking.sql(f"CREATE MATERIALIZED VIEW v{n} AS SELECT k, max(n + {n}) AS n FROM counts GROUP BY k")
    ticking.sql("CREATE STREAM other (k INT)")
    producers = itertools.count()

    def keep_versions_coming():
        ticking.post("other", f"p{next(producers)}", 0, csv("k", [0]), CSV)
        time.sleep(0.02)

    with repeating(keep_versions_coming):
        assert_fresh_when_starved(ticking, "v0")


@known_issue("a view whose rows all change at once delays views that share nothing with it", strict=False)
def test_a_view_stays_fresh_beside_a_large_fan_out(ticking):
    ticking.sql("CREATE STREAM members (k INT, id INT); CREATE STREAM hits (k INT)")
    ticking.sql("CREATE MATERIALIZED VIEW wide AS SELECT id, count(*) AS n FROM members JOIN hits USING (k) GROUP BY id")
    ticking.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM wide")
    ticking.produce("members", "p", 0, csv("k,id", (f"0,{n}" for n in range(400_000))), CSV)
    ticking.await_rows("SELECT count(*) FROM wide", [(0,)])
    assert_fresh_when_starved(ticking, "counts", lambda tick: ticking.produce("hits", "p", tick, csv("k", [0]), CSV))


@known_issue("a view that ranks many rows still delays others now and then, since each version waits for a slice of its work", strict=False)
def test_a_view_stays_fresh_beside_a_large_top_n(ticking):
    groups, kept = 300, 1000
    ticking.sql("CREATE STREAM scores (k INT, score INT)")
    ranked = "SELECT k, score, row_number() OVER (PARTITION BY k ORDER BY score DESC) AS place FROM scores"
    ticking.sql(f"CREATE MATERIALIZED VIEW best AS SELECT * FROM ({ranked}) r WHERE place <= {kept}")

    def send(first, count):
        rows = (f"{n % groups},{n}" for n in range(first * groups, (first + count) * groups))
        ticking.produce("scores", "p", first * groups, csv("k,score", rows), CSV)

    send(0, kept)
    ticking.await_rows("SELECT count(*) FROM best", [(groups * kept,)])
    assert_fresh_when_starved(ticking, "counts", lambda tick: send(kept + tick, 1))
