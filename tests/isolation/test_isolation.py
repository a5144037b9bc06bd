"""A view that is too slow or too large pays for it alone, and says why."""

import itertools
import json

import psycopg
import pytest

from support.harness import Cluster, eventually, ndjson

Unavailable = psycopg.errors.ObjectNotInPrerequisiteState

# With 20,000 records of one service, this looks at more than a million million combinations.
ENDLESS_JOIN = """SELECT a.service, count(*) FROM alerts a
    JOIN alerts b ON b.service = a.service AND b.at > a.at
    JOIN alerts c ON c.service = a.service AND c.at > b.at GROUP BY 1"""
# This takes a router milliseconds for each record, and so minutes for the same 20,000.
ENDLESS_FILTER = """SELECT service, count(*) FROM alerts
    WHERE repeat('a', 4000 + service) LIKE '%' || repeat('a_', 1000 + service) || 'b' GROUP BY 1"""
BURST = ndjson({"service": 1, "at": at} for at in range(20_000))


def define(cluster):
    cluster.sql("CREATE STREAM usage (n BIGINT)")
    cluster.sql("CREATE STREAM alerts (service INT, at BIGINT)")
    cluster.sql("CREATE MATERIALIZED VIEW main WITH (priority = 'critical') AS SELECT count(*) FROM usage")


def column(cluster, view, name):
    return cluster.sql(f"SELECT {name} FROM skewproof.views WHERE view = '{view}'")[0][0]


def await_state(cluster, view, state):
    cluster.await_rows(f"SELECT state FROM skewproof.views WHERE view = '{view}'", [(state,)])


def assert_main_goes_on(cluster, sent=0):
    """`sent` is the number of records that `usage` has had, which may not all be visible yet."""
    cluster.produce("usage", "p", sent, ndjson([{"n": 1}]))
    cluster.await_rows("SELECT * FROM main", [(sent + 1,)])
    await_state(cluster, "main", "live")


def is_refused_for(cluster, stream, view):
    status, answer = cluster.post(stream, "probe", 0, ndjson([{"service": 2, "at": 0}]))
    return status == 429 and f'"{view}"' in answer["error"]


