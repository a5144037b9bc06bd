"""Faults with topics' offsets that are not cured yet. Each test states what should hold."""

from confluent_kafka import Producer

from support.harness import Cluster, eventually
from support.rewritten_topics import copy_disks, own_kafka  # noqa: F401
from support.stalls import known_issue, known_wrong, should_be
from support.topics import COUNTS, PROGRESS, REJECTED, Topic, once_each


@known_wrong("the brokers no longer have those messages")
def test_new_records_count_after_a_restore_although_the_topic_is_then_trimmed(tmp_path, own_kafka):
    """See journal/bug-restored-topic.md."""
    with Cluster(tmp_path, workers=1) as cluster:
        topic = Topic(own_kafka, partitions=1)
        topic.write(range(10))
        copy_disks(own_kafka, topic, "data", "backup")
        topic.write(range(10, 20))
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(20)))
        cluster.stop()
        copy_disks(own_kafka, topic, "backup", "data")
        topic.write(range(20, 40))
        topic.delete_before(21)
        cluster.start()
        cluster.await_rows(PROGRESS, [(30, "")])
        eventually(lambda: cluster.sql(REJECTED))
        should_be(cluster.sql(COUNTS), once_each(range(40)))


@known_issue("a gateway will not expand a batch of zstd beyond 512 MiB, and cannot pass over it")
def test_a_batch_that_is_too_large_to_expand_stops_no_other(tmp_path, kafka):
    """See journal/bug-swollen-messages.md. The messages are small, so that the brokers need not hold the whole batch."""
    topic = Topic(kafka, 1)
    one_batch = {"message.max.bytes": 10**9, "batch.size": 10**9, "linger.ms": 60_000}
    squeezing = Producer({**topic.connection, **one_batch, "compression.type": "zstd"})
    squeezing.list_topics(topic.name)
    topic.write([" " * (1 << 20)] * 520, producer=squeezing)
    topic.write([1])
    with Cluster(tmp_path, workers=1) as cluster:
        topic.read_into(cluster)
        state = lambda: cluster.sql("SELECT source_state FROM skewproof.streams WHERE stream = 's'")
        eventually(lambda: state() == [("failing",)] or cluster.sql(COUNTS) == [(1, 1, 1)])
        assert cluster.sql(COUNTS) == [(1, 1, 1)]
