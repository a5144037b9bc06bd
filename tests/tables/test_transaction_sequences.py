"""Sequences in which one statement of a transaction, or one step of its commit, could spoil another."""

import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from support.harness import Cluster, eventually, patiently
from support.suspension import suspend

Session = psycopg.Connection[tuple[object, ...]]
AT_FIRST = [(1, "1"), (2, "x"), (3, "3")]


@pytest.fixture
def db(cluster: Cluster) -> Iterator[Session]:
    script = """
        DROP TABLE IF EXISTS t, kept, scratch, dated CASCADE;
        CREATE TABLE t (k INT PRIMARY KEY, v TEXT); CREATE TABLE kept (k INT PRIMARY KEY, v TEXT);
        CREATE TABLE dated (k INT PRIMARY KEY, at INT, v TEXT) WITH (version_column = 'at');
        INSERT INTO t VALUES (1, '1'), (2, 'x'), (3, '3'); INSERT INTO dated VALUES (1, 5, 'a')"""
    patiently(lambda: cluster.sql(script))
    with cluster.connect() as connection:
        yield connection


def test_a_key_can_be_changed_after_another_write(db: Session) -> None:
    db.execute("BEGIN; DELETE FROM t WHERE k = 2; INSERT INTO t VALUES (4, '4')")
    assert db.execute("UPDATE t SET k = 2 WHERE k = 1").rowcount == 1
    assert db.execute("SELECT * FROM t ORDER BY k").fetchall() == [(2, "1"), (3, "3"), (4, "4")]
    for taken in (3, 4):
        with pytest.raises(errors.UniqueViolation), db.transaction():
            db.execute("UPDATE t SET k = %s WHERE k = 2", [taken])


@pytest.mark.parametrize("mend", ["DELETE FROM t WHERE k = 2", "UPDATE t SET v = NULL WHERE k = 2"])
def test_a_row_that_has_been_mended_fails_no_read(db: Session, mend: str) -> None:
    db.execute(f"BEGIN; {mend}")
    assert db.execute("SELECT k FROM t WHERE k > 0 AND v::int > 1").fetchall() == [(3,)]
    assert db.execute("SELECT k FROM t ORDER BY v::int LIMIT 1 OFFSET 1").fetchall() == [(3,)]
    assert db.execute("DELETE FROM t WHERE v::int = 1").rowcount == 1
    with pytest.raises(errors.DivisionByZero):
        db.execute("SELECT k FROM t WHERE 1 / (v::int - 3) = 0")


@pytest.mark.parametrize("statement", ["SELECT * FROM dated", "DELETE FROM dated"])
def test_no_filter_hides_a_tie_of_versions(db: Session, statement: str) -> None:
    db.execute("BEGIN; INSERT INTO dated VALUES (2, 1, 'a'), (2, 1, 'b')")
    with pytest.raises(errors.FeatureNotSupported, match="without raising its version"):
        db.execute(f"{statement} WHERE v = 'b'")


@pytest.mark.parametrize("at", [4, 5])
def test_a_reload_that_would_lose_to_its_own_deletions_is_refused(cluster: Cluster, db: Session, at: int) -> None:
    reload = "DELETE FROM t; TRUNCATE dated; INSERT INTO dated VALUES (2, 1, 'b'), (1, {}, 'b')"
    with pytest.raises(errors.FeatureNotSupported, match=r'nothing was saved.*"dated".*"at"'):
        patiently(lambda: db.execute(reload.format(at)))
    assert cluster.sql("SELECT * FROM t ORDER BY k") == AT_FIRST
    assert cluster.sql("SELECT * FROM dated") == [(1, 5, "a")]
    patiently(lambda: db.execute(reload.format(6)))
    assert cluster.sql("SELECT * FROM dated ORDER BY k") == [(1, 6, "b"), (2, 1, "b")]


@pytest.fixture(scope="module")
def failing_step(cluster: Cluster) -> str:
    """A definition that passes every check, and fails when it is committed."""
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW tight AS SELECT k FROM s")
    patiently(lambda: cluster.sql("INSERT INTO s SELECT generate_series FROM generate_series(1, 1000)"))
    suspend(cluster, "tight")
    return "CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM tight"


