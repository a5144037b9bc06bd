"""Tables that read Kafka topics: keyed upserts, and a real PostgreSQL's changes by way of Debezium."""

import contextlib
import json
import os
import random
import signal
import subprocess
import uuid
from pathlib import Path

import pytest
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewPartitions

from support.change_events import create
from support.harness import PATIENCE, ROOT, Cluster, eventually, reserve_port
from support.postgres import Postgres
from support.topics import Topic


def test_upserts_and_tombstones_apply_in_order_around_bad_records_and_a_crash(tmp_path, kafka):
    topic, draw, expected, bad = Topic(kafka, partitions=2), random.Random(1), {}, 0
    with Cluster(tmp_path, "--gateways", 2, "--checkpoint-interval-ms", 300) as cluster:
        create(cluster, f"CREATE TABLE t (k INT PRIMARY KEY, v INT NOT NULL) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
        for turn in range(4):
            for _ in range(1000):
                key, value = draw.randrange(40), draw.choice([None, "bad", *range(5)])
                body = None if value is None else json.dumps({"v": value})
                topic.producer.produce(topic.name, body, str(key), partition=key % 2)
                bad += value == "bad"
                expected |= {key: value} if value != "bad" else {}
            assert topic.producer.flush(PATIENCE) == 0
            if turn == 2:
                cluster.crash()
                cluster.start()
            cluster.await_rows("SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = 't'", [(1000 * (turn + 1),)])
            cluster.await_rows("SELECT * FROM t ORDER BY k", sorted(row for row in expected.items() if row[1] is not None))
        cluster.await_rows("SELECT count(*), min(record) FROM t_rejected", [(bad, '{"v": "bad"}')])


TABLES = {
    "customers": "id INT PRIMARY KEY, region TEXT NOT NULL, since DATE, vip BOOLEAN",
    "orders": "id BIGINT PRIMARY KEY, customer INT, price DECIMAL(10,2), weight DOUBLE PRECISION, at TIMESTAMP, paid TIMESTAMPTZ",
}
SALES = """
SELECT c.region, count(*) AS orders, sum(o.price) AS revenue, max(o.weight) AS heaviest, min(c.since) AS since, max(o.at) AS last
FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.region
"""
CUSTOMER = "(ARRAY['north', 'süd', 'east'])[1 + floor(random() * 3)], DATE '1965-01-01' + (random() * 20000)::int, random() < 0.5"
ORDER = """floor(random() * 50), (random() * 2000 - 500)::numeric(10,2), nullif(floor(random() * 80), 0) / 8,
    TIMESTAMP '2024-01-01' + random() * INTERVAL '300 days', TIMESTAMPTZ '2024-01-01 00:00+05' + random() * INTERVAL '9 days'"""
CHANGES = [
    f"INSERT INTO customers SELECT n, {CUSTOMER} FROM generate_series(0, 49) n WHERE random() < 0.8 ON CONFLICT DO NOTHING",
    f"INSERT INTO orders SELECT nextval('ids'), {ORDER} FROM generate_series(1, 100)",
    "UPDATE orders SET customer = floor(random() * 50), price = price + 1 WHERE random() < 0.3",
    "UPDATE orders SET id = nextval('ids') WHERE random() < 0.1",
    "UPDATE customers SET region = 'west', since = NULL WHERE random() < 0.2",
    "DELETE FROM orders WHERE random() < 0.2",
    "DELETE FROM customers WHERE random() < 0.2",
]


def change(server):
    with server.connect() as connection:
        connection.execute("SELECT setseed(1.0 / nextval('ids'))")
        for statement in CHANGES:
            connection.execute(statement)


def await_same_answers(server, cluster):
    with server.connect() as connection:
        for table in TABLES:
            cluster.await_rows(f"SELECT * FROM {table} ORDER BY id", connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall())
        cluster.await_rows("SELECT * FROM sales ORDER BY region", connection.execute(f"{SALES} ORDER BY region").fetchall())


def stop_unless_writing(process, path):
    """Debezium rewrites its offsets in place. Killed in the middle of that, it would forget them
    all, take a new snapshot, and never report the rows that were deleted in the meantime."""
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    if path.resolve() not in [file.readlink() for file in Path(f"/proc/{process.pid}/fd").iterdir()]:
        return True
    process.send_signal(signal.SIGCONT)
    return False


@contextlib.contextmanager
def debezium(directory, kafka, server, prefix, schemas, more=None):
    """Runs the engine, and kills it afterwards, so that the next run repeats some events."""
    settings = {
        "name": "relay",
        "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
        "plugin.name": "pgoutput",
        "topic.prefix": prefix,
        "database.hostname": "127.0.0.1",
        "database.port": server.port,
        "database.user": "postgres",
        "database.dbname": "compared",
        "offset.storage.file.filename": directory / "offsets",
        "offset.flush.interval.ms": 0,
        "poll.interval.ms": 50,
        "converter.schemas.enable": schemas,
        **(more or {}),
    }
    command = ["java", "-cp", f"{directory}/jars/*", ROOT / "tests/topics/debezium/Relay.java", kafka.bootstrap]
    with subprocess.Popen([*command, *(f"{name}={value}" for name, value in settings.items())]) as engine:
        try:
            yield
            eventually(lambda: stop_unless_writing(engine, directory / "offsets"))
        finally:
            engine.kill()


def copy_jars(directory):
    copy = ["dependency:copy-dependencies", f"-DoutputDirectory={directory}/jars"]
    subprocess.run(["mvn", "-q", "-B", "-f", ROOT / "tests/topics/debezium/pom.xml", *copy], check=True)


def is_streaming(server):
    with server.connect() as connection:
        return connection.execute("SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'").fetchall()


def test_debezium_keeps_a_view_equal_to_postgresqls_own_answer_across_a_restart_of_both(tmp_path, kafka):
    copy_jars(tmp_path)
    prefix = f"shop-{uuid.uuid4().hex}"
    with (
        Postgres("wal_level=logical", port=reserve_port()) as server,
        Cluster(tmp_path / "cluster", "--gateways", 2, "--checkpoint-interval-ms", 500) as cluster,
    ):
        with server.connect() as connection:
            connection.execute("CREATE SEQUENCE ids")
            for table, columns in TABLES.items():
                topic = Topic(kafka, partitions=3, name=f"{prefix}.public.{table}")
                connection.execute(f"CREATE TABLE {table} ({columns})")
                spelling = "epoch = 'at=us', decimals = 'base64'" if table == "orders" else "decimals = 'base64'"
                create(cluster, f"CREATE TABLE {table} ({columns}) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}', {spelling})")
        cluster.sql(f"CREATE MATERIALIZED VIEW sales AS {SALES}")

        change(server)  # These rows arrive in Debezium's first snapshot.
        with debezium(tmp_path, kafka, server, prefix, schemas="true"):
            await_same_answers(server, cluster)
            eventually(lambda: is_streaming(server))
            for _ in range(3):
                change(server)
                await_same_answers(server, cluster)
            change(server)
            cluster.crash()
        change(server)
        server.crash_and_restart()
        change(server)
        with debezium(tmp_path, kafka, server, prefix, schemas="false"):
            cluster.start()
            for _ in range(3):
                change(server)
                await_same_answers(server, cluster)
        for table in TABLES:
            assert cluster.sql(f"SELECT * FROM {table}_rejected") == []


COMPACTED = {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0", "segment.ms": "100"}
CHURN = [
    "INSERT INTO hosts (id, load) SELECT n, nextval('ids') FROM generate_series(0, 199) n WHERE random() < 0.5 ON CONFLICT DO NOTHING",
    "UPDATE hosts SET load = nextval('ids') WHERE random() < 0.3",
    "UPDATE hosts SET id = nextval('ids') + 1000 WHERE random() < 0.05",
    "DELETE FROM hosts WHERE random() < 0.2",
]


def test_a_table_equals_its_source_through_kills_compaction_added_partitions_and_changed_columns(tmp_path, kafka):
    copy_jars(tmp_path)
    prefix = f"shop-{uuid.uuid4().hex}"
    topic = Topic(kafka, partitions=1, name=f"{prefix}.public.hosts", settings=COMPACTED)
    with (
        Postgres("wal_level=logical", port=reserve_port()) as server,
        server.connect() as source,
        Cluster(tmp_path / "cluster", "--gateways", 2, "--checkpoint-interval-ms", 500) as cluster,
        contextlib.closing(Consumer({**topic.connection, "group.id": "unused", "enable.auto.commit": False})) as consumer,
    ):

        def churn(*more):
            for statement in [*more, *CHURN]:
                source.execute(statement)

        def await_same(columns):
            query = f"SELECT {columns} FROM hosts ORDER BY id"
            cluster.await_rows(query, source.execute(query).fetchall())

        def is_compacted():
            churn()
            consumer.assign([TopicPartition(topic.name, 0, 0)])
            return consumer.poll(PATIENCE).offset() > 0

        source.execute("CREATE SEQUENCE ids; CREATE TABLE hosts (id INT PRIMARY KEY, load INT); SELECT setseed(0.5)")
        create(cluster, f"CREATE TABLE hosts (id INT PRIMARY KEY, load INT) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
        churn()
        with debezium(tmp_path, kafka, server, prefix, schemas="false"):
            eventually(lambda: is_streaming(server))
            churn("UPDATE hosts SET load = 0")
            eventually(is_compacted)
            await_same("id, load")
            # The source has each column first, and the keys move while the cluster is down.
            churn("ALTER TABLE hosts ADD rack INT", "UPDATE hosts SET rack = id % 7 WHERE id % 2 = 0")
            cluster.crash()
        topic.admin.create_partitions([NewPartitions(topic.name, 3)])[topic.name].result()
        with debezium(tmp_path, kafka, server, prefix, schemas="false"):
            churn("UPDATE hosts SET rack = -id WHERE id % 3 = 0")
            cluster.start()
            await_same("id, load")
            cluster.sql("ALTER TABLE hosts ADD rack INT")
            churn()
            cluster.crash()
            cluster.start()
            await_same("id, load, rack")
            cluster.sql("ALTER TABLE hosts RENAME rack TO shelf")
            cluster.sql("ALTER TABLE hosts ADD seen TIMESTAMP")
            churn("ALTER TABLE hosts RENAME rack TO shelf", "ALTER TABLE hosts ADD seen TIMESTAMP", "UPDATE hosts SET seen = now() WHERE id < 99")
            eventually(lambda: cluster.sql("SELECT 1 FROM hosts_rejected WHERE error LIKE '%say epoch%'"))
            cluster.sql("ALTER TABLE hosts SET (epoch = 'seen=us')")
            churn()
            await_same("id, load, shelf, seen")


KINDS = "id INT PRIMARY KEY, coarse TIMESTAMP{}, fine TIMESTAMP, price DECIMAL(10,2), amount NUMERIC, document JSONB, day DATE, code UUID"
UNUSUAL = """INSERT INTO kinds VALUES
    (1, '2024-05-01 10:00:00.123', '1970-01-20 20:15:57.600123', 1.5, 0.001, '{"a": [1]}', '1969-12-31', gen_random_uuid()),
    (2, '56302-03-03 16:02:03', NULL, NULL, NULL, NULL, NULL, NULL),
    (3, NULL, NULL, -26588.24, NULL, NULL, NULL, NULL),
    (4, NULL, NULL, NULL, NULL, '"7"', NULL, NULL),
    (5, NULL, NULL, NULL, NULL, NULL, NULL, gen_random_uuid())"""
AS_TEXT = "SELECT id, coarse::text, fine::text, price::text, amount::text, document::text, day::text, code::text FROM kinds ORDER BY id"
FLATTENING = {"transforms": "flatten", "transforms.flatten.type": "io.debezium.transforms.ExtractNewRecordState"}


@pytest.mark.parametrize(
    "schemas, more, unclear", [("true", FLATTENING, []), ("false", {}, [1, 2, 3]), ("false", FLATTENING, [1, 2, 3, 4])], ids=["flattened", "no schemas", "both"]
)
def test_debeziums_unclear_values_are_rejected_until_they_are_declared(tmp_path, kafka, schemas, more, unclear):
    copy_jars(tmp_path)
    prefix = f"shop-{uuid.uuid4().hex}"
    topic = Topic(kafka, partitions=2, name=f"{prefix}.public.kinds")
    with Postgres("wal_level=logical", port=reserve_port()) as server, Cluster(tmp_path / "cluster", workers=1) as cluster:
        with server.connect() as connection:
            connection.execute(f"CREATE TABLE kinds ({KINDS.format('(3)')})")
            connection.execute(UNUSUAL)
            rows = connection.execute(AS_TEXT).fetchall()
        create(cluster, f"CREATE TABLE kinds ({KINDS.format('')}) WITH (kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}')")
        with debezium(tmp_path, kafka, server, prefix, schemas, more):
            cluster.await_rows("SELECT sum(next_sequence) FROM skewproof.producers WHERE stream = 'kinds'", [(len(rows),)])
        assert cluster.sql(AS_TEXT) == [row for row in rows if row[0] not in unclear]
        cluster.await_rows("SELECT count(*) FROM kinds_rejected WHERE error LIKE '%say % = %' AND record IS NOT NULL", [(len(unclear),)])
        form = "flattened" if more else "debezium"
        cluster.sql(f"ALTER TABLE kinds SET (format = '{form}', epoch = 'fine=us, coarse=ms', decimals = 'base64')")
        cluster.await_rows(AS_TEXT, rows)
