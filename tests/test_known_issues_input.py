"""Input that is misread. See journal/bug-rare-input.md, bug-misread-values.md and bug-lsn-order.md."""

import test_misread_input as misread
from stalls import known_issue
from test_captured_versions import columns, event
from test_kafka_topics import Topic


@known_issue("without a schema, digits in base 64 are taken for a decimal number")
def test_a_decimal_in_base_64_is_not_read_as_its_characters(cluster, kafka, monkeypatch):
    monkeypatch.setitem(misread.CAPTURED, "digits", ("NUMERIC", "", [misread.put("1234")], [("-26588.24",)]))
    misread.test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, "digits")


@known_issue("Debezium sends null for a large array of doubles that an update leaves unchanged")
def test_an_unchanged_array_is_not_set_to_null(cluster, kafka, monkeypatch):
    monkeypatch.setitem(misread.CAPTURED, "doubles", ("JSONB", "", [misread.put([0.5]), misread.put(None, "u")], [("[0.5]",)]))
    misread.test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, "doubles")


@known_issue("a read does not show the version of a deletion that an earlier build has left")
def test_an_insertion_follows_a_deletion_from_before_an_upgrade(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    table = misread.new_table(cluster, columns(kafka, topic))
    # Like an earlier build's, this deletion is in no note of the copier's.
    cluster.sql(f"INSERT INTO {table} VALUES (1, 9, 1000)")
    cluster.sql(f"DELETE FROM {table}")
    topic.write([event("c", 1, 1, 900), event("c", 2, 1, 1100)])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
    assert cluster.sql(f"SELECT 1 FROM {table} WHERE id = 1") or cluster.sql(f"SELECT 1 FROM {table}_rejected")
