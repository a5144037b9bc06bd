"""Brokers without the guard are used only if the operator vouches for them, and then need few settings."""

import os
import subprocess

import pytest
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic

from support.harness import PATIENCE, Cluster, Kafka, ndjson, patiently

SETTINGS = {"retention.ms": "-1", "max.message.bytes": str(1 << 20)}


@pytest.fixture(scope="module")
def plain_kafka(tmp_path_factory):
    with Kafka(tmp_path_factory.mktemp("kafka"), "--unguarded") as brokers:
        yield brokers


def refusal(command):
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode != 0
    return ended.stdout + ended.stderr


def test_brokers_without_the_guard_are_refused_with_the_remedy(tmp_path, plain_kafka):
    assert "--kafka-durable" in refusal(Cluster(tmp_path, "--kafka", plain_kafka.bootstrap, workers=1).command())


def test_large_records_and_definitions_pass_through_messages_of_one_mebibyte(tmp_path, plain_kafka):
    admin = AdminClient({"bootstrap.servers": plain_kafka.bootstrap})
    for name in "small-input", "small-control":
        admin.create_topics([NewTopic(name, 1, 3, config=SETTINGS)])[name].result(PATIENCE)
    texts = [os.urandom(100_000).hex() for _ in range(30)]
    with Cluster(tmp_path, "--kafka-prefix", "small", workers=1, kafka=plain_kafka) as cluster:
        cluster.sql("CREATE STREAM s (t TEXT); CREATE MATERIALIZED VIEW v AS SELECT t, count(*) FROM s GROUP BY t")
        cluster.produce("s", "p", 0, ndjson({"t": text} for text in texts))
        cluster.await_rows("SELECT count(*) FROM v", [(len(texts),)])
        patiently(lambda: cluster.sql("INSERT INTO s SELECT t FROM v"))
        cluster.sql(f"CREATE MATERIALIZED VIEW found AS SELECT count(*) FROM s WHERE t = '{texts[0]}'")
        cluster.sql(f"CREATE VIEW long AS SELECT length('{'x' * ((1 << 20) - 100)}')")
        admin.create_partitions([NewPartitions("small-input", 2)])["small-input"].result(PATIENCE)
        cluster.crash()
        assert "leave out --input-partitions 2" in refusal([*cluster.command(), "--input-partitions", "2"])
        cluster.flags += ["--input-partitions", 1]
        cluster.start()
        cluster.await_rows("SELECT * FROM v ORDER BY t", [(text, 2) for text in sorted(texts)])
        cluster.await_rows("SELECT * FROM found, long", [(2, (1 << 20) - 100)])
