"""A statement that fails leaves nothing, and its error names what the statements before it have left."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.harness import patiently

Suspended = psycopg.errors.ObjectNotInPrerequisiteState


def run(cluster, statement):
    return patiently(lambda: cluster.sql(statement))


@pytest.fixture(scope="module", autouse=True)
def tight(cluster):
    run(cluster, "CREATE STREAM s (k INT)")
    run(cluster, "CREATE MATERIALIZED VIEW tight AS SELECT k, count(*) FROM s GROUP BY k")
    run(cluster, "INSERT INTO s SELECT i FROM generate_series(1, 10000) i")
    run(cluster, "ALTER MATERIALIZED VIEW tight SET (memory_limit = '1 kB')")
    cluster.await_rows("SELECT state FROM skewproof.views", [("suspended",)])


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM tight",
        "SELECT s.k, tight.count FROM s LEFT JOIN tight USING (k)",
        "SELECT min(length(repeat('x', 8000000 + k))) FROM s",
    ],
    ids=["its source is suspended", "it has inner views", "it is suspended itself"],
)
def test_a_create_that_fails_leaves_no_view(cluster, query):
    for _ in range(2):
        with pytest.raises(Suspended, match="is suspended.*has not been created"):
            cluster.sql(f"CREATE MATERIALIZED VIEW reader AS {query}")
        assert run(cluster, "SELECT matviewname FROM pg_matviews") == [("tight",)]
        assert run(cluster, "SELECT view FROM skewproof.views") == [("tight",)]


def test_no_create_succeeds_on_the_strength_of_one_that_fails(cluster):
    def create(_):
        with pytest.raises(Suspended):
            cluster.sql("CREATE MATERIALIZED VIEW IF NOT EXISTS reader AS SELECT count(*) FROM tight")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(create, range(40)))
    assert run(cluster, "SELECT matviewname FROM pg_matviews") == [("tight",)]


def test_a_create_that_finds_a_suspended_view_leaves_it_alone(cluster):
    with pytest.raises(Suspended):
        cluster.sql("CREATE MATERIALIZED VIEW IF NOT EXISTS tight AS SELECT 1 FROM s")
    assert run(cluster, "SELECT view, state FROM skewproof.views") == [("tight", "suspended")]


def test_an_error_leaves_nothing_of_the_earlier_statements_of_its_string(cluster):
    records = "SELECT records FROM skewproof.streams WHERE stream = 's'"
    [(before,)] = run(cluster, records)
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.sql("INSERT INTO s VALUES (0); SELECT 1 / 0")
    run(cluster, "INSERT INTO s VALUES (0)")
    assert run(cluster, records) == [(before + 1,)]
