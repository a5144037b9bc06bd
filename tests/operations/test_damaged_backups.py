"""A backup needs no single one of its files, and harms no cluster of another release."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from support.fixtures import unpacked
from support.harness import BINARY, PATIENCE, Cluster


def run(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE)


@pytest.mark.parametrize("has_copies", [True, False], ids=["with_copies", "as_in_format_27"])
def test_a_damaged_name_costs_no_backup(tmp_path: Path, has_copies: bool) -> None:
    with Cluster(tmp_path / "first", workers=1) as cluster, Cluster(tmp_path / "other", workers=1) as other:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        assert run("backup", "--cluster", cluster.directory / "cluster.json", "--to", tmp_path / "backups").returncode == 0
        for copy in [] if has_copies else (tmp_path / "backups").glob("*/*-copy"):
            copy.unlink()
        names = [it.name for it in (tmp_path / "backups").glob("*/backup-*")]
        assert names
        for name in names:
            place = shutil.copytree(tmp_path / "backups", tmp_path / name)
            content = (place / "backups" / name).read_bytes()
            (place / "backups" / name).write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
            restored = run("restore", "--from", place, "--dir", place / "restored")
            assert restored.returncode == 0, restored.stderr
            assert "another cluster" in run("backup", "--cluster", other.directory / "cluster.json", "--to", place).stderr
            later = run("backup", "--cluster", cluster.directory / "cluster.json", "--to", place)
            assert later.returncode == 0, later.stderr
    with Cluster(place / "restored", workers=1) as restored_cluster:
        restored_cluster.await_rows("SELECT count(*) FROM t", [(2,)])


def test_a_backup_is_of_the_named_cluster_whatever_the_shell_exports(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SKEWPROOF_KAFKA", "127.0.0.1:1")
    with Cluster(tmp_path / "first", workers=1) as cluster:
        taken = run("backup", "--cluster", cluster.directory / "cluster.json", "--to", tmp_path / "backups")
        assert taken.returncode == 0, taken.stderr


@pytest.mark.parametrize("fixture", ["26-kafka", "27-kafka"])
def test_a_backup_appends_nothing_to_the_log_of_an_earlier_release(tmp_path: Path, fixture: str) -> None:
    with unpacked(fixture, tmp_path) as stored:
        assert stored.kafka
        prefix = json.loads((stored.cluster.directory / "up.json").read_text())["kafka_prefix"]
        log = ["--kafka", stored.kafka.bootstrap, "--kafka-prefix", prefix]
        # The second would not be refused if the first had appended anything.
        for _ in range(2):
            refused = run("backup", *log, "--checkpoints", stored.cluster.directory / "checkpoints", "--to", tmp_path / "backups")
            assert refused.returncode == 1 and f"in format {fixture[:2]}" in refused.stderr, refused.stderr
