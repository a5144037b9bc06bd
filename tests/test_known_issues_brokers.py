"""Faults of brokers that are not cured yet. See journal/bug-silent-broker.md and journal/bug-deleted-records.md."""

import pytest

from broker_disks import NODES
from harness import Cluster
from test_change_capture import create
from test_kafka_broker_faults import brokers, going_on_afterwards, input_leader  # noqa: F401
from test_kafka_changes import OneCopy
from test_kafka_deleted_records import start_offsets
from test_kafka_silent_broker import Mutes


def compact_away(topic, offsets):
    """Removes the batches that start at these offsets. The broker must be down."""
    rest, kept = topic.segment().read_bytes(), b""
    while rest:
        length = 12 + int.from_bytes(rest[8:12], "big")
        if int.from_bytes(rest[:8], "big") not in offsets:
            kept += rest[:length]
        rest = rest[length:]
    topic.segment().write_bytes(kept)


@pytest.mark.xfail(reason="no fingerprinted message is left to tell deleted messages from those of a restored partition", strict=False)
def test_a_deleted_change_that_comes_back_to_a_compacted_topic_does_not_replace_a_later_one(tmp_path, brokers):
    topic = OneCopy(brokers)
    topic.write(['{"k": 1, "v": 0}'])
    topic.while_down(lambda: None)
    for change in ['{"k": 2, "v": 1}', '{"k": 1, "v": 1}', '{"k": 3, "v": 1}']:
        topic.write([change])
    topic.delete_before(1)
    with Cluster(tmp_path, workers=1) as cluster:
        create(cluster, f"CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{brokers.bootstrap}')")
        cluster.await_rows("SELECT sum(v) FROM t", [(3,)])
        cluster.stop()
        topic.write(['{"k": 2, "v": 2}', '{"k": 3, "v": 2}'])
        topic.while_down(lambda: (start_offsets(brokers, 1).unlink(), compact_away(topic, {1, 3})))
        cluster.start()
        cluster.await_rows("SELECT v FROM t WHERE k = 3", [(2,)])
        assert cluster.sql("SELECT v FROM t WHERE k = 1") == [(1,)]


@pytest.mark.xfail(reason="a broker can only stand aside wholly, and the other is too few to take appends", strict=False)
def test_the_cluster_goes_on_beside_a_silent_broker_while_another_is_down(tmp_path, brokers):
    relays = Mutes(brokers)
    with going_on_afterwards(tmp_path, relays):
        silent = input_leader(brokers, tmp_path)
        brokers.script("kill", silent % len(NODES) + 1)
        relays.muted = list(relays.ports)[silent - 1]
