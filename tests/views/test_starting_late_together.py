"""A view that starts from what is retained must do so with its inner views. See journal/review-of-losses.md."""

import psycopg
import pytest

from support.checkpoints import TRIMMED
from support.harness import eventually, patiently
from support.suspension import cluster, lose_the_store, resume, state, trim_the_log  # noqa: F401

RETAINED = "WITH (history = 'retained')"
LATEST = "SELECT k, item FROM orders o JOIN names USING (k) WHERE item = (SELECT max(item) FROM orders i WHERE i.k = o.k)"
REPLACE_NAMES = "CREATE OR REPLACE MATERIALIZED VIEW names AS SELECT DISTINCT k FROM people WHERE k > 0"
# Readers then join on a cast, which they have not saved.
RETYPE_NAMES = "CREATE OR REPLACE MATERIALIZED VIEW names AS SELECT DISTINCT k::float8 AS k FROM people"


def define(cluster, options="", query=LATEST):
    cluster.sql(f"CREATE STREAM people (k INT); CREATE STREAM orders (k INT, item INT) {TRIMMED}")
    cluster.sql("CREATE MATERIALIZED VIEW names AS SELECT DISTINCT k FROM people")
    cluster.sql(f"CREATE MATERIALIZED VIEW v {options} AS {query}")
    patiently(lambda: cluster.sql("INSERT INTO people VALUES (1), (2)"))
    patiently(lambda: cluster.sql("INSERT INTO orders SELECT 1, item FROM generate_series(1, 50000) AS items (item)"))
    trim_the_log(cluster)


def after_one_more_order(cluster):
    patiently(lambda: cluster.sql("INSERT INTO orders VALUES (1, 7)"))
    return cluster.sql("SELECT * FROM v")


@pytest.mark.parametrize("query", [LATEST, "SELECT k, sum(item) OVER (PARTITION BY k) FROM orders"], ids=["subquery", "window"])
def test_a_view_that_is_replaced_and_its_inner_views_have_the_same_records(cluster, query):
    define(cluster, query=query)
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v {RETAINED} AS {query}")
    assert after_one_more_order(cluster) == [(1, 7)]
    cluster.crash()
    cluster.start()
    cluster.await_rows("SELECT * FROM v", [(1, 7)])
    cluster.sql("DROP MATERIALIZED VIEW v FORCE")
    assert cluster.sql("SELECT view FROM skewproof.views") == [("names",)]


def test_so_have_those_whose_source_is_replaced(cluster):
    define(cluster, RETAINED)
    cluster.sql(REPLACE_NAMES)
    assert after_one_more_order(cluster) == [(1, 50_000)]


def test_so_have_those_whose_retention_has_been_lifted(cluster):
    define(cluster)
    cluster.sql("ALTER STREAM orders RESET (retention)")
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v {RETAINED} AS {LATEST}")
    assert after_one_more_order(cluster) == [(1, 7)]


def test_so_have_those_of_which_only_one_had_lost_its_checkpoints(cluster):
    define(cluster)
    cluster.sql("ALTER MATERIALIZED VIEW v SET (memory_limit = '300 kB')")
    eventually(lambda: state(cluster, "v") == "suspended")
    assert state(cluster, "v#1") != "suspended"
    lose_the_store(cluster)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        resume(cluster, "v")
    trim_the_log(cluster)
    cluster.sql("ALTER MATERIALIZED VIEW v SET (history = 'retained')")
    resume(cluster, "v")
    assert after_one_more_order(cluster) == [(1, 7)]


def test_an_inner_view_that_alone_reads_a_stream_keeps_its_history(cluster):
    query = "SELECT k, n FROM (SELECT k, count(*) AS n FROM orders GROUP BY k) counts JOIN names USING (k) WHERE n > {} * names.k"
    define(cluster, query=query.format(1))
    cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v {RETAINED} AS {query.format(2)}")
    assert after_one_more_order(cluster) == [(1, 50_001)]


@pytest.mark.parametrize("priority", ["normal", "critical"])
def test_a_view_is_not_started_again_unless_its_history_is_changed(cluster, priority):
    define(cluster, f"WITH (history = 'retained', priority = '{priority}')")
    for statement in RETYPE_NAMES, f"CREATE OR REPLACE MATERIALIZED VIEW v {RETAINED} AS SELECT sum(item) FROM orders":
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="dropped first"):
            cluster.sql(statement)
    assert after_one_more_order(cluster) == [(1, 50_000)]


def test_nor_is_one_that_comes_to_read_another_trimmed_stream(cluster):
    counts = "CREATE OR REPLACE MATERIALIZED VIEW {} " + RETAINED + " AS SELECT k, count(*) FROM {} GROUP BY k"
    edits = {"inlined": ("listed", "visits"), "limited": ("visits", "visits WHERE k IN (SELECT k FROM orders)")}
    cluster.sql(f"CREATE STREAM visits (k INT) {TRIMMED}; CREATE MATERIALIZED VIEW listed AS SELECT k FROM visits")
    for name, (before, _) in edits.items():
        cluster.sql(counts.format(name, before))
    patiently(lambda: cluster.sql("INSERT INTO visits VALUES (1)"))
    define(cluster)
    for name, (_, after) in edits.items():
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.sql(counts.format(name, after))
        cluster.await_rows(f"SELECT * FROM {name}", [(1, 1)])


def test_a_view_that_started_late_cannot_become_complete(cluster):
    define(cluster)
    query = "SELECT k, count(*) FROM orders GROUP BY k ORDER BY 2 DESC LIMIT 10"
    cluster.sql(f"CREATE MATERIALIZED VIEW late {RETAINED} AS {query}")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW late AS {query}")
