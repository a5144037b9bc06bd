"""A cluster that is made from a dump reads a topic as the first one did."""

from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster, Kafka
from support.topics import Topic


def needed(cluster: Cluster, statements: list[str]) -> list[str]:
    script = ";\n".join(statements).replace("'", "''")
    return [it for (it,) in cluster.sql(f"EXPLAIN DEFINITIONS '{script}'")]


def dump(cluster: Cluster) -> list[str]:
    return [it for (it,) in cluster.sql("EXPLAIN DEFINITIONS")]


def test_a_dump_has_former_names_and_a_view_with_a_companions_name(tmp_path: Path, kafka: Kafka) -> None:
    topic = Topic(kafka, 1)
    stream = f"CREATE STREAM s ({{}} INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')"
    with Cluster(tmp_path / "first", workers=1) as cluster:
        cluster.sql(stream.format("n"))
        cluster.sql("DROP MATERIALIZED VIEW s_rejected")
        cluster.sql("CREATE MATERIALIZED VIEW s_rejected AS SELECT count(*) FROM s_rejects")
        cluster.sql("""ALTER STREAM s RENAME n TO "It's, odd"; ALTER STREAM s RENAME "It's, odd" TO amount""")
        topic.write([b'{"n": 500}', b"""{"It's, odd": 20}""", b'{"amount": 7}', b'{"amount": "none"}'])
        cluster.await_rows("SELECT sum(amount) FROM s", [(527,)])
        dumped = dump(cluster)
        assert needed(cluster, dumped) == needed(cluster, [stream.format("amount")]) == []
    with Cluster(tmp_path / "second", workers=1) as cluster:
        for statement in needed(cluster, dumped):
            cluster.sql(statement)
        cluster.await_rows("SELECT sum(amount) FROM s", [(527,)])
        cluster.await_rows("SELECT * FROM s_rejected", [(1,)])
        assert dump(cluster)[0] == dumped[0]
        cluster.sql("ALTER STREAM s RENAME amount TO last")
        assert '"last" = "n"' in dump(cluster)[0]


def test_a_dump_fills_no_column_that_has_taken_a_renamed_ones_name(tmp_path: Path, kafka: Kafka) -> None:
    topic = Topic(kafka, 1)
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM s (cents INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
        cluster.sql("ALTER STREAM s RENAME cents TO amount; ALTER STREAM s ADD cents INT")
        [dumped] = dump(cluster)
        assert needed(cluster, [dumped]) == []
        cluster.sql("DROP STREAM s CASCADE")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match='"cents" has been the name of two columns'):
            cluster.sql(dumped)
        cluster.sql(dumped.replace("WITH (", "WITH (start = 'latest', "))
