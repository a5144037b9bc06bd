"""A table must declare what its topic cannot show, and cannot be read once its topic proves it wrong."""

import time
import uuid
from pathlib import Path

import psycopg
import pytest
from confluent_kafka.admin import NewPartitions

from support.followed_topics import Changes, await_stop, follow_a_topic_that_grew
from support.harness import Cluster, Kafka, eventually

COLUMNS = "id INT PRIMARY KEY, v INT"
EVENTS = "format = 'debezium', truncations = 'sent', primary_key = 'immediate'"


def event(op: str, key: int, value: int, made: int, mark: str = "false") -> tuple[object, object]:
    source = {"connector": "postgresql", "ts_ms": made, "lsn": time.monotonic_ns(), "snapshot": mark}
    return key, {"op": op, "before" if op == "d" else "after": {"id": key, "v": value}, "source": source}


def snapshot(keys: range, made: int) -> list[tuple[object, object]]:
    return [event("r", it, 1, made, {keys[0]: "first", keys[-1]: "last"}.get(it, "true")) for it in keys]


def create_as_written(cluster: Cluster, topic: Changes, columns: str, options: str) -> str:
    name, source = (
        f"t_{uuid.uuid4().hex}",
        f"kafka_topic = '{topic.name}', kafka_brokers = '{topic.connection['bootstrap.servers']}'",
    )
    cluster.sql(f"CREATE TABLE {name} ({columns}) WITH ({source}{options and ', '}{options})")
    return name


@pytest.mark.parametrize(
    ("options", "lacking"),
    [
        ("", {"truncations", "primary_key", "timestamps", "nan"}),
        ("version_column = 'v'", {"truncations", "primary_key", "versions", "nan"}),
        ("format = 'plain'", {"timestamps"}),
        ("format = 'debezium', decimals = 'digits'", {"truncations", "primary_key"}),
        (
            "format = 'flattened', truncations = 'sent', primary_key = 'deferrable', key_partition = 'fixed', nan = 'never'",
            {"truncations", "primary_key"},
        ),
    ],
)
def test_one_error_names_all_that_a_new_table_must_declare(
    cluster: Cluster, kafka: Kafka, options: str, lacking: set[str]
) -> None:
    with pytest.raises(psycopg.errors.InvalidParameterValue) as refusal:
        create_as_written(cluster, Changes(kafka), f"{COLUMNS}, price NUMERIC", options)
    named = {it for it in ("truncations", "primary_key", "timestamps", "versions", "nan") if f"{it} = '" in str(refusal.value)}
    assert named == lacking


def test_no_alter_takes_a_needed_declaration_away_and_declaring_undoes_no_statement(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([event("c", 1, 1, 1)])
    table = topic.table(cluster, COLUMNS, EVENTS)
    topic.await_copied(cluster, table)
    cluster.sql(f"UPDATE {table} SET v = 9")
    cluster.sql(f"ALTER TABLE {table} RESET (nan, timestamps, versions)")
    for action in "RESET (truncations)", "RESET (format)", "ADD price NUMERIC":
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="must say"):
            cluster.sql(f"ALTER TABLE {table} {action}")
    cluster.sql(f"ALTER TABLE {table} SET (nan = 'never')")
    cluster.sql(f"ALTER TABLE {table} ADD price NUMERIC")
    topic.send([event("c", 2, 2, 2)])
    cluster.await_rows(f"SELECT id, v FROM {table} ORDER BY id", [(1, 9), (2, 2)])
    assert cluster.sql(f"SELECT undeclared FROM skewproof.streams WHERE stream = '{table}'") == [(None,)]


def test_a_deferrable_key_is_refused_in_a_compacted_topic(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka, settings={"cleanup.policy": "compact"})
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="compacted"):
        topic.table(cluster, COLUMNS, "format = 'debezium', primary_key = 'deferrable'")


