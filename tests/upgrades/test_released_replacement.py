"""A replacement in a log of format 26 has the effect that it had. See journal/bug-replayed-replacement.md."""

from pathlib import Path

from support.fixtures import unpacked
from support.stored_replacement import ROWS


def test_the_definitions_after_a_replacement_survive_the_upgrade(tmp_path: Path) -> None:
    with unpacked("26-replacement", tmp_path) as stored, stored.cluster as cluster:
        assert cluster.sql("SELECT view FROM skewproof.views ORDER BY 1") == [("t",), ("v",)]
        cluster.await_rows("SELECT count(*) FROM t", [(ROWS,)])
