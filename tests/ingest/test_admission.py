"""What a gateway's answers tell a producer: when to stop, and where to send."""

import itertools
from urllib.request import Request, urlopen

import psycopg
import pytest

from support.harness import NDJSON, PATIENCE, Cluster, eventually, ndjson

BATCH = 5000


def test_at_the_memory_limit_input_is_refused_until_a_view_is_dropped(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 2, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (n BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW small AS SELECT count(*) FROM s")
        critical = "WITH (priority = 'critical')"
        cluster.sql(f"CREATE MATERIALIZED VIEW large {critical} AS SELECT n, count(*) FROM s GROUP BY n")
        numbers, saved = itertools.count(0, BATCH), []

        def is_refused_for_memory():
            first = next(numbers)
            status, answer = cluster.post("s", "p", first, ndjson({"n": n} for n in range(first, first + BATCH)))
            assert status in (200, 429), answer
            if status == 200:
                saved.append(first)
            return status == 429 and "memory limit" in answer["error"]

        eventually(is_refused_for_memory)
        with pytest.raises(psycopg.errors.InsufficientResources, match="memory limit"):
            cluster.sql("INSERT INTO s VALUES (-1)")
        cluster.await_rows("SELECT count(*) FROM large", [(len(saved) * BATCH,)])

        cluster.sql("DROP MATERIALIZED VIEW large")
        cluster.produce("s", "p", next(numbers), ndjson([{"n": -2}]))
        cluster.await_rows("SELECT * FROM small", [(len(saved) * BATCH + 1,)])


def test_every_gateway_gives_a_producer_the_same_affinity(cluster):
    cluster.sql("CREATE STREAM hinted (n BIGINT)")

    def affinity(gateway, producer):
        url = f"{gateway}/v1/streams/hinted/records?producer={producer}&sequence=0"
        with urlopen(Request(url, ndjson([{"n": 1}]), {"Content-Type": NDJSON}), timeout=PATIENCE) as answer:
            return int(answer.headers["Skewproof-Affinity"])

    first, second = ([affinity(gateway, f"p{n}") for n in range(32)] for gateway in cluster.http_urls)
    assert first == second
    assert {hint * 2 // 65536 for hint in first} == {0, 1}