def test_a_truncation_stops_a_table_and_its_views_until_it_is_accepted(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([event("c", 1, 1, 1)])
    with Cluster(tmp_path, "--gateways", 2, workers=2) as cluster:
        table = topic.table(cluster, COLUMNS, EVENTS)
        cluster.sql(f"CREATE MATERIALIZED VIEW total AS SELECT sum(v) AS v FROM {table}")
        cluster.sql("CREATE MATERIALIZED VIEW above AS SELECT max(v) FROM total")
        cluster.await_rows("SELECT * FROM above", [(1,)])
        topic.send([(None, {"op": "t", "source": {"connector": "postgresql", "ts_ms": 2, "lsn": 1}}), event("c", 2, 2, 3)])
        topic.await_copied(cluster, table)
        for name in table, "total", "above":
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=f'"{table}" is stopped: .* was truncated'):
                cluster.sql(f"SELECT * FROM {name}")
        assert cluster.sql(f"SELECT kafka_offset FROM {table}_rejected") == [(1,)]
        assert cluster.sql("SELECT state FROM skewproof.views WHERE view = 'above'") == [("suspended",)]
        assert cluster.sql(f"SELECT source_state FROM skewproof.streams WHERE stream = '{table}'") == [("failing",)]

        # The stop outlasts a crash and a new view of the table, and copying goes on, with its lookups.
        cluster.crash()
        cluster.start()
        cluster.sql(f"ALTER TABLE {table} ADD w INT")
        topic.send([event("u", 2, 5, 4)])
        eventually(lambda: cluster.sql(f"SELECT records FROM skewproof.streams WHERE stream = '{table}'") == [(3,)])
        await_stop(cluster, "above", "was truncated")
        cluster.sql(f"ALTER TABLE {table} RESUME")
        cluster.sql(f"DELETE FROM {table} WHERE id = 1")
        cluster.sql(f"ALTER TABLE {table} SET (nulls = 'exact')")
        topic.send([event("c", 3, 10, 5)])
        cluster.await_rows("SELECT * FROM above", [(15,)])


def test_a_truncation_stops_a_table_whose_rows_came_from_another_partition(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka, partitions=2)
    topic.send([event("c", 1, 1, 2)], partition=1)
    table = topic.table(cluster, COLUMNS, EVENTS)
    topic.await_copied(cluster, table)
    topic.send([(None, {"op": "t", "source": {"connector": "postgresql", "ts_ms": 2, "lsn": time.monotonic_ns()}})])
    await_stop(cluster, table, "was truncated")