@pytest.mark.parametrize("query", [ENDLESS_JOIN, ENDLESS_FILTER], ids=["on a worker", "on a router"])
def test_an_endless_view_lags_alone_and_stops_when_it_is_dropped(tmp_path, query):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, "--suspend-after-ms", 600_000, workers=2) as cluster:
        define(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW bad AS {query}")
        cluster.produce("alerts", "p", 0, BURST)
        await_state(cluster, "bad", "lagging")
        assert "cannot keep up" in column(cluster, "bad", "reason")
        assert column(cluster, "bad", "lag_seconds") > 1
        assert column(cluster, "bad", "version") < cluster.sql("SELECT current_version()")[0][0]
        eventually(lambda: column(cluster, "bad", "cpu_seconds") > column(cluster, "main", "cpu_seconds") + 0.5)

        # Its stream has no other view, so that one alone is refused, until it has a view that keeps up.
        eventually(lambda: is_refused_for(cluster, "alerts", "bad"))
        assert_main_goes_on(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW good AS SELECT count(*) FROM alerts WHERE service = 3")
        cluster.produce("alerts", "q", 0, ndjson([{"service": 3, "at": 0}]))
        cluster.await_rows("SELECT * FROM good", [(1,)])
        with cluster.connect() as connection:
            connection.execute("BEGIN READ ONLY")
            assert connection.execute("SELECT * FROM good").fetchall() == [(1,)]
            [(version,)] = connection.execute("SELECT current_version()").fetchall()
        cluster.produce("usage", "other", 0, ndjson([{"n": 1}]))
        cluster.await_rows(f"SELECT version > {version} FROM skewproof.checkpoints WHERE view = 'good'", [(True,)])

        cluster.sql("ALTER MATERIALIZED VIEW bad SET (priority = 'critical')")
        eventually(lambda: is_refused_for(cluster, "alerts", "bad"))
        assert_main_goes_on(cluster, sent=2)

        cluster.sql("DROP MATERIALIZED VIEW bad")
        cluster.produce("alerts", "q", 1, ndjson([{"service": 3, "at": 0}]))
        cluster.await_rows("SELECT * FROM good", [(2,)])


def test_a_view_that_stays_behind_is_suspended_and_stays_so_after_a_restart(tmp_path):
    with Cluster(tmp_path, "--suspend-after-ms", 1000, workers=2) as cluster:
        define(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW bad AS {ENDLESS_JOIN}")
        cluster.produce("alerts", "p", 0, BURST)
        with pytest.raises(Unavailable, match="suspended: it cannot keep up"):
            eventually(lambda: cluster.sql("SELECT * FROM bad") is None)
        cluster.await_rows("SELECT state_bytes FROM skewproof.views WHERE view = 'bad'", [(0,)])
        eventually(lambda: b'skewproof_view_suspended{view="bad"} 1' in cluster.request("GET", "/metrics")[1])
        views = json.loads(cluster.request("GET", "/v1/status")[1])["views"]
        assert [(view["name"], view["state"]) for view in views] == [("main", "live"), ("bad", "suspended")]
        cluster.stop()
        cluster.start()
        assert column(cluster, "bad", "state") == "suspended"
        assert_main_goes_on(cluster)


def test_a_backlog_is_bounded_by_detaching_the_view_and_then_by_suspending_it(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 16, "--suspend-after-ms", 600_000, workers=1) as cluster:
        define(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW good AS SELECT count(*) FROM alerts")
        cluster.sql(f"CREATE MATERIALIZED VIEW bad AS {ENDLESS_JOIN}")
        for first in itertools.count(0, 20_000):
            if column(cluster, "bad", "state") == "suspended":
                break
            cluster.produce("alerts", "p", first, BURST)
            cluster.await_rows("SELECT * FROM good", [(first + 20_000,)])
        assert "bytes of input were waiting for it on worker-0" in column(cluster, "bad", "reason")
        assert_main_goes_on(cluster)


def test_a_read_of_a_lagging_view_waits_and_then_fails_with_the_reason(tmp_path):
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, workers=1) as cluster, cluster.connect() as connection:
        define(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW bad AS {ENDLESS_JOIN}")
        cluster.produce("alerts", "p", 0, BURST)
        await_state(cluster, "bad", "lagging")
        connection.execute("BEGIN READ ONLY")
        assert connection.execute("SELECT * FROM main").fetchall() == [(0,)]
        with pytest.raises(psycopg.errors.InsufficientResources, match='"bad" is lagging: it cannot keep up'):
            connection.execute("SELECT * FROM bad")
        connection.execute("ROLLBACK")


def test_expressions_that_would_fill_a_router_get_their_view_suspended(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        define(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW bad AS SELECT max(length(repeat('x', 8000000 + service))) FROM alerts")
        cluster.produce("alerts", "p", 0, BURST)
        await_state(cluster, "bad", "suspended")
        assert "too much memory on router-0" in column(cluster, "bad", "reason")
        with pytest.raises(Unavailable, match='"worse" is suspended: its expressions take too much memory'):
            cluster.sql("CREATE MATERIALIZED VIEW worse AS SELECT min(length(repeat('x', 8000000 + service))) FROM alerts")
        assert cluster.sql("SELECT view FROM skewproof.views ORDER BY 1") == [("bad",), ("main",)]
        with pytest.raises(Unavailable, match="suspended: its expressions take too much memory"):
            cluster.sql("ALTER MATERIALIZED VIEW bad RESUME")
        assert "too much memory on router-0" in column(cluster, "bad", "reason")
        assert_main_goes_on(cluster)


def define_a_table(cluster):
    define(cluster)
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, y TEXT)")
    cluster.sql("CREATE MATERIALIZED VIEW good AS SELECT count(*) FROM t")
    # Groups with a DISTINCT aggregate are merged on a router, which then evaluates the expressions of the views that read it.
    cluster.sql("CREATE MATERIALIZED VIEW merged AS SELECT k, min(y) AS y, count(DISTINCT y) FROM t GROUP BY k")


def put(cluster, keys, text="0123456789"):
    cluster.produce("t", "p", keys.start, ndjson({"k": k, "y": text} for k in keys))


@pytest.mark.parametrize("source, node", [("t", "worker"), ("merged", "router")])
def test_expressions_over_a_view_that_would_fill_a_node_get_their_view_suspended(tmp_path, source, node):
    huge = ", ".join(f"repeat(y, {1_500_000 + n})" for n in range(80))
    with Cluster(tmp_path, workers=2) as cluster:
        define_a_table(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW bad AS SELECT max(length(greatest({huge}))) FROM {source}")
        put(cluster, range(2000))
        await_state(cluster, "bad", "suspended")
        assert f"too much memory on {node}-" in column(cluster, "bad", "reason")
        cluster.await_rows("SELECT * FROM good", [(2000,)])
        assert_main_goes_on(cluster)


def test_a_view_that_makes_huge_rows_of_a_table_is_stopped_by_the_memory_limit(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 64, workers=2) as cluster:
        define_a_table(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW bad AS SELECT k, repeat(y || k, 100000) FROM t")
        put(cluster, range(2000))
        await_state(cluster, "bad", "suspended")
        cluster.await_rows("SELECT * FROM good", [(2000,)])
        assert_main_goes_on(cluster)


@pytest.mark.parametrize("source", ["t", "merged"], ids=["on a worker", "on a router"])
def test_an_endless_view_of_a_view_lags_alone(tmp_path, source):
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, workers=2) as cluster:
        define_a_table(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW sibling AS SELECT max(k) FROM {source}")
        cluster.sql(f"""CREATE MATERIALIZED VIEW bad AS SELECT count(*) FROM {source}
            WHERE repeat(y, 4000) LIKE '%' || repeat(y || '_', 1000) || 'b'""")
        put(cluster, range(100_000), "a")
        await_state(cluster, "bad", "lagging")
        put(cluster, range(100_000, 100_001), "a")
        cluster.await_rows("SELECT * FROM good", [(100_001,)])
        cluster.await_rows("SELECT * FROM sibling", [(100_000,)])
        assert column(cluster, "bad", "state") == "lagging"
        eventually(lambda: column(cluster, "bad", "cpu_seconds") > column(cluster, "good", "cpu_seconds") + 0.5)
        assert_main_goes_on(cluster)


def test_the_parts_that_routers_keep_count_towards_a_memory_limit(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        define_a_table(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW bad WITH (memory_limit = '4 MB') AS SELECT count(*) FROM merged")
        put(cluster, range(50_000))
        await_state(cluster, "bad", "suspended")
        assert "memory_limit is 4194304 bytes" in column(cluster, "bad", "reason")


def fill(cluster, until):
    """Sends distinct numbers until the condition holds, and returns how many that took."""
    for first in itertools.count(0, 5000):
        if until():
            return first
        assert first < 5_000_000
        cluster.produce("usage", "p", first, ndjson({"n": n} for n in range(first, first + 5000)))


def test_a_view_past_its_memory_limit_is_suspended_and_resumes_exactly(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, workers=2) as cluster:
        define(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW big WITH (memory_limit = '1 MB') AS SELECT n FROM usage")
        sent = fill(cluster, lambda: column(cluster, "big", "state") == "suspended")
        with pytest.raises(Unavailable, match="memory_limit is 1048576 bytes"):
            cluster.sql("SELECT count(*) FROM big")
        assert_main_goes_on(cluster, sent)

        cluster.sql("ALTER MATERIALIZED VIEW big SET (memory_limit = '1 GB')")
        cluster.sql("ALTER MATERIALIZED VIEW big RESUME")
        assert cluster.sql("SELECT count(*) FROM big") == [(sent + 1,)]

        cluster.sql("ALTER MATERIALIZED VIEW main SET (memory_limit = '1 B')")
        cluster.sql("ALTER MATERIALIZED VIEW big SET (memory_limit = '1 B')")
        await_state(cluster, "big", "suspended")
        assert_main_goes_on(cluster, sent + 1)


def test_a_backfill_that_would_pass_the_workers_limit_is_suspended(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 2, workers=2) as cluster:
        define(cluster)
        cluster.produce("usage", "p", 0, ndjson({"n": n} for n in range(400_000)))
        # The statement succeeds if the build ends before the workers next look at their memory.
        try:
            cluster.sql("CREATE MATERIALIZED VIEW big AS SELECT n FROM usage")
        except Unavailable as error:
            assert "is suspended" in str(error) and "reached its memory limit" in str(error)
            assert cluster.sql("SELECT view FROM skewproof.views") == [("main",)]
        else:
            await_state(cluster, "big", "suspended")
            assert "reached its memory limit" in column(cluster, "big", "reason")
        cluster.await_rows("SELECT * FROM main", [(400_000,)])
        assert_main_goes_on(cluster, sent=400_000)


def test_views_that_keep_being_created_do_not_hold_back_trimming(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 500, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (n BIGINT) WITH (retention = '100 ms')")
        cluster.sql("CREATE STREAM for_ever (n BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW old AS SELECT count(*) FROM s")
        rounds = itertools.count(1)

        def is_trimmed():
            sent = next(rounds)
            cluster.sql("INSERT INTO s VALUES (0); INSERT INTO for_ever VALUES (0)")
            cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW new AS SELECT count(*) FROM for_ever")
            assert cluster.sql("SELECT * FROM new") == cluster.sql("SELECT * FROM old") == [(sent,)]
            try:
                # Each probe differs from the last, or it would inherit that one's state and need no input.
                cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW probe AS SELECT sum(n + {sent}) FROM s")
            except Unavailable as error:
                return "trimmed" in str(error)
            return False

        eventually(is_trimmed)
        cluster.crash()
        cluster.start()
        assert cluster.sql("SELECT * FROM new") == cluster.sql("SELECT * FROM old") == [(next(rounds) - 1,)]


def test_a_full_table_is_named_and_the_other_tables_take_input(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 4, workers=1) as cluster:
        cluster.sql("CREATE TABLE small (k INT PRIMARY KEY)")
        cluster.sql("CREATE TABLE large (k INT PRIMARY KEY)")
        batches = itertools.count(0, 5000)

        def is_full():
            first = next(batches)
            status, answer = cluster.post("large", "p", first, ndjson({"k": k} for k in range(first, first + 5000)))
            return status == 429 and 'table "large" is large' in answer["error"]

        eventually(is_full)
        cluster.produce("small", "p", 0, ndjson([{"k": 1}]))
        cluster.await_rows("SELECT * FROM small", [(1,)])
        assert is_full()


def test_views_soon_leave_a_shared_view_that_is_stuck_on_rows_which_none_of_them_selects(tmp_path):
    query = ENDLESS_JOIN.replace("GROUP BY", "WHERE a.service = {} GROUP BY")
    # With one worker, every view's rows lie in the cell that is stuck.
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, workers=1) as cluster:
        define(cluster)
        for service in range(2, 10):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{service} AS {query.format(service)}")
        stuck = eventually(lambda: column(cluster, "v2", "shared_view"))
        cluster.produce("alerts", "p", 0, BURST)
        cluster.produce("alerts", "p", 20_000, ndjson({"service": 2, "at": at} for at in range(3)))
        cluster.await_rows("SELECT * FROM v2", [(2, 1)])
        assert column(cluster, "v2", "shared_view") != stuck


def test_one_small_view_among_many_takes_few_cells_and_more_as_it_grows(tmp_path):
    with Cluster(tmp_path, workers=8) as cluster:
        define(cluster)
        for n in range(7):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{n} AS SELECT max(at + {n}) FROM alerts")
        cluster.sql("CREATE MATERIALIZED VIEW late AS SELECT n FROM usage")
        cells = "SELECT sum(cells) FROM skewproof.workers WHERE view = 'late'"
        cluster.await_rows(cells, [(4,)])
        for first in range(0, 1_500_000, 500_000):
            numbers = "".join(f"{n}\n" for n in range(first, first + 500_000))
            cluster.produce("usage", "p", first, f"n\n{numbers}".encode(), "text/csv")
        cluster.await_rows(cells, [(8,)])
        cluster.await_rows("SELECT * FROM main", [(1_500_000,)])
        assert cluster.sql("SELECT n FROM late ORDER BY n DESC LIMIT 1") == [(1_499_999,)]
