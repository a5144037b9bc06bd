"""A node that reaches only some of its peers stalls the cluster. See journal/bug-partial-links.md."""

import subprocess
import sys
from pathlib import Path

import pytest

from faults.partial import STALLED
from harness import ROOT
from stalls import known_issue


@known_issue("only a node that is silent, or cut off from all workers, is replaced")
@pytest.mark.parametrize("case", ["router", "gateway", "worker", "drain", "broker"])
def test_the_cluster_goes_on_beside_a_bad_link(tmp_path, case):
    if case == "broker":
        # Other tests share the download, so it must not be killed if this one is cut short.
        assert subprocess.Popen([ROOT / "scripts/kafka", "fetch"], stdout=subprocess.DEVNULL).wait() == 0
    command = [sys.executable, "-m", "faults.partial", case, tmp_path]
    code = subprocess.run(command, cwd=Path(__file__).parent).returncode
    assert code != STALLED, "it stalled for as long as the links were cut"
    assert code == 0, "the case could not be set up"
