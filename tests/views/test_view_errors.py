"""Records on which a view's expressions fail: `on_error`, and `skewproof.errors`."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.drawn.subscriber import Subscriber
from support.harness import PATIENCE, Cluster, eventually, ndjson

ERRORS = "SELECT view, unit, error, count, example FROM skewproof.errors"
BY_ZERO = "division by zero"
RECENT = "to_timestamp(ts / 1e6) >= date_bin('1 second', now(), TIMESTAMP '2000-01-01') - INTERVAL '{} seconds'"


def version(cluster):
    return cluster.sql("SELECT current_version()")[0][0]


def alter(cluster, view, on_error):
    cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (on_error = '{on_error}')")


@pytest.fixture(scope="module")
def spoiled(cluster):
    """One good record for each of two keys, and one for the second key that is bad in every way."""
    cluster.sql("CREATE STREAM s (k BIGINT, a BIGINT, b BIGINT, x TEXT, d DOUBLE PRECISION, ts BIGINT)")
    cluster.sql("CREATE STREAM r (k BIGINT, c BIGINT)")
    cluster.sql("INSERT INTO r VALUES (1, 6), (2, 6), (2, 6)")
    now = time.time_ns() // 1000
    good = f"(1, 4, 2, '1', 1, {now}), (2, 9, 3, '2', 1e308, {now})"
    cluster.sql(f"INSERT INTO s VALUES {good}, (2, 7, 0, 'n/a', 1e308, {2**63 - 1})")
    return cluster


CASES = {
    "filter": ("SELECT k, COUNT(*) FROM s WHERE a / b > 0 GROUP BY k", [(1, 1), (2, 1)], "record", 1, "b = 0"),
    "join key": ("SELECT s.k, COUNT(*) FROM s JOIN r ON r.k = x::bigint GROUP BY 1", [(1, 1), (2, 2)], "record", 1, "'n/a'"),
    "range": (f"SELECT k, COUNT(*) FROM s WHERE {RECENT.format(9000)} GROUP BY k", [(1, 1), (2, 1)], "record", 1, "ts = 9223"),
    "argument": ("SELECT k, MAX(a / b), COUNT(*), MIN(a) FROM s GROUP BY k", [(1, 2, 1, 4), (2, 3, 1, 9)], "record", 1, "a = 7"),
    "listed": ("SELECT a / b, c FROM s JOIN r USING (k)", [(2, 6), (3, 6), (3, 6)], "record", 1, "b = 0"),
    "condition": ("SELECT k, COUNT(*) FROM s JOIN r USING (k) WHERE c / b > 1 GROUP BY k", [(1, 1), (2, 2)], "combination", 2, "b = 0"),
    "having": ("SELECT k, COUNT(*) FROM s GROUP BY k HAVING 8 / MIN(b) > 1", [(1, 1)], "group", 1, "k = 2"),
    "output": ("SELECT k, 8 / MIN(b) FROM s GROUP BY k", [(1, 4)], "group", 1, "k = 2"),
    "sum": ("SELECT k, SUM(d) FROM s GROUP BY k", [(1, 1.0)], "group", 1, "k = 2"),
}


@pytest.mark.parametrize("case", CASES)
def test_a_failure_is_named_listed_and_skipped_on_request(spoiled, case):
    cluster, (select, rows, unit, count, clue) = spoiled, CASES[case]
    view = case.replace(" ", "_") + "_view"
    cluster.sql(f"CREATE MATERIALIZED VIEW {view} AS {select}")
    ((*_, found_unit, error, found_count, example),) = listed = cluster.sql(f"{ERRORS} WHERE view = '{view}'")
    assert (found_unit, found_count) == (unit, count) and clue in example
    for _ in range(2):
        with pytest.raises(psycopg.DataError) as raised:
            cluster.sql(f"SELECT * FROM {view}", gateway=1)
        assert all(part in str(raised.value) for part in [error, example, view, "SET (on_error = 'skip')"])
        alter(cluster, view, "skip")
        assert sorted(cluster.sql(f"SELECT * FROM {view}", gateway=1)) == rows
        assert cluster.sql(f"{ERRORS} WHERE view = '{view}'", gateway=1) == listed
        alter(cluster, view, "fail")
    metric = f'skewproof_view_errors{{view="{view}"}} {count}\n'.encode()
    eventually(lambda: metric in cluster.request("GET", "/metrics")[1])


def test_subscribers_follow_a_change_of_setting(cluster):
    cluster.sql("CREATE STREAM t (k INT, n INT)")
    cluster.sql("CREATE MATERIALIZED VIEW shares AS SELECT k, 12 / SUM(n) AS share, MAX(12 / n) FROM t GROUP BY k")
    cluster.sql("INSERT INTO t VALUES (1, 2), (2, 3)")
    subscriber = Subscriber(cluster.connect(1), "SELECT * FROM shares")
    try:
        assert sorted(subscriber.rows_from(version(cluster))) == [(1, 6, 6), (2, 4, 4)]
        alter(cluster, "shares", "skip")
        cluster.sql("INSERT INTO t VALUES (1, 0), (2, -3), (3, 0)")
        assert subscriber.rows_from(version(cluster)) == [(1, 6, 6)]
        cluster.sql("INSERT INTO t VALUES (2, 1)")
        assert sorted(subscriber.rows_from(version(cluster))) == [(1, 6, 6), (2, 12, 12)]
        alter(cluster, "shares", "fail")
        subscriber.thread.join(PATIENCE)
        assert isinstance(subscriber.failure, psycopg.errors.DivisionByZero)
    finally:
        subscriber.close()


def test_errors_leave_with_their_range_and_distinct_messages_share_a_row(cluster):
    cluster.sql("CREATE STREAM u (x TEXT, ts BIGINT)")
    cluster.sql(f"CREATE MATERIALIZED VIEW lately AS SELECT COUNT(*) FROM u WHERE x::int > 0 AND {RECENT.format(1)}")
    cluster.sql(f"CREATE MATERIALIZED VIEW later AS SELECT SUM(x::int) FROM u WHERE {RECENT.format(9000)}")
    soon = time.time_ns() // 1000 + 2_000_000
    records = [{"x": f"bad {n:04}" + "!" * n, "ts": soon} for n in range(3000)]
    cluster.produce("u", "p", 0, ndjson([*records, {"x": "too old", "ts": 0}, {"x": "1", "ts": 2 * soon}]))
    cluster.await_rows("SELECT view, count FROM skewproof.errors WHERE view LIKE 'late%'", [("later", 3000)])
    assert cluster.sql("SELECT * FROM lately") == [(1,)]
    assert "bad 0000" in cluster.sql("SELECT example FROM skewproof.errors WHERE view = 'later'")[0][0]
    cluster.sql("DROP STREAM u CASCADE")


def test_counts_are_exact_through_migrations_a_lost_worker_and_a_restart(tmp_path):
    flags = ["--routers", 2, "--shuffle-plans-ms", 200, "--checkpoint-interval-ms", 300]
    dice, facts, keys = random.Random(1), [], []
    with Cluster(tmp_path, *flags, workers=6) as cluster:
        cluster.sql("CREATE STREAM f (j INT, m INT, a INT, b INT, c INT)")
        cluster.sql("CREATE STREAM k (j INT, w INT)")
        cluster.sql(
            "CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT m, COUNT(*), SUM(60 / b), MAX(c / w) "
            "FROM f JOIN k USING (j) WHERE 60 / a > 0 AND 60 / (w - 5) <> 0 GROUP BY m"
        )

        def send():
            more = [dict(zip("jmabc", map(dice.randrange, [20, 9, 30, 7, 99]))) for _ in range(200)]
            cluster.produce("f", "p", len(facts), ndjson(more))
            facts.extend(more)
            more = [{"j": dice.randrange(20), "w": dice.randrange(6)} for _ in range(8)]
            cluster.produce("k", "p", len(keys), ndjson(more))
            keys.extend(more)

        def check():
            bad_facts = [f for f in facts if not (f["a"] and f["b"])]
            pairs = [(f, k) for f in facts if f["a"] and f["b"] for k in keys if k["j"] == f["j"] and k["w"] != 5]
            counts, sums, most = Counter(), Counter(), Counter()
            for f, k in filter(lambda pair: pair[1]["w"], pairs):
                counts[f["m"]] += 1
                sums[f["m"]] += 60 // f["b"]
                most[f["m"]] = max(most[f["m"]], f["c"] // k["w"])
            cluster.await_rows("SELECT * FROM v ORDER BY m", [(m, counts[m], sums[m], most[m]) for m in sorted(counts)])
            failed = [
                ("combination", BY_ZERO, sum(not k["w"] for _, k in pairs)),
                ("record", BY_ZERO, len(bad_facts) + sum(k["w"] == 5 for k in keys)),
            ]
            cluster.await_rows("SELECT unit, error, count FROM skewproof.errors ORDER BY unit", failed)
            return cluster.sql(f"{ERRORS} ORDER BY unit")

        def migrate():
            finished = lambda: cluster.sql("SELECT MAX(finished_at) FROM skewproof.migrations")
            before = finished()
            eventually(lambda: finished() != before)

        for round in range(8):
            send()
            if round % 3 == 2:
                cluster.kill(f"worker-{round}")
            migrate()
            listed = check()
        cluster.crash()
        cluster.start()
        assert check() == listed
        migrate()
        assert check() == listed


def test_a_lagging_view_is_not_said_to_have_no_errors(tmp_path):
    """See journal/bug-errors-of-lagging-views.md."""
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT, z INT); INSERT INTO s VALUES (1, 0)")
        cluster.sql("CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT count(*) FROM s a, s b WHERE 1 / a.z > 0 AND (a.k + b.k) % 7 = 0")
        cluster.produce("s", "p", 0, ndjson({"k": k, "z": 1} for k in range(200_000)))
        # One of these reads begins before the view is said to lag, and must not wait for it for a minute.
        with cluster.connect() as connection:
            connection.execute("SET statement_timeout = '45 s'")
            eventually(lambda: connection.execute("SELECT unit FROM skewproof.errors").fetchall() != [("record",)])
        cluster.await_rows("SELECT state FROM skewproof.views", [("lagging",)])
        assert cluster.sql("SELECT view, unit, count FROM skewproof.errors") == [("v", "view", None)]


def test_errors_can_be_read_while_other_views_change(tmp_path):
    """See journal/bug-errors-of-lagging-views.md."""
    with Cluster(tmp_path, workers=2) as cluster, ThreadPoolExecutor(1) as pool:
        failing = "WITH (on_error = 'skip') AS SELECT k, sum(1 / z) AS n FROM s GROUP BY k"
        cluster.sql(f"CREATE STREAM s (k INT, z INT); INSERT INTO s VALUES (1, 0); CREATE MATERIALIZED VIEW mine {failing}")
        cluster.sql(f"CREATE MATERIALIZED VIEW above {failing}; CREATE MATERIALIZED VIEW below AS SELECT sum(1 / n) FROM above")

        def change():
            for on_error in ["fail", "skip"] * 5:
                cluster.sql(f"CREATE MATERIALIZED VIEW passing {failing}")
                alter(cluster, "above", on_error)
                cluster.sql("DROP MATERIALIZED VIEW passing")

        changing = pool.submit(change)
        while not changing.done():
            assert cluster.sql("SELECT view FROM skewproof.errors WHERE view = 'mine'") == [("mine",)]
        changing.result()
