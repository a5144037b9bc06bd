"""Messages that are far larger once decoded. See journal/bug-swollen-messages.md."""

import json

import pytest
from confluent_kafka import Producer

from support.harness import Cluster, eventually
from support.topics import COUNTS, Topic


def exponents(count):
    return "[" + ",".join(["1e1999"] * count) + "]"


# The columns, a message's fields, how many such messages there are, and how many are rejected.
BACKLOGS = {
    "padding": ("c CHAR(8000)", '"c": "x"', 4000, 0),
    "exponents": ("j JSONB", f'"j": {exponents(400)}', 40, 0),
    "escapes": ("a NUMERIC, b NUMERIC", '"a": "1\\u00651999", "b": "1\\u00651999"', 7000, 0),
    "one": (", ".join(f"j{at} JSONB" for at in range(30)), ", ".join(f'"j{at}": {exponents(450)}' for at in range(30)), 1, 1),
}


@pytest.mark.parametrize("name", BACKLOGS)
def test_a_backlog_that_swells_holds_nothing_back(cluster, kafka, name):
    columns, fields, count, rejected = BACKLOGS[name]
    topic = Topic(kafka, 1)
    topic.write([f'{{"n": 1, {fields}}}'] * count + [json.dumps({"n": 1})])
    brokers = "" if "--kafka" in cluster.flags else f", kafka_brokers = '{kafka.bootstrap}'"
    cluster.sql(f"CREATE STREAM {name}_in (n INT, {columns}) WITH (kafka_topic = '{topic.name}'{brokers})")
    cluster.sql(f"CREATE MATERIALIZED VIEW {name}_count AS SELECT COUNT(*) FROM {name}_in")
    eventually(lambda: cluster.sql(f"SELECT * FROM {name}_count") == [(count + 1 - rejected,)])
    assert cluster.sql(f"SELECT COUNT(*) FROM {name}_in_rejected") == [(rejected,)]


def test_a_message_that_expands_to_over_100_mb_stops_no_other(tmp_path, kafka):
    topic = Topic(kafka, 1)
    squeezing = Producer({**topic.connection, "compression.type": "zstd", "message.max.bytes": 200 << 20})
    topic.write([" " * (110 << 20)], producer=squeezing)
    topic.write([1])
    with Cluster(tmp_path, workers=1) as cluster:
        topic.read_into(cluster)
        state = lambda: cluster.sql("SELECT source_state FROM skewproof.streams WHERE stream = 's'")
        eventually(lambda: state() == [("failing",)] or cluster.sql(COUNTS) == [(1, 1, 1)])
        assert cluster.sql(COUNTS) == [(1, 1, 1)]
        cluster.await_rows("SELECT kafka_offset FROM s_rejected", [(0,)])
        cluster.stop()
        topic.write([2])
        cluster.start()
        cluster.await_rows(COUNTS, [(2, 2, 3)])
