"""A topic that a test writes, with the table that follows it."""

import json
from typing import Any

from support.change_events import new_table
from support.harness import PATIENCE, Cluster, Kafka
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
