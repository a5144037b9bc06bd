"""Uses of memory that are not bounded yet. Each test states what should hold, at a size that is safe to run.

See journal/bug-swollen-requests.md.
"""

import contextlib
from pathlib import Path

from support.drawn.subscriber import Subscriber
from support.harness import Cluster
from support.stalls import known_issue, peak_memory_mib


@known_issue("a page ends only after a whole stride of groups")
def test_a_read_of_long_lists_takes_little_of_a_workers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM events (k INT); CREATE STREAM docs (k INT, doc TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, string_agg(doc, ',') FROM events JOIN docs USING (k) GROUP BY k")
        cluster.sql("INSERT INTO docs SELECT g - 1, repeat('a', 10000) FROM generate_series(1, 150) g")
        cluster.sql("INSERT INTO events SELECT g % 150 FROM generate_series(1, 22500) g")
        assert len(cluster.sql("SELECT * FROM v")) == 150
        assert peak_memory_mib(cluster, "worker-0") < 400


@known_issue("a page of a subscription's changes counts rows, and not their bytes")
def test_a_subscription_to_rows_with_long_keys_takes_little_of_a_workers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM events (k INT, n INT); CREATE STREAM docs (k INT, doc TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n, doc FROM events JOIN docs USING (k)")
        cluster.sql("INSERT INTO docs SELECT g - 1, repeat('a', 150000) || g FROM generate_series(1, 10) g")
        cluster.sql("INSERT INTO events SELECT g % 10, g FROM generate_series(1, 2000) g")
        with contextlib.closing(Subscriber(cluster.connect(), "SELECT n FROM v")) as subscriber:
            assert len(subscriber.rows_from(0)) == 2000
        assert peak_memory_mib(cluster, "worker-0") < 300


@known_issue("a critical view is exempt from the limit on its expressions, and a window writes out every copy")
def test_a_critical_window_over_equal_rows_takes_little_of_a_routers_memory(tmp_path: Path) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        rows = "SELECT k, lag(k) OVER (ORDER BY k) AS before FROM s JOIN s AS t USING (k)"
        view = f"SELECT k, count(*) FROM ({rows}) q WHERE before <> k GROUP BY k"
        cluster.sql(f"CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS {view}")
        cluster.sql("INSERT INTO s SELECT g % 30 FROM generate_series(1, 9000) g")
        assert len(cluster.sql("SELECT * FROM v")) == 29
        assert peak_memory_mib(cluster, "router-0") < 300
