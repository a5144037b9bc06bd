"""ALTER TABLE adds a declaration to a table that follows a topic, which then reads the topic again."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.followed_topics import Changes
from support.harness import PATIENCE, Cluster, Kafka
from support.registry import Registry

COLUMNS = "id INT PRIMARY KEY, at TIMESTAMP, __source_lsn BIGINT"


def change(key, at, op="u"):
    return {"id": key}, {"op": op, "before" if op == "d" else "after": {"id": key, "at": at}, "source": {"lsn": 100}}


@pytest.mark.parametrize("options", ["", "version_column = '__source_lsn'"], ids=["unversioned", "by LSN"])
def test_a_declaration_applies_the_changes_that_were_rejected_for_lack_of_it(tmp_path, kafka, options):
    topic = Changes(kafka, partitions=2)
    topic.send([change(0, None), change(2, 1000), change(4, 1000), change(4, None)])
    topic.send([change(1, None), change(1, 2000), change(3, 1000), change(3, None, "d")], partition=1)
    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 300, workers=2) as cluster:
        table = topic.table(cluster, COLUMNS, options)
        cluster.sql(f"CREATE MATERIALIZED VIEW seconds AS SELECT id, extract(second FROM at)::int AS second FROM {table}")
        topic.await_copied(cluster, table)
        assert cluster.sql("SELECT * FROM seconds ORDER BY id") == [(0, None), (1, None), (4, None)]
        assert cluster.sql(f"SELECT count(*) FROM {table}_rejected WHERE error LIKE '%say epoch = %'") == [(4,)]
        topic.delete_before(1)

        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'ms')")
        expected = [(0, None), (1, 2), (2, 1), (4, None)]
        cluster.await_rows("SELECT * FROM seconds ORDER BY id", expected)
        topic.await_copied(cluster, table)
        records = f"SELECT records FROM skewproof.streams WHERE stream = '{table}'"
        # Where rows have versions, only the two that were rejected are saved.
        saved = 4 + (2 if options else 5)
        cluster.await_rows(records, [(saved,)])

        cluster.crash()
        cluster.start()
        topic.send([change(6, 3000)])
        cluster.await_rows("SELECT * FROM seconds ORDER BY id", [*expected, (6, 3)])
        cluster.await_rows(records, [(saved + 1,)])
        reasons = f"SELECT error LIKE '%no longer has%', count(*) FROM {table}_rejected GROUP BY 1 ORDER BY 1"
        assert cluster.sql(reasons) == [(False, 4), (True, 1)]


def test_an_altered_definition_can_be_run_again(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(1, {"It's": 1000, "price": "1234"})])
    table = topic.table(
        cluster, """id INT, "It's" TIMESTAMP, price DECIMAL(9, 2), PRIMARY KEY (id)""", "epoch = 's', nulls = 'exact'"
    )
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'It''s=ms', decimals = 'digits')")
    cluster.sql(f"ALTER TABLE {table} RESET (nulls)")
    [(definition,)] = cluster.sql(f"SELECT definition FROM skewproof.streams WHERE stream = '{table}'")
    assert "nulls" not in definition
    cluster.sql(definition.replace(table, f"{table}_again"))
    for name in (table, f"{table}_again"):
        cluster.await_rows(f"""SELECT "It's"::text, price::text FROM {name}""", [("1970-01-01 00:00:01", "1234.00")])


@pytest.mark.parametrize(
    "action",
    [
        "SET (kafka_topic = 'other')",
        "SET (version_column = 'at')",
        "RESET (kafka_brokers)",
        "SET (epoch = 'weeks')",
        "SET (epoch = 'nothing=ms')",
        "SET (epoch = 'id=ms')",
        "SET (epoch = 'ms, us')",
        "SET (epoch = 'ms', epoch = 'us')",
    ],
)
def test_only_valid_declarations_can_be_altered(cluster, kafka, action):
    table = Changes(kafka).table(cluster, COLUMNS)
    with pytest.raises((psycopg.NotSupportedError, psycopg.errors.InvalidParameterValue)):
        cluster.sql(f"ALTER TABLE {table} {action}")


@pytest.mark.parametrize(
    "columns, options, action",
    [
        ("id TIMESTAMP PRIMARY KEY", "epoch = 'us'", "SET (epoch = 'ms')"),
        ("id TIMESTAMP PRIMARY KEY", "epoch = 'us'", "RESET (epoch)"),
        ("id TEXT PRIMARY KEY", "message_key = 'text'", "SET (message_key = 'json')"),
        ("id DECIMAL(9, 0) PRIMARY KEY", "decimals = 'base64'", "SET (decimals = 'digits')"),
        ("id INT PRIMARY KEY, n INT, at TIMESTAMP", "version_column = 'n', epoch = 'ms'", "SET (epoch = 'us')"),
        ("id INT PRIMARY KEY, n INT, doc JSONB", "version_column = 'n', format = 'plain'", "SET (format = 'flattened')"),
        (COLUMNS, "version_column = '__source_lsn', epoch = 'ms'", "SET (epoch = 'us')"),
    ],
)
def test_a_declaration_cannot_change_if_the_rows_that_it_gave_would_stay(cluster, kafka, columns, options, action):
    table = Changes(kafka).table(cluster, columns, options)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="create the table again"):
        cluster.sql(f"ALTER TABLE {table} {action}")


def test_a_first_declaration_is_taken_for_a_key_and_with_a_version(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(None, {"id": 1000, "n": 1})])
    table = topic.table(cluster, "id TIMESTAMP PRIMARY KEY, n INT", "version_column = 'n'")
    topic.await_copied(cluster, table)
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'ms')")
    cluster.await_rows(f"SELECT id::text FROM {table}", [("1970-01-01 00:00:01",)])


def test_altering_a_table_brings_back_no_row_whose_deletion_the_topic_has_dropped(tmp_path, kafka):
    topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
    topic.send([(1, {"v": 0})], partition=1, timestamp=now - 2)
    topic.send([(1, None)], partition=0, timestamp=now - 1)
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT, at TIMESTAMP")
        topic.await_copied(cluster, table)
        topic.delete_before(1)
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
        topic.send([(2, {"at": 1})], partition=1)
        cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
        assert cluster.sql(f"SELECT id FROM {table}") == [(2,)]
        cluster.await_rows(f"SELECT kafka_partition FROM {table}_rejected WHERE error LIKE '%no longer has%'", [(0,)])


@pytest.mark.parametrize("policy", ["delete", "compact"])
def test_rejected_changes_before_a_hole_are_applied(cluster, kafka, policy):
    """An aborted transaction leaves the same hole as compaction does."""
    topic, now = Changes(kafka, partitions=2, settings={"cleanup.policy": policy}), int(time.time() * 1000)
    topic.send([(0, {"at": None})], timestamp=now - 4)
    topic.send([(1, {"at": 1}), (3, {"at": 1})], partition=1, timestamp=now - 3)
    aborting = topic.new_producer({"transactional.id": topic.name})
    aborting.init_transactions(PATIENCE)
    aborting.begin_transaction()
    topic.write([None], producer=aborting, key=lambda _: "1")
    aborting.abort_transaction(PATIENCE)
    topic.await_settled(3)
    topic.written += 2
    topic.send([(2, {"at": 1})], timestamp=now - 1)
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP")
    topic.await_copied(cluster, table)
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(4,)])


def test_what_a_trimmed_topic_still_holds_is_applied_again(cluster, kafka):
    topic, start = Changes(kafka, partitions=3), int(time.time() * 1000) - 10_000
    producer = topic.producer
    for key in range(1000):
        producer.produce(topic.name, '{"at": 1}', str(key**3), timestamp=start + key)
    assert producer.flush(PATIENCE) == 0
    topic.written = 1000
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP")
    topic.await_copied(cluster, table)
    topic.delete_before(100)
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(900,)])


def test_a_rejected_change_does_not_bring_back_a_row_whose_deletion_is_gone(cluster, kafka):
    """The deletion is the only message before its partition's start, so nothing shows what it was."""
    topic = Changes(kafka, partitions=2)
    topic.send([(1, {"at": 1}), (2, {"at": 1})], partition=1)
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP", "key_partition = 'fixed', remember_deletions = '0 seconds'")
    topic.await_copied(cluster, table)
    topic.send([(1, None)])
    topic.await_copied(cluster, table)
    topic.delete_before(1)
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(2,)])
    assert cluster.sql(f"SELECT id FROM {table}") == [(2,)]


