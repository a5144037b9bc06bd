"""A view's options, and RESUME, reach the inner views that hold most of its state."""

import pytest
from psycopg import errors

from support.harness import Cluster, eventually, patiently

JOINED = "SELECT a.id, b.other FROM pairs a LEFT JOIN pairs b ON b.id = a.other"
ROWS = [(1, 3), (2, None)]


def write(cluster, *statements):
    for statement in statements:
        patiently(lambda: cluster.sql(statement))


def read(cluster, query):
    return patiently(lambda: cluster.sql(query))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each view has one cell on each of its three workers."""
    with Cluster(tmp_path_factory.mktemp("cluster"), "--partitioning", "hash") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def pairs(cluster):
    write(cluster, "CREATE TABLE pairs (id INT PRIMARY KEY, other INT)", "INSERT INTO pairs VALUES (1, 2), (2, 3)")
    yield
    write(cluster, "DROP TABLE pairs CASCADE")


def test_a_view_with_an_outer_join_resumes_once_its_memory_limit_is_lifted(cluster):
    write(cluster, f"CREATE MATERIALIZED VIEW joined AS {JOINED}")
    write(cluster, "ALTER MATERIALIZED VIEW joined SET (memory_limit = '1 kB')")
    suspended = "SELECT view FROM skewproof.views WHERE view LIKE 'joined#%' AND state = 'suspended'"
    eventually(lambda: read(cluster, suspended))
    write(cluster, "ALTER MATERIALIZED VIEW joined SET (memory_limit = 'none')")
    write(cluster, "ALTER MATERIALIZED VIEW joined RESUME")
    assert read(cluster, "SELECT * FROM joined ORDER BY id") == ROWS

    # One RESUME must also do once all of them are suspended.
    write(cluster, "ALTER MATERIALIZED VIEW joined SET (memory_limit = '1 B')")
    states = "SELECT DISTINCT state FROM skewproof.views WHERE view LIKE 'joined%'"
    eventually(lambda: read(cluster, states) == [("suspended",)])
    write(cluster, "ALTER MATERIALIZED VIEW joined SET (memory_limit = 'none')")
    write(cluster, "ALTER MATERIALIZED VIEW joined RESUME")
    assert read(cluster, "SELECT * FROM joined ORDER BY id") == ROWS


def test_inner_views_get_the_memory_limit_that_their_view_is_created_with(cluster):
    try:
        write(cluster, f"CREATE MATERIALIZED VIEW joined WITH (memory_limit = '1 kB') AS {JOINED}")
    except errors.ObjectNotInPrerequisiteState as error:
        assert "memory_limit" in str(error) and "has not been created" in str(error)
    else:
        eventually(lambda: read(cluster, "SELECT view FROM skewproof.views WHERE view LIKE 'joined#%' AND state = 'suspended'"))


def test_inner_views_get_their_views_second_copies_and_priority(cluster):
    write(cluster, f"CREATE MATERIALIZED VIEW joined AS {JOINED}")
    priorities = "SELECT DISTINCT priority FROM skewproof.views WHERE view LIKE 'joined%'"
    names = {name for (name,) in read(cluster, "SELECT view FROM skewproof.views WHERE view LIKE 'joined%'")}
    assert len(names) > 1

    write(cluster, "ALTER MATERIALIZED VIEW joined SET (replicas = 2, priority = 'critical')")
    assert read(cluster, priorities) == [("critical",)]
    cells = "SELECT view, sum(cells) FROM skewproof.workers WHERE view LIKE 'joined%' GROUP BY view"
    eventually(lambda: dict(read(cluster, cells)) == dict.fromkeys(names, 6))

    write(cluster, f"CREATE OR REPLACE MATERIALIZED VIEW joined AS {JOINED}")
    assert read(cluster, priorities) == [("critical",)]
    write(cluster, f"CREATE OR REPLACE MATERIALIZED VIEW joined WITH (priority = 'normal', replicas = 1) AS {JOINED}")
    assert read(cluster, priorities) == [("normal",)]
    assert read(cluster, "SELECT * FROM joined ORDER BY id") == ROWS


def test_a_view_decides_about_the_errors_of_its_inner_views(cluster):
    query = "SELECT count(*) AS n FROM (SELECT id, sum(6 / other) FROM pairs GROUP BY id) sums"
    write(cluster, f"CREATE MATERIALIZED VIEW counted AS {query}", "INSERT INTO pairs VALUES (3, 0)")
    write(cluster, "ALTER MATERIALIZED VIEW counted SET (on_error = 'skip')")
    assert read(cluster, "SELECT n FROM counted") == [(2,)]
    assert read(cluster, "SELECT count FROM skewproof.errors WHERE view = 'counted'") == [(1,)]
    write(cluster, "ALTER MATERIALIZED VIEW counted SET (on_error = 'fail')")
    with pytest.raises(errors.DivisionByZero):
        read(cluster, "SELECT n FROM counted")
