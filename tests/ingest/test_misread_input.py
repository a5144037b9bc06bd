"""Input that was once changed or dropped without an error. Each test passes if its input is stored rightly, or refused."""

import contextlib
import json
import re

import psycopg
import pyarrow as pa
import pytest

from support.change_events import CAPTURED, change, check_captured, cleared, follow_another_key, follow_bare_keys, new_table, put
from support.harness import arrow
from support.topics import Topic

REFUSALS = (psycopg.NotSupportedError, psycopg.ProgrammingError, psycopg.DataError)


def test_a_char_literal_keeps_its_length(cluster):
    with contextlib.suppress(psycopg.NotSupportedError):
        assert cluster.sql("SELECT char 'abc'") == [("abc",)]


@pytest.mark.parametrize("rest", ["(a) PARTITION (b = 5) VALUES (1)", "WITH w AS (DELETE FROM {t} RETURNING a) VALUES (1)"])
def test_an_insert_refuses_a_clause_that_it_would_ignore(cluster, rest):
    table = new_table(cluster, "(a INT, b INT)")
    with pytest.raises(REFUSALS):
        cluster.sql(f"INSERT INTO {table} {rest.format(t=table)}")


@pytest.mark.parametrize("column, kind, value", [("d", pa.date32(), 10**8), ("ts", pa.timestamp("us"), 85 * 10**17)])
def test_an_arrow_time_beyond_the_calendar_is_refused(cluster, column, kind, value):
    table = new_table(cluster, "(d DATE, ts TIMESTAMP)")
    body = arrow(pa.table({column: pa.array([value], kind)}))
    status, answer = cluster.post(table, "p", 0, body, "application/vnd.apache.arrow.stream")
    assert status == 400, answer


BINARY_FILE = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\0\1\0\0\0\1a\xff\xff"


@pytest.mark.parametrize("form, data, rows", [("binary", BINARY_FILE * 2, [("a",), ("a",)]), ("text", b"a\\\r\n", [("a\r",)])], ids=["binary", "text"])
def test_copy_drops_none_of_its_data(cluster, form, data, rows):
    table = new_table(cluster, "(s TEXT)")
    with contextlib.suppress(*REFUSALS), cluster.connect() as connection:
        with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {form})") as copy:
            copy.write(data)
        assert cluster.sql(f"SELECT * FROM {table}") == rows


@pytest.mark.parametrize("case", CAPTURED)
def test_a_table_equals_its_source_or_rejects_the_event(cluster, kafka, case):
    check_captured(cluster, kafka, *CAPTURED[case])


# The type of v, the option that tells the events from another source's, the events, and the source's v as text.
SOUND = {
    "texts": ("JSONB", ", nulls = 'exact'", cleared(["a", None]), None),
    "integers": ("JSONB", ", nulls = 'exact'", cleared([1]), None),
    "texts with a schema": ("JSONB", ", nulls = 'exact'", cleared(["a"], {"type": "string"}), None),
    "integers with a schema": ("JSONB", ", nulls = 'exact'", cleared([1], {"type": "int32"}), None),
    "uuids with a schema": ("JSONB", ", nulls = 'exact'", cleared(["a"], {"type": "string", "name": "io.debezium.data.Uuid"}), None),
    "a document": ("JSONB", "", cleared('{"a": 1}'), None),
    "a year": ("NUMERIC", ", decimals = 'digits'", [put("1981")], "1981"),
    "a serial number": ("NUMERIC", ", decimals = 'digits'", [put("10000001")], "10000001"),
}


@pytest.mark.parametrize("case", SOUND)
def test_a_sound_event_is_not_rejected(cluster, kafka, case):
    kind, option, events, value = SOUND[case]
    assert not check_captured(cluster, kafka, kind, option, events, [(value,)])


def test_a_schema_shows_that_an_array_has_no_placeholder(cluster, kafka):
    check_captured(cluster, kafka, "JSONB", "", cleared([1], {"type": "int16"}), [("[1]",)])


def test_a_deletion_with_one_zero_in_its_key_is_applied(cluster, kafka):
    topic, rows = Topic(kafka, partitions=1), [{"n": n, "tenant": 0, "code": n} for n in (1, 2)]
    for op, part, row in [("c", "after", rows[0]), ("d", "before", rows[0]), ("c", "after", rows[1])]:
        topic.write([json.dumps({"op": op, part: row})], key=lambda _: json.dumps({"n": row["n"]}))
    table = new_table(cluster, f"(tenant INT, code INT, PRIMARY KEY (tenant, code)) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', replica_identity = 'full')")
    cluster.await_rows(f"SELECT max(code) FROM {table}", [(2,)])
    assert cluster.sql(f"SELECT code FROM {table}") == [(2,)]