@pytest.mark.parametrize("options", ["", "version_column = 'n'", "version_column = '__source_lsn'"])
def test_an_added_column_is_filled_from_the_topic_and_undoes_no_statement(cluster, kafka, options):
    topic = Changes(kafka, partitions=2)
    rows = [
        {"id": 1, "n": 1, "w": 6},
        {"id": 1, "n": 2, "w": 7},
        {"id": 2, "n": 1, "w": 8},
        {"id": 3, "n": 1},
        {"id": 4, "n": "bad"},
    ]
    topic.send([(it["id"], {"op": "c", "after": it, "source": {"lsn": 100}}) for it in rows])
    table = topic.table(cluster, "id INT PRIMARY KEY, n INT, __source_lsn BIGINT", options)
    topic.await_copied(cluster, table)
    cluster.sql(f"DELETE FROM {table} WHERE id = 2")
    cluster.sql(f"UPDATE {table} SET n = 9, __source_lsn = 900 WHERE id = 3")
    cluster.sql(f"ALTER TABLE {table} ADD w INT")
    cluster.await_rows(f"SELECT w FROM {table} WHERE id = 1", [(7,)])
    topic.send([(5, {"op": "c", "after": {"id": 5, "n": 1, "w": 1}, "source": {"lsn": 1000}})])
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(5,)])
    assert cluster.sql(f"SELECT id, n, w FROM {table} ORDER BY id") == [(1, 2, 7), (3, 9, None), (5, 1, 1)]
    assert cluster.sql(f"SELECT kafka_offset FROM {table}_rejected") == [(4,)]


