"""What a lifted halt still gets wrong. See journal/bug-lifted-halt.md."""

import shutil
from pathlib import Path

from support.identity import NO_CHECKPOINTS, await_newer_notes, empty, followers, halt_number, small, stopped
from support.stalls import known_wrong, should_be


@known_wrong("a lost ADD COLUMN leaves its slot to the next one")
def test_a_new_column_has_no_value_of_a_lost_one(tmp_path: Path) -> None:
    control = tmp_path / "cluster/log/control-0"
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
    shutil.copytree(control, tmp_path / "copy")
    with cluster:
        cluster.sql("ALTER STREAM s ADD COLUMN lost INT")
        cluster.sql("INSERT INTO s VALUES (1, 7)")
        cluster.await_rows("SELECT lost FROM s", [(7,)])
        await_newer_notes(cluster, "router-0")
        with stopped(cluster, *(node["id"] for node in cluster.nodes())):
            shutil.rmtree(control)
            shutil.copytree(tmp_path / "copy", control)
            empty(cluster, "coordinator-0", "gateway-0")
        number, nodes = halt_number(cluster), followers(cluster)
    empty(cluster, *nodes)
    with small(cluster.directory, "--lift-halt", number) as cluster:
        cluster.await_rows("SELECT k FROM s", [(1,)])
        cluster.sql("ALTER STREAM s ADD COLUMN other INT")
        should_be(cluster.sql("SELECT other FROM s"), [(None,)])
