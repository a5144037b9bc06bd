"""Queries that do not yet mean what they should. See journal/bug-failing-rows-in-rewrites.md."""

import itertools

import pytest

from support.stalls import known_issue

NAMES = (f"v{number}" for number in itertools.count())


@pytest.fixture(scope="module", autouse=True)
def requests(cluster):
    cluster.sql("CREATE TABLE requests (id INT PRIMARY KEY, machine TEXT)")
    cluster.sql("INSERT INTO requests VALUES (1, '1'), (2, '6'), (3, 'oops')")


def as_view(cluster, query, on_error):
    name = next(NAMES)
    cluster.sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = '{on_error}') AS {query}")
    return sorted(cluster.sql(f"SELECT * FROM {name}"))


@known_issue("an inner view computes a subquery's whole select list")
def test_a_view_does_not_fail_on_a_column_that_nothing_reads(cluster):
    query = "SELECT id FROM (SELECT id, 1 / (sum(id) - 1) AS unread FROM requests GROUP BY id) r"
    assert as_view(cluster, query, "fail") == [(1,), (2,), (3,)]
