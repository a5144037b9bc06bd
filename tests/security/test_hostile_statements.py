"""Statements with which one reader, one producer or one owner of views could once end or stall a node."""

import contextlib

import psycopg
import pytest
from psycopg import errors

from support.costly_sql import ENDLESS, listed
from support.harness import Cluster, eventually, is_running, patiently

# No statement here may grow a gateway by this much. Most once took many times more.
MOST_MIB = 2000


@contextlib.contextmanager
def prepared(directory):
    with Cluster(directory, "--no-restart", workers=2) as cluster:
        cluster.sql("CREATE STREAM s (k INT, t TEXT); CREATE MATERIALIZED VIEW v AS SELECT * FROM s")
        cluster.sql(f"CREATE STREAM wide ({listed('c# BIGINT', 1600)})")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1, 'a')"))
        yield cluster
        assert [node["id"] for node in cluster.nodes() if not is_running(node["pid"])] == []


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with prepared(tmp_path_factory.mktemp("hostile")) as cluster:
        yield cluster


def peak_mib(cluster):
    with open(f"/proc/{cluster.node('gateway-0')['pid']}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def chained(form, length):
    """WITH queries that each read the one before, at the `@` of `form`."""
    links = ", ".join(f"w{at + 1} AS ({form.replace('@', f'w{at}')})" for at in range(length))
    return f"WITH w0 AS (SELECT k FROM s), {links} SELECT k FROM w{length}"


COSTLY_CONSTANT = "repeat('a', 20000) ~~ (repeat('a', 10000) || '#')"
TOO_COMPLEX = {
    "deep operators": chained("SELECT (SELECT k FROM @)" + " + 1" * 190 + " AS k FROM s", 40),
    "deep parentheses": chained("SELECT k FROM " + "(" * 90 + "SELECT k FROM @" + ")" * 90 + " x", 40),
    "an output in ORDER BY": f"SELECT coalesce({listed('k', 10_000)}) FROM s ORDER BY {listed('1', 4000)}",
    "an output in GROUP BY": f"SELECT coalesce({listed('a.k', 5000)}) FROM s a LEFT JOIN wide ON true GROUP BY {listed('1', 1000)}",
    "many keys": f"SELECT count(*) FROM s GROUP BY {listed('k + #', 15_000)}",
    "wide joins": "SELECT count(*) FROM wide " + " ".join(f"NATURAL JOIN wide w{at}" for at in range(63)),
    "constants": f"SELECT k FROM s WHERE true IN ({listed(COSTLY_CONSTANT, 10)})",
}


@pytest.mark.parametrize("verb", ["EXPLAIN", "CREATE MATERIALIZED VIEW refused AS"])
@pytest.mark.parametrize("name", TOO_COMPLEX)
def test_a_view_that_would_take_too_much_to_compile_is_refused(shared, verb, name):
    with pytest.raises(errors.StatementTooComplex):
        shared.sql(f"{verb} {TOO_COMPLEX[name]}")
    assert peak_mib(shared) < MOST_MIB


def test_long_chains_and_wide_joins_still_compile(shared):
    shared.sql("EXPLAIN " + chained("SELECT k + 1 AS k FROM @", 20))
    shared.sql("EXPLAIN SELECT count(*) FROM wide a " + " ".join(f"LEFT JOIN wide w{at} ON w{at}.c0 = a.c{at}" for at in range(8)))


def test_reading_a_plain_view_does_not_renew_the_allowance_for_constants(shared):
    shared.sql("CREATE VIEW plain AS SELECT 1")
    with pytest.raises(errors.StatementTooComplex):
        shared.sql("SELECT 1 FROM " + listed(f"(SELECT {COSTLY_CONSTANT} FROM plain) p#", 10))


def copy(cluster, target, *messages):
    with cluster.connect() as connection, connection.cursor().copy(f"COPY {target} FROM STDIN"):
        for message in messages:
            connection.pgconn.put_copy_data(message)


WIDE_WRITES = {
    "values": lambda cluster: cluster.sql(f"INSERT INTO wide (c0) VALUES {listed('(1)', 200_000)}"),
    "select": lambda cluster: cluster.sql("INSERT INTO wide (c0) SELECT generate_series(1, 200000)"),
    "copy": lambda cluster: copy(cluster, "wide (c0)", b"1\n" * 200_000),
}


@pytest.mark.parametrize("name", WIDE_WRITES)
def test_the_columns_that_a_write_leaves_out_do_not_fill_the_memory(shared, name):
    with pytest.raises(errors.ProgramLimitExceeded, match="nothing was saved.*256 MiB"):
        WIDE_WRITES[name](shared)
    assert peak_mib(shared) < MOST_MIB


def test_a_line_of_delimiters_does_not_fill_the_memory(tmp_path):
    with prepared(tmp_path) as cluster:
        with pytest.raises(errors.BadCopyFileFormat, match="extra data"):
            copy(cluster, "s", *[b"\t" * 15_000_000] * 2)
        assert peak_mib(cluster) < 500


def test_a_star_beyond_the_columns_of_an_insert_is_not_bound_alone(shared):
    rows = f"(SELECT 1 FROM v WHERE k IN ({listed('#', 50_000)})) x"
    with pytest.raises(errors.StatementTooComplex):
        shared.sql(f"INSERT INTO s SELECT {listed('*', 50_000)} FROM {rows}")


def test_unfinished_copies_share_one_limit(tmp_path):
    megabyte = b"1\t" + b"x" * (1 << 20) + b"\n"
    with prepared(tmp_path) as cluster, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(cluster.connect())).pgconn for _ in range(6)]
        for connection in connections:
            connection.nonblocking = 0
            assert connection.exec_(b"COPY s FROM STDIN").status == psycopg.pq.ExecStatus.COPY_IN
            for _ in range(240):
                connection.put_copy_data(megabyte)
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (2, 'small')"))

        def abandon(connection):
            connection.put_copy_end(b"abandoned")
            return connection.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)

        assert {abandon(connection) for connection in connections} == {b"57014", b"53200"}
        patiently(lambda: copy(cluster, "s", *[megabyte] * 8))
        cluster.await_rows("SELECT count(*) FROM v", [(10,)])


