"""What many connections hold at once does not fill a gateway's memory, and one user's part leaves room for others."""

import contextlib
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from psycopg import errors, pq

from support.drawn.subscriber import Subscriber
from support.gateway_memory import check_subscriptions_that_begin_together, load_distinct_values
from support.harness import CSV, PATIENCE, Cluster, eventually, patiently
from support.secured import Credentials, SecuredCluster
from support.stalls import LONGEST_SECONDS, csv, memory_mib, repeating

# Its tree stays for as long as the COPY does.
HOLDS_A_TREE = b"COPY s FROM STDIN; SELECT 1 IN (%s1)" % (b"1," * 900_000)
# It counts as much as any request can, but is quick: after a comment with a quote in it, a string counts as if it were a list.
COUNTS_THE_MOST = b"/*'*/ SELECT length('%s')" % (b"a," * 600_000)


def message(tag, body):
    return tag + struct.pack("!i", len(body) + 4) + body


@pytest.mark.timeout(LONGEST_SECONDS)
def test_the_running_requests_of_many_connections_share_a_limit(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (k INT)")
        for _ in range(8):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            if connection.pgconn.exec_(HOLDS_A_TREE).status != pq.ExecStatus.COPY_IN:
                break
            assert memory_mib(cluster, "gateway-0") < 2000


def test_large_requests_take_turns_and_hold_up_neither_small_ones_nor_other_users(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--read", "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster, ThreadPoolExecutor(4) as pool:
        cluster.sql("CREATE STREAM s (k INT)")

        def run(sql, timeout=0, **options):
            with cluster.connect(user="ann") as connection:
                connection.execute(f"SET statement_timeout = {timeout}")
                return connection.execute(sql, **options).fetchall()

        with contextlib.closing(cluster.connect(user="ann")) as holder:
            assert holder.pgconn.exec_(b"COPY s FROM STDIN; " + COUNTS_THE_MOST).status == pq.ExecStatus.COPY_IN
            for prepare in False, True:
                with pytest.raises(errors.QueryCanceled):
                    run(COUNTS_THE_MOST, timeout=500, prepare=prepare)
            assert run("SELECT 1") == [(1,)]
            assert cluster.sql(COUNTS_THE_MOST) == [(1_200_000,)]
            waiting = [pool.submit(run, COUNTS_THE_MOST, prepare=prepare) for prepare in (False, True, True)]
            posted = pool.submit(cluster.request, "POST", "/v1/sql", COUNTS_THE_MOST, user="ann")
        assert [each.result() for each in waiting] == [[(1_200_000,)]] * 3
        assert posted.result()[0] == 200


def test_a_users_subscriptions_hold_up_none_of_its_statements(cluster):
    cluster.sql("CREATE STREAM s (t TEXT); CREATE MATERIALIZED VIEW v AS SELECT t, count(*) FROM s GROUP BY t")
    sql = b"/*'*/ COPY (SUBSCRIBE (SELECT * FROM v WHERE t = '%s')) TO STDOUT" % (b"a," * 600_000)
    with contextlib.ExitStack() as stack:
        for _ in range(6):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            assert connection.pgconn.exec_(sql).status == pq.ExecStatus.COPY_OUT
        assert cluster.sql(COUNTS_THE_MOST) == [(1_200_000,)]


def test_a_string_after_a_comment_does_not_wait_as_a_list_would(cluster):
    cluster.sql("CREATE STREAM loaded (k INT)")
    with contextlib.closing(cluster.connect()) as holder:
        assert holder.pgconn.exec_(b"COPY loaded FROM STDIN; " + COUNTS_THE_MOST).status == pq.ExecStatus.COPY_IN
        for comment in b"/* app */", b"-- app\n":
            assert cluster.sql(COUNTS_THE_MOST.replace(b"/*'*/", comment)) == [(1_200_000,)]
        assert cluster.sql(f"SELECT %s::int + length('{'a,' * 600_000}')", [1]) == [(1_200_001,)]


def test_a_connection_that_is_ended_says_that_earlier_statements_took_effect(cluster):
    """An eviction ends it in the same way."""
    cluster.sql("CREATE STREAM written (k INT); CREATE MATERIALIZED VIEW writes AS SELECT count(*) FROM written")
    with contextlib.closing(cluster.connect()) as connection:
        assert connection.pgconn.exec_(b"INSERT INTO written VALUES (1); COPY (SUBSCRIBE (SELECT * FROM writes)) TO STDOUT").status == pq.ExecStatus.COPY_OUT
        cluster.sql(f"SELECT pg_terminate_backend({connection.pgconn.backend_pid})")
        with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
            client.settimeout(PATIENCE)
            assert b"earlier statements have taken effect" in client.makefile("rb").read().rpartition(b"57P01")[2]


def test_a_large_statement_gets_its_turn_among_smaller_ones_that_keep_coming(cluster):
    cluster.sql("CREATE STREAM steady (k INT)")
    began = threading.Semaphore(0)

    def hold_a_quarter_of_the_room():
        with contextlib.closing(cluster.connect()) as holder:
            holder.pgconn.exec_(b"COPY steady FROM STDIN; /*'*/ SELECT '%s'" % (b"a," * 180_000))
            began.release()
            time.sleep(0.2)

    with contextlib.ExitStack() as stack, cluster.connect() as connection:
        for _ in range(16):
            stack.enter_context(repeating(hold_a_quarter_of_the_room))
        assert all(began.acquire(timeout=PATIENCE) for _ in range(8))
        connection.execute("SET statement_timeout = 30000")
        for _ in range(3):
            assert connection.execute(COUNTS_THE_MOST).fetchall() == [(1_200_000,)]


@pytest.mark.parametrize("large", ["parameter", "statement"])
def test_messages_that_fill_their_pool_do_not_wait_for_each_other(tmp_path, large):
    text = b"x" * ((16 << 20) - 100)
    if large == "parameter":
        first = message(b"P", b"\0SELECT length($1::text)\0\0\0") + message(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, len(text)) + text + b"\0\0")
        rest = message(b"S", b"")
    else:
        first = message(b"P", b"\0SELECT length('%s')\0\0\0" % text)
        rest = message(b"B", b"\0" * 8) + message(b"S", b"")
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        clients = []
        for _ in range(48):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            clients.append(stack.enter_context(socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)))
            clients[-1].settimeout(PATIENCE)
            clients[-1].sendall(first[:-1])
        clients[0].sendall(first[-1:] + rest)
        assert clients[0].makefile("rb").read(10) == message(b"1", b"") + message(b"2", b"")


