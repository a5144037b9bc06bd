"""A view that needs all its workers, and is the only record of its input. See journal/bug-missing-workers.md."""

import os
import signal

import psycopg
import pytest

from support.checkpoints import QUICK, TRIMMED, checkpoints, coordinator_output
from support.harness import Cluster, eventually, ndjson
from support.missing_workers import (
    LIMIT_MIB,
    five,  # noqa: F401
)

WORKERS = 4
# These take about 60% of each worker's limit.
ROWS = 15_000
BATCH = 500


class Filled:
    def __init__(self, cluster):
        self.cluster, self.rows = cluster, 0
        cluster.sql(f"CREATE STREAM t (k INT, x TEXT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW big AS SELECT k, x FROM t")
        cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
        while self.rows < ROWS:
            self.send(BATCH)
            self.check()
        eventually(lambda: self.await_checkpoints(3, "big") or self.is_trimmed())

    def send(self, count):
        self.cluster.produce("t", "p", self.rows, ndjson({"k": self.rows + k, "x": os.urandom(1500).hex()} for k in range(count)))
        self.rows += count

    def check(self):
        self.cluster.await_rows("SELECT count(*) FROM big", [(self.rows,)])

    def await_checkpoints(self, count, view="other"):
        for _ in range(count):
            before = checkpoints(self.cluster).get(view, (0,))[0]
            self.send(1)
            eventually(lambda: checkpoints(self.cluster).get(view, (0,))[0] > before)

    def is_trimmed(self):
        try:
            self.cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM t")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        self.cluster.sql("DROP MATERIALIZED VIEW probe FORCE")

    def state(self):
        return self.cluster.sql("SELECT state FROM skewproof.views WHERE view = 'big'")[0][0]


@pytest.fixture
def filled(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=WORKERS) as cluster:
        yield Filled(cluster)


@pytest.mark.parametrize("also", [[], ["coordinator-0"]], ids=["alone", "with the leader"])
def test_a_view_that_does_not_fit_on_the_first_workers_returns_with_the_last(filled, also):
    cluster, workers = filled.cluster, [f"worker-{at}" for at in range(WORKERS)]
    for name in workers + also:
        cluster.kill(name)
    for name in also + workers[:1]:
        cluster.revive(name)
    for name in workers[1:3]:
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'big'", [("suspended",)])
        # Several retentions pass.
        filled.await_checkpoints(20)
        cluster.revive(name)
    cluster.revive(workers[3])
    eventually(lambda: filled.state() == "live")
    filled.check()


def test_a_drain_waits_until_the_other_workers_have_room(filled):
    cluster = filled.cluster
    states = lambda: dict(cluster.sql("SELECT node, state FROM skewproof.nodes"))
    for name in "worker-1", "worker-2":
        cluster.sql(f"SELECT skewproof.drain('{name}')")
    for _ in range(20):
        filled.await_checkpoints(2)
        assert filled.state() != "suspended"
    filled.check()
    waiting = [name for name, state in states().items() if state == "draining"]
    assert waiting
    # A restart ends a drain, and so makes room for the other.
    other = "worker-2" if waiting[0] == "worker-1" else "worker-1"
    cluster.kill(other)
    cluster.revive(other)
    eventually(lambda: states()[waiting[0]] == "drained" and filled.state() == "live")
    filled.check()


@pytest.mark.parametrize("paused", ["worker-0", "worker-1"], ids=["one that stays", "one that drains"])
def test_a_drain_goes_on_waiting_after_a_worker_was_evicted_for_a_pause(filled: Filled, paused: str) -> None:
    """See journal/bug-drain-after-pause.md."""
    cluster = filled.cluster

    def states() -> dict[str, str]:
        return dict(cluster.sql("SELECT node, state FROM skewproof.nodes"))

    for name in "worker-1", "worker-2":
        cluster.sql(f"SELECT skewproof.drain('{name}')")
    cluster.kill(paused, signal.SIGSTOP)
    try:
        eventually(lambda: f"evicted {paused}" in coordinator_output(cluster))
        # The view fits only if the workers that drain take a part of it.
        await_spread(cluster, "big", 3, filled.rows)
    finally:
        cluster.kill(paused, signal.SIGCONT)
    eventually(lambda: states().get(paused) in ("up", "draining", "drained"))
    eventually(lambda: sorted(states()[name] for name in ("worker-1", "worker-2")) in (["drained", "draining"], ["draining"] * 2))
    filled.check()


def fill(cluster, relations, rows):
    """Fills five workers to over half, and waits for a checkpoint of each relation."""
    cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
    for first in range(0, rows, BATCH):
        for stream, view in relations.items():
            cluster.produce(stream, "p", first, ndjson({"k": first + k, "x": os.urandom(1500).hex()} for k in range(BATCH)))
            cluster.await_rows(f"SELECT count(*) FROM {view}", [(first + BATCH,)])
    for view in relations.values():
        eventually(lambda: is_spread(cluster, view, 5) and checkpoints(cluster).get(view, (0,))[0])


def is_spread(cluster, view, workers):
    cells = cluster.sql("SELECT cells FROM skewproof.workers WHERE view = %s AND cells > 0", [view])
    return cells == [(1,)] * workers and cluster.sql("SELECT state FROM skewproof.views WHERE view = %s", [view]) == [("live",)]


