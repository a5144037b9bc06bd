"""Making the copies of a Kafka partition differ."""

import contextlib

from confluent_kafka import Producer

from support.broker_disks import full_name, key_for
from support.harness import eventually

BAD, BETWEEN, GOOD = 3, 1, 2


def append_to_leader_alone(kafka, leader, topic):
    """A fetch that is already waiting may carry one record away, but not the next."""
    producer = kafka.client(Producer, leader, acks=1, retries=0, **{"batch.num.messages": 1})
    before = len(kafka.labels_on_disk(leader, topic))

    def has_three_more():
        producer.produce(full_name(topic), kafka.record(topic), key_for(topic), partition=0)
        producer.flush(5)
        return len(kafka.labels_on_disk(leader, topic)) >= before + 3

    eventually(has_three_more)


def part_copies(kafka, topics, busy):
    """Two leaders in turn append what nobody copies. Only the first is left running."""
    kafka.create(dict.fromkeys(topics, (BAD, BETWEEN, GOOD)))
    kafka.write()
    kafka.script("kill", GOOD)
    kafka.start_controller_alone(GOOD)
    kafka.await_partitions(BAD, lambda partition: partition.leader == BAD and set(partition.isrs) == {BAD, BETWEEN})
    with contextlib.ExitStack() as first_leader:
        with kafka.paused(BETWEEN):
            for topic in topics:
                append_to_leader_alone(kafka, BAD, topic)
            first_leader.enter_context(kafka.paused(BAD))
        kafka.await_partitions(BETWEEN, lambda partition: partition.leader == BETWEEN)
        for topic in busy * 2:
            append_to_leader_alone(kafka, BETWEEN, topic)
        kafka.script("kill", BETWEEN, GOOD)


def commit_with(kafka, follower, topics):
    """The first leader leads again, and commits what it has without appending more."""
    # Its guard would wait for the node that is down.
    kafka.script("start", follower, "--unguarded")
    kafka.await_partitions(follower, lambda partition: set(partition.isrs) == {BAD, follower})
    for topic in topics:
        committed = dict(enumerate(kafka.labels_on_disk(BAD, topic)))
        eventually(lambda: kafka.read(topic)[0] == committed)
        kafka.acknowledged[topic] = committed
