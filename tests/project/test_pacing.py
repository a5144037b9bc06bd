"""A module's wait for spare cores is bounded, and is no part of any test's time."""

import fcntl
import os
import subprocess
import sys

from support import pacing
from support.harness import ROOT

PLUGIN = """
import signal
from support import pacing

def note_the_timer(lock):
    print("paced with", signal.getitimer(signal.ITIMER_REAL)[0], "s on the timer")

pacing.await_spare_cores = note_the_timer
"""


def test_a_module_waits_once_and_before_its_first_tests_time_runs(tmp_path):
    (tmp_path / "noting.py").write_text(PLUGIN)
    (tmp_path / "test_two.py").write_text("def test_first(): pass\ndef test_second(): pass\n")
    command = [sys.executable, "-m", "pytest", "-s", "-c", ROOT / "tests/pytest.ini", "-p", "noting", "-p", "conftest"]
    environment = {**os.environ, "PYTEST_XDIST_WORKER_COUNT": "2", "PYTHONPATH": f"{tmp_path}:{ROOT / 'tests'}"}
    run = subprocess.run(
        [*command, "--basetemp", tmp_path / "base", tmp_path / "test_two.py"],
        env=environment,
        capture_output=True,
        text=True,
        check=True,
    )
    assert run.stdout.count("paced with") == 1
    assert "paced with 0.0 s" in run.stdout


def test_the_wait_ends_although_others_keep_the_turn(tmp_path, monkeypatch):
    monkeypatch.setattr(pacing, "LONGEST_WAIT_SECONDS", 0.01)
    with open(tmp_path / "lock", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        pacing.await_spare_cores(tmp_path / "lock")
