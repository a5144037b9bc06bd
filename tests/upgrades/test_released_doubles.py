"""Views that the release compiled without the sign of -0 show it for new rows, and can be replaced."""

from functools import partial
from pathlib import Path
from typing import Any

import psycopg

from support import stored_doubles, stored_work
from support.fixtures import unpacked
from support.harness import Cluster, eventually, patiently
from support.postgres import Postgres
from support.stored_doubles import COLUMNS, KEYED, NEW_ROWS, OLD_ROWS, VIEWS, insertions


def check(cluster: Cluster, theirs: psycopg.Connection[Any]) -> None:
    for name, query in VIEWS.items():
        expected = theirs.execute(query.replace("arg_max(f, n)", "(array_agg(f ORDER BY n DESC))[1]").encode())
        assert sorted(map(repr, cluster.sql(f"SELECT * FROM {name}"))) == sorted(map(repr, expected)), query


def await_live(cluster: Cluster) -> None:
    eventually(lambda: not cluster.sql("SELECT view FROM skewproof.views WHERE state <> 'live'"))


def test_new_rows_keep_their_signs_and_a_replacement_inherits_the_old(tmp_path: Path) -> None:
    with unpacked("25-doubles", tmp_path) as stored, Postgres() as postgres, postgres.connect() as theirs:
        tables = [f"CREATE TABLE z ({COLUMNS})", f"CREATE TABLE kept ({COLUMNS})", KEYED]
        for statement in tables + insertions(OLD_ROWS + NEW_ROWS):
            theirs.execute(statement.encode())
        stored.upgrade()
        with stored.cluster as cluster:
            await_live(cluster)
            for statement in insertions(NEW_ROWS):
                patiently(partial(cluster.sql, statement))
            check(cluster, theirs)

            stored_work.await_checkpoint(cluster, after=stored.facts.version)
            cluster.crash()
            await_live(cluster.start())
            check(cluster, theirs)

            assert stored_doubles.is_trimmed(cluster)
            for name, query in VIEWS.items():
                cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {query}")
            check(cluster, theirs)


def test_a_view_of_as_many_doubles_as_are_allowed_keeps_their_signs(tmp_path: Path) -> None:
    new_rows = [[-0.0] * 64, [0.0] * 63 + [-0.0], [-0.0, 0.0] * 32]
    expected = sorted(repr(tuple(row)) for row in [stored_doubles.OLD_WIDE_ROW, *new_rows])
    with unpacked("25-wide-doubles", tmp_path) as stored:
        stored.upgrade()
        with stored.cluster as cluster:
            await_live(cluster)
            for row in new_rows:
                stored_doubles.insert_wide(cluster, row)
            assert sorted(map(repr, patiently(partial(cluster.sql, "SELECT * FROM listed")))) == expected
            stored_work.await_checkpoint(cluster, after=stored.facts.version)
            cluster.crash()
            await_live(cluster.start())
            assert sorted(map(repr, patiently(partial(cluster.sql, "SELECT * FROM listed")))) == expected
