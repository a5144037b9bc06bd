"""Tables and views keep the sign of the double -0, which still equals 0."""

import math
from pathlib import Path

import pytest

from support.harness import Cluster, eventually


def await_checkpoint(cluster: Cluster) -> None:
    [(written,)] = cluster.sql("SELECT current_version()")
    # Without new input, a cluster that has saved everything already would not do so again.
    cluster.sql("CREATE STREAM later (k INT); INSERT INTO later VALUES (0)")
    eventually(lambda: cluster.sql(f"SELECT 1 FROM skewproof.checkpoints WHERE version >= {written}"))


def test_a_table_keeps_the_sign_of_zero(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, f DOUBLE PRECISION, r REAL)")
    cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT k FROM t WHERE atan2(f, -1) < 0")
    cluster.sql("CREATE MATERIALIZED VIEW alike AS SELECT count(*) FROM t WHERE f = 0 GROUP BY f")
    cluster.sql("INSERT INTO t VALUES (0, '-0', '-0')")
    assert cluster.sql("SELECT f::text, r::text FROM t") == [("-0", "-0")]
    cluster.sql("INSERT INTO t VALUES (1, 0, 0), (2, NULL, NULL), (3, '-0', 0)")
    assert cluster.sql("SELECT f::text FROM t ORDER BY t.f, k LIMIT 3") == [("-0",), ("0",), ("-0",)]
    assert cluster.sql("SELECT * FROM below ORDER BY k") == [(0,), (3,)]
    cluster.sql("UPDATE t SET f = -f")
    assert cluster.sql("SELECT * FROM below") == [(1,)]
    assert cluster.sql("SELECT * FROM alike") == [(3,)]


