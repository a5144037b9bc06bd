"""The options that choose a topic's messages, and their fields."""

from concurrent.futures import ThreadPoolExecutor, wait

from confluent_kafka.admin import NewPartitions

from support.change_events import create
from support.followed_topics import Changes
from support.harness import PATIENCE, Cluster, eventually
from support.topics import COUNTS, Topic, once_each


def test_latest_gives_exactly_what_is_written_after_the_definition(tmp_path, kafka):
    topic = Changes(kafka)
    topic.send([(key, {"v": 0}) for key in range(100)])
    with Cluster(tmp_path, workers=1) as cluster:
        source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT", "start = 'latest'")
        cluster.sql(f"CREATE STREAM s (v INT) WITH ({source}, start = 'latest')")
        cluster.crash()
        topic.send([(100, {"v": 1})])
        topic.admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
        eventually(lambda: len(topic.producer.list_topics(topic.name).topics[topic.name].partitions) == 2)
        topic.send([(101, {"v": 2})], partition=1)
        cluster.start()
        cluster.sql("CREATE MATERIALIZED VIEW seen AS SELECT v FROM s")
        topic.await_copied(cluster, table)
        cluster.sql(f"ALTER TABLE {table} SET (epoch = 'ms')")
        topic.send([(102, {"v": 3})])
        for name in ("seen", table):
            cluster.await_rows(f"SELECT v FROM {name} ORDER BY v", [(1,), (2,), (3,)])
        assert cluster.sql(f"SELECT error FROM s_rejected UNION ALL SELECT error FROM {table}_rejected") == []


def test_latest_waits_for_an_open_transaction_and_copies_nothing_from_before(tmp_path, kafka):
    topic = Topic(kafka, 1)
    slow = topic.new_producer({"transactional.id": topic.name, "transaction.timeout.ms": 600_000})
    slow.init_transactions(PATIENCE)
    slow.begin_transaction()
    topic.write([0], producer=slow)
    topic.write([1])
    with Cluster(tmp_path, workers=1) as cluster, ThreadPoolExecutor() as pool:
        creating = pool.submit(topic.read_into, cluster, ", start = 'latest'")
        assert not wait([creating], timeout=3).done
        slow.commit_transaction(PATIENCE)
        creating.result()
        topic.write([2])
        cluster.await_rows(COUNTS, once_each([2]))


def test_a_table_takes_nested_fields_of_its_rows_and_keys(cluster, kafka):
    topic = Changes(kafka)
    rows = [{"userId": key, "city": "wrong", "address": {"city": "Oslo"} if key else None} for key in range(3)]
    topic.send([({"userId": row["userId"]}, row) for row in rows] + [({"userId": 2}, None)])
    topic.send([(3, {"op": "c", "before": None, "after": {"userId": 3, "address": {"city": "Rome"}}})])
    table = topic.table(cluster, "id INT PRIMARY KEY, city TEXT", "fields = 'id = userId, city = address.city'")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT error FROM {table}_rejected") == []
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == [(0, None), (1, "Oslo"), (3, "Rome")]


def test_a_path_into_a_string_or_a_placeholder_is_not_taken_for_null(cluster, kafka):
    topic, left_out = Changes(kafka), "__debezium_unavailable_value"
    addresses = [{"city": "Oslo"}, '{"city": "Rome"}', left_out, {left_out: left_out}, [{"city": "Rome"}]]
    topic.send([(1, {"op": "u", "after": {"id": 1, "address": it}}) for it in addresses])
    topic.send([(2, {"op": "c", "after": {"id": 2}}), (2, {"op": "d", "before": {"id": 2, "address": "{}"}})])
    table = topic.table(cluster, "id INT PRIMARY KEY, city TEXT", "fields = 'city = address.city'")
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT * FROM {table}") == [(1, "Oslo")]
    cluster.await_rows(f"SELECT kafka_offset FROM {table}_rejected ORDER BY 1", [(1,), (2,), (3,), (4,)])


def test_a_stream_takes_both_a_payload_and_a_field_of_it(cluster, kafka):
    topic = Changes(kafka)
    topic.send([(None, {"payload": {"host": "a"}, "n": 1})])
    source = f"kafka_topic = '{topic.name}', kafka_brokers = '{kafka.bootstrap}'"
    create(cluster, f"CREATE STREAM parts (payload JSONB, host TEXT) WITH ({source}, fields = 'host = payload.host')")
    cluster.sql("CREATE MATERIALIZED VIEW all_parts AS SELECT * FROM parts")
    topic.await_copied(cluster, "parts")
    assert cluster.sql("SELECT * FROM all_parts") == [({"host": "a"}, "a")]
