"""SQL connections can be listed and ended from any gateway, and nobody can take all of a gateway's connections."""

import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pytest

from support.harness import ARROW, PATIENCE, Cluster, arrow, eventually, ndjson
from support.secured import Credentials, SecuredCluster

MAX_CONNECTIONS = 40
ENDLESS = "SELECT count(*) FROM generate_series(1, 30000) a, generate_series(1, 30000) b, generate_series(1, 30000) c"


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    credentials = Credentials(tmp_path_factory.mktemp("credentials"))
    for name in ("ann", "bob"):
        credentials.add_user(name, "--read")
    credentials.add_user("few", "--read", "--max-connections", "2")
    flags = ["--gateways", 2, "--max-connections", MAX_CONNECTIONS]
    with SecuredCluster(tmp_path_factory.mktemp("secured"), credentials, *flags, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (n INT); CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) FROM s")
        yield cluster


def listed(cluster, connection, columns):
    """What the other gateway says of a connection to gateway 1."""
    query = f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s"
    return cluster.sql(query, [connection.info.backend_pid])


def test_another_gateway_lists_a_connection_with_its_statement_and_its_version(secured):
    with secured.connect(1, "ann", application_name="panel") as ann:
        columns = "usename, application_name, state, query, backend_xmin, xact_start IS NOT NULL"
        eventually(lambda: listed(secured, ann, columns) == [("ann", "panel", "idle", "", None, False)])
        ann.execute("BEGIN READ ONLY")
        query = "SELECT current_version()"
        (version,) = ann.execute(query).fetchone()
        holding = [("ann", "panel", "idle in transaction", query, version, True)]
        eventually(lambda: listed(secured, ann, columns) == holding)
        own = "SELECT gateway, statements, held_version FROM skewproof.connections WHERE user_name = 'ann'"
        secured.await_rows(own, [("gateway-1", 2, version)])
        named = f'user="ann",pid="{ann.info.backend_pid}",kind="transaction"'.encode()
        eventually(lambda: named in secured.request("GET", "/metrics")[1])
        with pytest.raises(psycopg.errors.DivisionByZero):
            ann.execute("SELECT 1 / 0")
        failed = [("idle in transaction (aborted)", None)]
        eventually(lambda: listed(secured, ann, "state, backend_xmin") == failed)
    secured.await_rows("SELECT count(*) FROM pg_stat_activity WHERE usename = 'ann'", [(0,)])


def test_a_statement_is_cancelled_and_its_connection_carries_on(secured):
    with secured.connect(1, "ann") as ann, ThreadPoolExecutor(1) as pool:
        running = pool.submit(ann.execute, ENDLESS)
        eventually(lambda: listed(secured, ann, "state, query") == [("active", ENDLESS)])
        eventually(lambda: secured.sql("SELECT pg_cancel_backend(%s)", [ann.info.backend_pid]) == [(True,)])
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result(PATIENCE)
        assert ann.execute("SELECT 1").fetchone() == (1,)


def test_only_the_connections_in_the_result_are_terminated(secured):
    with ExitStack() as stack:
        connections = [stack.enter_context(secured.connect(n % 2, "bob", application_name=f"a{n}")) for n in range(4)]
        theirs = "FROM pg_stat_activity WHERE application_name LIKE 'a_'"
        secured.await_rows(f"SELECT count(*) {theirs}", [(4,)])
        ended = secured.sql(f"SELECT application_name, pg_terminate_backend(pid) {theirs} ORDER BY 1 LIMIT 2")
        assert ended == [("a0", True), ("a1", True)]
        secured.await_rows(f"SELECT application_name {theirs} ORDER BY 1", [("a2",), ("a3",)])
        for connection in connections[:2]:
            with pytest.raises(psycopg.OperationalError):
                connection.execute("SELECT 1")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="pg_terminate_backend"):
            secured.sql(f"SELECT CASE WHEN pid < 0 THEN pg_terminate_backend(pid) END {theirs}")
        assert secured.sql("SELECT pg_terminate_backend(0), pg_cancel_backend(NULL)") == [(False, None)]
        assert [connection.execute("SELECT 1").fetchone() for connection in connections[2:]] == [(1,), (1,)]


