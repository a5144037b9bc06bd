"""Faults with Kafka that are not cured yet. Each test states what should hold."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from confluent_kafka import Producer

from harness import Cluster, Kafka, ndjson
from test_kafka_topics import COUNTS, PROGRESS, Topic, once_each


def kafka_clients(pid):
    count = 0
    for name in Path(f"/proc/{pid}/task").glob("*/comm"):
        with suppress(OSError):
            count += name.read_text() == "rdk:main\n"
    return count


@pytest.mark.xfail(reason="a router opens a Kafka consumer for each view that recovers", strict=False)
def test_a_routers_consumers_do_not_grow_with_the_views_that_recover(tmp_path, kafka):
    views = 24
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
        assert kafka_clients(cluster.node("router-0")["pid"]) <= views // 2


@pytest.mark.xfail(reason="restored brokers use the same offsets and leader epochs again", strict=False)
def test_new_records_count_after_all_of_a_topics_brokers_are_restored_from_a_backup(tmp_path):
    def copy_disks(source, target):
        kafka.script("kill")
        for broker in kafka.directory.glob("broker-*"):
            shutil.rmtree(broker / target, ignore_errors=True)
            shutil.copytree(broker / source, broker / target)
        kafka.script("start")
        topic.producer = Producer({**topic.connection, "enable.idempotence": True})

    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "up", workers=2) as cluster:
        topic = Topic(kafka, partitions=1)
        topic.write(range(10))
        copy_disks("data", "backup")
        topic.write(range(10, 20))
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(20)))
        cluster.stop()
        copy_disks("backup", "data")
        topic.write(range(20, 40))
        cluster.start()
        cluster.await_rows(PROGRESS, [(30, "")])
        assert cluster.sql(COUNTS) == once_each(range(40))
