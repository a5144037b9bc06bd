"""After a lifted halt, what the input has of lost definitions belongs to no new one."""

import json
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest

from support.followed_topics import Changes, await_stop
from support.harness import Cluster, Kafka, eventually
from support.identity import NO_CHECKPOINTS, await_newer_notes, empty, followers, halt_number, small, stopped
from support.receivers import serving


@contextmanager
def set_back(cluster: Cluster, copy: Path, work: str, query: str) -> Iterator[Cluster]:
    """Runs `work` until `query` has a row, puts the copy of the control log back, and lifts the halt."""
    control = cluster.directory / "log/control-0"
    with cluster:
        for statement in work.split(";"):
            cluster.sql(statement)
        cluster.await_rows(f"SELECT count(*) > 0 FROM ({query}) AS found", [(True,)])
        await_newer_notes(cluster, "router-0")
        with stopped(cluster, *(node["id"] for node in cluster.nodes())):
            shutil.rmtree(control)
            shutil.copytree(copy, control)
            empty(cluster, "coordinator-0", "gateway-0")
        number, nodes = halt_number(cluster), followers(cluster)
    empty(cluster, *nodes)
    with small(cluster.directory, *NO_CHECKPOINTS, "--lift-halt", number) as lifted:
        lifted.await_rows("SELECT count(*) >= 0 FROM s", [(True,)])
        yield lifted


def copied(directory: Path, schema: str) -> Cluster:
    with small(directory / "cluster", *NO_CHECKPOINTS) as cluster:
        cluster.sql(schema)
    shutil.copytree(directory / "cluster/log/control-0", directory / "copy")
    return cluster


def test_only_a_column_of_its_name_has_the_values_of_a_lost_one(tmp_path: Path) -> None:
    schema = """CREATE STREAM s (k INT); CREATE STREAM again (k INT);
        CREATE TABLE t (k INT PRIMARY KEY, revision INT) WITH (version_column = 'revision')"""
    work = """ALTER STREAM s ADD lost INT, ADD gone TEXT, ADD more NUMERIC(5, 2); ALTER STREAM s DROP gone;
        ALTER STREAM again ADD a TEXT, ADD b INT, ADD c INT; ALTER TABLE t ADD lost TEXT;
        INSERT INTO again VALUES (1, 'a', 2, 3); INSERT INTO t VALUES (1, 1, 'x'); INSERT INTO s VALUES (1, 7, 1.5)"""
    with set_back(copied(tmp_path, schema), tmp_path / "copy", work, "SELECT FROM s") as cluster:
        cluster.await_rows("SELECT k FROM s", [(1,)])
        cluster.sql("ALTER STREAM s ADD other INT, ADD second INT, ADD third INT")
        cluster.sql("ALTER STREAM again ADD b INT, ADD c INT, ADD d INT")
        cluster.sql("ALTER TABLE t ADD other INT")
        cluster.sql("INSERT INTO s VALUES (2, 3, 4, 5); INSERT INTO t VALUES (2, 1, 3)")
        assert cluster.sql("SELECT * FROM s ORDER BY k") == [(1, None, None, None), (2, 3, 4, 5)]
        assert cluster.sql("SELECT * FROM again") == [(1, 2, 3, None)]
        assert cluster.sql("SELECT * FROM t ORDER BY k") == [(1, 1, None), (2, 1, 3)]


def test_a_log_that_is_set_back_twice_gives_out_no_id_again(tmp_path: Path) -> None:
    def create(cluster: Cluster, name: str) -> int:
        cluster.sql(f"CREATE TABLE {name} (k INT PRIMARY KEY); INSERT INTO {name} VALUES (1)")
        views = json.loads(cluster.request("GET", "/v1/status")[1])["views"]
        return next(int(it["id"]) for it in views if it["name"] == name)

    cluster, copy = copied(tmp_path, "CREATE STREAM s (k INT)"), tmp_path / "copy"
    with set_back(cluster, copy, "CREATE STREAM first (k INT)", "SELECT 1") as lifted:
        lost = create(lifted, "lost")
    with set_back(small(cluster.directory, *NO_CHECKPOINTS), copy, "SELECT 1", "SELECT FROM lost") as lifted:
        assert create(lifted, "new") > lost


