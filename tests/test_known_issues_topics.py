"""Faults with topics' offsets that are not cured yet. Each test states what should hold."""

import pytest
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from harness import Cluster, Kafka, eventually
from stalls import known_issue
from test_kafka_rewritten_topics import copy_a_topic_that_is_rewritten_within_an_epoch, own_kafka
from test_kafka_topics import COUNTS, Topic


@pytest.mark.xfail(reason="only a checksum of every message could show where the two histories part", strict=False)
def test_new_records_count_after_a_rewrite_that_changes_neither_epochs_nor_timestamps(tmp_path, own_kafka):
    copy_a_topic_that_is_rewritten_within_an_epoch(tmp_path, own_kafka, millis_later=0)


@known_issue("Kafka's client will not expand a batch of zstd beyond 100 MB, and cannot pass over it")
def test_a_message_that_is_too_large_to_expand_stops_no_other(tmp_path, kafka):
    """See journal/bug-swollen-messages.md."""
    topic = Topic(kafka, 1)
    squeezing = Producer({**topic.connection, "compression.type": "zstd", "message.max.bytes": 200 << 20})
    topic.write([" " * (110 << 20)], producer=squeezing)
    topic.write([1])
    with Cluster(tmp_path, workers=1) as cluster:
        topic.read_into(cluster)
        state = lambda: cluster.sql("SELECT source_state FROM skewproof.streams WHERE stream = 's'")
        eventually(lambda: state() == [("failing",)] or cluster.sql(COUNTS) == [(1, 1, 1)])
        assert cluster.sql(COUNTS) == [(1, 1, 1)]


@known_issue("a copier starts only once it knows the offsets of all its partitions")
def test_a_partition_without_a_leader_holds_back_no_other_after_a_restart(tmp_path):
    """See journal/bug-leaderless-partition.md."""
    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster:
        topic = Topic(kafka, 1)
        topic.name += "-apart"
        apart = NewTopic(topic.name, 2, replica_assignment=[[1], [3]], config={"min.insync.replicas": "1"})
        topic.admin.create_topics([apart])[topic.name].result()
        topic.write([1])
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, [(1, 1, 1)])
        cluster.kill("gateway-0")
        kafka.script("kill", 3)
        cluster.revive("gateway-0")
        topic.write([2])
        cluster.await_rows("SELECT 1", [(1,)])
        eventually(lambda: cluster.sql(COUNTS) == [(2, 2, 3)], seconds=20)