def assert_others_go_on(cluster):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '20s'")
        for key in range(20):
            patiently(lambda: connection.execute(f"INSERT INTO other VALUES ({key})"))
        assert patiently(lambda: connection.execute("SELECT count(*) FROM other").fetchall()) == [(20,)]


@pytest.mark.parametrize("name", ENDLESS)
def test_one_endless_call_in_a_view_stalls_no_other(tmp_path, name):
    condition, length = ENDLESS[name]
    with prepared(tmp_path) as cluster:
        cluster.sql("CREATE TABLE other (k INT PRIMARY KEY)")
        cluster.sql(f"CREATE MATERIALIZED VIEW endless AS SELECT count(*) FROM s WHERE {condition}")
        cluster.produce("s", "p", 0, b'{"k": %d, "t": "a"}' % length)
        cluster.await_rows("SELECT count(*) FROM v", [(2,)])
        assert_others_go_on(cluster)
        cluster.sql("DROP MATERIALIZED VIEW endless")


def test_a_reader_cannot_stall_the_cluster_through_a_kept_read(tmp_path):
    condition, length = ENDLESS["like"]
    with prepared(tmp_path) as cluster, cluster.connect() as reader:
        cluster.sql("CREATE TABLE other (k INT PRIMARY KEY)")
        patiently(lambda: cluster.sql("INSERT INTO s SELECT 1, g::text FROM generate_series(1, 2000) g"))
        reader.execute("SET keep_reads = 1")

        def is_kept():
            patiently(lambda: reader.execute(f"SELECT count(*) FROM v WHERE {condition}"))
            return cluster.sql("SELECT 1 FROM skewproof.kept_reads WHERE hidden_view IS NOT NULL AND state = 'live'")

        eventually(is_kept)
        cluster.produce("s", "p", 0, b'{"k": %d, "t": "a"}' % length)
        cluster.await_rows("SELECT count(*) FROM v", [(2002,)])
        assert_others_go_on(cluster)


def test_a_long_search_in_a_view_gives_its_answer(shared):
    text = "repeat(t, 2000000) || 'b'"
    items = f"{text} ~ 'a{{1,20}}b', length(substring({text} FROM 'a{{1,20}}b')), length(regexp_replace({text}, 'a{{1,20}}b', ''))"
    shared.sql(f"CREATE MATERIALIZED VIEW searched (found, part, rest) AS SELECT {items} FROM s")
    shared.await_rows("SELECT * FROM searched", [(True, 21, 1_999_980)])
