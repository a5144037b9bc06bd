"""A tool works on the cluster that its flags name, and a restore that is run again ends as it began."""

import os
import subprocess
from pathlib import Path

from support.checkpoints import S3, s3  # noqa: F401
from support.harness import BINARY, PATIENCE, Cluster, reserve_port
from support.s3_proxy import s3_proxy

PRODUCERS = 40


def run(*words: object, **variables: str) -> subprocess.CompletedProcess[str]:
    command = [BINARY, *map(str, words)]
    return subprocess.run(command, env={**os.environ, **variables}, capture_output=True, text=True, timeout=PATIENCE)


def back_up(directory: Path) -> Path:
    with Cluster(directory / "first", workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        for producer in range(PRODUCERS):
            cluster.produce("s", f"p{producer}", 0, b'{"k": 1}')
        cluster.await_rows("SELECT count(*) FROM s", [(PRODUCERS,)])
        assert run("backup", "--cluster", cluster.directory / "cluster.json", "--to", directory / "backups").returncode == 0
    return directory / "backups"


def test_a_flag_for_the_embedded_log_outranks_the_shells_brokers(tmp_path: Path) -> None:
    backups, brokers = back_up(tmp_path), f"127.0.0.1:{reserve_port()}"
    for flags in ["--dir", tmp_path / "up"], ["--log-dir", tmp_path / "log", "--checkpoints", tmp_path / "store"]:
        restored = run("restore", "--from", backups, *flags, SKEWPROOF_KAFKA=brokers)
        assert restored.returncode == 0, restored.stderr
        assert "needs no upgrade" in run("upgrade", *flags, SKEWPROOF_KAFKA=brokers).stdout
    assert (tmp_path / "log/label").exists()
    with Cluster(tmp_path / "up", workers=1) as cluster:
        cluster.await_rows("SELECT count(*) FROM s", [(PRODUCERS,)])


def test_a_restore_that_has_moved_producers_is_not_ended_without_their_partitions(tmp_path: Path, s3: S3) -> None:  # noqa: F811
    restore = ["restore", "--from", back_up(tmp_path), "--dir", tmp_path / "second"]
    with s3_proxy(s3.port, lambda method, path: 403 if method == "PUT" and path.endswith("/cluster") else None) as port:
        (tmp_path / "proxied").write_text(Path(s3.flags[-1]).read_text().replace(f":{s3.port}", f":{port}"))
        assert run(*restore, *s3.flags[:-1], tmp_path / "proxied", "--input-partitions", 7).returncode == 1
    assert "was begun with --input-partitions 7" in run(*restore, *s3.flags).stderr
    assert run(*restore, *s3.flags, "--input-partitions", 7).returncode == 0
    with Cluster(tmp_path / "second", *s3.flags, workers=1) as cluster:
        cluster.await_rows("SELECT count(*), sum(next_sequence) FROM skewproof.producers", [(PRODUCERS, PRODUCERS)])
