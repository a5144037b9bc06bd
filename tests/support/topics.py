"""A Kafka topic that a stock client writes, and the queries that show what a stream made of it."""

import contextlib
import json
import uuid

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from support.harness import PATIENCE, eventually

COUNTS = "SELECT * FROM counts"
REJECTED = "SELECT kafka_partition, kafka_offset, error, record FROM s_rejected ORDER BY 1, 2"
PROGRESS = "SELECT SUM(next_sequence)::BIGINT, MAX(beyond) FROM skewproof.producers WHERE stream = 's'"


class Topic:
    def __init__(self, kafka, partitions, settings=None, name=None):
        self.name, self.partitions = name or f"feed-{uuid.uuid4().hex}", partitions
        self.settings = settings or {}
        self.connection = {"bootstrap.servers": kafka.bootstrap}
        self.admin = AdminClient(self.connection)
        self.create()

    def create(self):
        def is_created():
            try:
                wanted = NewTopic(self.name, self.partitions, 3, config=self.settings)
                return self.admin.create_topics([wanted])[self.name].result() is None
            except KafkaException as refusal:
                # A broker asks a slow controller twice.
                return refusal.args[0].name() == "TOPIC_ALREADY_EXISTS"

        eventually(is_created)
        self.producer = self.new_producer()

    def new_producer(self, settings=None):
        """With several requests in flight, the client can report one as delivered that the broker has refused."""
        return Producer({**self.connection, "enable.idempotence": True, "max.in.flight": 1, **(settings or {})})

    def write(self, values, partition=0, producer=None, key=lambda value: None):
        """A number is written as a record. Anything else is written as it is."""
        producer, outcomes = producer or self.producer, []
        for value in values:
            body = json.dumps({"n": value, "unused": [value]}) if isinstance(value, int) else value

            def note(error, _):
                return outcomes.append(error)

            producer.produce(self.name, body, key(value), partition=partition, on_delivery=note)
        assert producer.flush(PATIENCE) == 0 and not any(outcomes)

    def delete_before(self, offset, partitions=(0,)):
        """Asks until every copy has deleted them. A request can time out, or meet a leader that has moved."""

        def is_deleted():
            wanted = [TopicPartition(self.name, partition, offset) for partition in partitions]
            with contextlib.suppress(KafkaException):
                answers = self.admin.delete_records(wanted, request_timeout=15, operation_timeout=10)
                return all(done.result().low_watermark >= offset for done in answers.values())

        eventually(is_deleted)

    def await_settled(self, end, partition=0):
        """A transaction's marker is written some time after its producer has been told that it has ended."""
        with contextlib.closing(Consumer({**self.connection, "group.id": "unused"})) as consumer:
            eventually(lambda: consumer.get_watermark_offsets(TopicPartition(self.name, partition), PATIENCE)[1] >= end)

    def read_into(self, cluster, options=""):
        """The brokers are named only if they do not hold the cluster's log."""
        brokers = "" if "--kafka" in cluster.flags else f", kafka_brokers = '{self.connection['bootstrap.servers']}'"
        cluster.sql(f"CREATE STREAM s (n BIGINT NOT NULL) WITH (kafka_topic = '{self.name}'{brokers}{options})")
        cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT COUNT(*), COUNT(DISTINCT n) AS apart, SUM(n) FROM s")


def once_each(numbers):
    return [(len(numbers), len(numbers), sum(numbers))]
