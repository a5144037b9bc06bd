"""Keys whose changes are in several partitions of a table's topic. See journal/merging-partitions.md."""

import itertools
import random
import time

import pytest
from confluent_kafka.admin import NewPartitions

from support.change_events import columns, event, new_table
from support.followed_topics import Changes, follow_a_topic_that_grew
from support.harness import PATIENCE, Cluster, eventually
from support.topics import Topic

COLUMNS = "id INT PRIMARY KEY, v INT"


def await_only_notices_of_clocks(cluster: Cluster, table: str) -> None:
    cluster.await_rows(f"SELECT DISTINCT error LIKE '%clocks disagree%' FROM {table}_rejected", [(True,)])


def test_a_table_that_is_made_after_its_topic_has_grown_has_each_keys_last_change(tmp_path, kafka):
    topic = Changes(kafka)
    topic.send([(key, {"v": 0}) for key in range(20_000)])
    topic.admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
    eventually(lambda: len(topic.producer.list_topics(topic.name).topics[topic.name].partitions) == 2)
    topic.send([(key, {"v": 1} if key % 2 else None) for key in range(19_000, 20_000)], partition=1)
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        table = topic.table(cluster, COLUMNS)
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT count(*), sum(v) FROM {table}") == [(19_500, 500)]
        await_only_notices_of_clocks(cluster, table)


def test_keys_that_keep_moving_end_with_their_last_change_across_a_crash(tmp_path, kafka):
    topic, draw, expected = Changes(kafka, partitions=4), random.Random(1), {}
    start = int(time.time() * 1000) - 100_000
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster:
        table = topic.table(cluster, COLUMNS)
        for _ in range(2):
            cluster.crash()
            for _ in range(20_000):
                key, value = draw.randrange(3000), draw.choice([None, topic.written])
                body = f'{{"v": {value}}}' if value else None
                topic.producer.produce(topic.name, body, str(key), draw.randrange(4), timestamp=start + topic.written)
                expected[key], topic.written = value, topic.written + 1
            assert topic.producer.flush(PATIENCE) == 0
            cluster.start()
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT * FROM {table} ORDER BY id") == sorted(row for row in expected.items() if row[1])
        await_only_notices_of_clocks(cluster, table)


def test_a_partition_that_is_far_ahead_waits_and_misses_nothing(cluster, kafka):
    """Each of 32 partitions may have 4 MiB waiting, and the one that was written last has four times that."""
    topic = Changes(kafka, partitions=32)
    for turn, partition in enumerate([9, 3]):
        topic.send([(key, {"v": turn, "unused": "x" * 4000}) for key in range(4000)], partition)
    table = topic.table(cluster, COLUMNS)
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT count(*), sum(v) FROM {table}") == [(4000, 4000)]
    await_only_notices_of_clocks(cluster, table)


def test_a_backlog_of_small_compressed_messages_does_not_stop_the_merge(tmp_path, kafka):
    """Each of the copier's two consumers gets far ahead of the other, in partitions that are then paused."""
    topic, start = Changes(kafka, partitions=48), int(time.time() * 1000) - 100_000
    producer = topic.new_producer({"compression.type": "zstd", "linger.ms": 200, "queue.buffering.max.messages": 10**6})
    for partition in range(48):
        for n in range(250_000 if partition < 9 else 1):
            producer.produce(topic.name, b'{"v":1}', b"%d" % partition, partition, timestamp=start + n // 1000)
        assert producer.flush(PATIENCE) == 0
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, COLUMNS)
        cluster.await_rows(f"SELECT count(*) FROM {table}", [(48,)])


@pytest.mark.parametrize("restarts", [False, True], ids=["at once", "after a restart"])
def test_an_older_change_that_is_committed_late_is_rejected(tmp_path, kafka, restarts):
    topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
    slow = topic.new_producer({"transactional.id": topic.name, "transaction.timeout.ms": 600_000})
    slow.init_transactions(PATIENCE)
    slow.begin_transaction()
    slow.produce(topic.name, '{"v": 0}', "1", 0, timestamp=now - 1)
    assert slow.flush(PATIENCE) == 0
    topic.send([(key, {"v": 1}) for key in range(1000)], partition=1, timestamp=now)
    with Cluster(tmp_path, workers=1) as cluster:
        table = topic.table(cluster, COLUMNS)
        topic.await_copied(cluster, table)
        if restarts:
            cluster.crash()
            cluster.start()
        slow.commit_transaction(PATIENCE)
        topic.written += 2
        topic.await_copied(cluster, table)
        # The marker at the end of partition 0 holds nothing back.
        topic.send([(1000, {"v": 1})], partition=1)
        topic.await_copied(cluster, table)
        assert cluster.sql(f"SELECT sum(v) FROM {table}") == [(1001,)]
        cluster.await_rows(f"SELECT kafka_partition FROM {table}_rejected WHERE error LIKE '%of partition 1%'", [(0,)])


@pytest.mark.parametrize("is_made_first", [True, False], ids=["running", "starting"])
def test_an_open_transaction_holds_no_other_partition_back_and_undoes_nothing(cluster, kafka, is_made_first):
    topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
    table = topic.table(cluster, COLUMNS) if is_made_first else None
    slow = topic.new_producer({"transactional.id": topic.name, "transaction.timeout.ms": 600_000})
    slow.init_transactions(PATIENCE)
    slow.begin_transaction()
    slow.produce(topic.name, '{"v": 0}', "1", 0, timestamp=now - 1)
    assert slow.flush(PATIENCE) == 0
    topic.send([(key, {"v": 1}) for key in range(20_000)], partition=1, timestamp=now)
    table = table or topic.table(cluster, COLUMNS)
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(20_000,)])
    slow.commit_transaction(PATIENCE)
    topic.written += 2
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT sum(v) FROM {table}") == [(20_000,)]


