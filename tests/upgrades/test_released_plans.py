"""A fix to the compiler costs no stored view its history, and the views that it concerns are replaced or named."""

from pathlib import Path

import psycopg
import pytest

from support.fixtures import unpacked
from support.harness import eventually, patiently
from support.stored_plans import REFINED, UNCHANGED, WRONG, insert


def test_views_of_format_26_are_replaced_unless_they_need_trimmed_input(tmp_path: Path) -> None:
    def rows(query: str) -> list[tuple[object, ...]]:
        return sorted(patiently(lambda: cluster.sql(query)))

    def outdated() -> set[object]:
        return {name for (name,) in rows("SELECT view FROM skewproof.outdated_views")}

    with unpacked("26-plans", tmp_path) as stored, stored.cluster as cluster:
        eventually(lambda: "view ranks keeps any mistake" in Path(cluster.node("gateway-0")["output"]).read_text())
        assert outdated() == {*WRONG}
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="an earlier release compiled it"):
            cluster.sql("SELECT * FROM ranks")
        cluster.sql("ALTER MATERIALIZED VIEW ranks RESUME")
        assert rows("SELECT * FROM ranks")
        cluster.sql("ALTER STREAM s ADD COLUMN note TEXT")
        assert outdated() == {*WRONG}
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
        assert outdated() == {*WRONG}
