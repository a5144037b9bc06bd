"""A topic that a test writes, with the table that follows it."""

import json
import time
import zlib
from typing import Any

import psycopg

from support.change_events import new_table
from support.harness import PATIENCE, Cluster, Kafka, eventually
from support.topics import Topic


def encoded(value: object) -> bytes | None:
    """Bytes are written as they are, None is no value, and anything else is JSON."""
    return value if value is None or isinstance(value, bytes) else json.dumps(value).encode()


class Changes(Topic):
    def __init__(self, kafka: Kafka, partitions: int = 1, **more: Any) -> None:
        super().__init__(kafka, partitions, **more)
        self.written = 0

    def send(self, messages: list[tuple[object, object]], partition: int = 0, **more: Any) -> None:
        """Each message is a key and a value. `more` can give them all a `timestamp` or `headers`."""
        errors: list[object] = []
        for key, value in messages:
            self.producer.produce(
                self.name, encoded(value), encoded(key), partition, on_delivery=lambda error, _: errors.append(error), **more
            )
        assert self.producer.flush(PATIENCE) == 0 and not any(errors)
        self.written += len(messages)

    def table(self, cluster: Cluster, columns: str, options: str = "") -> str:
        source = f"kafka_topic = '{self.name}', kafka_brokers = '{self.connection['bootstrap.servers']}'"
        return str(new_table(cluster, f"({columns}) WITH ({source}{options and ', '}{options})"))

    def await_copied(self, cluster: Cluster, table: str) -> None:
        cluster.await_rows(f"SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = '{table}'", [(self.written,)])


def await_stop(cluster: Cluster, name: str, words: str) -> None:
    """Waits until a read of this relation says, with these words, that one beneath it has been proved wrong."""

    def is_stopped() -> bool:
        try:
            cluster.sql(f"SELECT 1 FROM {name}")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return "is stopped" in str(error) and words in str(error)
        return False

    eventually(is_stopped)


def follow_a_topic_that_grew(cluster: Cluster, kafka: Kafka, slow_millis: int, options: str = "") -> str:
    """Keys get v = 0 in one partition, and then v = 1 where librdkafka puts them among two, from a clock that is this slow."""
    topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
    topic.send([(key, {"v": 0}) for key in range(100)], timestamp=now - 1)
    for partition in range(2):
        keys = [key for key in range(100) if zlib.crc32(b"%d" % key) % 2 == partition]
        topic.send([(key, {"v": 1}) for key in keys], partition, timestamp=now - slow_millis)
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT", options)
    topic.await_copied(cluster, table)
    return table