def await_spread(cluster, view, workers, rows, **limit):
    """The read comes first, since the survivors of a death look evenly spread until it is noticed."""
    cluster.await_rows(f"SELECT count(*) FROM {view}", [(rows,)])
    eventually(lambda: is_spread(cluster, view, workers), **limit)


def test_a_view_that_another_views_lost_cell_crowds_out_returns(five):
    relations = {"t": "older", "u": "newer"}
    for stream, view in relations.items():
        five.sql(f"CREATE STREAM {stream} (k INT, x TEXT) {TRIMMED}")
        five.sql(f"CREATE MATERIALIZED VIEW {view} AS SELECT k, x FROM {stream}")
    fill(five, relations, 11_500)
    five.kill("worker-0")
    for view in relations.values():
        await_spread(five, view, 4, 11_500)


def test_a_slow_rolling_restart_uses_up_no_attempts(five):
    five.sql(f"CREATE STREAM t (k INT, x TEXT) {TRIMMED}")
    five.sql("CREATE MATERIALIZED VIEW big AS SELECT k, x FROM t")
    fill(five, {"t": "big"}, 18_000)
    for at in range(4):
        five.kill(f"worker-{at}")
        await_spread(five, "big", 4, 18_000)
        five.revive(f"worker-{at}")
        eventually(lambda: is_spread(five, "big", 5))
    five.await_rows("SELECT count(*) FROM big", [(18_000,)])


def test_a_table_is_spread_over_the_survivors_without_the_minutes_wait(five):
    five.sql("CREATE TABLE t (k INT PRIMARY KEY, x TEXT)")
    fill(five, {"t": "t"}, 18_000)
    five.kill("worker-0")
    await_spread(five, "t", 4, 18_000, seconds=50)
    five.produce("t", "p", 18_000, ndjson([{"k": -1}]))
    five.await_rows("SELECT count(*) FROM t", [(18_001,)])


def test_a_recovery_that_has_filled_the_first_worker_starts_again_on_the_rest(tmp_path):
    """The table is large enough that its recovery is not over before the worker has noticed how full it is."""
    limit_mib, rows = 64, 80_000
    with Cluster(tmp_path, "--no-restart", "--checkpoint-interval-ms", 2000, "--frozen-limit-mib=0", "--memory-limit-mib", limit_mib, workers=5) as five:
        five.sql("CREATE TABLE t (k INT PRIMARY KEY, x TEXT)")
        fill(five, {"t": "t"}, rows)
        for at in range(5):
            five.kill(f"worker-{at}")
        five.revive("worker-0")
        held = "SELECT coalesce(sum(state_bytes), 0) FROM skewproof.workers WHERE worker = 'worker-0'"
        eventually(lambda: five.sql(held)[0][0] >= 2 * limit_mib << 20)
        for at in range(1, 5):
            five.revive(f"worker-{at}")
        await_spread(five, "t", 5, rows)
        five.produce("t", "p", rows, ndjson([{"k": -1}]))
        five.await_rows("SELECT count(*) FROM t", [(rows + 1,)])


def test_a_view_that_outgrows_the_survivors_later_still_awaits_the_lost_worker(filled):
    cluster = filled.cluster
    cluster.kill("worker-3")
    await_spread(cluster, "big", 3, filled.rows)
    filled.await_checkpoints(4, "big")
    while filled.state() != "suspended":
        filled.send(100)
        filled.await_checkpoints(1)
    filled.await_checkpoints(20)
    cluster.revive("worker-3")
    eventually(lambda: filled.state() == "live")
    filled.check()


def test_a_view_that_is_resumed_before_the_others_have_made_room_is_tried_again(five):
    relations = {"t": "older", "u": "newer"}
    for stream, view in relations.items():
        five.sql(f"CREATE STREAM {stream} (k INT, x TEXT) {TRIMMED}")
        five.sql(f"CREATE MATERIALIZED VIEW {view} AS SELECT k, x FROM {stream}")
    fill(five, relations, 12_500)
    for name in "worker-0", "worker-1":
        five.kill(name)
    await_spread(five, "older", 3, 12_500)
    for name in "worker-0", "worker-1":
        five.revive(name)
    for view in relations.values():
        eventually(lambda: is_spread(five, view, 5))
        five.await_rows(f"SELECT count(*) FROM {view}", [(12_500,)])


def test_a_view_outlasts_a_missing_worker_under_a_new_leader(filled):
    cluster = filled.cluster
    cluster.kill("worker-3")
    await_spread(cluster, "big", 3, filled.rows)
    filled.await_checkpoints(4, "big")
    filled.await_checkpoints(4)
    cluster.kill("coordinator-0")
    cluster.revive("coordinator-0")
    filled.check()
    while filled.state() != "suspended":
        filled.send(100)
        filled.await_checkpoints(1)
    assert "memory limit" in cluster.sql("SELECT reason FROM skewproof.views WHERE view = 'big'")[0][0]
    filled.await_checkpoints(20)
    cluster.revive("worker-3")
    eventually(lambda: filled.state() == "live")
    filled.check()
