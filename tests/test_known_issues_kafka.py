"""Faults with Kafka that are not cured yet. Each test states what should hold."""

import pytest
from confluent_kafka import Consumer, TopicPartition

from harness import PATIENCE, Cluster, eventually, ndjson
from test_kafka_changes import VIEW, OwnTopics
from test_kafka_topics import COUNTS, once_each


@pytest.mark.xfail(reason="Kafka deletes whatever a lowered retention allows", strict=False)
def test_acknowledged_records_outlast_a_retention_that_is_lowered_for_a_while(tmp_path, kafka):
    flags = ["--input-partitions", 1, "--checkpoint-interval-ms", 600_000]
    with Cluster(tmp_path, *flags, workers=2, kafka=kafka) as cluster:
        cluster.sql("CREATE STREAM s (n INT)")
        cluster.produce("s", "p", 0, ndjson({"n": n} for n in range(10)))
        topics = OwnTopics(cluster, kafka)
        watcher = Consumer({**topics.connection, "group.id": "watcher"})
        topics.set("input", "retention.ms", "1")
        eventually(lambda: watcher.get_watermark_offsets(TopicPartition(f"{topics.prefix}-input", 0), PATIENCE)[0] > 0)
        topics.set("input", "retention.ms", "-1")
        cluster.sql(VIEW)
        cluster.await_rows(COUNTS, once_each(range(10)))
