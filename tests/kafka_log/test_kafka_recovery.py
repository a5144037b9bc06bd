"""Many views recover at once from a log in Kafka."""

from contextlib import suppress
from pathlib import Path

from support.harness import Cluster, ndjson


def kafka_clients(pid):
    count = 0
    for name in Path(f"/proc/{pid}/task").glob("*/comm"):
        with suppress(OSError):
            count += name.read_text() == "rdk:main\n"
    return count


def test_a_routers_consumers_do_not_grow_with_the_views_that_recover(tmp_path, kafka):
    views = 40
    with Cluster(tmp_path, "--checkpoint-interval-ms", 600_000, workers=2, kafka=kafka) as cluster:
        # Each view has a stream of its own, so that none is shared.
        for n in range(views):
            cluster.sql(f"CREATE STREAM s{n} (n INT); CREATE MATERIALIZED VIEW v{n} AS SELECT COUNT(*) FROM s{n}")
        for n in range(views):
            cluster.produce(f"s{n}", "p", 0, ndjson([{"n": n}]))
        cluster.await_rows(f"SELECT * FROM v{views - 1}", [(1,)])
        cluster.crash()
        cluster.start()
        for n in range(views):
            cluster.await_rows(f"SELECT * FROM v{n}", [(1,)])
        assert kafka_clients(cluster.node("router-0")["pid"]) <= views * 3 // 4
