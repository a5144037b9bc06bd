"""A failed run of scripts/test ends by saying what failed, and what its nodes said last."""

import os
import subprocess
import sys

from support import failures
from support.harness import ROOT

FAILING = """
import pytest

def test_first(tmp_path):
    (tmp_path / "output").mkdir()
    (tmp_path / "output/worker-0.log").write_text("early\\n" * 9 + "the worker's last words\\n")
    assert False, "the first message"

def test_second():
    assert False, "the second message"

@pytest.mark.xfail
def test_known():
    assert False, "a known issue"
"""


def test_python_failures_are_listed_with_their_nodes_last_lines(tmp_path):
    (tmp_path / "test_failing.py").write_text(FAILING)
    command = [sys.executable, "-m", "pytest", "-p", "conftest", "--basetemp", tmp_path / "temporary", "test_failing.py"]
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "tests"), "SKEWPROOF_FAILURES": str(tmp_path)}
    with open(tmp_path / "e2e.out", "w") as output:
        assert subprocess.run(command, cwd=tmp_path, env=environment, stdout=output).returncode == 1
    summary = failures.summary(tmp_path, ["e2e"])
    assert all(text in summary for text in ["the first message", "the worker's last words", "the second message"])
    assert "a known issue" not in summary


def test_rust_failures_are_listed_with_their_brokers_last_lines(tmp_path):
    (tmp_path / "broker-3").mkdir()
    (tmp_path / "broker-3/kafka.log").write_text("the broker's last words\n")
    block = f'---- returns stdout ----\nnode 3 exited\nKafka\'s logs and disks are kept in "{tmp_path}"\n'
    (tmp_path / "kafka.out").write_text(f"failures:\n\n{block}\nfailures:\n    returns\n")
    (tmp_path / "lint.out").write_text("error: unused import\n")
    summary = failures.summary(tmp_path, ["lint", "kafka"])
    assert all(text in summary for text in ["unused import", "FAILED returns", "node 3 exited", "the broker's last words"])
