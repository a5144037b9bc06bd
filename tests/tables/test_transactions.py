"""A transaction changes nothing until it commits, and sees its own changes or is refused by name."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from psycopg import errors
from psycopg.pq import TransactionStatus

from support.harness import Cluster, eventually, patiently

ROWS = "SELECT * FROM t ORDER BY k"
AT_FIRST = [(1, 1), (2, 2)]
CHANGES = [
    "INSERT INTO t VALUES (3, 3)",
    "INSERT INTO s SELECT k FROM t",
    "UPDATE t SET v = 0",
    "DELETE FROM t",
    "TRUNCATE t",
    "COPY t FROM STDIN",
    "DROP TABLE t CASCADE",
    "DROP STREAM s CASCADE",
    "DROP MATERIALIZED VIEW total",
    "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(v) + 1 AS sum FROM t",
    "CREATE OR REPLACE VIEW named AS SELECT -k AS k FROM t",
    "ALTER VIEW named RENAME TO renamed",
    "CREATE TABLE other (k INT)",
]


@pytest.fixture
def db(cluster):
    cluster.sql("""
        DROP TABLE IF EXISTS t, other CASCADE; DROP STREAM IF EXISTS s CASCADE;
        CREATE TABLE t (k INT PRIMARY KEY, v INT); CREATE STREAM s (n INT);
        CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t;
        CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM s;
        CREATE VIEW named AS SELECT k FROM t;
        INSERT INTO t VALUES (1, 1), (2, 2)""")
    with cluster.connect() as connection:
        yield connection


def everything(cluster):
    """It writes first, so that whatever gateway 0 had handed to the log would be visible."""
    patiently(lambda: cluster.sql("INSERT INTO t VALUES (0, 0); DELETE FROM t WHERE k = 0"))
    names = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1"
    return [cluster.sql(query, gateway=1) for query in (names, ROWS, "SELECT * FROM total, counted, named ORDER BY k")]


def change(connection, statement):
    if statement.startswith("COPY"):
        with connection.cursor().copy(statement) as copy:
            copy.write("4\t4\n")
    else:
        connection.execute(statement)


@pytest.mark.parametrize("end", ["ROLLBACK", "an error", "a savepoint", "a hang-up"])
def test_nothing_has_changed_after(cluster, db, end):
    before = everything(cluster)
    for statement in CHANGES:
        with cluster.connect() as connection:
            connection.execute("BEGIN; SAVEPOINT start")
            change(connection, statement)
            assert everything(cluster) == before, statement
            if end == "an error":
                with pytest.raises(errors.DivisionByZero):
                    connection.execute("SELECT 1 / 0")
                assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
            elif end == "a hang-up":
                listed = f"SELECT 1 FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
                connection.close()
                cluster.await_rows(listed, [])
            else:
                connection.execute("ROLLBACK TO start; COMMIT" if end == "a savepoint" else end)
        assert everything(cluster) == before, statement


def test_an_error_takes_back_its_whole_string_or_pipeline(cluster, db):
    before = everything(cluster)
    for statement in (it for it in CHANGES if not it.startswith("COPY")):
        with pytest.raises(errors.DivisionByZero):
            db.execute(f"{statement}; SELECT 1 / 0")
        with pytest.raises(errors.DivisionByZero), db.pipeline():
            db.execute(statement)
            db.execute("SELECT 1 / 0")
        db.execute(f"{statement}; BEGIN; ROLLBACK")
        assert everything(cluster) == before, statement
    with pytest.raises(errors.DivisionByZero):
        db.execute("DELETE FROM t WHERE k = 1; COMMIT; DELETE FROM t; SELECT 1 / 0")
    assert cluster.sql(ROWS) == [(2, 2)]


def test_a_pipeline_that_is_never_synced_saves_nothing(cluster, db):
    before, listed = everything(cluster), f"SELECT 1 FROM pg_stat_activity WHERE pid = {db.info.backend_pid}"
    db.pgconn.enter_pipeline_mode()
    db.pgconn.send_query_params(b"DELETE FROM t", None)
    db.pgconn.send_flush_request()
    db.pgconn.flush()
    assert db.pgconn.get_result().command_status == b"DELETE 2"
    db.close()
    cluster.await_rows(listed, [])
    assert everything(cluster) == before


def test_the_writes_to_one_table_enter_one_version(cluster, db):
    def transfer():
        for _ in range(30):
            with db.transaction():
                db.execute("UPDATE t SET v = v - 5 WHERE k = 1")
                db.execute("UPDATE t SET v = v + 2 WHERE k = 2")
                db.execute("UPDATE t SET v = v + 3 WHERE k = 2")

    with ThreadPoolExecutor() as pool, cluster.connect(1) as reader:
        transfers = pool.submit(transfer)
        while not transfers.done():
            assert reader.execute("SELECT * FROM total").fetchall() == [(3,)]
        transfers.result()
    assert cluster.sql(ROWS) == [(1, -149), (2, 152)]


def test_savepoints_nest_and_recover_from_errors(cluster, db):
    with db.transaction():
        db.execute("INSERT INTO t VALUES (3, 3); SET application_name = 'kept'")
        with pytest.raises(errors.NotNullViolation), db.transaction():
            db.execute("UPDATE t SET v = 9; SET application_name = 'lost'")
            with db.transaction():
                db.execute("DROP TABLE t CASCADE; CREATE TABLE t (k TEXT PRIMARY KEY); INSERT INTO t VALUES ('a')")
            assert db.execute(ROWS).fetchall() == [("a",)]
            db.execute("INSERT INTO t VALUES (NULL)")
        assert db.execute(ROWS).fetchall() == [*AT_FIRST, (3, 3)]
    assert cluster.sql("SELECT * FROM total") == [(6,)]
    assert db.execute("SHOW application_name").fetchall() == [("kept",)]
    with pytest.raises(errors.NoActiveSqlTransaction):
        db.execute("SAVEPOINT outside")
    with pytest.raises(errors.InvalidSavepointSpecification):
        db.execute("BEGIN; SAVEPOINT a; SAVEPOINT b; ROLLBACK TO a; ROLLBACK TO b")


def test_a_held_version_outlasts_writes_and_an_error_after_a_savepoint(cluster, db):
    assert db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {ROWS}; SAVEPOINT a")
    cluster.sql("INSERT INTO t VALUES (5, 5)")
    with pytest.raises(errors.DivisionByZero):
        db.execute("SELECT 1 / 0")
    db.execute("ROLLBACK TO a; INSERT INTO t VALUES (3, 3)")
    assert db.execute(ROWS).fetchall() == [*AT_FIRST, (3, 3)]


KEYS = {
    "INT PRIMARY KEY": [str(n) for n in range(8)],
    "INT": ["NULL", *map(str, range(4))],
    "CHAR(3) PRIMARY KEY": ["'a'", "'a '", "'b'", "''", "'abc'"],
    "DOUBLE PRECISION PRIMARY KEY": ["0", "'-0'", "'NaN'", "1.5", "'-Infinity'"],
    "DECIMAL(6,2) PRIMARY KEY": ["1", "1.0", "1.004", "-2.5", "0"],
}


@pytest.mark.parametrize("key", KEYS)
def test_a_transaction_reads_a_table_as_if_each_write_had_been_committed(cluster, key):
    draw, keys = random.Random(key), KEYS[key]
    writes = [
        "INSERT INTO @ VALUES ({k}, {n}, {n}.50, '[{n}]')",
        "INSERT INTO @ VALUES ({k}, {n}, NULL, NULL), ({j}, NULL, 1e30, '{{}}')",
        "UPDATE @ SET v = v + 1 WHERE k = {k}",
        "UPDATE @ SET v = (SELECT count(*) FROM @), amount = amount * 2 WHERE v < {n}",
        "INSERT INTO @ SELECT k, v + 3, amount, doc FROM @ WHERE v = {n}",
        "DELETE FROM @ WHERE k = {k} OR v = {n}",
    ]
    reads = [
        "SELECT k = {k}, v, amount::text, doc FROM @ ORDER BY k, 2, 3, doc::text",
        "SELECT count(*), count(DISTINCT k), max(v), sum(amount) FROM @",
        "SELECT v + 1 FROM @ WHERE k <> {k} ORDER BY v DESC LIMIT 2 OFFSET 1",
        "SELECT a.v, count(*) FROM @ a JOIN @ b USING (k) GROUP BY 1 ORDER BY 1",
    ]

    def drawn(statement):
        return statement.format(k=draw.choice(keys), j=draw.choice(keys), n=draw.randrange(6))

    def run(connection, table, statement):
        cursor = connection.execute(statement.replace("@", table))
        return cursor.fetchall() if cursor.description else cursor.statusmessage

    with cluster.connect() as held, cluster.connect() as plain:

        def on_both(statement):
            assert run(held, "held", statement) == patiently(lambda: run(plain, "plain", statement)), statement

        on_both(f"DROP TABLE IF EXISTS @; CREATE TABLE @ (k {key}, v INT, amount NUMERIC, doc JSONB)")
        for _ in range(5):
            with held.transaction():
                for _ in range(12):
                    with held.transaction(force_rollback=True):
                        run(held, "held", drawn(draw.choice([*writes, "TRUNCATE @"])))
                        run(held, "held", drawn(draw.choice(writes)))
                    on_both(drawn(draw.choice(writes)))
                    for read in reads:
                        on_both(drawn(read))
            on_both(drawn(reads[0]))
        on_both("DROP TABLE @")


def test_rows_without_a_key_can_be_changed_before_they_are_saved(cluster, db):
    with db.transaction():
        db.execute("CREATE TABLE other (n INT)")
        db.cursor().executemany("INSERT INTO other VALUES (%s)", [(n // 2,) for n in range(2000)])
        assert db.execute("UPDATE other SET n = -n WHERE n >= 500").rowcount == 1000
        assert db.execute("DELETE FROM other WHERE n % 2 = 0").rowcount == 1000
    expected = sorted((n if n < 500 else -n,) for n in [*range(1, 1000, 2)] * 2)
    assert cluster.sql("SELECT n FROM other ORDER BY n") == expected


@pytest.mark.parametrize(
    ("statement", "read", "named"),
    [
        ("DELETE FROM t", "SELECT * FROM total", '"total" .* changed "t"'),
        ("INSERT INTO s VALUES (1)", "INSERT INTO t SELECT 9, max(count) FROM counted", '"counted" .* changed "s"'),
        ("INSERT INTO s VALUES (1)", "SELECT * FROM skewproof.producers", "skewproof.producers"),
        ("DELETE FROM t", "SELECT current_version()", "current version"),
        ("DELETE FROM t", "SUBSCRIBE t", "SUBSCRIBE"),
        (CHANGES[9], "SELECT * FROM total", '"total" .* changed "total"'),
    ],
)
def test_a_read_that_cannot_see_a_change_is_refused_by_name(db, statement, read, named):
    db.execute(f"BEGIN; {statement}")
    db.execute("SELECT * FROM total" if "INTO s" in statement else "SELECT * FROM counted")
    with pytest.raises(errors.FeatureNotSupported, match=f"{named}.*COMMIT first"):
        db.execute(read)


def test_a_transaction_sees_its_rows_only_where_their_versions_win(cluster, db):
    db.execute("CREATE TABLE other (k INT PRIMARY KEY, at INT) WITH (version_column = 'at')")
    db.execute("INSERT INTO other VALUES (1, 5), (2, 5), (3, 5); COMMIT; DELETE FROM other WHERE k = 3")
    db.execute("BEGIN; INSERT INTO other VALUES (1, 4), (3, 1), (4, 2), (4, 1), (5, 5)")
    db.cursor().executemany("UPDATE other SET at = at + 1 WHERE k = %s", [(1,), (2,), (2,), (3,)])
    db.execute("DELETE FROM other WHERE at = 5")
    rows, expected = "SELECT * FROM other ORDER BY k", [(1, 6), (2, 7), (4, 2)]
    with db.transaction(force_rollback=True):
        db.execute("INSERT INTO other VALUES (5, 5)")
        assert db.execute(rows).fetchall() == expected
    assert db.execute(rows).fetchall() == expected
    with pytest.raises(errors.FeatureNotSupported, match="without raising its version"), db.transaction():
        db.execute(f"INSERT INTO other VALUES (3, 5); {rows}")
    db.execute("COMMIT")
    assert cluster.sql(rows) == expected


def test_a_string_that_ends_in_reads_of_views_is_committed_before_them(cluster, db):
    cursor = db.execute("INSERT INTO t VALUES (3, 3); SELECT * FROM total")
    assert cursor.nextset() and cursor.fetchall() == [(6,)]
    with pytest.raises(errors.FeatureNotSupported, match="COMMIT first"):
        db.execute("DELETE FROM t; SELECT * FROM total; INSERT INTO s VALUES (1)")
    with pytest.raises(errors.TransactionResolutionUnknown, match=r"are committed.*22012"):
        db.execute("INSERT INTO t VALUES (4, 4); SELECT sum / 0 FROM total")
    assert cluster.sql("SELECT * FROM total") == [(10,)]


@pytest.mark.parametrize("statement", ["INSERT INTO s VALUES (1)", "DROP STREAM s CASCADE"])
@pytest.mark.parametrize("first", ["DELETE FROM t", "SELECT 1"])
def test_a_commit_does_not_touch_a_stream_that_has_taken_the_name_since(cluster, db, first, statement):
    db.execute(f"BEGIN; {first}; {statement}")
    cluster.sql("DROP STREAM s CASCADE; CREATE STREAM s (n INT)")
    with pytest.raises(errors.SerializationFailure, match="nothing was saved"):
        db.execute("COMMIT")
    assert db.info.transaction_status == TransactionStatus.IDLE
    assert cluster.sql(ROWS) == AT_FIRST
    assert cluster.sql("SELECT records FROM skewproof.streams WHERE stream = 's'") == [(0,)]


def test_a_commit_that_is_interrupted_between_its_steps_says_unknown(cluster, db):
    db.execute("BEGIN; DELETE FROM t; DROP STREAM s CASCADE")
    cluster.kill("coordinator-0", signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as pool:
            committing = pool.submit(db.execute, "COMMIT")
            while not wait([committing], timeout=2).done:
                db.cancel_safe()
    finally:
        cluster.kill("coordinator-0", signal.SIGCONT)
    is_unknown = isinstance(committing.exception(), errors.TransactionResolutionUnknown)
    assert everything(cluster)[1] == ([] if is_unknown else AT_FIRST)


def test_held_writes_are_bounded_and_give_way_to_another_user(tmp_path):
    def load(table, megabytes):
        return f"INSERT INTO {table} SELECT repeat('x', 1 << 20) FROM generate_series(1, {megabytes})"

    with Cluster(tmp_path, "--no-restart", workers=1) as cluster:
        cluster.sql("; ".join(f"CREATE STREAM {name} (t TEXT)" for name in "abcd"))
        ann, bob = (psycopg.connect(cluster.sql_urls[0], user=user) for user in ("ann", "bob"))
        with ann, bob:
            with pytest.raises(errors.ProgramLimitExceeded, match="nothing was saved"):
                ann.execute(f"{load('a', 130)}; {load('a', 130)}")
            ann.rollback()
            for name in "abc":
                ann.execute(load(name, 250))
            bob.execute(load("d", 250))
            patiently(lambda: cluster.sql(load("d", 40)))
            with pytest.raises(errors.OutOfMemory, match="nothing was saved"):
                ann.commit()
            bob.rollback()
        eventually(lambda: cluster.sql("SELECT sum(records) FROM skewproof.streams") == [(40,)])