def test_at_equal_versions_the_sign_of_zero_decides_last_and_in_any_order(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE v (k INT PRIMARY KEY, ts INT, f DOUBLE PRECISION, x INT) WITH (version_column = 'ts')")
    contests = [(("-0", 1), ("5", 1)), (("-1", 1), ("-0", 1)), (("-0", 1), ("0", 2)), (("0", 1), ("-0", 1))]
    for k, (loser, winner) in enumerate(contests):
        for key, records in [(2 * k, [loser, winner]), (2 * k + 1, [winner, loser])]:
            for f, x in records:
                cluster.sql(f"INSERT INTO v VALUES ({key}, 1, '{f}', {x})")
            assert cluster.sql(f"SELECT f::text, x FROM v WHERE k = {key}") == [winner]


def test_the_sign_of_zero_is_restored_from_a_checkpoint(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, dense DOUBLE PRECISION, sparse DOUBLE PRECISION)")
        cluster.sql("INSERT INTO t VALUES (0, '-0', '-0'), (1, 'NaN', NULL)")
        await_checkpoint(cluster)
        cluster.crash()
        cluster.start()
        cluster.await_rows("SELECT dense::text, sparse::text FROM t ORDER BY k", [("-0", "-0"), ("NaN", None)])


@pytest.mark.parametrize("kind", ["float8", "real"])
def test_a_key_has_the_sign_of_its_last_record_and_either_zero_finds_it(cluster: Cluster, kind: str) -> None:
    table = f"keyed_by_{kind}"
    cluster.sql(f"CREATE TABLE {table} (v INT, f {kind}, k INT, PRIMARY KEY (k, f))")
    cluster.sql(f"CREATE MATERIALIZED VIEW {table}_below AS SELECT v FROM {table} WHERE atan2(f, -1) < 0")
    cluster.sql(f"INSERT INTO {table} VALUES (9, 1.5, 1)")
    for v, zero in enumerate(["-0", "0", "-0"]):
        cluster.sql(f"INSERT INTO {table} VALUES ({v}, '{zero}', 1)")
        for condition in "f = 0", "f = '-0' AND k = 1", "f IN (0, 7) AND k = 1", "f < 1":
            assert cluster.sql(f"SELECT f::text, v FROM {table} WHERE {condition}") == [(zero, v)]
        assert cluster.sql(f"SELECT * FROM {table}_below") == ([(v,)] if zero == "-0" else [])
    cluster.sql(f"UPDATE {table} SET f = -f")
    assert cluster.sql(f"SELECT f::text FROM {table} t ORDER BY t.f LIMIT 2") == [("-1.5",), ("0",)]
    assert cluster.sql(f"SELECT * FROM {table}_below") == [(9,)]
    cluster.sql(f"DELETE FROM {table} WHERE f = '-0' AND k = 1")
    assert cluster.sql(f"SELECT f, count(*) FROM {table} GROUP BY f") == [(-1.5, 1)]


def test_an_expression_of_two_relations_sees_the_sign_of_zero(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM a (k INT, f FLOAT8, r REAL); CREATE STREAM b (k INT, g FLOAT8, z FLOAT8)")
    cluster.sql("INSERT INTO a VALUES (1, '-0', '-0'), (1, 0, 0), (1, 0.1, 0.1), (1, NULL, NULL)")
    cluster.sql("INSERT INTO b VALUES (1, -1, 0)")
    answers = {
        "SELECT count(*) FROM a JOIN b USING (k) WHERE atan2(f, g) < 0": [1],
        "SELECT count(*) FROM a JOIN b ON f = z WHERE atan2(f, g) < 0": [1],
        "SELECT min(atan2(r, g)) FROM a JOIN b USING (k)": [-math.pi],
        "SELECT (f * g)::text FROM a JOIN b USING (k)": ["-0", "-0.1", "0", None],
        "SELECT concat(r, g) FROM a JOIN b USING (k)": ["-0-1", "-1", "0-1", "0.1-1"],
    }
    for n, (query, expected) in enumerate(answers.items()):
        cluster.sql(f"CREATE MATERIALIZED VIEW across_{n} AS {query}")
        assert cluster.sql(f"SELECT * FROM across_{n} ORDER BY 1") == [(value,) for value in expected], query


VIEWS_OF_ZEROS = {
    "SELECT f FROM z": ["-0", "-0", "-0", "-1.5", "0", "0"],
    "SELECT r FROM z WHERE k < 3": ["-0", "-0", "0", "0"],
    "SELECT -f FROM z WHERE k = 1": ["0", "0"],
    "SELECT DISTINCT f FROM z WHERE k = 1": ["-0"],
    "SELECT f FROM z WHERE k = 3 GROUP BY f": ["-1.5", "0"],
    "SELECT max(f) FROM z WHERE k <> 2 GROUP BY k": ["-0", "0"],
    "SELECT min(f) FROM z WHERE k <> 2 GROUP BY k": ["-0", "-1.5"],
    "SELECT sum(f) FROM z GROUP BY k": ["-0", "-1.5", "0"],
    "SELECT sum(r) FROM z WHERE n = 2": ["-0"],
    "SELECT avg(f) FROM z WHERE k = 1": ["0"],
    "SELECT max(DISTINCT f) FROM z WHERE k = 1": ["-0"],
    "SELECT DISTINCT ON (k) f FROM z ORDER BY k, n": ["-0", "-0", "0"],
    "SELECT f FROM z ORDER BY f, n DESC LIMIT 4": ["-0", "-1.5", "0", "0"],
    "SELECT a.f FROM z a JOIN z b USING (f) WHERE b.n = 5 AND a.k = 2": ["-0", "0"],
    "SELECT a.f * b.f FROM z a, z b WHERE b.n = 6 AND a.k = 2": ["-0", "0"],
    "SELECT sum(a.f * b.f) FROM z a, z b WHERE b.n = 6 AND a.n = 5": ["-0"],
    "SELECT max(a.f * b.f) FROM z a, z b WHERE b.n = 6 AND a.k = 1": ["0"],
    "SELECT b.f FROM z a LEFT JOIN z b ON b.n = a.n + 1 WHERE a.n IN (2, 3)": ["-0", "0"],
    "SELECT (SELECT count(*) FROM z b WHERE atan2(a.f, -b.n) < 0) FROM z a WHERE k = 2": ["0", "6"],
    "SELECT f FROM z WHERE k = 1 UNION SELECT f FROM z WHERE n = 6": ["-0", "-1.5"],
    "SELECT sum(DISTINCT f) FROM z WHERE k <> 2 GROUP BY k": ["-0", "-1.5"],
    "SELECT sum(DISTINCT r) FILTER (WHERE n = 2) FROM z": ["-0"],
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY f) FROM z WHERE n < 4 GROUP BY k": ["-0", "0"],
    "SELECT percentile_cont(0) WITHIN GROUP (ORDER BY f DESC) FROM z WHERE k <> 2 GROUP BY k": ["-0", "0"],
}


@pytest.mark.parametrize("kind", ["STREAM", "TABLE"])
def test_a_views_rows_keep_the_sign_of_zero(tmp_path: Path, kind: str) -> None:
    def check() -> None:
        for n, (query, expected) in enumerate(VIEWS_OF_ZEROS.items()):
            assert sorted(v for (v,) in cluster.sql(f"SELECT v::text FROM signs_{n} s (v)")) == expected, query

    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, workers=2) as cluster:
        cluster.sql(f"CREATE {kind} z (n INT, k INT, f FLOAT8, r REAL)")
        rows = "(1, 1, '-0', 0), (2, 1, '-0', '-0'), (3, 2, '-0', 0), (4, 2, 0, '-0'), (5, 3, 0, 0), (6, 3, -1.5, 0)"
        cluster.sql(f"INSERT INTO z VALUES {rows}")
        for n, query in enumerate(VIEWS_OF_ZEROS):
            cluster.sql(f"CREATE MATERIALIZED VIEW signs_{n} AS {query}")
        check()
        assert cluster.sql("SELECT max(f)::text FROM signs_3") == [("-0",)]
        assert cluster.sql("SELECT count(*) FROM signs_0 WHERE f = 0") == [(5,)]
        assert cluster.sql("SELECT count(*) FROM signs_0 WHERE atan2(f, -1) < -3") == [(3,)]
        await_checkpoint(cluster)
        cluster.crash()
        cluster.start()
        check()


def test_a_change_of_sign_alone_passes_through_views(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE flipped (k INT PRIMARY KEY, f FLOAT8); INSERT INTO flipped VALUES (1, 0), (2, 0)")
    items = ["DISTINCT f", "max(f) AS f", "sum(f) AS f", "min(f) AS f, count(DISTINCT k)"]
    for n, item in enumerate(items):
        cluster.sql(f"CREATE MATERIALIZED VIEW lower_{n} AS SELECT {item} FROM flipped")
        cluster.sql(f"CREATE MATERIALIZED VIEW upper_{n} AS SELECT f::text FROM lower_{n}")
    for zero in "-0", "0":
        cluster.sql("UPDATE flipped SET f = -f")
        for n, item in enumerate(items):
            assert cluster.sql(f"SELECT * FROM upper_{n}") == [(zero,)], item
