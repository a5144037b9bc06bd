"""The cluster goes on beside a node that reaches only some of its peers. See journal/bug-partial-links.md."""

import subprocess
import sys
from pathlib import Path

import pytest

from support.faults.partial import STALLED

# The leader's own pauses take 8 of this case's 12 seconds.
DRAIN = pytest.param("drain", marks=pytest.mark.alone)


@pytest.mark.parametrize("case", ["router", "gateway", "worker", "half_full", "stuck_routers", DRAIN])
def test_the_cluster_goes_on_beside_a_bad_link(tmp_path, case):
    command = [sys.executable, "-m", "support.faults.partial", case, tmp_path]
    code = subprocess.run(command, cwd=Path(__file__).parents[1]).returncode
    assert code != STALLED, "it stalled for as long as the links were cut"
    assert code == 0, "the case could not be set up"
