"""ALTER of columns, names and retentions, for streams, tables and views."""

import subprocess
from collections.abc import Iterator

import pytest
from psycopg import errors

from support.harness import BINARY, Cluster, ndjson


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("altered"), "--gateways", 2, "--checkpoint-interval-ms", 200, workers=2) as running:
        yield running


@pytest.fixture
def cluster(shared: Cluster) -> Iterator[Cluster]:
    yield shared
    for name, definition in shared.sql("SELECT stream, definition FROM skewproof.streams"):
        shared.sql(f"DROP {definition.split()[1]} {name} CASCADE FORCE")


def check_by_reference(cluster: Cluster, view: str) -> None:
    subprocess.run([BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", view], check=True)


def test_views_of_every_age_read_records_of_every_age(cluster: Cluster) -> None:
    """Enough of them have the same shape to be shared, and to share an index of their filters."""

    def define(age: str, column: str) -> None:
        for n in range(10):
            cluster.sql(f"CREATE MATERIALIZED VIEW {age}{n} AS SELECT count(*) FROM s WHERE {column} = {n}")

    cluster.sql("CREATE STREAM s (a INT, b INT, c INT); INSERT INTO s VALUES (1, 2, 3)")
    define("old", "b")
    cluster.produce("s", "p", 0, ndjson([{"a": 1, "b": 2, "c": 3}]), gateway=1)
    cluster.sql("ALTER STREAM s DROP COLUMN a, ADD COLUMN d VARCHAR(3)")
    define("new", "c")
    assert cluster.post("s", "p", 1, ndjson([{"d": "long"}]), gateway=1)[0] == 400
    assert cluster.post("s", "p", 1, ndjson([{"a": 1}]), gateway=1)[0] == 400
    cluster.produce("s", "p", 1, ndjson([{"b": 3, "c": 2, "d": "x"}]), gateway=1)
    cluster.sql("ALTER TABLE s ADD a TEXT; INSERT INTO s VALUES (4, 4, 'y', 'again')")
    cluster.sql("CREATE MATERIALIZED VIEW whole AS SELECT * FROM s")
    cluster.await_rows("SELECT * FROM whole ORDER BY b", [(2, 3, None, None)] * 2 + [(3, 2, "x", None), (4, 4, "y", "again")])
    assert [cluster.sql(f"SELECT * FROM old{n}")[0][0] for n in range(5)] == [0, 0, 2, 1, 1]
    assert [cluster.sql(f"SELECT * FROM new{n}")[0][0] for n in range(5)] == [0, 0, 1, 2, 1]
    check_by_reference(cluster, "whole")


@pytest.mark.parametrize("key, options", [("", ""), ("PRIMARY KEY", ""), ("PRIMARY KEY", "WITH (version_column = 'v')")])
def test_a_table_and_its_readers_keep_their_rows(cluster: Cluster, key: str, options: str) -> None:
    cluster.sql(f"CREATE STREAM s (k INT); CREATE TABLE t (spare TEXT, k INT {key}, v INT, x INT) {options}")
    cluster.sql("CREATE MATERIALIZED VIEW joined AS SELECT s.k, t.x FROM s LEFT JOIN t ON s.k = t.k")
    cluster.sql("CREATE MATERIALIZED VIEW united AS SELECT x FROM t UNION ALL SELECT x FROM joined WHERE x > 0")
    cluster.sql("INSERT INTO s VALUES (1), (3); INSERT INTO t VALUES ('a', 1, 1, 10), ('b', 2, 1, 20)")
    cluster.sql("ALTER TABLE t ADD COLUMN price NUMERIC, ADD COLUMN note JSONB")
    cluster.sql("UPDATE t SET price = 1.5, v = 2 WHERE k = 2", gateway=1)
    cluster.sql("ALTER TABLE t DROP COLUMN spare")
    cluster.sql("ALTER TABLE t RENAME COLUMN k TO id; ALTER TABLE t RENAME v TO version; ALTER TABLE t RENAME TO u")
    cluster.sql("INSERT INTO u VALUES (3, 1, 30, 7, '[]')", gateway=1)
    assert cluster.sql("SELECT * FROM u ORDER BY id") == [(1, 1, 10, None, None), (2, 2, 20, 1.5, None), (3, 1, 30, 7, [])]
    cluster.sql("DELETE FROM u WHERE version = 2")
    assert cluster.sql("SELECT * FROM joined ORDER BY k") == [(1, 10), (3, 30)]
    assert cluster.sql("SELECT * FROM united ORDER BY x") == [(10,), (10,), (30,), (30,)]
    check_by_reference(cluster, "united")


def test_dropping_a_column_changes_no_tie_between_equal_versions(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, v INT, a INT, b INT) WITH (version_column = 'v')")
    cluster.produce("t", "p", 0, ndjson([{"k": 1, "v": 1, "a": 2, "b": 1}, {"k": 1, "v": 1, "a": 1, "b": 5}]))
    cluster.sql("ALTER TABLE t DROP a")
    cluster.produce("t", "p", 2, ndjson([{"k": 1, "v": 1, "b": 5}, {"k": 2, "v": 1}]))
    cluster.await_rows("SELECT * FROM t ORDER BY k", [(1, 1, 1), (2, 1, None)])


@pytest.mark.parametrize("kind", ["STREAM", "TABLE"])
@pytest.mark.parametrize("view", ["MATERIALIZED VIEW", "VIEW"])
def test_a_column_that_a_view_needs_cannot_be_dropped(cluster: Cluster, kind: str, view: str) -> None:
    cluster.sql(f"CREATE {kind} r (k INT, c INT); CREATE TABLE o (k INT, c INT)")
    for query in [
        "SELECT * FROM r",
        "SELECT count(*) FROM r NATURAL JOIN o",
        "SELECT k FROM o WHERE EXISTS (SELECT 1 FROM r WHERE r.k = o.k AND c > 0)",
        "SELECT k FROM r UNION ALL SELECT r.c FROM r",
    ]:
        cluster.sql(f"CREATE {view} needy AS {query}")
        with pytest.raises(errors.DependentObjectsStillExist, match="view needy depends"):
            cluster.sql(f"ALTER {kind} r DROP COLUMN c")
        cluster.sql(f"DROP {view} needy")
    cluster.sql(f"CREATE {view} modest AS SELECT r.k, o.c FROM r JOIN o ON r.k = o.k; ALTER {kind} r DROP COLUMN c")


def test_texts_keep_their_meaning(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT, a INT); CREATE STREAM s (k INT, b INT)")
    cluster.sql("CREATE MATERIALIZED VIEW source AS SELECT * FROM s")
    for kind, name in ("VIEW", "plain"), ("MATERIALIZED VIEW", "kept"):
        cluster.sql(f"CREATE {kind} {name} AS SELECT * FROM t NATURAL JOIN source WHERE a < b")
    cluster.sql("INSERT INTO t VALUES (1, 2); INSERT INTO s VALUES (1, 3)")
    cluster.sql("ALTER TABLE t ADD b INT")
    for _ in range(30):
        cluster.sql("ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b")
    cluster.sql("ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME TO u; CREATE TABLE t (k INT, a INT)")
    cluster.sql("ALTER MATERIALIZED VIEW source RENAME TO origin; ALTER STREAM s RENAME TO events")
    cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW origin AS SELECT k, b + 1 AS b FROM events")
    for name in "plain", "kept":
        assert cluster.sql(f"SELECT k, a, b FROM {name}") == [(1, 2, 4)]
    check_by_reference(cluster, "kept")


def test_a_renamed_view_keeps_its_inner_views_and_its_subscribers(cluster: Cluster) -> None:
    query = "SELECT k FROM s ORDER BY k DESC LIMIT {}"
    cluster.sql(f"CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW v AS {query.format(2)}; INSERT INTO s VALUES (1), (2), (3)")
    with cluster.connect() as connection, pytest.raises(errors.UndefinedTable), connection.cursor().copy("SUBSCRIBE v") as copy:
        changes = copy.rows()
        next(changes)
        cluster.sql(f"ALTER MATERIALIZED VIEW v RENAME TO w; CREATE MATERIALIZED VIEW v AS {query.format(2)}")
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW w AS {query.format(3)}")
        next(row for row in changes if row[-1] == "1")
        cluster.sql("DROP MATERIALIZED VIEW w")
        list(changes)
    assert {name[0] for (name,) in cluster.sql("SELECT view FROM skewproof.views")} == {"v"}


def test_a_subscription_keeps_to_a_renamed_column_when_its_table_gains_another(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 10)")
    subscribe, values = "SUBSCRIBE (SELECT k, a FROM t)", []
    with cluster.connect() as connection, pytest.raises(errors.UndefinedColumn), connection.cursor().copy(subscribe) as copy:
        added = (row[-1] for row in copy.rows() if row[1] == "1")
        values.append(next(added))
        cluster.sql("ALTER TABLE t RENAME a TO old; ALTER TABLE t ADD a INT")
        cluster.sql("UPDATE t SET old = 11, a = 99")
        values.append(next(added))
        cluster.sql("ALTER TABLE t DROP old, DROP a")
        list(added)
    assert values == ["10", "11"]


def test_a_transaction_never_mixes_two_shapes_of_a_table(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    for script in (
        "ALTER TABLE t ADD a INT; UPDATE t SET a = 1",
        "ALTER TABLE t RENAME TO u; DELETE FROM u",
        "INSERT INTO t VALUES (2); ALTER TABLE t ADD a INT",
    ):
        with pytest.raises(errors.FeatureNotSupported, match="in a transaction"):
            cluster.sql(f"BEGIN; {script}; COMMIT")
    with cluster.connect() as early, cluster.connect() as mixed:
        early.execute("BEGIN; INSERT INTO t VALUES (3); DELETE FROM t WHERE k = 1")
        mixed.execute("BEGIN; INSERT INTO t VALUES (4)")
        cluster.sql("BEGIN; ALTER TABLE t ADD a INT; INSERT INTO t VALUES (5, 5); COMMIT")
        early.execute("COMMIT")
        with pytest.raises(errors.SerializationFailure):
            mixed.execute("INSERT INTO t VALUES (6, 6)")
    assert cluster.sql("SELECT * FROM t ORDER BY k") == [(3, None), (5, 5)]


@pytest.mark.parametrize("change", ["DROP a, ADD c INT", "DROP a", "ADD c INT"])
def test_a_transaction_never_reads_its_own_rows_under_other_columns(cluster: Cluster, change: str) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT)")
    with cluster.connect(1) as early, cluster.connect(1) as pinned:
        early.execute("BEGIN; INSERT INTO t VALUES (1, 10, 20)")
        pinned.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        cluster.sql(f"ALTER TABLE t {change}")
        pinned.execute("INSERT INTO t (k, b) VALUES (2, 20)")
        for session in early, pinned:
            with pytest.raises(errors.SerializationFailure):
                session.execute("SELECT k, b FROM t")


def test_a_value_is_not_saved_in_a_column_that_another_session_added_with_another_type(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM s (k INT)")
    with cluster.connect() as session:
        session.execute("BEGIN; ALTER STREAM s ADD IF NOT EXISTS x FLOAT8; INSERT INTO s VALUES (1, 1.5)")
        cluster.sql("ALTER STREAM s ADD x INT")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")


def test_impossible_changes_are_refused_by_name(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM s (a INT); CREATE TABLE t (k INT PRIMARY KEY, a INT)")
    for statement, why in {
        "STREAM s ADD a INT": "already exists",
        "STREAM s ADD b INT NOT NULL": "NULL in earlier records",
        "STREAM s ADD b INT DEFAULT 1": "NULL in earlier records",
        "STREAM s DROP b": "does not exist",
        "STREAM s DROP a": "without columns",
        "STREAM s ALTER a TYPE TEXT": "not supported",
        "STREAM s RENAME TO t": "already exists",
        "STREAM s SET (retention = '0 s')": "longer than zero",
        "STREAM s SET (kafka_topic = 'x')": "kafka_topic",
        "TABLE t DROP k": "primary key",
        "TABLE t RENAME a TO _deleted": "system column",
        "TABLE t ADD PRIMARY KEY (a)": "constraint",
        "TABLE t SET (retention = '1 hour')": "retention",
    }.items():
        with pytest.raises(errors.DatabaseError, match=why):
            cluster.sql(f"ALTER {statement}")
    cluster.sql("ALTER STREAM IF EXISTS missing ADD a INT; ALTER STREAM s ADD IF NOT EXISTS a INT, DROP IF EXISTS b")
