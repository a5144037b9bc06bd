"""Small differences from PostgreSQL. See bug-refused-spellings.md and bug-critical-shared-view.md in journal/."""

import psycopg
import pytest

from support.harness import Cluster, ndjson
from support.stalls import known_issue


@pytest.fixture(scope="module")
def tables(cluster):
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, f DOUBLE PRECISION); INSERT INTO t VALUES (0, '-0')")
    return cluster


@known_issue("the parser or the binder does not know the spelling")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM t GROUP BY ROLLUP((k + 1) / 10)",
        "SELECT k FROM t ORDER BY k FETCH FIRST (2) ROWS ONLY",
        "SELECT k FROM ONLY t",
        "SELECT k, f FROM t GROUP BY k",
        "BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH c",
    ],
)
def test_a_good_statement_runs_or_is_refused_by_name(tables, query):
    try:
        tables.sql(query)
    except psycopg.errors.FeatureNotSupported:
        pass


@known_issue("views that each keep some input whole stay in a critical shared view")
def test_critical_joins_are_not_stopped_by_rows_that_none_selects(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", 2, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (team INT, k BIGINT); CREATE STREAM u (k BIGINT)")
        for team in range(3):
            query = f"SELECT k, count(*) FROM s JOIN u USING (k) WHERE team = {team} GROUP BY k"
            cluster.sql(f"CREATE MATERIALIZED VIEW t{team} WITH (priority = 'critical') AS {query}")
        for first in range(0, 1_000_000, 5000):
            assert cluster.post("s", "p", first, ndjson({"team": 99, "k": first + k} for k in range(5000)))[0] == 200


@known_issue("a view computes a set for rows that a join leaves out")
@pytest.mark.parametrize(
    "name, query",
    [
        ("joined", "SELECT g FROM t a JOIN t b ON a.k = b.k + 1, unnest(ARRAY[12 / a.k]) g"),
    ],
)
def test_a_set_fails_only_on_rows_that_need_it(tables, name, query):
    """See journal/reviewing-the-lowering.md."""
    tables.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    assert tables.sql(f"SELECT * FROM {name}") == tables.sql(query)