def test_unfinished_messages_share_a_limit_and_give_way_to_a_third_user(tmp_path):
    length = 16 << 20
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack, ThreadPoolExecutor(64) as pool:
        url = urlsplit(cluster.sql_urls[0])

        def begin_a_message(user):
            client = stack.enter_context(socket.create_connection((url.hostname, url.port), PATIENCE))
            greeting = struct.pack("!i", 3 << 16) + b"user\0%s\0\0" % user
            client.sendall(struct.pack("!i", len(greeting) + 4) + greeting + b"Q" + struct.pack("!i", length + 4) + b" " * (length - 1))
            return client

        def is_evicted(client):
            client.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                return b"53200" in client.recv(1 << 16)

        largest = list(pool.map(begin_a_message, [b"ann"] * 48))
        list(pool.map(begin_a_message, [b"bob"] * 16))
        assert cluster.sql(f"SELECT length('{'x' * 5_000_000}')") == [(5_000_000,)]
        eventually(lambda: any(map(is_evicted, largest)))


def test_the_copies_of_a_parameter_in_waiting_portals_are_counted(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.closing(cluster.connect()) as connection:
        connection.pgconn.prepare(b"", b"SELECT 'a' IN (%s'b')" % (b"$1," * 1000), [25])
        argument = struct.pack("!hhi", 0, 1, 30_000) + b"x" * 30_000 + b"\0\0"
        with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
            client.settimeout(PATIENCE)
            client.sendall(b"".join(message(b"B", b"p%d\0\0" % n + argument) for n in range(50)) + message(b"H", b""))
            assert client.makefile("rb").read(250) == message(b"2", b"") * 50
            assert memory_mib(cluster, "gateway-0") < 1000


def test_subscriptions_that_begin_together_do_not_pass_the_limit_by_much(tmp_path):
    check_subscriptions_that_begin_together(tmp_path, "")


@pytest.mark.parametrize("grouping", ["", "GROUP BY k"])
def test_subscriptions_to_distinct_counts_move_to_a_replacement_together(tmp_path, grouping):
    key = "k" if grouping else "0"
    view = f"MATERIALIZED VIEW v AS SELECT {key} AS k, count(DISTINCT u) AS n, %d AS edition FROM s {grouping}"
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT, u BIGINT); CREATE " + view % 1)
        cluster.produce("s", "p", 0, csv("k,u", (f"{n % 2000},{n}" for n in range(140_000))), CSV)
        cluster.await_rows("SELECT sum(n) FROM v", [(140_000,)])
        queries = [f"SELECT edition, n + {n} FROM v WHERE k = {n if grouping else 0}" for n in range(48)]
        subscribers = [Subscriber(cluster.connect(), sql) for sql in queries]
        for subscriber in subscribers:
            subscriber.rows_from(0)
        cluster.sql("CREATE OR REPLACE " + view % 2)
        moved_at = set()
        for subscriber in subscribers:
            eventually(lambda: subscriber.rows_from(0)[0][0] == 2)
            with subscriber.progress:
                moved_at.add(min(version for version, rows in subscriber.versions.items() if rows[0][0] == 2))
        assert len(moved_at) < 6


