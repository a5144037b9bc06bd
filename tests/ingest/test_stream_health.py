"""What SQL and the metrics say about each stream's input, on whichever gateway is asked."""

import re
import signal
import socket
from contextlib import contextmanager

import pytest
from psycopg import errors

from support.harness import Cluster, Kafka, eventually, ndjson
from support.topics import COUNTS, REJECTED, Topic, once_each

SOURCE = "SELECT source_state, source_lag, source_error FROM skewproof.streams WHERE stream = 's'"
STATE = "SELECT source_state FROM skewproof.streams WHERE stream = 's'"


def metrics(cluster, gateway):
    """The series of stream `s`, each summed over its other labels."""
    found = {}
    text = cluster.request("GET", "/metrics", gateway=gateway)[1].decode()
    for name, value in re.findall(r'^skewproof_stream_(\w+){.*stream="s"} (.*)', text, re.M):
        found[name] = found.get(name, 0) + float(value)
    return found


def await_everywhere(cluster, query, rows, **series):
    for gateway in range(len(cluster.sql_urls)):
        cluster.await_rows(query, rows, gateway)
        eventually(lambda: metrics(cluster, gateway).items() >= series.items())


def test_a_producer_that_starts_again_at_zero_is_counted_and_named(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, "--routers", 2, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (n INT)")
        health = "SELECT records, duplicates, rejects, rejected_requests, source_state FROM skewproof.streams"
        pace = "SELECT records_per_second > 0, last_record_age_seconds > 5 FROM skewproof.streams"
        assert cluster.sql(health) == [(0, 0, 0, 0, None)] and cluster.sql(pace) == [(False, None)]
        for producer in range(8):
            cluster.produce("s", f"host{producer}", 0, ndjson([{"n": 1}] * 100), gateway=producer % 2)
        cluster.produce("s", "host7", 0, ndjson([{"n": 2}] * 60))
        cluster.await_rows(pace, [(True, False)])
        for gateway in (0, 1):
            assert cluster.post("s", "bad", 0, b'{"n": "one"}', gateway=gateway)[0] == 400
        await_everywhere(cluster, health, [(800, 60, 0, 2, None)], records_total=800, duplicates_total=60, rejected_requests_total=2)
        assert cluster.sql("SELECT producer, duplicates FROM skewproof.producers WHERE duplicates > 0") == [("host7", 60)]

        cluster.await_rows(pace, [(False, True)])
        cluster.crash()
        cluster.start()
        # Reading the log again is not new input.
        assert cluster.sql(pace) == [(False, True)]
        await_everywhere(cluster, health, [(800, 60, 0, 0, None)], records_per_second=0)


def test_a_topic_is_checked_when_its_stream_is_created(tmp_path, kafka):
    def create(topic, brokers=None):
        named = f", kafka_brokers = '{brokers}'" if brokers else ""
        cluster.sql(f"CREATE STREAM s (n INT) WITH (kafka_topic = '{topic}'{named})")

    with Cluster(tmp_path / "own", workers=1, kafka=kafka) as cluster, Cluster(tmp_path / "other", workers=1, kafka=kafka) as other:
        with pytest.raises(errors.UndefinedObject, match='"absent" does not exist'):
            create("absent")
        with socket.create_server(("127.0.0.1", 0)) as silent, pytest.raises(errors.SystemError, match="cannot be reached"):
            create("any", f"127.0.0.1:{silent.getsockname()[1]}")
        commands = [it.node("gateway-0")["command"] for it in (cluster, other)]
        prefixes = [command[command.index("--kafka-prefix") + 1] for command in commands]
        for topic in [*(f"{prefix}-{part}" for prefix in prefixes for part in ("input", "control")), "__consumer_offsets"]:
            for brokers in (None, kafka.bootstrap.replace("127.0.0.1", "localhost")):
                with pytest.raises(errors.InsufficientPrivilege, match="internal"):
                    create(topic, brokers)
        assert cluster.sql("SELECT * FROM skewproof.streams") == []


def test_a_message_that_matches_no_column_is_a_bad_record(tmp_path, kafka):
    topic = Topic(kafka, partitions=1)
    topic.write([1, '{"m": 2}', "{}", '{"n": null}'])
    with Cluster(tmp_path, workers=2, kafka=kafka) as cluster:
        cluster.sql(f"CREATE STREAM s (n INT) WITH (kafka_topic = '{topic.name}'); CREATE MATERIALIZED VIEW v AS SELECT n FROM s")
        error = "expected a field that is a column of s, found none"
        cluster.await_rows(REJECTED, [(0, 1, error, '{"m": 2}'), (0, 2, error, "{}")])
        cluster.await_rows("SELECT * FROM v ORDER BY n", [(1,), (None,)])
        await_everywhere(cluster, "SELECT records, rejects FROM skewproof.streams WHERE stream = 's'", [(2, 2)], rejects_total=2)


def test_no_client_can_use_up_the_offsets_of_a_topic(tmp_path, kafka):
    topic = Topic(kafka, partitions=1)
    topic.write(range(5))
    with Cluster(tmp_path, workers=2) as cluster:
        topic.read_into(cluster)
        cluster.await_rows(COUNTS, once_each(range(5)))
        [(name,)] = cluster.sql("SELECT producer FROM skewproof.producers WHERE stream = 's'")
        cluster.produce("s", name, 5, ndjson({"n": n} for n in range(10, 100)))
        cluster.kill("gateway-0")
        topic.write(range(5, 10))
        cluster.await_rows(COUNTS, once_each(range(100)))


@contextmanager
def paused(cluster, node):
    cluster.kill(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.kill(node, signal.SIGCONT)


def test_every_gateway_tells_of_a_topic_that_is_behind_absent_or_unreachable(tmp_path):
    with Kafka(tmp_path / "kafka") as kafka, Cluster(tmp_path / "up", "--gateways", 2, workers=2) as cluster:
        # One gateway copies the only partition, so the other knows of it only by hearsay.
        topic = Topic(kafka, partitions=1)
        topic.read_into(cluster)
        topic.write(range(10))
        await_everywhere(cluster, SOURCE, [("live", 0, None)], source_up=1, source_lag_records=0, records_total=10)

        with paused(cluster, "log-0"):
            topic.write(range(10, 50))
            for gateway in (0, 1):
                eventually(lambda: metrics(cluster, gateway).items() >= {"source_behind": 1, "source_lag_records": 40}.items())
        await_everywhere(cluster, SOURCE, [("live", 0, None)], source_behind=0, records_total=50)

        topic.admin.delete_topics([topic.name])[topic.name].result()
        await_everywhere(cluster, SOURCE, [("failing", None, "the topic does not exist")], source_up=0)
        topic.create()
        await_everywhere(cluster, STATE, [("live",)], source_up=1)
        kafka.script("kill")
        await_everywhere(cluster, f"{STATE} AND source_error LIKE '%cannot be reached%'", [("failing",)], source_up=0)
