"""Losses of which nothing that is left bears witness. See journal/limits-that-remain.md."""

import subprocess
from pathlib import Path

from support.harness import BINARY, PATIENCE, Cluster, eventually
from support.identity import NO_CHECKPOINTS, assert_holds, await_checkpoints, back_up, define, empty, feed, restore, small
from support.stalls import known_wrong, should_be


@known_wrong("no node remembers the lost entries")
def test_a_log_that_is_set_back_while_every_witness_loses_its_disk_halts(tmp_path: Path) -> None:
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        define(cluster)
        feed(cluster, 0)
        back_up(cluster, tmp_path)
        feed(cluster, 1)
        assert_holds(cluster, 2)
        names = [it["id"] for it in cluster.nodes() if it["role"] != "log"]
    restore(cluster, tmp_path)
    empty(cluster, *names)
    with cluster:
        assert_holds(cluster, 1)
        should_be(b"halt" in cluster.request("GET", "/readyz")[1], True)


@known_wrong("an original cannot know of a copy that has never run")
def test_a_copy_that_waits_keeps_its_checkpoints_in_a_shared_store(tmp_path: Path) -> None:
    with small(tmp_path / "original", "--checkpoints", tmp_path / "store", "--checkpoint-interval-ms", 200) as original:
        define(original)
        await_checkpoints(original, 2)
        back_up(original, tmp_path / "copy")
        needed = set(tmp_path.glob("store/*/*-*.*.?"))
        assert needed
        eventually(lambda: await_checkpoints(original, 1) or not all(it.exists() for it in needed))
        should_be(all(it.exists() for it in needed), True)


@known_wrong("a backup of format 27 has no other copy of its index's address")
def test_a_backup_without_copies_survives_two_wrong_bytes_in_its_name(tmp_path: Path) -> None:
    place = tmp_path / "backups"
    with Cluster(tmp_path / "first", workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        command = [BINARY, "backup", "--cluster", cluster.directory / "cluster.json", "--to", place]
        subprocess.run(command, check=True, timeout=PATIENCE)
    for copy in place.glob("*/*-copy"):
        copy.unlink()
    [named] = place.glob("*/backup-*[0-9]")
    content = named.read_bytes()
    named.write_bytes(bytes(it ^ (at in (2, 4)) for at, it in enumerate(content)))
    restored = subprocess.run([BINARY, "restore", "--from", place, "--dir", tmp_path / "restored"], timeout=PATIENCE)
    should_be(restored.returncode, 0)


@known_wrong("a late put looks like the first of a new key, once the deletion is forgotten")
def test_a_record_that_is_later_than_its_table_remembers_revives_no_row(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, ts INT) WITH (version_column = 'ts', remember_deletions = '100 ms')")
    cluster.sql("INSERT INTO t VALUES (1, 5)")
    cluster.sql("DELETE FROM t")
    should_be(eventually(lambda: cluster.sql("INSERT INTO t VALUES (1, 1)") or cluster.sql("SELECT * FROM t")), [])
