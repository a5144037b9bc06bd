"""What a sink does about its webhook's answers, and how it is altered."""

import time
from pathlib import Path

import pytest
from psycopg import errors

from support.harness import Cluster, eventually, patiently
from support.receivers import ALERTS, STATE, Webhook, flash, webhook  # noqa: F401

SET_ASIDE = "SELECT state, error LIKE 'rows set aside: 1,%' FROM skewproof.sinks"


def test_a_body_that_is_too_large_is_split_and_only_a_row_that_is_becomes_a_gap(tmp_path: Path, webhook: Webhook) -> None:
    webhook.answer = lambda body: 413 if len(body) > 10_000 else 200
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, pad TEXT)")
        patiently(lambda: cluster.sql("INSERT INTO t SELECT k, '' FROM generate_series(1, 1000) k"))
        patiently(lambda: cluster.sql("UPDATE t SET pad = repeat('x', 20000) WHERE k = 500"))
        cluster.sql(f"CREATE SINK copy FROM t {webhook.options}")
        eventually(lambda: webhook.rows() == [(k, "") for k in range(1, 1001) if k != 500])
        (gap,) = webhook.gaps()
        assert "413" in gap["error"]
        cluster.await_rows(SET_ASIDE, [("failing", True)])
        patiently(lambda: cluster.sql("DELETE FROM t WHERE k = 500"))
        cluster.await_rows(STATE, [("live", 0)])


@pytest.mark.parametrize("refusal", ["500", "400 and no empty lists", "hanging up"])
def test_a_refused_row_lets_the_others_pass_and_comes_once_it_is_taken(tmp_path: Path, webhook: Webhook, refusal: str) -> None:
    if refusal == "500":
        webhook.answer = lambda body: 500 if b"xxx" in body else 200
    elif refusal == "hanging up":
        webhook.hangs_up_over = 10_000
    else:
        webhook.answer = lambda body: 400 if b"xxx" in body or b"[]" in body else 200
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"CREATE TABLE t (k INT PRIMARY KEY, pad TEXT); CREATE SINK copy FROM t {webhook.options}")
        for key, length in (1, 0), (2, 8_000_000 if refusal == "hanging up" else 3), (3, 0):
            patiently(lambda key=key, length=length: cluster.sql(f"INSERT INTO t VALUES ({key}, repeat('x', {length}))"))
        eventually(lambda: webhook.story() == [(1, 1), (3, 1)])
        cluster.await_rows(SET_ASIDE, [("failing", True)])
        cluster.crash()
        webhook.answer, webhook.hangs_up_over = lambda _: 200, 1 << 30
        cluster.start()
        eventually(lambda: webhook.story() == [(1, 1), (3, 1), (2, 1)])
        assert [it["sequence"] for it in webhook.gaps()] == [webhook.changes()[-1]["late"]] == [1]
        cluster.await_rows(STATE, [("live", 0)])


def test_a_huge_row_holds_back_no_other(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"CREATE TABLE t (k INT PRIMARY KEY, pad TEXT); CREATE SINK copy FROM t {webhook.options}")
        # JSON takes six bytes for each of these characters.
        for key, length in (1, 6_000_000), (2, 0), (3, 12_000_000), (4, 0):
            patiently(lambda key=key, length=length: cluster.sql(f"INSERT INTO t VALUES ({key}, repeat('\x01', {length}))"))
        eventually(lambda: webhook.story() == [(2, 1), (4, 1)])
        assert ["as JSON" in it.get("error", "") for it in webhook.changes()] == [True, False, True, False]
        patiently(lambda: cluster.sql("DELETE FROM t"))
        eventually(lambda: webhook.rows() == [])


@pytest.mark.parametrize("status", [429, 413])
def test_nothing_is_sent_before_the_time_that_the_receiver_asks_for(tmp_path: Path, webhook: Webhook, status: int) -> None:
    times: list[float] = []

    def answer(_: bytes) -> int:
        times.append(time.monotonic())
        return status if len(times) == 1 else 200

    webhook.answer, webhook.answer_headers = answer, {"Retry-After": "3"}
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"{ALERTS}; CREATE SINK pager FROM alerts {webhook.options}")
        story = flash(cluster, 1)
        eventually(lambda: webhook.story() == story)
        assert times[1] - times[0] >= 3


def test_a_sink_keeps_its_backlog_and_its_numbers_while_it_is_paused_and_moved(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"{ALERTS}; CREATE SINK pager FROM alerts {webhook.options}")
        story = flash(cluster, 1)
        cluster.await_rows("SELECT delivered FROM skewproof.sinks", [(2,)])
        cluster.sql("ALTER SINK pager PAUSE")
        story += flash(cluster, 2)
        cluster.await_rows(STATE, [("paused", 2)])
        cluster.crash()
        cluster.start()
        move = f"ALTER SINK pager SET (webhook = '{webhook.base}/new', headers = '%s')"
        patiently(lambda: cluster.sql(move % "Authorization: Bearer secret\n X-Team: a:b"))
        story += flash(cluster, 3)
        cluster.await_rows(STATE, [("paused", 4)])
        assert webhook.story() == story[:2]
        assert b'skewproof_sink_up{sink="pager"} 0' in cluster.request("GET", "/metrics")[1]
        cluster.sql("ALTER SINK pager RESUME; ALTER SINK IF EXISTS other PAUSE")
        cluster.await_rows(STATE, [("live", 0)])
        assert webhook.story() == story and webhook.paths == {"/hooks/secret", "/new"}
        assert webhook.last_headers.items() >= {("authorization", "Bearer secret"), ("x-team", "a:b")}
        assert "secret" not in repr(cluster.sql("SELECT * FROM skewproof.sinks"))
        for statement, why in {
            move % "Bearer secret": "Name: value",
            move % "host: secret": "the header host",
            "ALTER SINK other PAUSE": "does not exist",
            "ALTER SINK pager RENAME TO other": "PAUSE, RESUME or SET",
        }.items():
            with pytest.raises(errors.DatabaseError, match=why) as refusal:
                cluster.sql(statement)
            assert "secret" not in str(refusal.value)