def test_a_null_is_rejected_only_where_it_may_stand_for_an_unchanged_array(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    table = new_table(cluster, f"(id INT PRIMARY KEY, v JSONB, doc JSONB, n NUMERIC) WITH ({source}, decimals = 'digits')")

    def event(op, key, v, before=None, doc=None, n="1234"):
        return json.dumps({"op": op, "before": before, "after": {"id": key, "v": v, "doc": doc, "n": n}})

    olds = {1: [0.5], 2: None, 3: [], 4: [0.5], 5: [0.5], 6: [0.5]}
    topic.write([event("c", key, v, doc="{}", n="1.5") for key, v in olds.items()])
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(6,)])
    whole, deletion = {"id": 4, "v": [0.5]}, json.dumps({"op": "d", "before": {"id": 6}})
    updates = [event("u", key, None) for key in (1, 2, 3)]
    topic.write([*updates, event("u", 4, None, whole), event("r", 5, None), deletion, event("c", 6, None), event("u", 6, None), event("c", 7, None)])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(7,)])
    rows = cluster.sql(f"SELECT id, v::text, doc::text, n::text FROM {table} ORDER BY 1")
    assert rows == [(1, "[0.5]", "{}", "1.5"), *((key, None, None, "1234") for key in range(2, 8))]
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected WHERE error LIKE '%REPLICA IDENTITY FULL'", [(6,)])


# The source's key is n, and it starts with the rows (1, 0) and (2, 7). Each case has the table's key, the events of the
# second row, the values of id that the source ends with, and whether the last event cannot be applied.
OTHER_KEYS = {
    "an update of the key": ("id", [change("u", (2, 7), (2, 8))], [0, 8], True),
    "a deletion with a zero": ("id", [change("d", (2, 0))], [0], True),
    "a deletion with a default": ("id", [change("d", (2, 5))], [0], True),
    "a deletion from a wider key": ("id, n", [change("d", (2, 0))], [0], True),
    "a whole deletion": ("id", [change("u", None, (2, 7)), change("d", (2, 7))], [0], False),
    "a whole deletion from a wider key": ("id, n", [change("c", None, (3, 0)), change("d", (3, 0))], [0, 7], False),
    "a whole deletion with a zero": ("id", [change("u", (2, 7), (2, 7)), change("d", (1, 0))], [7], False),
}


@pytest.mark.parametrize("case", OTHER_KEYS)
def test_a_table_with_another_key_than_its_source_follows_it_or_rejects_the_event(cluster, kafka, case):
    key, events, ids, is_rejected = OTHER_KEYS[case]
    assert follow_another_key(cluster, kafka, key, events) == ([0, 7] if is_rejected else ids, is_rejected)


@pytest.mark.parametrize(
    "option, read",
    [("", {3: "1.25"}), (", decimals = 'digits'", {0: "1234.00", 2: "1234.00", 3: "1.25", 4: "1234.00"}), (", decimals = 'base64'", {0: "-26588.24", 1: "1.50", 2: "-26588.24", 4: "-26588.24"})],
)
def test_flattened_events_without_schemas_are_read_as_debeziums(cluster, kafka, option, read):
    topic = Topic(kafka, partitions=1)
    table = new_table(cluster, f"(id INT PRIMARY KEY, j JSONB, d DECIMAL(10, 2)) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'{option})")
    decimals = ["1234", "AJY=", "1234", "1.25", "1234", None]
    topic.write([json.dumps({"id": id, "j": '{"a": 1}', "d": d, "__deleted": "false"}) for id, d in enumerate(decimals)])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(5,)])
    assert cluster.sql(f"SELECT id, j->>'a', d::text FROM {table} ORDER BY id") == [(id, "1", d) for id, d in (read | {5: None}).items()]
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected ORDER BY 1", [(id,) for id in range(5) if id not in read])


def test_a_key_in_quotes_among_plain_keys_deletes_no_other_row(cluster, kafka):
    assert follow_bare_keys(cluster, kafka, [("a", "{}"), ('"a"', None)]) == ([("a",)], [(1,)])
    assert follow_bare_keys(cluster, kafka, [("a", "{}"), ('"a"', None)], ", message_key = 'text'") == ([("a",)], [])
    assert follow_bare_keys(cluster, kafka, [('"a"', "{}"), ("b", "{}"), ('"a"', None)], ", message_key = 'json'") == ([("b",)], [])