def test_records_count_although_the_input_has_the_fence_of_a_lost_renaming(tmp_path: Path) -> None:
    cluster, copy = copied(tmp_path, "CREATE STREAM s (k INT, x INT)"), tmp_path / "copy"
    with set_back(cluster, copy, "CREATE STREAM first (k INT)", "SELECT 1"):
        pass
    work = "ALTER STREAM s RENAME x TO y; INSERT INTO s VALUES (1, 1)"
    with set_back(small(cluster.directory, *NO_CHECKPOINTS), copy, work, "SELECT FROM s") as lifted:
        lifted.produce("s", "p", 0, b'{"k": 2}')
        lifted.await_rows("SELECT k FROM s ORDER BY k", [(1,), (2,)])


def test_a_sink_that_is_ahead_of_the_versions_announces_a_gap_and_goes_on(tmp_path: Path) -> None:
    with serving() as webhook:
        schema = f"CREATE STREAM s (k INT); CREATE TABLE t (k INT PRIMARY KEY); CREATE SINK k FROM t {webhook.options}"
        work = ";".join(f"INSERT INTO t VALUES ({k})" for k in range(300))
        sent = "SELECT FROM skewproof.sinks WHERE delivered >= 300"
        with set_back(copied(tmp_path, schema), tmp_path / "copy", work, sent) as lifted:
            eventually(lambda: any("gap" in it for it in webhook.arrivals))
            lifted.sql("INSERT INTO t VALUES (-1)")
            eventually(lambda: any(it.get("row") == {"k": -1} for it in webhook.arrivals))


def test_a_table_that_was_copied_under_a_lost_alter_is_stopped_and_goes_on_following(tmp_path: Path, kafka: Kafka) -> None:
    topic = Changes(kafka)
    topic.send([(1, {"v": 1, "w": 1})])
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        table = topic.table(cluster, "id INT PRIMARY KEY, v INT")
        topic.await_copied(cluster, table)
    shutil.copytree(tmp_path / "cluster/log/control-0", tmp_path / "copy")
    with set_back(cluster, tmp_path / "copy", f"ALTER TABLE {table} ADD w INT", f"SELECT FROM {table} WHERE w = 1") as lifted:
        topic.send([(2, {"v": 2, "w": 2})])
        await_stop(lifted, table, "the control log has lost")
        lifted.sql(f"ALTER TABLE {table} RESUME")
        lifted.await_rows(f"SELECT * FROM {table} ORDER BY id", [(1, 1), (2, 2)])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bug-lift-stops-a-followed-table.md")
def test_known_issue_a_table_stays_stopped_although_its_proof_was_among_the_lost_entries(tmp_path: Path, kafka: Kafka) -> None:
    def change(op: str, key: int, value: str, lsn: int) -> tuple[object, object]:
        return key, {"op": op, "after": {"id": key, "v": value}, "source": {"connector": "postgresql", "ts_ms": lsn, "lsn": lsn}}

    topic = Changes(kafka)
    topic.send([change("c", 1, "1.5", 1)])
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        table = topic.table(cluster, "id INT PRIMARY KEY, v NUMERIC", "format = 'debezium', decimals = 'digits'")
        topic.await_copied(cluster, table)
    shutil.copytree(tmp_path / "cluster/log/control-0", tmp_path / "copy")
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        topic.send([change("u", 1, "NAN", 2)])
        await_stop(cluster, table, "")
        topic.await_copied(cluster, table)
    with set_back(small(cluster.directory, *NO_CHECKPOINTS), tmp_path / "copy", "SELECT 1", "SELECT 1") as lifted:
        topic.send([change("c", 2, "2.5", 3)])
        topic.await_copied(lifted, table)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            lifted.sql(f"SELECT * FROM {table}")
