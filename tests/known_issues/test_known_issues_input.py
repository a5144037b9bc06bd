"""Topics that do not say what their source holds. See journal/bug-unclear-events.md, bug-other-key.md and bug-moved-topic-keys.md."""

import json

import pytest

from support import change_events
from support.change_events import columns, event
from support.stalls import known_issue
from support.topics import Topic

# As in change_events.CAPTURED. Debezium writes the very same events for another source.
UNCLEAR = {
    "truncated between two insertions": ("INT", "", [change_events.put(1), {"op": "c", "after": {"id": 2, "v": 2}}], [("2",)]),
    "milliseconds after the year 9999": ("TIMESTAMP", "", [change_events.put(1714557600123000)], [("56302-03-03 16:02:03",)]),
    "not a number": ("NUMERIC", "", [change_events.put(None)], [("NaN",)]),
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


@known_issue("nothing in the topic tells these events from sound ones")
@pytest.mark.parametrize("case", UNCLEAR)
def test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, case):
    change_events.check_captured(cluster, kafka, *UNCLEAR[case], form="upsert" if "flattened" in case else "debezium")


@known_issue("an array of doubles that is set to null looks like a large one that has not changed")
def test_an_array_of_doubles_can_be_set_to_null(cluster, kafka):
    assert not change_events.check_captured(cluster, kafka, "JSONB", "", [change_events.put([0.5]), change_events.put(None, "u")], [(None,)])


@known_issue("without a schema, a copier that has met no array in a column trusts its nulls")
def test_an_unchanged_array_from_before_the_copier_started_is_kept(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    table = change_events.new_table(cluster, f"(id INT PRIMARY KEY, v JSONB) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
    cluster.sql(f"INSERT INTO {table} VALUES (1, '[0.5]')")
    topic.write([json.dumps(change_events.put(None, "u")), json.dumps({"id": 2})])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
    assert cluster.sql(f"SELECT count(v) FROM {table}") == [(1,)]


@known_issue("nothing has shown yet that the topic's keys are not JSON")
def test_a_first_key_keeps_its_quotes(cluster, kafka):
    keys, rejected = change_events.follow_bare_keys(cluster, kafka, [('"a"', "{}")])
    assert rejected or keys == [('"a"',)]


@known_issue("unless the source sends whole rows, an update does not say what the table's key was")
def test_an_update_of_another_key_than_the_sources_leaves_no_old_row(cluster, kafka):
    ids, is_rejected = change_events.follow_another_key(cluster, kafka, "id", [change_events.change("u", None, (2, 8))])
    assert is_rejected or ids == [0, 8]


@known_issue("a topic has no order between its partitions")
def test_an_older_change_that_is_copied_late_does_not_undo_one_in_another_partition(cluster, kafka):
    topic = Topic(kafka, partitions=2)
    table = change_events.new_table(cluster, columns(kafka, topic))
    # The key moved to partition 1 after the snapshot, and partition 0 is the slower to be copied.
    topic.write([event("u", 499, 1, 1100)], partition=1)
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(1,)])
    topic.write([event("r", key, 0, 1000) for key in range(500)])
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(500,)])
    assert cluster.sql(f"SELECT v FROM {table} WHERE id = 499") == [(1,)] or cluster.sql(f"SELECT 1 FROM {table}_rejected")


@known_issue("a copier compares only its first events with versions that it does not know of")
def test_a_key_that_moves_long_after_the_copier_started_loses_no_change(cluster, kafka):
    topic = Topic(kafka, partitions=2)
    table = change_events.new_table(cluster, columns(kafka, topic))
    topic.write([event("r", -1, value, 1000) for value in range(8200)], partition=1)
    topic.write([event("r", key, 0, 20_000) for key in range(500)])
    cluster.await_rows(f"SELECT count(*), max(v) FROM {table}", [(501, 8199)])
    topic.write([event("u", 499, 1, 20_100), event("c", -2, 0, 20_101)], partition=1)
    cluster.await_rows(f"SELECT min(id) FROM {table}", [(-2,)])
    assert cluster.sql(f"SELECT v FROM {table} WHERE id = 499") == [(1,)] or cluster.sql(f"SELECT 1 FROM {table}_rejected")


@known_issue("a key that Debezium makes up from a default looks like a true one")
def test_a_deletion_with_a_default_for_its_key_deletes_no_other_row(cluster, kafka):
    ids, is_rejected = change_events.follow_another_key(cluster, kafka, "id", [change_events.change("c", None, (3, 5)), change_events.change("d", (2, 5))])
    assert is_rejected or ids == [0, 5]
