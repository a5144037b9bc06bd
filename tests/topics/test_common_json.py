"""Streams read JSON as common producers write it."""

import uuid

import pytest

from support.change_events import create
from support.followed_topics import Changes
from support.harness import Cluster

TIME = {"field": "v", "type": "int64", "name": "org.apache.kafka.connect.data.Timestamp"}
WRAPPED = {"schema": {"type": "struct", "fields": [TIME]}, "payload": {"v": 1500}}
PAYLOAD = {"schema": {"type": "struct", "fields": [{"field": "payload", "type": "string"}]}, "payload": {"payload": "a"}}
# The column, more options, the value, and the column's values as text. None stands for a reject.
CASES = {
    "a registry's prefix": ("v INT", "", b'\0\0\0\0\n{"v": 1}', ["1"]),
    "an envelope": ("v TIMESTAMP", "", WRAPPED, ["1970-01-01 00:00:01.5"]),
    "an envelope that is wanted": ("payload JSONB", "", WRAPPED, ['{"v": 1500}']),
    "a payload in an envelope": ("payload TEXT, v INT", "", PAYLOAD, ["a"]),
    "a payload that may be either": ("payload JSONB", "", PAYLOAD, None),
    "the inner payload": ("payload JSONB", ", envelope = 'connect'", PAYLOAD, ['"a"']),
    "the outer payload": ("payload JSONB", ", envelope = 'none'", PAYLOAD, ['{"payload": "a"}']),
    "a quoted integer": ("v BIGINT", "", {"v": "9007199254740993"}, ["9007199254740993"]),
    "a quoted fraction": ("v BIGINT", "", {"v": "1.5"}, None),
    "a time with a unit": ("v TIMESTAMP", ", epoch = 's'", {"v": 1790000000.5}, ["2026-09-21 14:13:20.5"]),
    "a time without one": ("v TIMESTAMP", "", {"v": 1790000000}, None),
    "one object on several lines": ("v INT", "", b'{\n"v": 1\n}\n', ["1"]),
    "several objects": ("v INT", "", b'{"v": 1}\n{"v": 2}\n', ["1", "2"]),
    "several with a bad one": ("v INT", "", b'{"v": 1}\n{"v": "x"}', None),
    "several with a torn one": ("v INT", "", b'{"v": 1}\n{"v"', None),
}


def read_into(cluster, kafka, topic, column, options=""):
    name = f"s_{uuid.uuid4().hex}"
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    create(cluster, f"CREATE STREAM {name} ({column}) WITH ({source}{options})")
    cluster.sql(f"CREATE MATERIALIZED VIEW {name}_rows AS SELECT {column.split()[0]}::text AS v FROM {name}")
    return name


@pytest.mark.parametrize("case", CASES)
def test_a_message_gives_its_records_or_one_reject(cluster, kafka, case):
    (column, options, value, rows), topic = CASES[case], Changes(kafka)
    topic.send([(None, value)])
    stream = read_into(cluster, kafka, topic, column, options)
    topic.await_copied(cluster, stream)
    assert cluster.sql(f"SELECT v FROM {stream}_rows ORDER BY v") == [(row,) for row in rows or []]
    cluster.await_rows(f"SELECT count(*) FROM {stream}_rejected", [(int(rows is None),)])


def test_the_records_of_larger_messages_count_once_across_crashes(tmp_path, kafka):
    topic, count = Changes(kafka, partitions=2), 0
    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 300, workers=1) as cluster:
        stream = read_into(cluster, kafka, topic, "v INT")
        for turn in range(3):
            values = []
            for size in [1, 2, 7] * 1000:
                values.append(b"\n".join(b'{"v": %d}' % number for number in range(count, count + size)))
                count += size
            topic.send([(None, value) for value in values], partition=turn % 2)
            cluster.crash()
            cluster.start()
        topic.await_copied(cluster, stream)
        assert cluster.sql(f"SELECT count(*), count(DISTINCT v) FROM {stream}_rows") == [(count, count)]