def test_a_reader_sees_and_signals_only_its_own_statements(secured):
    with secured.connect(0, "ann") as ann, secured.connect(0, "ann") as other, secured.connect(0, "bob") as bob:
        bob.execute("SELECT 'secret'")
        query = "SELECT query FROM pg_stat_activity WHERE pid = %s"
        assert ann.execute(query, [bob.info.backend_pid]).fetchall() == [("<insufficient privilege>",)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("SELECT pg_terminate_backend(%s)", [bob.info.backend_pid])
        assert ann.execute("SELECT pg_terminate_backend(%s)", [other.info.backend_pid]).fetchall() == [(True,)]
        assert bob.execute("SELECT 1").fetchone() == (1,)


def test_an_idle_transaction_is_closed_at_its_timeout_and_an_idle_session_is_not(secured):
    options = "-c idle_in_transaction_session_timeout=100"
    with secured.connect(1, "ann", options=options) as idle, secured.connect(1, "ann", options=options) as holding:
        holding.execute("BEGIN READ ONLY; SELECT * FROM total")
        eventually(lambda: listed(secured, holding, "pid") == [])
        with pytest.raises((psycopg.errors.IdleInTransactionSessionTimeout, psycopg.OperationalError)):
            holding.execute("SELECT 1")
        assert idle.execute("SELECT 1").fetchone() == (1,)


def take_all(stack, cluster, user):
    """Opens connections until one is refused, and returns their number."""
    cluster.await_rows(f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{user}'", [(0,)])
    for count in range(MAX_CONNECTIONS):
        try:
            stack.enter_context(cluster.connect(1, user))
        except psycopg.OperationalError as error:
            assert f'user "{user}" has reached its limit' in str(error)
            return count


def test_a_user_has_a_limit_over_both_protocols_and_takes_no_other_users_place(secured):
    with ExitStack() as stack:
        assert take_all(stack, secured, "few") == 2
        assert take_all(stack, secured, "ann") == MAX_CONNECTIONS // 4
        assert secured.request("GET", "/metrics", gateway=1, user="ann")[0] == 429
        assert secured.request("GET", "/metrics", gateway=1, user="bob")[0] == 200
    eventually(lambda: secured.request("GET", "/metrics", gateway=1, user="ann")[0] == 200)


@pytest.mark.parametrize("port", ["sql", "http"])
def test_silent_strangers_are_expelled_to_let_users_in(secured, port):
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    url = urlsplit(secured.info()[port][0])

    def is_closed(stranger):
        with suppress(BlockingIOError):
            return stranger.recv(1, socket.MSG_DONTWAIT) == b""

    with ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection((url.hostname, url.port))) for _ in range(4500)]
        secured.produce("s", port, 0, ndjson([{"n": 1}]))
        assert secured.sql("SELECT 1") == [(1,)]
        eventually(lambda: all(map(is_closed, strangers[:400])))


def test_idle_transactions_fail_oldest_first_and_input_goes_on(tmp_path):
    keys = pa.table({"k": range(100_000)})
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 40, workers=1) as cluster, ExitStack() as stack:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW counts WITH (priority = 'critical') AS SELECT k, COUNT(*) FROM s GROUP BY k")
        read, transactions = "SELECT count FROM counts WHERE k = 7", []
        for number in range(20):
            cluster.produce("s", "p", number * len(keys), arrow(keys), ARROW)
            cluster.await_rows(read, [(number + 1,)])
            transactions.append(stack.enter_context(cluster.connect()))
            transactions[-1].execute(f"BEGIN READ ONLY; {read}")

        def has_failed(transaction):
            try:
                assert transaction.execute(read).fetchall() == [(transactions.index(transaction) + 1,)]
            except psycopg.errors.SnapshotTooOld:
                return True

        eventually(lambda: has_failed(transactions[0]))
        assert not has_failed(transactions[-1])
        eventually(lambda: cluster.sql("SELECT sum(state_bytes) FROM skewproof.workers")[0][0] < 40 << 20)
        cluster.produce("s", "p", 20 * len(keys), arrow(keys), ARROW)
        cluster.await_rows(read, [(21,)])