def test_a_table_stops_if_the_newer_of_two_rows_leaves_their_key(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([event("c", 1, 1, 1), event("c", 1, 2, 2), event("d", 1, 2, 2)])
    await_stop(cluster, topic.table(cluster, COLUMNS, "format = 'debezium', primary_key = 'deferrable'"), "deferrable")


def test_only_a_snapshot_that_omits_a_row_stops_a_table(cluster: Cluster, kafka: Kafka) -> None:
    """The healthy topic is written first, so it has been checked by the time that the other has been twice."""
    healthy, lossy, now = Changes(kafka, partitions=2), Changes(kafka, partitions=2), int(time.time() * 1000) - 60_000
    tables = [it.table(cluster, COLUMNS, EVENTS) for it in (healthy, lossy)]
    for turn in range(3):
        for topic, keys in (healthy, range(10)), (lossy, range(10 - turn)):
            for row in snapshot(keys, now + 1000 * turn):
                topic.send([row], partition=hash(row[0]) % 2, timestamp=now + 1000 * turn)
            topic.send([event("u", 0, 2, now + 1000 * turn + 1)], timestamp=now + 1000 * turn + 1)
        if turn:
            await_stop(cluster, tables[1], "snapshot")
            cluster.sql(f"ALTER TABLE {tables[1]} RESUME")
            cluster.sql(f"DELETE FROM {tables[1]} WHERE id = {10 - turn}")
    assert [cluster.sql(f"SELECT count(*) FROM {it}") for it in tables] == [[(10,)], [(8,)]]


def test_a_table_stops_if_a_set_applies_a_rejected_row_that_a_snapshot_has_left_out(cluster: Cluster, kafka: Kafka) -> None:
    topic, now = Changes(kafka), int(time.time() * 1000) - 60_000
    rejected = {"op": "c", "after": {"id": 9, "at": 1}, "source": {"connector": "postgresql", "ts_ms": now, "lsn": 1}}
    topic.send([(9, rejected), event("c", 8, 1, now)], timestamp=now)
    topic.send([*snapshot(range(2), now + 1000), event("u", 0, 2, now + 1001)], timestamp=now + 1001)
    table = topic.table(cluster, f"{COLUMNS}, at TIMESTAMP", EVENTS)
    await_stop(cluster, table, "snapshot")
    cluster.sql(f"ALTER TABLE {table} RESUME")
    cluster.sql(f"DELETE FROM {table} WHERE id = 8")
    # The copier has noted its check by the time that it copies another change.
    topic.send([event("u", 0, 3, now + 1002)])
    cluster.await_rows(f"SELECT v FROM {table} WHERE id = 0", [(3,)])
    cluster.sql(f"ALTER TABLE {table} SET (epoch = 'at=ms')")
    await_stop(cluster, table, "snapshot")


def test_a_table_whose_keys_were_said_to_be_fixed_stops_if_one_moves(cluster: Cluster, kafka: Kafka) -> None:
    options = "format = 'plain', key_partition = 'fixed'"
    await_stop(cluster, follow_a_topic_that_grew(cluster, kafka, 60_000, options), "a key has moved")


@pytest.mark.parametrize("partition", [0, 1], ids=["known partition", "added partition"])
def test_a_table_stops_if_its_topic_drops_changes_before_they_are_copied(tmp_path: Path, kafka: Kafka, partition: int) -> None:
    topic = Changes(kafka)
    topic.send([(1, {"v": 1})])
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, COLUMNS)
        topic.await_copied(cluster, table)
        cluster.stop()
        if partition:
            topic.admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
            eventually(lambda: len(topic.producer.list_topics(topic.name).topics[topic.name].partitions) == 2)
        topic.send([(1, None), (2, {"v": 2})], partition)
        topic.delete_before(2, [partition])
        cluster.start()
        await_stop(cluster, table, "dropped changes")


@pytest.mark.parametrize("action", ["RENAME __ts_ms TO seen", "RENAME v TO __lsn"])
def test_a_name_that_says_how_debeziums_field_is_read_cannot_change(cluster: Cluster, kafka: Kafka, action: str) -> None:
    table = Changes(kafka).table(cluster, f"{COLUMNS}, __ts_ms TIMESTAMPTZ")
    with pytest.raises(psycopg.NotSupportedError, match="Debezium"):
        cluster.sql(f"ALTER TABLE {table} {action}")


def test_no_kept_read_subscription_or_transaction_goes_on_with_a_stopped_table(cluster: Cluster, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([event("c", 1, 1, 1)])
    table = topic.table(cluster, COLUMNS, EVENTS)
    topic.await_copied(cluster, table)
    cluster.sql(f"CREATE TABLE {table}_copy ({COLUMNS})")
    polls = [f"SELECT v, count(*) FROM {table} GROUP BY 1", f"SELECT * FROM {table} ORDER BY v LIMIT 3"]
    with cluster.connect(1) as poller, cluster.connect(1) as subscriber:
        poller.execute("SET keep_reads = 0")

        def is_kept(query: str) -> bool:
            poller.execute(query)
            lines = [line for (line,) in poller.execute(f"EXPLAIN {query}") if line.startswith("kept ")]
            return bool(lines) and all("(live)" in line for line in lines)

        eventually(lambda: all([is_kept(it) for it in polls]))
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is stopped"):
            with subscriber.cursor().copy(f"COPY (SUBSCRIBE (SELECT v FROM {table})) TO STDOUT") as changes:
                changes.read_row()
                topic.send([(None, {"op": "t", "source": {"ts_ms": 2}}), event("c", 2, 2, 3)])
                while row := changes.read_row():
                    assert row[-1] != "2"
        copying = f"INSERT INTO {table}_copy SELECT * FROM {table}"
        for query in *polls, f"SELECT v FROM {table} WHERE id = 1", copying, f"BEGIN; {polls[0]}":
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is stopped"):
                poller.execute(query)
