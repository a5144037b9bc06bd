"""A fix to the compiler costs no stored view its history, and the views that it concerns are named."""

from pathlib import Path

import psycopg
import pytest

from support.fixtures import unpacked
from support.harness import patiently
from support.stored_plans import REFINED, UNCHANGED, WRONG, insert


def test_views_of_format_26_are_named_and_can_be_replaced(tmp_path: Path) -> None:
    def rows(query: str) -> list[tuple[object, ...]]:
        return sorted(patiently(lambda: cluster.sql(query)))

    def outdated() -> set[object]:
        return {name for (name,) in rows("SELECT view FROM skewproof.outdated_views")}

    with unpacked("26-plans", tmp_path) as stored, stored.cluster as cluster:
        assert outdated() == {*REFINED, *WRONG}
        cluster.sql("ALTER STREAM s ADD COLUMN note TEXT")
        assert outdated() == {*REFINED, *WRONG}
        for name, query in (UNCHANGED | REFINED).items():
            cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {query.format(s='s', label='new')}")
            cluster.sql(f"CREATE MATERIALIZED VIEW fresh_{name} AS {query.format(s='whole', label='new')}")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW ranks AS {WRONG['ranks'].format(s='s', label='new')}")
        insert(cluster, 41, 50)
        for name in UNCHANGED | REFINED:
            assert rows(f"SELECT * FROM {name}") == rows(f"SELECT * FROM fresh_{name}") != [], name
        for action in "ADD COLUMN note TEXT", "RENAME v TO w", "SET (retention = '1 day')", "RENAME TO renamed":
            cluster.sql(f"ALTER STREAM whole {action}")
        assert {*WRONG} <= outdated() <= {*REFINED, *WRONG} - {"unmatched"}
