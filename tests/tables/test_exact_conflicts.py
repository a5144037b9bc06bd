"""A conflict is judged by exactly what a transaction has read, and by what has really entered its table."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest
from psycopg import errors

from support.harness import Cluster, ndjson
from support.stalls import repeating


@pytest.mark.parametrize(
    ("kind", "old", "new"), [("NUMERIC", "1.0", "1.000"), ("FLOAT8", "-0", "0"), ("NUMERIC", "1" * 40, "1" * 40 + ".0")]
)
def test_a_change_to_an_equal_value_is_not_undone(cluster: Cluster, kind: str, old: str, new: str) -> None:
    cluster.sql(f"DROP TABLE IF EXISTS equal; CREATE TABLE equal (k INT PRIMARY KEY, x {kind}, note TEXT)")
    cluster.sql(f"INSERT INTO equal VALUES (1, '{old}', '')")
    with cluster.connect() as session:
        session.execute("BEGIN; UPDATE equal SET note = 'seen'")
        cluster.sql(f"UPDATE equal SET x = '{new}'")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
        session.execute("BEGIN; UPDATE equal SET note = 'seen'")
        cluster.sql("INSERT INTO equal VALUES (2, 0, '')")
        session.execute("COMMIT")
    assert cluster.sql("SELECT x::text, note FROM equal WHERE k = 1") == [(new, "seen")]


FIRST_LOADS = {
    "reload": "TRUNCATE @; INSERT INTO @ VALUES ({}, 1)",
    "count": "INSERT INTO @ SELECT 0, 0 WHERE NOT EXISTS (SELECT FROM @); UPDATE @ SET n = n + 1",
    "look": "SELECT * FROM @; INSERT INTO @ VALUES ({}, 1)",
}


@pytest.mark.parametrize("name", FIRST_LOADS)
def test_of_two_transactions_that_create_and_read_one_table_only_the_first_commits(cluster: Cluster, name: str) -> None:
    with cluster.connect(0) as first, cluster.connect(1) as second:
        for key, session in enumerate([first, second]):
            session.execute(f"BEGIN; CREATE TABLE IF NOT EXISTS first_{name} (k INT PRIMARY KEY, n INT)")
            session.execute(FIRST_LOADS[name].replace("@", f"first_{name}").format(key))
        first.execute("COMMIT")
        with pytest.raises(errors.SerializationFailure):
            second.execute("COMMIT")
    assert cluster.sql(f"SELECT * FROM first_{name}") == [(0, 1)]


def test_two_transactions_that_create_one_table_and_only_insert_both_commit(cluster: Cluster) -> None:
    with cluster.connect(0) as first, cluster.connect(1) as second:
        for key, session in enumerate([first, second]):
            session.execute(f"BEGIN; CREATE TABLE IF NOT EXISTS shared (k INT PRIMARY KEY); INSERT INTO shared VALUES ({key})")
        first.execute("COMMIT")
        second.execute("COMMIT")
    assert cluster.sql("SELECT k FROM shared ORDER BY k") == [(0,), (1,)]


def test_a_producer_that_sends_old_numbers_again_erases_and_fails_no_commit(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE a (k INT PRIMARY KEY, n INT); CREATE TABLE b (k INT PRIMARY KEY, n INT)")
    sent = [{"k": k, "n": 100} for k in range(10)]
    cluster.produce("a", "p", 0, ndjson(sent))
    cluster.await_rows("SELECT count(*) FROM a", [(10,)])

    def send_all_again() -> None:
        sent.append({"k": len(sent), "n": 0})
        cluster.produce("a", "p", 0, ndjson(sent))

    with repeating(send_all_again):
        for k in range(10):
            cluster.sql(f"UPDATE a SET n = n - 10 WHERE k = {k}; INSERT INTO b VALUES ({k}, 10)")
    assert cluster.sql("SELECT (SELECT sum(n) FROM a), (SELECT sum(n) FROM b)") == [(900, 100)]


def test_producers_of_other_keys_do_not_fail_a_reload_that_updates_its_own_rows(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE reloaded (k INT PRIMARY KEY, v TEXT); INSERT INTO reloaded VALUES (-1, 'old')")

    def produce(name: str) -> None:
        for sequence in count():
            if committing.done():
                return
            cluster.produce("reloaded", name, sequence, ndjson([{"k": sequence % 50, "v": "put"}]))

    with cluster.connect() as session, ThreadPoolExecutor(5) as pool:
        session.execute("BEGIN; TRUNCATE reloaded; INSERT INTO reloaded VALUES (-2, 'new')")
        session.execute("UPDATE reloaded SET v = upper(v) WHERE k < 0")
        cluster.sql("INSERT INTO reloaded VALUES (0, 'put')")
        committing = pool.submit(session.execute, "COMMIT")
        list(pool.map(produce, "abcd"))
        committing.result()
    assert cluster.sql("SELECT * FROM reloaded WHERE k < 0") == [(-2, "NEW")]
