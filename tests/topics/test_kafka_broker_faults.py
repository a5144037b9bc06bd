"""A broker brings deleted messages back, or hangs up on the nodes. See journal/bug-deleted-records.md and journal/bug-silent-broker.md."""

import socket

import pytest

from support.broker_faults import (
    brokers,  # noqa: F401
    going_on_afterwards,
    input_leader,
)
from support.change_events import create
from support.deleted_records import start_offsets
from support.faults.partial import SECONDS_TO_GO_ON
from support.harness import PATIENCE, Cluster
from support.own_topics import OneCopy
from support.silent_brokers import Mutes


class HangUps(Mutes):
    """Ends each connection to the broker at one port, as a proxy does that cannot reach it."""

    def carry(self, source, target, change):
        def unless_muted(message):
            if self.muted == target.getpeername()[1]:
                source.shutdown(socket.SHUT_RDWR)
            return change(message)

        super().carry(source, target, unless_muted)


def test_a_deleted_change_that_comes_back_does_not_replace_a_later_one(tmp_path, brokers):
    topic = OneCopy(brokers)
    topic.write(['{"k": 1, "v": 0}'])
    topic.while_down(lambda: None)
    topic.write(['{"k": 1, "v": 1}'])
    topic.delete_before(1)
    with Cluster(tmp_path, workers=1) as cluster:
        create(cluster, f"CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{brokers.bootstrap}')")
        cluster.await_rows("SELECT * FROM t", [(1, 1)])
        cluster.stop()
        # As if the broker had crashed before it saved the deletion.
        topic.while_down(start_offsets(brokers, 1).unlink)
        topic.write(['{"k": 2, "v": 2}'])
        cluster.start()
        cluster.await_rows("SELECT v FROM t WHERE k = 2", [(2,)])
        assert cluster.sql("SELECT v FROM t WHERE k = 1") == [(1,)]


def compact_away(topic, offsets):
    """Removes the batches that start at these offsets. The broker must be down."""
    rest, kept = topic.segment().read_bytes(), b""
    while rest:
        length = 12 + int.from_bytes(rest[8:12], "big")
        if int.from_bytes(rest[:8], "big") not in offsets:
            kept += rest[:length]
        rest = rest[length:]
    topic.segment().write_bytes(kept)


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


@pytest.mark.parametrize("seconds", [pytest.param(SECONDS_TO_GO_ON, marks=pytest.mark.alone, id="soon"), pytest.param(PATIENCE, id="beside other tests")])
def test_the_cluster_goes_on_beside_a_broker_that_hangs_up(tmp_path, brokers, seconds):
    relays = HangUps(brokers)
    with going_on_afterwards(tmp_path, relays, seconds):
        relays.muted = list(relays.ports)[input_leader(brokers, tmp_path) - 1]