def test_an_added_column_spares_a_row_that_a_statement_has_updated(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(key, {"id": key, "n": 1, "w": 7}) for key in (1, 2)])
    table = topic.table(cluster, "id INT PRIMARY KEY, n INT")
    topic.await_copied(cluster, table)
    cluster.sql(f"UPDATE {table} SET n = 9 WHERE id = 1")
    cluster.sql(f"ALTER TABLE {table} ADD w INT")
    cluster.await_rows(f"SELECT w FROM {table} WHERE id = 2", [(7,)])
    assert cluster.sql(f"SELECT n, w FROM {table} WHERE id = 1") == [(9, None)]


def test_an_added_column_is_filled_beside_steady_insertions(cluster, kafka):
    topic, count = Changes(kafka), 20_000
    topic.send([(key, {"id": key, "w": 7}) for key in range(count)])
    table = topic.table(cluster, "id INT PRIMARY KEY")
    topic.await_copied(cluster, table)
    cluster.sql(f"ALTER TABLE {table} ADD w INT")
    with ThreadPoolExecutor(3) as pool:
        filling = pool.submit(cluster.await_rows, f"SELECT count(w) FROM {table}", [(count,)])

        def insert(key):
            while not filling.done():
                cluster.sql(f"INSERT INTO {table} (id) VALUES ({key})")

        list(pool.map(insert, [-1, -2]))
        filling.result()


def test_no_row_returns_that_is_deleted_while_an_added_column_is_filled(cluster, kafka):
    topic, count, deleted = Changes(kafka), 40_000, set()
    topic.send([(key, {"id": key, "w": 7}) for key in range(count)])
    table = topic.table(cluster, "id INT PRIMARY KEY")
    topic.await_copied(cluster, table)

    def delete(firsts):
        with cluster.connect() as session:
            for first in firsts:
                if session.execute(f"SELECT FROM {table} WHERE id = {count}").fetchall():
                    return
                keys = range(first, count, 2000)
                session.execute(f"DELETE FROM {table} WHERE id IN {tuple(keys)}")
                deleted.update(keys)

    cluster.sql(f"ALTER TABLE {table} ADD w INT")
    topic.send([(count, {"id": count, "w": 7})])
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(delete, [range(at, 1000, 4) for at in range(4)]))
    cluster.await_rows(f"SELECT max(id) FROM {table}", [(count,)])
    assert cluster.sql(f"SELECT id, w FROM {table} ORDER BY id") == [(key, 7) for key in range(count + 1) if key not in deleted]


def test_a_column_that_takes_a_dropped_ones_name_stays_empty_when_another_is_added(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(1, {"v": 7, "w": 1})])
    table = topic.table(cluster, "id INT PRIMARY KEY, v INT")
    topic.await_copied(cluster, table)
    for change in ("DROP v", "ADD v INT", "ADD w INT"):
        cluster.sql(f"ALTER TABLE {table} {change}")
    cluster.await_rows(f"SELECT id, v, w FROM {table}", [(1, None, 1)])
    cluster.sql(f"ALTER TABLE {table} SET (nulls = 'exact')")
    cluster.await_rows(f"SELECT error LIKE '%of the same name%' FROM {table}_rejected", [(True,)])
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT id, v FROM {table}") == [(1, None)]


@pytest.mark.parametrize("options", ["", "version_column = 'n'", "version_column = '__source_lsn'"])
def test_a_filled_row_keeps_every_other_value_even_after_columns_were_dropped(
    cluster: Cluster, kafka: Kafka, options: str
) -> None:
    values = {"note": "x", "price": 1.5, "doc": {"a": [1]}, "ratio": -0.0, "code": "ab", "at": "2020-01-02T03:04:05Z"}
    kept = "note TEXT, price NUMERIC, doc JSONB, ratio FLOAT8, code CHAR(3), at TIMESTAMPTZ"
    row = {"id": 1, "n": 1, "w": 7, **values, **{f"old_{name}": it for name, it in values.items()}}
    topic, dropped = Changes(kafka), ", ".join(f"old_{it}" for it in kept.split(", "))
    topic.send([(1, {"op": "c", "after": row, "source": {"lsn": 100}})])
    table = topic.table(cluster, f"id INT PRIMARY KEY, n INT, __source_lsn BIGINT, {dropped}, {kept}", options)
    topic.await_copied(cluster, table)
    shown = f"SELECT n, __source_lsn, {', '.join(f'{it}::text' for it in values)} FROM {table}"
    [before] = cluster.sql(shown)
    cluster.sql(f"ALTER TABLE {table} {', '.join(f'DROP old_{it}' for it in values)}")
    cluster.sql(f"ALTER TABLE {table} ADD w INT")
    cluster.await_rows(f"SELECT w FROM {table}", [(7,)])
    assert cluster.sql(shown) == [before]


