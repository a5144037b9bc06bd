"""The bounds that keep one user from stalling the cluster do not make others wait without end."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.costly_sql import ENDLESS
from support.harness import Cluster, eventually
from support.secured import Credentials, SecuredCluster

LOG_DEADLINE_SECONDS, OWNERS = 15, 8


def searches(cluster):
    """How many threads of the router are searching for a regular expression."""
    names = []
    for thread in Path(f"/proc/{cluster.node('router-0')['pid']}/task").iterdir():
        with contextlib.suppress(OSError):
            names.append((thread / "comm").read_text().strip())
    return names.count("long-search")


def test_endless_searches_do_not_hold_up_a_quick_one(tmp_path):
    condition, length = ENDLESS["pattern"]
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT, t TEXT); CREATE STREAM pages (t TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW found AS SELECT count(*) FROM pages WHERE t ~ 'a{1,20}b'")
        cluster.sql(f"CREATE MATERIALIZED VIEW endless AS SELECT count(*) FROM s WHERE {condition}")
        cluster.sql(f"CREATE MATERIALIZED VIEW another AS SELECT sum(k) FROM s WHERE {condition}")
        cluster.produce("s", "p", 0, b'{"k": %d, "t": "a"}' % length)
        eventually(lambda: searches(cluster) == 2)
        cluster.sql("DROP MATERIALIZED VIEW endless, another")
        cluster.produce("pages", "p", 0, b'{"t": "%sb"}' % (b"a" * 500_000))
        cluster.await_rows("SELECT * FROM found", [(1,)])


def test_endless_searches_do_not_hold_up_a_quick_one_whose_worst_case_is_as_long(tmp_path):
    condition, length = ENDLESS["pattern"]
    text, pattern = "repeat(t, k) || 'bbbc'", "(b{1,250})b{1,250}b{1,250}c"
    found = f"{text} ~ '{pattern}' AND substring({text} FROM '{pattern}') = 'b'"
    with Cluster(tmp_path, "--no-restart", "--suspend-after-ms", 600_000, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT, t TEXT); CREATE STREAM pages (k INT, t TEXT)")
        cluster.sql(f"CREATE MATERIALIZED VIEW found AS SELECT count(*) FROM pages WHERE {found}")
        cluster.sql(f"CREATE MATERIALIZED VIEW endless AS SELECT count(*) FROM s WHERE {condition}")
        cluster.sql(f"CREATE MATERIALIZED VIEW another AS SELECT sum(k) FROM s WHERE {condition}")
        cluster.produce("s", "p", 0, b'{"k": %d, "t": "a"}' % length)
        eventually(lambda: searches(cluster) == 2)
        cluster.sql("DROP MATERIALIZED VIEW endless, another")
        cluster.produce("pages", "p", 0, b'{"k": 12000000, "t": "a"}')
        cluster.await_rows("SELECT * FROM found", [(1,)])


def test_owners_who_wait_for_a_silent_log_fail_together(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views")

    def define(connection):
        with connection, pytest.raises(psycopg.OperationalError):
            connection.execute("CREATE VIEW one AS SELECT 1")

    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster:
        connections = [cluster.connect(user="ann") for _ in range(OWNERS)]
        cluster.kill("log-0", signal.SIGKILL)
        began = time.monotonic()
        with ThreadPoolExecutor(OWNERS) as pool:
            list(pool.map(define, connections))
        assert time.monotonic() - began < LOG_DEADLINE_SECONDS * OWNERS / 2
