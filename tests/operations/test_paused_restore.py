"""Two restores never write to one log on Kafka. See journal/bug-restore-out-of-place.md."""

import os
import subprocess
import threading
from pathlib import Path

from support.checkpoints import S3, s3  # noqa: F401
from support.harness import BINARY, PATIENCE, Cluster, Kafka
from support.s3_proxy import s3_proxy


def test_a_restore_carries_on_only_once_it_sees_that_the_last_has_ended(
    tmp_path: Path,
    kafka: Kafka,
    s3: S3,  # noqa: F811
) -> None:
    bucket, settings = "s3://bucket/backups", Path(s3.flags[-1])
    with Cluster(tmp_path / "first", workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        backup = ["backup", "--cluster", cluster.directory / "cluster.json", "--to", bucket]
        subprocess.run([BINARY, *backup, "--backup-settings", settings], check=True)

    here, elsewhere, proxied = tmp_path / "here", tmp_path / "elsewhere", tmp_path / "proxied.settings"
    here.mkdir()
    elsewhere.mkdir()
    is_paused, may_go_on = threading.Event(), threading.Event()

    def pause_once_begun(method: str, path: str) -> None:
        if any(here.glob("*/*.lock")):
            is_paused.set()
            may_go_on.wait(PATIENCE)

    log = ["--kafka-prefix", f"restored-{os.urandom(4).hex()}", "--checkpoints", tmp_path / "store"]

    def restore(machine: Path, settings: Path) -> subprocess.Popen[str]:
        command = [BINARY, "restore", "--from", bucket, "--backup-settings", settings, "--kafka", kafka.bootstrap, *log]
        return subprocess.Popen(command, env={**os.environ, "XDG_STATE_HOME": str(machine)}, stderr=subprocess.PIPE, text=True)

    with s3_proxy(s3.port, pause_once_begun) as port:
        proxied.write_text(settings.read_text().replace(f":{s3.port}", f":{port}"))
        with restore(here, proxied) as first:
            try:
                assert is_paused.wait(PATIENCE)
                assert "is still running" in restore(here, settings).communicate(timeout=PATIENCE)[1]
                assert "not on this machine" in restore(elsewhere, settings).communicate(timeout=PATIENCE)[1]
            finally:
                first.kill()
                may_go_on.set()
    last = restore(here, settings)
    said = last.communicate(timeout=PATIENCE)[1]
    assert last.returncode == 0, said
    assert not any(here.glob("*/*"))
    with Cluster(tmp_path / "second", *log, workers=1, kafka=kafka) as cluster:
        cluster.await_rows("SELECT count(*) FROM t", [(2,)])
