"""Messages that could mean two things are rejected, unless the definition settles them. See journal/declared-spellings.md."""

import json

import pytest

from support import change_events
from support.followed_topics import Changes
from support.topics import Topic

# As in change_events.CAPTURED. Debezium writes the very same events for another source.
UNCLEAR = {
    "milliseconds after the year 9999": ("TIMESTAMP", "", [change_events.put(1714557600123000)], [("56302-03-03 16:02:03",)]),
    "the first decimal as a string": ("DECIMAL(10, 0)", "", [change_events.put("1234")], [("1234",)]),
    "the first decimal in base 64": ("NUMERIC", "", [change_events.put("1234")], [("-26588.24",)]),
    "an unchanged array of small integers": ("JSONB", "", change_events.cleared([1]), [("[1]",)]),
    "an unchanged array of characters": ("JSONB", "", change_events.cleared(["a"], {"type": "string"}), [('["a"]',)]),
    "an unchanged array in a flattened update": ("JSONB", "", [{"id": 1, "v": [0.5]}, {"id": 1, "v": None}], [("[0.5]",)]),
    "a document in a flattened event without a mark": ("JSONB", "", [{"id": 1, "v": '{"a": 1}'}], [('{"a": 1}',)]),
    "an unchanged array whose key is updated": (
        "JSONB",
        "",
        [{"op": "c", "after": {"id": 2, "v": [0.5]}}, {"op": "d", "before": {"id": 2}}, change_events.put(None)],
        [("[0.5]",)],
    ),
}


@pytest.mark.parametrize("case", UNCLEAR)
def test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, case):
    change_events.check_captured(cluster, kafka, *UNCLEAR[case], form="upsert" if "flattened" in case else "debezium")


@pytest.mark.parametrize("option", [", nulls = 'exact'", ", replica_identity = 'full'"])
def test_an_array_of_doubles_can_be_set_to_null(cluster, kafka, option):
    assert not change_events.check_captured(cluster, kafka, "JSONB", option, change_events.cleared([0.5]), [(None,)])


def test_an_unchanged_array_from_before_the_copier_started_is_kept(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    table = change_events.new_table(
        cluster, f"(id INT PRIMARY KEY, v JSONB) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')"
    )
    cluster.sql(f"INSERT INTO {table} VALUES (1, '[0.5]')")
    topic.write([json.dumps(change_events.put(None, "u")), json.dumps({"id": 2})])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
    assert cluster.sql(f"SELECT count(v) FROM {table}") == [(1,)]


def test_a_first_key_keeps_its_quotes(cluster, kafka):
    keys, rejected = change_events.follow_bare_keys(cluster, kafka, [('"a"', "{}")])
    assert rejected or keys == [('"a"',)]


def test_an_update_of_another_key_than_the_sources_leaves_no_old_row(cluster, kafka):
    ids, is_rejected = change_events.follow_another_key(cluster, kafka, "id", [change_events.change("u", None, (2, 8))])
    assert is_rejected or ids == [0, 8]


def test_a_deletion_with_a_default_for_its_key_deletes_no_other_row(cluster, kafka):
    ids, is_rejected = change_events.follow_another_key(
        cluster, kafka, "id", [change_events.change("c", None, (3, 5)), change_events.change("d", (2, 5))]
    )
    assert is_rejected or ids == [0, 5]


ROW = {"id": 1, "v": 5}
FOREIGN_DELETIONS = [
    {"before": ROW, "after": None},
    {"after": None, "ts": 7},
    {"payload": {"op": "d", "before": ROW}},
    {"data": ROW, "metadata": {"operation": "delete"}},
    {"type": "delete", "ts": 7, "data": ROW},
    {"id": 9, "type": "DELETE", "data": [ROW]},
]


def test_another_tools_envelope_is_rejected(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(1, value) for value in [ROW, *FOREIGN_DELETIONS]])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT, ts INT")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == [(1, 5, None)]
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected", [(len(FOREIGN_DELETIONS),)])


@pytest.mark.parametrize(
    "kind, key, row_key",
    [("TEXT", b"item:a", "a"), ("TEXT", b"Struct{id=a}", "a"), ("TEXT", ["a"], "a"), ("INT", b"1234", 0x31323334)],
)
def test_a_row_that_its_tombstone_would_miss_is_rejected(cluster, kafka, kind, key, row_key):
    topic = Changes(kafka)
    topic.send([(key, {"id": row_key}), (key, None)])
    for options, rows, rejected in [("", [], 0), ("message_key = 'other'", [(row_key,)], 1)]:
        table = topic.table(cluster, f"id {kind} PRIMARY KEY", options)
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT * FROM {table}") == rows
        cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected WHERE error LIKE '%message_key%'", [(rejected,)])


@pytest.mark.parametrize("mark", [{}, {"__op": "u"}], ids=["unmarked", "marked"])
def test_a_flattened_update_of_another_key_than_the_sources_leaves_no_old_row(cluster, kafka, mark):
    topic = Changes(kafka)
    topic.send([({"n": 2}, {"n": 2, "id": 7, "__op": "c"}), *(({"n": 2}, {"n": 2, "id": id, "v": 1} | mark) for id in (7, 8))])
    table = topic.table(cluster, "n INT, id INT PRIMARY KEY, v INT")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == [(2, 7, 1)]
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected WHERE error LIKE '%primary key%'", [(2,)])


def test_an_update_of_a_key_is_known_by_its_header(cluster, kafka):
    topic = Changes(kafka)
    topic.send([({"id": 1}, change_events.put(None))], headers={"__debezium.oldkey": '{"id": 2}'})
    table = topic.table(cluster, "id INT PRIMARY KEY, v JSONB")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == []
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected WHERE error LIKE '%large array%'", [(1,)])
