"""Views leave a shared view that is stuck on rows which none of them selects."""

import contextlib
import time

import psycopg
import pytest

from support.drawn.subscriber import Subscriber
from support.harness import CSV, Cluster, eventually
from support.sharing import define_alike
from support.stalls import csv

FRESH_SECONDS = 2


def test_views_of_a_short_log_leave_a_stuck_shared_view_without_waiting_for_the_usual_suspension(tmp_path):
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, workers=1) as cluster:
        define_alike(cluster)
        subscriber = Subscriber(cluster.connect(), "SELECT * FROM v2")
        cluster.produce("alerts", "p", 0, csv("service,at", ["2,0", "2,1", "2,2"]), CSV)
        eventually(lambda: subscriber.rows_from(0) == [(2, 1)])
        cluster.produce("alerts", "p", 3, csv("service,at", (f"1,{at}" for at in range(20_000))), CSV)
        cluster.produce("alerts", "p", 20_003, csv("service,at", ["2,3"]), CSV)
        cluster.await_rows("SELECT * FROM v2", [(2, 4)])
        eventually(lambda: subscriber.rows_from(0) == [(2, 4)])
        assert cluster.sql("SELECT * FROM v9") == []


@pytest.mark.alone
def test_a_view_stays_fresh_when_its_shared_view_is_stuck_on_rows_that_it_does_not_select(tmp_path):
    query = """SELECT a.service, count(*) FROM alerts a
        JOIN alerts b ON b.service = a.service AND b.at > a.at
        JOIN alerts c ON c.service = a.service AND c.at > b.at WHERE a.service = {} GROUP BY 1"""
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM alerts (service INT, at BIGINT)")
        for service in range(2, 10):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{service} AS {query.format(service)}")
        eventually(lambda: cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'v2'")[0][0])
        cluster.produce("alerts", "p", 0, csv("service,at", (f"1,{at}" for at in range(20_000))), CSV)
        cluster.produce("alerts", "p", 20_000, csv("service,at", ["2,0", "2,1", "2,2"]), CSV)
        time.sleep(FRESH_SECONDS)
        rows = None
        with cluster.connect() as connection, contextlib.suppress(psycopg.errors.QueryCanceled):
            connection.execute(f"SET statement_timeout = '{FRESH_SECONDS}s'")
            rows = connection.execute("SELECT * FROM v2").fetchall()
        assert rows == [(2, 1)]


@pytest.mark.alone
def test_a_view_of_a_long_log_stays_fresh_when_its_shared_view_is_stuck(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        define_alike(cluster)
        cluster.produce("alerts", "old", 0, csv("service,at", (f"{n},0" for n in range(10, 500_000))), CSV)
        cluster.produce("alerts", "p", 0, csv("service,at", (f"1,{at}" for at in range(20_000))), CSV)
        cluster.produce("alerts", "p", 20_000, csv("service,at", ["2,0", "2,1", "2,2"]), CSV)
        time.sleep(FRESH_SECONDS)
        rows = None
        with cluster.connect() as connection, contextlib.suppress(psycopg.errors.QueryCanceled):
            connection.execute(f"SET statement_timeout = '{FRESH_SECONDS}s'")
            rows = connection.execute("SELECT * FROM v2").fetchall()
        assert rows == [(2, 1)]


def test_views_leave_a_shared_view_that_is_stuck_on_the_rows_of_one_of_them(tmp_path):
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, workers=1) as cluster:
        define_alike(cluster)
        cluster.produce("alerts", "p", 0, csv("service,at", (f"9,{at}" for at in range(20_000))), CSV)
        cluster.produce("alerts", "p", 20_000, csv("service,at", ["2,0", "2,1", "2,2"]), CSV)
        cluster.await_rows("SELECT * FROM v2", [(2, 1)])
        assert cluster.sql("SELECT count(shared_view) FROM skewproof.views") == [(0,)]


def test_views_that_might_not_fit_apart_stay_together_without_the_rows_on_which_they_were_stuck(tmp_path):
    limit_mib, sent = 64, 0
    with Cluster(tmp_path, "--suspend-after-ms", 600_000, "--frozen-limit-mib=0", "--memory-limit-mib", limit_mib, workers=1) as cluster:
        define_alike(cluster)
        cluster.sql("CREATE STREAM other (n INT); CREATE MATERIALIZED VIEW live AS SELECT count(*) FROM other")
        # Eight views of this size would not fit.
        while cluster.sql("SELECT max(state_bytes) FROM skewproof.workers")[0][0] < (limit_mib << 20) / 6:
            cluster.produce("alerts", "old", sent, csv("service,at", (f"{10 + sent + n},0" for n in range(10_000))), CSV)
            sent += 10_000
            time.sleep(0.2)
        cluster.produce("alerts", "p", 0, csv("service,at", (f"1,{at}" for at in range(20_000))), CSV)
        cluster.produce("alerts", "p", 20_000, csv("service,at", ["2,0", "2,1", "2,2"]), CSV)
        cluster.await_rows("SELECT * FROM v2", [(2, 1)])
        assert cluster.sql("SELECT count(shared_view) FROM skewproof.views") == [(8,)]


def test_views_stay_shared_through_a_large_statement(tmp_path):
    query = "SELECT machine, max(cpu), count(DISTINCT job) FROM jobs JOIN usage USING (job) WHERE owner = {} GROUP BY 1"
    shared = "SELECT count(shared_view) FROM skewproof.views"
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM jobs (job INT, owner INT); CREATE STREAM usage (job INT, machine INT, cpu INT)")
        for owner in range(3):
            cluster.sql(f"CREATE MATERIALIZED VIEW v{owner} AS {query.format(owner)}")
        cluster.await_rows(shared, [(3,)])
        cluster.sql("INSERT INTO jobs SELECT i, i % 4 FROM generate_series(0, 999) i")
        cluster.sql("INSERT INTO usage SELECT i % 1000, i, i % 97 FROM generate_series(1, 2000000) i")
        cluster.await_rows("SELECT count(*) FROM v0", [(500_000,)])
        assert cluster.sql(shared) == [(3,)]
