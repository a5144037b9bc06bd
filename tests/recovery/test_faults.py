"""Every promise holds under each scenario of faults/scenarios.py. Several run at once if there are cores."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.faults.scenarios import SCENARIOS
from support.faults.trial import CORES

CORES_EACH = 4
SIDE_BY_SIDE = max(1, CORES // CORES_EACH)
LONGEST_SECONDS = 1200


def cores_for(name):
    """`overload` measures what the last core can do, so no scenario that runs beside it may use that one."""
    cores = sorted(os.sched_getaffinity(0))
    return cores if name == "overload" or SIDE_BY_SIDE == 1 else cores[:-1]


def play(name, directory):
    with open(directory / "report", "w") as report:
        cores = ",".join(map(str, cores_for(name)))
        command = ["taskset", "--cpu-list", cores, sys.executable, "-m", "support.faults", name, directory]
        streams = {"stdout": report, "stderr": report}
        code = subprocess.run(command, cwd=Path(__file__).parents[1], timeout=LONGEST_SECONDS, **streams).returncode
    text = (directory / "report").read_text()
    if code == 0:
        shutil.rmtree(directory)
    return code, text, directory


@pytest.fixture(scope="module")
def plays(request, tmp_path_factory):
    chosen = [item.callspec.params["name"] for item in request.session.items if item.module is request.module]
    pool = ThreadPoolExecutor(SIDE_BY_SIDE)
    yield {name: pool.submit(play, name, tmp_path_factory.mktemp(name)) for name in chosen}
    pool.shutdown(cancel_futures=True)


@pytest.mark.timeout(2 * LONGEST_SECONDS)
@pytest.mark.parametrize("name", SCENARIOS)
def test_promises_hold(plays, name):
    code, report, directory = plays[name].result()
    print(report)
    ending = "\n".join(report.splitlines()[-20:])
    assert code == 0, f"the history and the nodes' output are in {directory}\n{ending}"
