"""A topic keeps the messages that were written before a column was renamed or added."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.change_events import create
from support.followed_topics import Changes
from support.harness import PATIENCE, Cluster, Kafka, eventually


def test_a_second_reading_does_not_empty_a_renamed_column(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([({"id": key}, {"id": key, "v": key}) for key in (1, 2)] + [({"id": 2}, None)])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT, at TIMESTAMP")
    topic.await_copied(cluster, table)
    for unit, rename in ("ms", "v TO w"), ("us", "id TO k"):
        cluster.sql(f"ALTER TABLE {table} RENAME {rename}")
        cluster.sql(f"ALTER TABLE {table} SET (epoch = '{unit}')")
        topic.send([(3, {"v": 0, "w": topic.written})])
        cluster.await_rows(f"SELECT max(w) FROM {table}", [(topic.written - 1,)])
        assert cluster.sql(f"SELECT w FROM {table} ORDER BY w") == [(1,), (topic.written - 1,)]
    assert cluster.sql(f"SELECT error FROM {table}_rejected") == []

    cluster.sql(f"ALTER TABLE {table} ADD v INT")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="two columns"):
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 's')")


def test_a_message_that_was_on_its_way_fills_the_renamed_column(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    create(cluster, f"CREATE STREAM s (k INT, v INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
    cluster.sql("CREATE MATERIALIZED VIEW seen AS SELECT k, v FROM s")
    slow = topic.new_producer({"transactional.id": topic.name, "transaction.timeout.ms": 600_000})
    slow.init_transactions(PATIENCE)
    slow.begin_transaction()
    topic.write(['{"k": 1, "V": 1}'], producer=slow)
    cluster.sql("ALTER STREAM s RENAME v TO w")
    topic.write(['{"k": 2, "v": 0, "w": 2}', '{"k": 3, "w": 3}'], producer=slow)
    slow.commit_transaction(PATIENCE)
    cluster.await_rows("SELECT count(*) FROM seen", [(3,)])
    assert cluster.sql("SELECT * FROM seen ORDER BY k") == [(1, 1), (2, 2), (3, 3)]


def test_a_declaration_is_refused_while_a_column_is_being_added(tmp_path, kafka: Kafka) -> None:
    with Cluster(tmp_path, workers=1) as cluster, ThreadPoolExecutor() as pool:
        table = Changes(kafka).table(cluster, "id INT PRIMARY KEY, at TIMESTAMP")

        def is_being_altered() -> bool:
            try:
                cluster.sql(f"ALTER TABLE {table} DROP IF EXISTS missing")
            except psycopg.errors.ObjectInUse:
                return True
            return False

        cluster.kill("worker-0", signal.SIGSTOP)
        try:
            # An empty table can be built again before anybody misses its worker.
            cluster.await_rows("SELECT count(*) FROM skewproof.workers", [(0,)])
            adding = pool.submit(cluster.sql, f"ALTER TABLE {table} ADD v INT")
            eventually(is_being_altered)
            with pytest.raises(psycopg.errors.ObjectInUse):
                cluster.sql(f"ALTER TABLE {table} SET (epoch = 'ms')")
        finally:
            cluster.kill("worker-0", signal.SIGCONT)
        adding.result()
