"""A few records that join into very much take little of a node's memory.

See journal/bug-answers-without-a-bound.md and journal/bug-equal-rows-in-a-window.md.
"""

import contextlib
from pathlib import Path

import pytest

from support.drawn.subscriber import Subscriber
from support.harness import Cluster
from support.stalls import peak_memory_mib


def test_a_read_of_long_lists_takes_little_of_a_workers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM events (k INT); CREATE STREAM docs (k INT, doc TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, string_agg(doc, ',') FROM events JOIN docs USING (k) GROUP BY k")
        cluster.sql("INSERT INTO docs SELECT g - 1, repeat('a', 10000) FROM generate_series(1, 150) g")
        cluster.sql("INSERT INTO events SELECT g % 150 FROM generate_series(1, 22500) g")
        assert len(cluster.sql("SELECT * FROM v")) == 150
        assert peak_memory_mib(cluster, "worker-0") < 400


def test_a_subscription_to_rows_with_long_keys_takes_little_of_a_workers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM events (k INT, n INT); CREATE STREAM docs (k INT, doc TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, doc FROM events JOIN docs USING (k)")
        cluster.sql("INSERT INTO docs SELECT g - 1, repeat('a', 150000) || g FROM generate_series(1, 10) g")
        cluster.sql("INSERT INTO events SELECT g % 10, g FROM generate_series(1, 2000) g")
        with contextlib.closing(Subscriber(cluster.connect(), "SELECT n FROM v")) as subscriber:
            assert len(subscriber.rows_from(0)) == 2000
            cluster.sql("INSERT INTO events SELECT g % 10, g FROM generate_series(2001, 4000) g")
            [(version,)] = cluster.sql("SELECT current_version()")
            assert len(subscriber.rows_from(version)) == 4000
        assert peak_memory_mib(cluster, "worker-0") < 300


def test_a_subscription_that_would_have_its_worker_follow_too_many_rows_ends_by_name(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--memory-limit-mib", "256", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        cluster.sql("INSERT INTO s SELECT g FROM generate_series(1, 100000) g")
        subscribers = []
        with pytest.raises(AssertionError, match=r"OutOfMemory.*subscriptions on a worker"):
            for offset in range(99_990, 100_000):
                subscriber = Subscriber(cluster.connect(), f"SELECT k FROM v ORDER BY k LIMIT 1 OFFSET {offset}")
                assert stack.enter_context(contextlib.closing(subscriber)).rows_from(0) == [(offset + 1,)]
                subscribers.append(subscriber)
        cluster.sql("INSERT INTO s VALUES (0)")
        [(version,)] = cluster.sql("SELECT current_version()")
        assert subscribers[0].rows_from(version) == [(99_990,)]


def test_a_critical_window_over_equal_rows_takes_little_of_a_routers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        rows = "SELECT k, lag(k) OVER (ORDER BY k) AS before FROM s JOIN s AS t USING (k)"
        view = f"SELECT k, count(*) FROM ({rows}) q WHERE before <> k GROUP BY k"
        cluster.sql(f"CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS {view}")
        cluster.sql("INSERT INTO s SELECT g % 30 FROM generate_series(1, 9000) g")
        assert len(cluster.sql("SELECT * FROM v")) == 29
        assert peak_memory_mib(cluster, "router-0") < 300