DECIMAL_KEY, ENVELOPE = "id DECIMAL(10,0) PRIMARY KEY, v TEXT", "id INT PRIMARY KEY, schema TEXT, payload JSONB"
WRAPPED = {"schema": {"type": "struct", "fields": []}, "payload": {"schema": "s", "payload": 4}}
OPTIONS = {"digits": ", format = 'upsert'", "base-64": ", decimals = 'base64'"}
# The columns, the messages as keys and values, the rows as text, and the offsets that are rejected.
UPSERTS = {
    "digits": (DECIMAL_KEY, [({"id": "1234"}, {"v": "a"}), ({"id": "1234"}, None)], [], []),
    "base-64": (DECIMAL_KEY, [({"id": "1234"}, {"op": "c", "after": {"v": "a"}}), ({"id": "1234"}, None)], [], []),
    "digits-or-base-64": (DECIMAL_KEY, [({"id": "1234"}, None), ({"id": "AQ=="}, None)], [], [0, 1]),
    "case": (
        "id INT PRIMARY KEY, ab TEXT",
        [(1, {"AB": "other", "ab": "mine"}), (2, {"id": 2, "ID": 77, "AB": "x"}), (3, {"AB": "x", "Ab": "y"})],
        [("1", "mine"), ("2", "x")],
        [2],
    ),
    "envelope": (
        ENVELOPE,
        [(1, {"schema": None, "payload": {"a": 1}}), (2, {"schema": "a", "payload": None}), (3, WRAPPED), (3, {"schema": None, "payload": None})],
        [("1", None, '{"a": 1}'), ("2", "a", None), ("3", "s", "4")],
        [3],
    ),
}


@pytest.mark.parametrize("case", UPSERTS)
def test_a_message_that_could_be_read_in_two_ways(cluster, kafka, case):
    (columns, messages, rows, rejected), topic = UPSERTS[case], Topic(kafka, partitions=1)
    for key, value in [*messages, (-1, {"id": -1})]:
        topic.write([value and json.dumps(value)], key=lambda _: json.dumps(key))
    table = new_table(cluster, f"({columns}) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'{OPTIONS.get(case, '')})")
    cluster.await_rows(f"SELECT count(*) FROM {table} WHERE id = -1", [(1,)])
    texts = ", ".join(f"{name}::text" for name in re.findall(r"(?:^|, )(\w+)", columns))
    assert cluster.sql(f"SELECT {texts} FROM {table} WHERE id <> -1 ORDER BY 1") == rows
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected ORDER BY 1", [(offset,) for offset in rejected])


def test_a_deletion_is_not_rejected_for_a_value_that_it_does_not_need(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    table = new_table(cluster, f"(id INT PRIMARY KEY, v JSONB, born TIMESTAMP) WITH ({source})")
    # With REPLICA IDENTITY FULL, a deletion carries the whole row.
    olds = [{"id": 1, "v": "null"}, {"id": 2, "born": 31_536_000_000_000}]
    deletions = [{"op": "d", "before": old, "after": None} for old in olds]
    schema = {"type": "struct", "fields": [{"field": "v", "type": "string", "name": "io.debezium.data.Json"}]}
    flattened = {"schema": schema, "payload": {"id": 3, "v": "null", "__deleted": "true"}}
    topic.write([*map(json.dumps, [{"id": 1}, {"id": 2}, {"id": 3}, *deletions, flattened, {"id": 4}])])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(4,)])
    assert cluster.sql(f"SELECT id FROM {table}") == [(4,)]


def test_only_a_captured_deletion_that_would_leave_its_row_is_rejected(cluster, kafka):
    topic = Topic(kafka, partitions=1)
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', version_column = 'v'"
    table = new_table(cluster, f"(v INT, shop TEXT, id INT, PRIMARY KEY (id, shop)) WITH ({source})")
    rows = [{"shop": shop, "id": id, "v": id % 3} for id in range(1500) for shop in "ab"]
    topic.write([json.dumps(row) for row in rows])
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(3000,)])
    # Each has the version 1, as if that were the column's default, so it loses to a third of the rows.
    olds = [{"shop": "a", "id": id, "v": 1} for id in range(1500)]
    deletions = [{"op": "d", "before": old, "after": None} if old["id"] % 2 else old | {"__deleted": "true"} for old in olds]
    sound = {"op": "d", "before": {"shop": "b", "id": 0, "v": 0}, "after": None}
    topic.write([*map(json.dumps, [*deletions, sound, {"shop": "c", "id": 0, "v": 0}])])
    cluster.await_rows(f"SELECT shop, count(*) FROM {table} GROUP BY 1 ORDER BY 1", [("a", 500), ("b", 1499), ("c", 1)])
    cluster.await_rows(f"SELECT kafka_offset - 3000 FROM {table}_rejected ORDER BY 1", [(id,) for id in range(2, 1500, 3)])


def test_a_header_is_not_loaded_as_a_row(cluster):
    table = new_table(cluster, "(s TEXT)")
    with contextlib.suppress(*REFUSALS), cluster.connect() as connection:
        with connection.cursor().copy(f"COPY {table} FROM STDIN CSV HEADER CSV") as copy:
            copy.write(b"s\na\n")
        assert cluster.sql(f"SELECT * FROM {table}") == [("a",)]


def test_a_double_that_is_too_small_is_refused(cluster):
    table = new_table(cluster, "(x DOUBLE PRECISION)")
    assert cluster.post(table, "p", 0, b'{"x": 1e-400}\n')[0] == 400
