"""`apply` deploys every real edit, and touches nothing else."""

import psycopg
import pytest

from support.harness import Cluster


def needed(cluster: Cluster, script: str) -> list[str]:
    quoted = script.replace("'", "''")
    return [it for (it,) in cluster.sql(f"EXPLAIN DEFINITIONS '{quoted}'")]


@pytest.fixture(scope="module", autouse=True)
def sources(cluster: Cluster) -> None:
    cluster.sql("CREATE STREAM s (k INT, a INT, b INT, at TIMESTAMP); CREATE TABLE t (k INT PRIMARY KEY, c INT)")


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
@pytest.mark.parametrize(
    ("query", "old", "new"),
    [
        ("SELECT {} AS v FROM s", "a", "b"),
        ("SELECT (a * {})::text AS v FROM s", "1.0", "1.00"),
        ("SELECT at + INTERVAL '{}' AS v FROM s", "1 day", "24 hours"),
        ("SELECT {}.c FROM t x JOIN t y ON x.c = y.k", "x", "y"),
        ("SELECT c FROM s {} JOIN t USING (k)", "", "LEFT"),
        ("SELECT count({} a) FROM s", "", "DISTINCT"),
        ("SELECT sum(a) FILTER (WHERE b > {}) FROM s", "1", "2"),
        ("SELECT a FROM s ORDER BY a {} LIMIT 3", "", "DESC"),
        ("SELECT rank() OVER (PARTITION BY {} ORDER BY c) FROM t", "k", "c"),
        ("SELECT k FROM t WHERE {} EXISTS (SELECT FROM s WHERE a = c)", "", "NOT"),
        ("SELECT k FROM t WHERE c IN (SELECT {} FROM s)", "a", "b"),
        ("SELECT a FROM s {} SELECT c FROM t", "UNION", "UNION ALL"),
        ("SELECT a FROM s {} SELECT c FROM t", "EXCEPT", "INTERSECT"),
        ("SELECT k FROM (SELECT k, {} AS unread FROM s GROUP BY k) x", "1 / sum(a)", "1"),
    ],
)
def test_a_small_edit_is_deployed(cluster: Cluster, kind: str, query: str, old: str, new: str) -> None:
    cluster.sql(f"CREATE {kind} edited AS {query.format(old)}")
    try:
        assert needed(cluster, f"CREATE {kind} edited AS {query.format(old).swapcase()}") == []
        assert len(needed(cluster, f"CREATE {kind} edited AS {query.format(new)}")) == 1
    finally:
        cluster.sql(f"DROP {kind} edited")


def test_a_plain_view_tells_the_functions_of_a_read_apart(cluster: Cluster) -> None:
    view = "CREATE VIEW clock AS SELECT current_version() AS v, {} AS at"
    cluster.sql(view.format("localtimestamp"))
    assert needed(cluster, view.format("localtimestamp /* as it was */")) == []
    assert len(needed(cluster, view.format("current_version_time()"))) == 1


def test_a_plain_view_may_compute_with_the_clock(cluster: Cluster) -> None:
    view = "CREATE VIEW recent AS SELECT k FROM s WHERE at > now() - INTERVAL '{}'"
    cluster.sql(view.format("1 hour"))
    assert needed(cluster, view.format("60 minutes")) == []
    assert len(needed(cluster, view.format("2 hours"))) == 1


def test_a_new_column_reaches_a_view_whose_file_asks_for_it(cluster: Cluster) -> None:
    view = "CREATE MATERIALIZED VIEW {} AS SELECT {} FROM wide"
    cluster.sql(f"CREATE STREAM wide (a INT); {view.format('starred', '*')}; {view.format('listed', 'a')}")
    cluster.sql("ALTER STREAM wide ADD COLUMN b INT")
    assert needed(cluster, view.format("starred", "*")) == []
    assert len(needed(cluster, f"{view.format('starred', 'a, b')}; {view.format('listed', '*')}")) == 2


