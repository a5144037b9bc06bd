"""Definitions that need no trimmed record, and are refused. See journal/bug-replacements-lose-history.md."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from support.checkpoints import QUICK
from support.fixtures import unpacked
from support.harness import Cluster, eventually
from support.stalls import known_issue, known_wrong, should_be
from support.suspension import trim_the_log

EDITS = {
    "lower_limit": ("SELECT k, x FROM s ORDER BY x DESC LIMIT {}", "5", "3"),
    "double": ("SELECT d, count(*) FROM s {} GROUP BY d", "", "WHERE d > 1"),
    "first_range": ("SELECT at, count(*) FROM s {} GROUP BY at", "", "WHERE at > now() - INTERVAL '1 hour'"),
    "beside_arithmetic": ("SELECT k, count(*) FROM s WHERE x + 1 > 2 {} GROUP BY k", "", "AND k <> 3"),
    "not_in": ("SELECT k, count(*) FROM s {} GROUP BY k", "", "WHERE k NOT IN (SELECT k FROM t)"),
}
COPY = "CREATE MATERIALIZED VIEW team{0} AS SELECT x, count(*) FROM s WHERE k = {0} GROUP BY x"


@pytest.fixture(scope="module")
def trimmed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("trimmed"), *QUICK, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
        cluster.sql("CREATE STREAM s (k INT, x INT, d FLOAT8, at TIMESTAMPTZ) WITH (retention = '1 second')")
        for name, (query, before, _) in EDITS.items():
            cluster.sql(f"CREATE MATERIALIZED VIEW of_{name} AS {query.format(before)}")
        for team in range(8):
            cluster.sql(COPY.format(team))
        cluster.sql("INSERT INTO s VALUES (8, 2, 3, now())")
        trim_the_log(cluster)
        yield cluster


@known_issue("inheritance does not see that the saved rows are enough")
@pytest.mark.parametrize("name", EDITS)
def test_a_narrower_view_keeps_the_old_rows(trimmed: Cluster, name: str) -> None:
    query, _, after = EDITS[name]
    trimmed.sql(f"CREATE OR REPLACE MATERIALIZED VIEW of_{name} AS {query.format(after)}")


@known_issue("a shared view knows its aggregates by their columns' places")
def test_a_copy_joins_its_shared_view_after_a_column_is_dropped(trimmed: Cluster) -> None:
    trimmed.sql("ALTER STREAM s ADD COLUMN note TEXT; ALTER STREAM s DROP COLUMN note")
    trimmed.sql(COPY.format(8))
    assert trimmed.sql("SELECT * FROM team8") == [(2, 1)]


@known_wrong("the records that its right plan needs have been trimmed")
def test_an_upgrade_replaces_a_wrongly_compiled_view_whose_input_is_trimmed(tmp_path: Path) -> None:
    with unpacked("26-plans", tmp_path) as stored, stored.cluster as cluster:
        eventually(lambda: "view ranks " in Path(cluster.node("gateway-0")["output"]).read_text())
        should_be(cluster.sql("SELECT view FROM skewproof.outdated_views"), [])


@known_wrong("a view's text has only a column's first name and its present one")
def test_a_file_that_has_missed_a_second_renaming_is_refused(cluster: Cluster) -> None:
    view = "CREATE MATERIALIZED VIEW total AS SELECT sum({}) FROM sales"
    cluster.sql("CREATE STREAM sales (a INT)")
    cluster.sql(view.format("a"))
    for action in "RENAME a TO b", "RENAME b TO c", "ADD b INT":
        cluster.sql(f"ALTER STREAM sales {action}")
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        should_be(cluster.sql(f"EXPLAIN DEFINITIONS '{view.format('b')}'"), "a refusal")