@pytest.mark.parametrize(
    ("copy", "script"),
    [
        ("kept", "INSERT INTO kept SELECT * FROM t; DROP TABLE t; {}; INSERT INTO kept VALUES (9, '9')"),
        ("kept", "INSERT INTO kept SELECT * FROM t; TRUNCATE t; {}; INSERT INTO kept VALUES (9, '9')"),
        ("kept", "INSERT INTO kept SELECT * FROM t; DROP TABLE t; {}; UPDATE kept SET v = lower(v)"),
        (
            "scratch",
            """CREATE TABLE scratch (k INT, v TEXT); INSERT INTO scratch SELECT * FROM t; DROP TABLE t; {};
               UPDATE scratch SET v = lower(v)""",
        ),
        (
            "scratch",
            """CREATE TABLE scratch (k INT, v TEXT); INSERT INTO scratch SELECT * FROM t; DROP TABLE t; {};
               CREATE TABLE t (k BIGINT, v TEXT); INSERT INTO t SELECT * FROM scratch; DROP TABLE scratch""",
        ),
    ],
    ids=["dropped", "truncated", "an old table changed afterwards", "changed afterwards", "made again"],
)
def test_a_commit_that_stops_has_saved_the_copy_of_what_it_removed(
    cluster: Cluster, db: Session, failing_step: str, copy: str, script: str
) -> None:
    with pytest.raises(errors.TransactionResolutionUnknown, match="is suspended"):
        patiently(lambda: db.execute(script.format(failing_step)))
    assert patiently(lambda: cluster.sql(f"SELECT * FROM {copy} WHERE k < 9 ORDER BY k")) == AT_FIRST


@pytest.mark.parametrize(
    "script",
    [
        "INSERT INTO kept SELECT * FROM t; TRUNCATE t; {}; UPDATE kept SET v = lower(v)",
        "INSERT INTO t VALUES (9, 'z'); {}; INSERT INTO kept SELECT * FROM t; INSERT INTO t VALUES (1, 'z')",
        "CREATE TABLE stage (k INT, v TEXT); INSERT INTO stage SELECT * FROM t; TRUNCATE t; {};"
        "INSERT INTO kept SELECT * FROM stage; DELETE FROM stage WHERE k < 9",
    ],
    ids=["the copy is updated", "the original is overwritten", "through a table that is emptied"],
)
def test_a_commit_that_stops_leaves_the_original_or_its_copy(
    cluster: Cluster, db: Session, failing_step: str, script: str
) -> None:
    with pytest.raises(errors.TransactionResolutionUnknown, match="is suspended"):
        patiently(lambda: db.execute("INSERT INTO dated VALUES (2, 1, 'a');" + script.format(failing_step)))
    assert set(AT_FIRST) <= set(patiently(lambda: cluster.sql("SELECT * FROM t UNION SELECT * FROM kept")))


@pytest.mark.parametrize(
    "source, removal",
    [
        ("t", "ALTER TABLE t RENAME TO scratch; DROP TABLE scratch"),
        ("t", "ALTER TABLE t DROP COLUMN v"),
        ("shown", "CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT k FROM t"),
    ],
    ids=["renamed and dropped", "a column is dropped", "a view is replaced"],
)
def test_a_copy_is_saved_before_its_original_is_altered(
    cluster: Cluster, db: Session, failing_step: str, source: str, removal: str
) -> None:
    if source == "shown":
        db.execute("CREATE MATERIALIZED VIEW shown AS SELECT * FROM t")
    script = f"INSERT INTO kept SELECT * FROM {source}; {removal}; {failing_step}; UPDATE kept SET v = lower(v)"
    with pytest.raises(errors.TransactionResolutionUnknown, match="is suspended"):
        patiently(lambda: db.execute(script))
    assert patiently(lambda: cluster.sql("SELECT * FROM kept ORDER BY k")) == AT_FIRST


