"""Ways in which answers come late in a healthy cluster. Each has a page in the journal."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.drawn.subscriber import Subscriber
from support.harness import CSV, Cluster, eventually
from support.sharing import define_alike
from support.stalls import csv, known_issue
from support.suspension import rewrite_a_table_many_times

FRESH_SECONDS = 2


@known_issue("views of a long log lag together with their shared view, since building them anew may take longer still")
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


@known_issue("polls that each scan a large view queue behind one another")
def test_dashboards_that_poll_are_answered_in_time_and_delay_no_subscriber(tmp_path):
    groups, dashboards = 300_000, 100
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM usage (machine BIGINT, job BIGINT, cpu BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW peaks AS SELECT machine, job, max(cpu) AS cpu FROM usage GROUP BY 1, 2")
        cluster.produce("usage", "p", 0, csv("machine,job,cpu", (f"{n % 1000},{n},{n % 97}" for n in range(groups))), CSV)
        subscriber = Subscriber(cluster.connect(), "SELECT cpu FROM peaks ORDER BY cpu DESC LIMIT 1")
        eventually(lambda: subscriber.rows_from(0) == [(96,)])
        end, waits, ages = time.monotonic() + 10, [], []

        def poll(zone):
            query = f"SELECT job % 50, avg(cpu) FROM peaks WHERE machine % {dashboards} = {zone} GROUP BY 1"
            with cluster.connect() as connection:
                # The pool waits for its threads even after the test has been cut short.
                connection.execute("SET statement_timeout = '30s'")
                while time.monotonic() < end:
                    started = time.monotonic()
                    with contextlib.suppress(psycopg.errors.QueryCanceled):
                        connection.execute(query)
                    waits.append(time.monotonic() - started)
                    time.sleep(1)

        with ThreadPoolExecutor(dashboards) as pool:
            pool.map(poll, range(dashboards))
            while time.monotonic() < end:
                started, cpu = time.monotonic(), 100 + len(ages)
                cluster.produce("usage", "probe", len(ages), csv("machine,job,cpu", [f"0,0,{cpu}"]), CSV)
                eventually(lambda: subscriber.rows_from(0) == [(cpu,)])
                ages.append(time.monotonic() - started)
                time.sleep(0.1)
        assert max(ages) < FRESH_SECONDS
        assert max(waits) < FRESH_SECONDS


@known_issue("each version of a table costs its reader more the further behind that is")
def test_a_view_catches_up_with_its_table_soon_after_a_burst(tmp_path):
    """See journal/bug-slow-catching-up.md."""
    with Cluster(tmp_path, workers=2) as cluster:
        expected = rewrite_a_table_many_times(cluster)
        with cluster.connect() as connection:
            connection.execute("SET statement_timeout = 10000")
            assert connection.execute("SELECT DISTINCT x FROM sums").fetchall() == expected
