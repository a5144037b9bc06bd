"""`skewproof upgrade` is asked for by name, is refused where it must be, and can be killed."""

import shutil
import subprocess
import time

from support import stored_work
from support.fixtures import unpacked
from support.harness import BINARY, PATIENCE, eventually


def refusal(command):
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode == 1, ended
    return ended.stderr


def control_log(directory):
    return {path.name: path.read_bytes() for path in (directory / "log/control-0").iterdir()}


def test_a_plain_start_names_the_command_and_harms_nothing(tmp_path):
    with unpacked("25-short", tmp_path) as stored:
        before = control_log(stored.cluster.directory)
        assert "`skewproof upgrade`" in refusal(stored.cluster.command())
        assert control_log(stored.cluster.directory) == before
        stored.upgrade()
        with stored.cluster as cluster:
            assert "stop the cluster first" in refusal(stored.upgrade_command())
            assert "stop the cluster first" in refusal([BINARY, "upgrade", "--log-dir", cluster.directory / "log"])
            stored_work.check(cluster, stored.facts.rounds)


def test_a_folder_without_a_cluster_is_refused_and_stays_empty(tmp_path):
    assert "holds no cluster" in refusal([BINARY, "upgrade", "--dir", tmp_path])
    assert "holds no log" in refusal([BINARY, "upgrade", "--log-dir", tmp_path])
    assert not any(tmp_path.iterdir())


def test_it_can_be_killed_at_ever_later_moments_and_after_each_write(tmp_path):
    subprocess.run([BINARY, "upgrade", "--prepare"], check=True)
    with unpacked("25-long", tmp_path) as stored:
        log = stored.cluster.directory / "log"

        def length():
            return sum(path.stat().st_size for path in log.glob("control-0/*.segment"))

        patience, allowed_bytes, status = 0.001, 0, None
        while status != 0:
            before, deadline = length(), time.monotonic() + patience
            upgrading = subprocess.Popen([BINARY, "upgrade", "--log-dir", log])
            while upgrading.poll() is None and time.monotonic() < deadline and length() <= before + allowed_bytes:
                time.sleep(0.0002)
            upgrading.kill()
            status = upgrading.wait()
            assert status <= 0
            patience, allowed_bytes = 2 * patience, max(allowed_bytes, length() - before)
        with stored.cluster as cluster:
            stored_work.check(cluster, stored.facts.rounds)


def test_witnesses_still_notice_a_log_that_was_set_back_and_upgraded_again(tmp_path):
    with unpacked("25-short", tmp_path) as stored:
        log, output = stored.cluster.directory / "log", stored.cluster.directory / "output"
        shutil.copytree(log, tmp_path / "old-log")
        stored.upgrade()
        with stored.cluster as cluster:
            cluster.sql("CREATE STREAM later (n INT)")
        shutil.rmtree(log)
        shutil.move(tmp_path / "old-log", log)
        stored.upgrade()
        with subprocess.Popen(stored.cluster.command()) as up:
            try:
                eventually(lambda: any("has been shortened" in path.read_text() for path in output.iterdir()))
            finally:
                up.terminate()
