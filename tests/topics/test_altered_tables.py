"""ALTER TABLE adds a declaration to a table that follows a topic, which then reads the topic again."""

import json
import time

import psycopg
import pytest

from support.followed_topics import Changes
from support.harness import PATIENCE, Cluster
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
        cluster.await_rows(records, [(4 + 4,)])

        cluster.crash()
        cluster.start()
        topic.send([change(6, 3000)])
        cluster.await_rows("SELECT * FROM seconds ORDER BY id", [*expected, (6, 3)])
        cluster.await_rows(records, [(4 + 4 + 1,)])
        assert cluster.sql(f"SELECT count(*) FROM {table}_rejected") == [(4,)]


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
        cluster.await_rows(f"SELECT kafka_partition FROM {table}_rejected WHERE error LIKE '%key_partition%'", [(1,)])


@pytest.mark.parametrize("policy", ["delete", "compact"])
def test_changes_before_a_hole_are_applied_again_only_if_keys_are_said_not_to_move(cluster, kafka, policy):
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
    cluster.await_rows(f"SELECT id FROM {table} ORDER BY id", [(0,), (2,)])
    cluster.await_rows(f"SELECT count(*) FROM {table}_rejected WHERE error LIKE '%key_partition%'", [(2,)])
    cluster.sql(f"ALTER TABLE {table} SET (key_partition = 'fixed')")
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(4,)])


@pytest.mark.parametrize("partitioner", ["murmur2", "consistent", "fnv1a"])
def test_a_topic_that_a_stock_partitioner_wrote_is_applied_again_whatever_it_has_dropped(cluster, kafka, partitioner):
    topic, start = Changes(kafka, partitions=3), int(time.time() * 1000) - 10_000
    producer = topic.new_producer({"partitioner": partitioner})
    for key in range(1000):
        producer.produce(topic.name, '{"at": 1}', str(key**3), timestamp=start + key)
    assert producer.flush(PATIENCE) == 0
    topic.written = 1000
    table = topic.table(cluster, "id INT PRIMARY KEY, at TIMESTAMP")
    topic.await_copied(cluster, table)
    topic.delete_before(100)
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'us')")
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(900,)])
    assert cluster.sql(f"SELECT 1 FROM {table}_rejected WHERE error LIKE '%key_partition%'") == []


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


def test_a_second_reading_shuts_out_the_first_before_it_scans(cluster, kafka):
    """What the first saved during the scan would be replaced by older changes. This scan waits for the registry."""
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
        cluster.await_rows(f"SELECT min(kafka_offset) FROM {table}_rejected", [(0,)])
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT id, v FROM {table}") == [(1, 2)]
