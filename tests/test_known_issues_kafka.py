"""Faults with Kafka that are not cured yet. Each test states what should hold."""

import shutil

import pytest
from confluent_kafka import Producer

from harness import Cluster, Kafka
from test_kafka_topics import COUNTS, PROGRESS, Topic, once_each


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
