"""A copier of many partitions must not ask the brokers about one after another."""

import time

from support.harness import PATIENCE, Cluster
from support.rewritten_topics import Relays
from support.topics import COUNTS, PROGRESS, REJECTED, Topic, once_each

PARTITIONS, LENGTH = 120, 40
ROUND_TRIP_SECONDS = 0.2


def test_a_restarted_copier_takes_far_fewer_round_trips_than_it_has_partitions(tmp_path, kafka):
    topic, delay = Topic(kafka, PARTITIONS), 0

    def write(numbers):
        errors = []
        for n in numbers:
            topic.producer.produce(
                topic.name, f'{{"n": {n}}}', partition=n % PARTITIONS, on_delivery=lambda error, _: errors.append(error)
            )
        assert topic.producer.flush(PATIENCE) == 0 and not any(errors)

    def delayed(message):
        time.sleep(delay)
        return message

    old, new = PARTITIONS * LENGTH, PARTITIONS * (LENGTH + 1)
    write(range(old))
    with Relays(kafka, delayed) as relays, Cluster(tmp_path, workers=2) as cluster:
        topic.connection = {"bootstrap.servers": relays.bootstrap}
        topic.read_into(cluster)
        cluster.await_rows(PROGRESS, [(old, "")])
        cluster.stop()
        # A partition that has lost its first message is known by its last.
        topic.delete_before(5, range(0, PARTITIONS, 2))
        write(range(old, new))
        delay = ROUND_TRIP_SECONDS / 2
        cluster.start()
        started = time.monotonic()
        cluster.await_rows(COUNTS, once_each(range(new)))
        # Singly, each partition takes about ten round trips.
        assert time.monotonic() - started < 2 * PARTITIONS * ROUND_TRIP_SECONDS
        assert cluster.sql(REJECTED) == []
