"""A producer's open transaction holds back every later message of its partition."""

from support.change_events import create
from support.harness import PATIENCE
from support.topics import Topic

HEALTH = "SELECT source_state, source_lag, records FROM skewproof.streams WHERE stream = 'held'"


def test_messages_behind_an_open_transaction_count_as_lag(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    slow = topic.new_producer({"transactional.id": topic.name, "transaction.timeout.ms": 600_000})
    slow.init_transactions(PATIENCE)
    slow.begin_transaction()
    topic.write([0], producer=slow)
    topic.write([1, 2, 3])
    create(cluster, f"CREATE STREAM held (n INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
    cluster.await_rows(HEALTH, [("behind", 4, 0)])
    slow.abort_transaction(PATIENCE)
    cluster.await_rows(HEALTH, [("live", 0, 3)])
