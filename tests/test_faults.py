"""Every promise holds under each scenario of faults/scenarios.py. Several run at once if there are cores."""

import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.scenarios import SCENARIOS
from faults.trial import CORES

CORES_EACH = 4
LONGEST_SECONDS = 1200


def play(name, directory):
    with open(directory / "report", "w") as report:
        command = [sys.executable, "-m", "faults", name, directory]
        streams = {"stdout": report, "stderr": report}
        code = subprocess.run(command, cwd=Path(__file__).parent, timeout=LONGEST_SECONDS, **streams).returncode
    text = (directory / "report").read_text()
    if code == 0:
        shutil.rmtree(directory)
    return code, text, directory


@pytest.fixture(scope="module")
def plays(request, tmp_path_factory):
    chosen = [item.callspec.params["name"] for item in request.session.items if item.module is request.module]
    pool = ThreadPoolExecutor(max(1, CORES // CORES_EACH))
    yield {name: pool.submit(play, name, tmp_path_factory.mktemp(name)) for name in chosen}
    pool.shutdown(cancel_futures=True)


@pytest.mark.timeout(2 * LONGEST_SECONDS)
@pytest.mark.parametrize("name", SCENARIOS)
def test_promises_hold(plays, name):
    code, report, directory = plays[name].result()
    print(report)
    assert code == 0, f"the history and the nodes' output are in {directory}"
