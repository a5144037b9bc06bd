"""Tables whose version column comes from Debezium. No such column is in the order of the source's commits."""

import json

import psycopg
import pytest
from confluent_kafka.admin import NewPartitions

from support.change_events import columns, create, event, new_table
from support.harness import Cluster, eventually
from support.topics import Topic


def flattened(column):
    return lambda op, key, value, lsn: json.dumps({"id": key, "v": value, column: lsn, "__deleted": str(op == "d").lower()})


# Each has the events of one key, as (op, v, LSN). The last says what the source holds.
HISTORIES = {
    "an update that was open across the snapshot": [("r", 9, 1000), ("u", 1, 900)],
    "a deletion that was open across the snapshot": [("r", 9, 1000), ("d", 0, 900)],
    "an update at the snapshot's own LSN": [("r", 9, 1000), ("u", 1, 1000)],
    "a second snapshot, and an update that was open across it": [("r", 9, 1000), ("u", 8, 1100), ("r", 7, 2000), ("u", 1, 1900)],
    "a snapshot of a source that was restored": [("c", 9, 5000), ("r", 1, 100)],
    "an incremental snapshot": [("c", 9, 1000), ("r", 1, None)],
    "an insertion that waited for its key": [("c", 9, 900), ("d", 0, 1100), ("c", 1, 1000)],
    "a deletion and an insertion at one LSN": [("c", 9, 900), ("d", 0, 1000), ("c", 1, 1000)],
    "repeats": [("c", 9, 900), ("d", 0, 950), ("c", 1, 990)] * 2,
}


@pytest.mark.parametrize("version, is_flat", [("__source_lsn", False), ("__source_lsn", True), ("__lsn", True)])
def test_the_last_event_of_a_key_wins_whatever_its_lsn(cluster, kafka, version, is_flat):
    topic, write = Topic(kafka, partitions=1), flattened(version) if is_flat else event
    table = new_table(cluster, columns(kafka, topic, version))
    events = [(op, key, value, lsn) for key, history in enumerate(HISTORIES.values()) for op, value, lsn in history]
    topic.write([write(*it) for it in [*events, ("c", -1, 0, 7000)]])
    cluster.await_rows(f"SELECT {version} FROM {table} WHERE id = -1", [(7000,)])
    rows = dict(cluster.sql(f"SELECT id, v FROM {table}"))
    assert {name: rows.get(key, 0) for key, name in enumerate(HISTORIES)} == {name: it[-1][1] for name, it in HISTORIES.items()}
    assert cluster.sql(f"SELECT * FROM {table}_rejected") == []


@pytest.mark.parametrize("version, rows, rejected", [("__source_lsn", [2, 4], []), ("v", [2, 3, 4], [6])])
def test_a_tombstone_whose_deletion_was_compacted_away_deletes_or_is_rejected(cluster, kafka, version, rows, rejected):
    topic = Topic(kafka, partitions=1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', format = 'debezium'"
    table = new_table(cluster, f"(id INT PRIMARY KEY, v INT, __source_lsn BIGINT) WITH ({source}, version_column = '{version}')")
    for op, key in [("r", 1), ("r", 2), ("r", 3), ("d", 1), (None, 1), ("u", 2), (None, 3), ("c", 4)]:
        topic.write([op and event(op, key, 5, 1000)], key=lambda _: json.dumps({"id": key}))
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(4,)])
    assert cluster.sql(f"SELECT id FROM {table} ORDER BY id") == [(key,) for key in rows]
    assert cluster.sql(f"SELECT kafka_offset FROM {table}_rejected") == [(offset,) for offset in rejected]


def test_versions_keep_rising_across_a_crash_and_a_new_topic(tmp_path, kafka):
    topic = Topic(kafka, partitions=1)
    with Cluster(tmp_path, "--gateways", 2) as cluster:
        create(cluster, f"CREATE TABLE t {columns(kafka, topic)}")
        topic.write([event("r", 1, 9, 1000), event("r", 2, 9, 1000), event("d", 2, 0, 5000)])
        cluster.await_rows("SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = 't'", [(3,)])
        cluster.crash()
        cluster.start()
        topic.write([event("u", 1, 8, 900), event("c", 2, 8, 901)])
        cluster.await_rows("SELECT id, v FROM t ORDER BY id", [(1, 8), (2, 8)])
        topic.admin.delete_topics([topic.name])[topic.name].result()
        topic.create()
        topic.write([event("r", 1, 7, 10), event("r", 2, 7, 10)])
        cluster.await_rows("SELECT id, v FROM t ORDER BY id", [(1, 7), (2, 7)])
        assert cluster.sql("SELECT * FROM t_rejected") == []


