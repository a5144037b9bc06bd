"""A gateway divides a large backlog among several copiers."""

from support.harness import PATIENCE, Cluster
from support.topics import Topic


def test_each_message_of_a_large_backlog_counts_once(tmp_path, kafka):
    topic, numbers = Topic(kafka, 5), range(3_000_000)
    producer = topic.new_producer({"compression.type": "lz4", "linger.ms": 200, "queue.buffering.max.messages": 0})
    for number in numbers:
        producer.produce(topic.name, b'{"n":%d}' % number, None, number % 5)
    assert producer.flush(PATIENCE) == 0
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM s (n BIGINT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
        cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(n) FROM s")
        cluster.await_rows("SELECT source_state, source_lag FROM skewproof.streams WHERE stream = 's'", [("live", 0)])
        cluster.await_rows("SELECT * FROM total", [(len(numbers), sum(numbers))])