def test_subscriptions_share_a_limit_and_give_way_to_a_third_user(tmp_path):
    values = 60_000
    credentials = Credentials(tmp_path / "credentials")
    for user in "ann", "bob":
        credentials.add_user(user, "--read")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=2) as cluster:
        load_distinct_values(cluster, values)

        def subscribe(user, number):
            subscriber = Subscriber(cluster.connect(user=user), f"SELECT pages, {number} AS n FROM seen")
            eventually(lambda: subscriber.failure or subscriber.versions)
            return subscriber

        def until_refused(user, numbers):
            subscribers = []
            for number in numbers:
                subscriber = subscribe(user, number)
                if subscriber.failure:
                    assert isinstance(subscriber.failure, errors.OutOfMemory)
                    return subscribers
                subscribers.append(subscriber)
            pytest.fail(f"{user} was never refused")

        anns, bobs = until_refused("ann", range(12)), until_refused("bob", range(12, 24))
        assert len(anns) > len(bobs) > 0
        third = subscribe("skewproof", 24)
        eventually(lambda: any(isinstance(each.failure, errors.OutOfMemory) for each in anns))
        patiently(lambda: cluster.sql("INSERT INTO hits VALUES (-1, -1)"))
        for subscriber in [third, *bobs]:
            eventually(lambda: subscriber.rows_from(0)[0][0] == values + 1)


@pytest.mark.timeout(LONGEST_SECONDS)
def test_idle_connections_do_not_keep_the_room_of_their_last_large_statements(tmp_path):
    sql = b"SELECT length('%s')" % (b"x" * 10_000_000)
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        for _ in range(90):
            connection = stack.enter_context(contextlib.closing(cluster.connect())).pgconn
            connection.nonblocking = 0
            assert connection.exec_params(sql, []).status == pq.ExecStatus.TUPLES_OK


@pytest.mark.timeout(LONGEST_SECONDS)
def test_a_statement_that_waits_for_room_is_listed_as_active(tmp_path):
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (k INT)")
        holder, waiter = (stack.enter_context(contextlib.closing(cluster.connect())).pgconn for _ in range(2))
        assert holder.exec_(b"COPY s FROM STDIN; " + COUNTS_THE_MOST).status == pq.ExecStatus.COPY_IN
        waiter.nonblocking = 0
        waiter.send_query(COUNTS_THE_MOST)
        cluster.await_rows(f"SELECT state FROM pg_stat_activity WHERE pid = {waiter.backend_pid}", [("active",)])