def test_a_producer_that_always_has_a_transaction_open_is_followed(cluster, kafka):
    topic = Changes(kafka, partitions=2)
    table = topic.table(cluster, COLUMNS)
    producers = [topic.new_producer({"transactional.id": f"{topic.name}-{it}", "transaction.timeout.ms": 600_000}) for it in "ab"]
    for producer in producers:
        producer.init_transactions(PATIENCE)
    turns = itertools.count()

    def has_three_turns():
        turn = next(turns)
        producers[turn % 2].begin_transaction()
        topic.write([f'{{"id": {key}, "v": {turn}}}' for key in range(turn % 2, 18_000, 2)], turn % 2, producers[turn % 2])
        if turn:
            producers[1 - turn % 2].commit_transaction(PATIENCE)
        time.sleep(0.5)
        return cluster.sql(f"SELECT 1 FROM {table} WHERE v >= 3 LIMIT 1")

    eventually(has_three_turns)


def test_a_backfill_with_old_timestamps_does_not_hurry_the_changes_before_it(cluster, kafka):
    topic, start = Changes(kafka, partitions=2), int(time.time() * 1000) - 100_000
    topic.send([(key, {"v": 0, "unused": "x" * 400}) for key in range(30_000)], timestamp=start + 1)
    topic.send([(key, {"v": 1}) for key in range(29_500, 30_000)], partition=1, timestamp=start + 2)
    topic.send([(-key, {"v": 0}) for key in range(1, 30_000)], partition=1, timestamp=start)
    table = topic.table(cluster, COLUMNS)
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT sum(v) FROM {table}") == [(500,)]


def test_an_older_change_that_is_copied_late_does_not_undo_one_in_another_partition(cluster, kafka):
    topic = Topic(kafka, partitions=2)
    table = new_table(cluster, columns(kafka, topic))
    # The key moved to partition 1 after the snapshot, and partition 0 is the slower to be copied.
    topic.write([event("u", 499, 1, 1100)], partition=1)
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(1,)])
    topic.write([event("r", key, 0, 1000) for key in range(500)])
    cluster.await_rows(f"SELECT count(*) FROM {table}", [(500,)])
    assert cluster.sql(f"SELECT v FROM {table} WHERE id = 499") == [(1,)] or cluster.sql(f"SELECT 1 FROM {table}_rejected")


def test_a_key_that_moves_long_after_the_copier_started_loses_no_change(cluster, kafka):
    topic = Topic(kafka, partitions=2)
    table = new_table(cluster, columns(kafka, topic))
    topic.write([event("r", -1, value, 1000) for value in range(8200)], partition=1)
    topic.write([event("r", key, 0, 20_000) for key in range(500)])
    cluster.await_rows(f"SELECT count(*), max(v) FROM {table}", [(501, 8199)])
    topic.write([event("u", 499, 1, 20_100), event("c", -2, 0, 20_101)], partition=1)
    cluster.await_rows(f"SELECT min(id) FROM {table}", [(-2,)])
    assert cluster.sql(f"SELECT v FROM {table} WHERE id = 499") == [(1,)] or cluster.sql(f"SELECT 1 FROM {table}_rejected")


@pytest.mark.parametrize("is_dropped", [False, True], ids=["held", "dropped"])
def test_an_older_change_loses_however_many_offsets_late_it_is(cluster, kafka, is_dropped):
    topic, start = Changes(kafka, partitions=2), int(time.time() * 1000) - 100_000
    topic.send([(key, {"v": 1}) for key in range(30_000)], timestamp=start + 1)
    table = topic.table(cluster, COLUMNS)
    topic.await_copied(cluster, table)
    if is_dropped:
        topic.delete_before(100)
    topic.send([(1, {"v": 0}), (-1, {"v": 0})], partition=1, timestamp=start)
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT sum(v), min(id) FROM {table}") == [(30_000, -1)]
    cluster.await_rows(f"SELECT error LIKE '%offset 1 of partition 0%' FROM {table}_rejected", [(True,)])


def test_the_sources_own_clock_outranks_those_of_two_producers(cluster, kafka):
    topic, now = Changes(kafka, partitions=2), int(time.time() * 1000)
    for v in range(2):
        change = {"op": "u", "after": {"id": 1, "v": v}, "source": {"ts_ms": now + v}}
        topic.send([(1, change)], partition=v, timestamp=now - 60_000 * v)
    table = topic.table(cluster, COLUMNS)
    topic.await_copied(cluster, table)
    assert cluster.sql(f"SELECT v FROM {table}") == [(1,)]


@pytest.mark.parametrize("slow_millis", [0, 60_000])
def test_the_rejects_say_whenever_producers_timestamps_order_a_moved_key(cluster, kafka, slow_millis):
    table = follow_a_topic_that_grew(cluster, kafka, slow_millis)
    doubts = f"SELECT kafka_partition, error LIKE '%clocks disagree%' FROM {table}_rejected"
    cluster.await_rows(doubts, [(0 if slow_millis else 1, True)])


def test_a_move_that_is_written_after_its_row_was_copied_needs_no_notice(cluster, kafka):
    topic = Changes(kafka, partitions=2)
    table = topic.table(cluster, COLUMNS)
    for v in range(2):
        topic.send([(1, {"v": v})], partition=v)
        cluster.await_rows(f"SELECT v FROM {table}", [(v,)])
    assert cluster.sql(f"SELECT error FROM {table}_rejected") == []