def test_a_change_that_loses_to_a_row_from_elsewhere_is_rejected(tmp_path, kafka):
    """An earlier build left rows like these, whose versions no note of the copier's covers."""
    topic = Topic(kafka, partitions=1)
    with Cluster(tmp_path) as cluster:
        create(cluster, f"CREATE TABLE t {columns(kafka, topic)}")
        cluster.sql("INSERT INTO t VALUES (1, 9, 1000), (2, 9, 1000), (3, 9, 1000), (4, 9, 1000)")
        cluster.crash()
        cluster.start()
        topic.write([event("u", 1, 1, 900), event("d", 2, 0, 901), event("u", 3, 1, 1000), event("u", 4, 1, 1100)])
        cluster.await_rows("SELECT id, v FROM t ORDER BY id", [(1, 9), (2, 9), (3, 9), (4, 1)])
        cluster.await_rows("SELECT kafka_offset FROM t_rejected WHERE error LIKE '%LSN%' ORDER BY 1", [(0,), (1,), (2,)])


@pytest.mark.parametrize(
    "version, kind",
    [("__source_ts_ms", "BIGINT"), ("__source_txid", "BIGINT"), ("__source_pos", "BIGINT"), ("__ts_ms", "BIGINT"), ("__source_lsn", "TEXT")],
)
def test_debeziums_other_fields_are_refused_as_a_version(cluster, kafka, version, kind):
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=f"{version}.* order of the source's commits"):
        new_table(cluster, columns(kafka, Topic(kafka, partitions=1), version, kind))
    new_table(cluster, f"(id INT PRIMARY KEY, {version} {kind}) WITH (version_column = '{version}')")


@pytest.mark.parametrize("version", [", version_column = '__source_lsn'", ""], ids=["by LSN", "unversioned"])
def test_the_tombstone_after_a_deletion_deletes_no_other_row(tmp_path, kafka, version):
    """The topic is keyed by another column than the table, and the copier starts again just before the tombstone."""
    topic = Topic(kafka, partitions=1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', format = 'debezium'"
    with Cluster(tmp_path, workers=1) as cluster:
        create(cluster, f"CREATE TABLE t (id INT PRIMARY KEY, v INT, __source_lsn BIGINT) WITH ({source}{version}, message_key = 'other', replica_identity = 'full')")
        topic.write([event("c", 1, 2, 10), event("c", 2, 5, 11), event("d", 1, 2, 12)], key=lambda _: "2")
        cluster.await_rows("SELECT id FROM t", [(2,)])
        cluster.crash()
        cluster.start()
        topic.write([None, event("c", 3, 2, 13)], key=lambda _: "2")
        cluster.await_rows("SELECT max(id) FROM t", [(3,)])
        assert cluster.sql("SELECT id FROM t ORDER BY id") == [(2,), (3,)]
        assert cluster.sql("SELECT * FROM t_rejected") == []


def test_an_insertion_follows_a_deletion_from_before_an_upgrade(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    table = new_table(cluster, columns(kafka, topic))
    # Like an earlier build's, this deletion is in no note of the copier's.
    cluster.sql(f"INSERT INTO {table} VALUES (1, 9, 1000)")
    cluster.sql(f"DELETE FROM {table}")
    topic.write([event("c", 1, 1, 900), event("c", 2, 1, 1100)])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
    assert cluster.sql(f"SELECT 1 FROM {table} WHERE id = 1") or cluster.sql(f"SELECT 1 FROM {table}_rejected")


def test_a_key_that_moves_to_another_partition_loses_no_change_unnoticed(cluster, kafka):
    """A snapshot's versions count up from its LSN, beyond the LSNs of the next changes."""
    topic = Topic(kafka, partitions=2)
    table = new_table(cluster, columns(kafka, topic))
    topic.write([*(event("r", key, 0, 1000) for key in range(500)), event("d", 1, 0, 1100), event("d", 2, 0, 1101)])
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(498,)])
    topic.admin.create_partitions([NewPartitions(topic.name, 3)])[topic.name].result()
    eventually(lambda: len(topic.producer.list_topics(topic.name).topics[topic.name].partitions) == 3)
    for partition in (1, 2):
        topic.write([event("c", partition, 1, 1200 + partition), event("c", -partition, 1, 1300 + partition)], partition)
    cluster.await_rows(f"SELECT count(*) FROM {table} WHERE id < 0", [(2,)])
    arrived = f"SELECT id FROM {table} WHERE id IN (1, 2)", f"SELECT kafka_partition FROM {table}_rejected WHERE kafka_offset = 0"
    eventually(lambda: sorted(row for query in arrived for row in cluster.sql(query)) == [(1,), (2,)])