def test_a_reader_is_respelled_if_its_source_needs_that(cluster: Cluster) -> None:
    script = "CREATE MATERIALIZED VIEW source AS SELECT {} FROM t; CREATE MATERIALIZED VIEW reader AS SELECT {} FROM source"
    cluster.sql(script.format("k", "*"))
    assert [it.split()[5] for it in needed(cluster, script.format("k, c", "k"))] == ["reader", "source"]


@pytest.mark.parametrize(
    ("kind", "old", "new", "change"),
    [
        ("MATERIALIZED VIEW", "SELECT * FROM sums", "SELECT k, n FROM sums", "widen"),
        ("VIEW", "SELECT * FROM sums", "SELECT k, n FROM sums", "widen"),
        ("VIEW", "SELECT c FROM sums, t WHERE n = 1", "SELECT t.c FROM sums, t WHERE n = 1", "widen"),
        ("VIEW", "WITH w AS (SELECT k, a FROM parts) SELECT k FROM w", "WITH w AS (SELECT k FROM parts) SELECT k FROM w", "drop"),
    ],
)
def test_an_edit_that_only_frees_a_source_is_deployed(cluster: Cluster, kind: str, old: str, new: str, change: str) -> None:
    sums = "CREATE OR REPLACE MATERIALIZED VIEW sums AS SELECT k, count(*) AS n {} FROM parts GROUP BY k"
    statement = {"widen": sums.format(", max(k) AS c"), "drop": "ALTER STREAM parts DROP COLUMN a"}[change]
    cluster.sql(f"CREATE STREAM parts (k INT, a INT); {sums.format('')}; CREATE {kind} freeing AS {old}")
    try:
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            cluster.sql(statement)
        [replacing] = needed(cluster, f"CREATE {kind} freeing AS {new}")
        cluster.sql(replacing)
        cluster.sql(statement)
        assert needed(cluster, f"CREATE {kind} freeing AS {new}") == []
    finally:
        cluster.sql("DROP STREAM parts CASCADE FORCE")


def test_an_option_beside_such_an_edit_starts_nothing_again(cluster: Cluster) -> None:
    cluster.sql("CREATE MATERIALIZED VIEW optional AS SELECT * FROM t")
    edited = "CREATE MATERIALIZED VIEW optional WITH (history = 'retained') AS SELECT k, c FROM t"
    assert [it.split()[0] for it in needed(cluster, edited)] == ["ALTER", "CREATE"]


def test_a_stream_of_metrics_takes_no_other_views_place(cluster: Cluster) -> None:
    cluster.sql("CREATE MATERIALIZED VIEW requests AS SELECT count(*) FROM s")
    with pytest.raises(psycopg.errors.DuplicateTable):
        needed(cluster, "CREATE STREAM requests WITH (metrics = '1 hour')")
    samples = "CREATE STREAM samples WITH (metrics = '1 hour')"
    cluster.sql(samples)
    cluster.sql("ALTER MATERIALIZED VIEW samples SET (history = 'retained')")
    assert needed(cluster, samples) == []


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
@pytest.mark.parametrize("alias", ["", "e"])
def test_files_that_have_missed_a_renaming_empty_no_view(cluster: Cluster, kind: str, alias: str) -> None:
    stream, view = "CREATE STREAM events (k INT)", f"CREATE {kind} total AS SELECT count(*) FROM events {alias}"
    present, other = stream.replace("events", "oldest"), stream.replace("events", "others")

    def refuses(script: str) -> None:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match='"oldest", which was called "events"'):
            needed(cluster, script)

    cluster.sql(f"{stream}; {view}")
    cluster.sql("ALTER STREAM events RENAME TO older")
    cluster.sql("ALTER STREAM older RENAME TO oldest")
    try:
        refuses(f"{stream}; {view}")
        refuses(f"{stream}; {present}; {view}")
        cluster.sql(stream)
        refuses(view)
        refuses(f"{view} WHERE k > 0")
        assert needed(cluster, view.replace("events", "oldest")) == []
        assert len(needed(cluster, f"{other}; {view.replace('events', 'others')}")) == 2
        cluster.sql(view.replace("CREATE", "CREATE OR REPLACE"))
        assert needed(cluster, view) == []
    finally:
        cluster.sql("DROP STREAM IF EXISTS events, oldest CASCADE FORCE")