def test_only_its_copier_writes_a_tables_origins(cluster, kafka):
    table = Changes(kafka).table(cluster, "id INT PRIMARY KEY")
    with pytest.raises(psycopg.Error, match="only the copier"):
        cluster.sql(f"""INSERT INTO "{table}#origins" (key_hash, revision) VALUES ('a', 1)""")


def test_a_message_that_follows_an_alter_fills_the_new_column(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(0, {"c0": 0})])
    table = topic.table(cluster, "id INT PRIMARY KEY, c0 INT")
    for n in range(1, 5):
        topic.await_copied(cluster, table)
        cluster.sql(f"ALTER TABLE {table} " + (f"ADD c{n} INT" if n % 2 else f"RENAME c{n - 1} TO c{n}"))
        topic.send([(n, {f"c{n}": n})])
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT c{n} FROM {table} WHERE id = {n}") == [(n,)]


def test_a_transactions_marker_is_not_taken_for_a_dropped_message(cluster, kafka):
    topic = Changes(kafka, partitions=2)
    producer = topic.new_producer({"transactional.id": topic.name})
    producer.init_transactions(PATIENCE)
    for key in range(4):
        producer.begin_transaction()
        producer.produce(topic.name, '{"at": 1}', str(key), 0)
        producer.commit_transaction(PATIENCE)
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP")
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected", [(4,)])
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(4,)])


def test_a_moved_key_that_is_written_with_an_exponent_keeps_its_newer_row(cluster, kafka):
    topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
    topic.send([(None, b'{"id": 7e0, "v": 1}')], partition=1, timestamp=now - 2)
    topic.send([(None, b'{"id": 7e0, "v": 2}')], partition=0, timestamp=now - 1)
    table = topic.table(cluster, "id BIGINT PRIMARY KEY, v INT NOT NULL")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == [(7, 2)]


def test_a_deletion_under_a_wider_key_leaves_another_row_alone(cluster, kafka):
    topic = Changes(kafka)
    east, west, other = {"id": 1, "zone": "east"}, {"id": 1, "zone": "west"}, {"id": 2, "zone": "west"}
    topic.send([(east, east), (west, west), (east, None), (other, other), (other, None), (other, None)])
    table = topic.table(cluster, "id INT PRIMARY KEY, zone TEXT")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == [(1, "west")]
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected", [(2,)])


def test_a_second_reading_shuts_out_the_first_before_it_reads(cluster, kafka):
    """What the first saved meanwhile would be taken for new, and replace later changes. This one waits for the registry."""
    with Registry() as registry:
        registry.add("a", {"schema": '{"type": "record", "name": "a", "fields": [{"name": "id", "type": "int"}]}'})
        topic = Changes(kafka)
        topic.send([(None, b"\0\0\0\0\1\2")])
        options = f"encoding = 'avro', schema_registry = '{registry.url}'"
        table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP", options)
        topic.await_copied(cluster, table)
        registry.is_down = True
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
        cluster.await_rows(f"SELECT next_sequence FROM skewproof.producers WHERE stream = '{table}'", [(0,)])
        registry.is_down = False
        topic.await_copied(cluster, table)


def test_a_deletion_that_has_its_tombstone_is_applied_again(cluster, kafka):
    topic = Changes(kafka)
    topic.send([change(1, None), change(1, None, "d"), ({"id": 1}, None)])
    table = topic.table(cluster, COLUMNS)
    topic.await_copied(cluster, table)
    cluster.sql(f"INSERT INTO {table} (id) VALUES (1)")
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
    cluster.await_rows(f"SELECT * FROM {table}", [])


def test_no_row_goes_back_if_the_registry_has_lost_the_schema_of_its_last_change(cluster, kafka):
    with Registry() as registry:
        for name in "ab":
            fields = [{"name": it, "type": "int"} for it in ("id", "v")]
            registry.add(name, {"schema": json.dumps({"type": "record", "name": name, "fields": fields})})
        topic = Changes(kafka)
        topic.send([(None, bytes([0, 0, 0, 0, number, 2, 2 * number])) for number in (1, 2)])
        options = f"encoding = 'avro', schema_registry = '{registry.url}'"
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT, at TIMESTAMP", options)
        topic.await_copied(cluster, table)
        registry.schemas.pop()
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
        cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected", [(1,)])
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT id, v FROM {table}") == [(1, 2)]