def test_rows_may_move_in_a_circle_unless_a_view_is_built_too(cluster: Cluster, db: Session) -> None:
    script = """INSERT INTO kept SELECT * FROM t WHERE k = 1; DELETE FROM t WHERE k = 1;
                INSERT INTO t SELECT * FROM kept WHERE k = 9; DELETE FROM kept WHERE k = 9"""
    patiently(lambda: db.execute("INSERT INTO kept VALUES (9, 'z')"))
    with pytest.raises(errors.FeatureNotSupported, match='nothing was saved: moving rows in a circle among "t", "kept"'):
        patiently(lambda: db.execute(f"{script}; CREATE MATERIALIZED VIEW circled AS SELECT k FROM t"))
    assert patiently(lambda: cluster.sql("SELECT * FROM t ORDER BY k")) == AT_FIRST
    assert patiently(lambda: cluster.sql("SELECT * FROM kept")) == [(9, "z")]
    patiently(lambda: db.execute(script))
    assert patiently(lambda: cluster.sql("SELECT * FROM t ORDER BY k")) == [*AT_FIRST[1:], (9, "z")]
    assert patiently(lambda: cluster.sql("SELECT * FROM kept")) == AT_FIRST[:1]


def test_rows_may_go_through_a_staging_table_and_back(cluster: Cluster, db: Session) -> None:
    script = "INSERT INTO kept SELECT * FROM t; TRUNCATE t; INSERT INTO t SELECT k + 1, v FROM kept; TRUNCATE kept"
    patiently(lambda: db.execute(script))
    assert patiently(lambda: cluster.sql("SELECT k - 1, v FROM t ORDER BY k")) == AT_FIRST
    assert patiently(lambda: cluster.sql("SELECT * FROM kept")) == []


def test_rows_that_are_moved_between_tables_are_always_in_one(cluster: Cluster, db: Session) -> None:
    move = "UPDATE {0} SET v = v; INSERT INTO {1} SELECT * FROM {0}; DELETE FROM {0}"
    # Large rows take longer to save than their deletions do.
    patiently(lambda: db.execute("UPDATE t SET v = repeat(v, 1000000)"))

    def move_to_and_fro() -> None:
        for script in [move.format("t", "kept"), move.format("kept", "t")] * 20:
            patiently(partial(db.execute, script))

    with ThreadPoolExecutor() as pool, cluster.connect(1) as reader:
        moves = pool.submit(move_to_and_fro)
        while not moves.done():
            assert patiently(lambda: reader.execute("SELECT k FROM t UNION SELECT k FROM kept")).rowcount == 3
        moves.result()


def test_a_transaction_may_drop_what_it_has_created(cluster: Cluster, db: Session) -> None:
    script = """
        CREATE TABLE scratch (k INT, v TEXT); INSERT INTO scratch SELECT * FROM t;
        CREATE VIEW plain AS SELECT k FROM t; CREATE OR REPLACE VIEW plain AS SELECT -k AS k FROM t;
        CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t;
        CREATE OR REPLACE MATERIALIZED VIEW counted AS SELECT count(v) FROM t;
        CREATE MATERIALIZED VIEW joined AS SELECT k, kept.v FROM t LEFT JOIN kept USING (k);
        DROP TABLE t CASCADE; CREATE TABLE t (k BIGINT, v TEXT); INSERT INTO t SELECT * FROM scratch; DROP TABLE scratch"""
    patiently(lambda: db.execute(script))
    assert patiently(lambda: cluster.sql("SELECT * FROM t ORDER BY k")) == AT_FIRST


def test_a_drop_spares_a_stream_that_took_the_name_during_its_commit(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (k INT); CREATE STREAM other (k INT)")
        cluster.kill("coordinator-0", signal.SIGSTOP)
        try:
            commit = pool.submit(cluster.sql, "CREATE MATERIALIZED VIEW slow AS SELECT k FROM other; DROP STREAM s")
            eventually(lambda: cluster.sql("SELECT 1 FROM pg_matviews"))
            cluster.sql("DROP STREAM s; CREATE STREAM s (newer INT)")
        finally:
            cluster.kill("coordinator-0", signal.SIGCONT)
        with pytest.raises(errors.TransactionResolutionUnknown, match="40001: a DROP would now remove"):
            commit.result()
        patiently(lambda: cluster.sql("INSERT INTO s (newer) VALUES (1)"))
