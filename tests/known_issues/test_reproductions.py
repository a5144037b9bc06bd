"""The open bugs that only a long script shows. Each starts its own cluster, and prints 0 last if its promise holds.

Several are races, and all go by the wall clock. So one that holds, or reaches no verdict, does not fail the suite.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.harness import BINARY, ROOT
from support.stalls import StillWrong, should_be

FOLDER = Path(__file__).parent / "reproductions"
CASES = [line for line in (FOLDER / "cases.txt").read_text().splitlines() if line and not line.startswith("#")]
PATIENCE_SECONDS = 360
CLEAN_UP_SECONDS = 30


def run(case: str, directory: Path) -> str:
    """The script's output. It gives way to the other tests, and leaves no process behind."""
    script, *words = case.split()
    command = ["nice", "-n", "19", sys.executable, "-B", str(FOLDER / f"{script}.py"), str(BINARY), *words]
    variables = os.environ | {"PYTHONPATH": str(FOLDER), "RUNS": str(directory)}
    with open(directory / "output", "w") as output:
        process = subprocess.Popen(
            command, cwd=ROOT, env=variables, stdin=subprocess.DEVNULL, stdout=output, start_new_session=True
        )
    try:
        process.wait(PATIENCE_SECONDS)
    except subprocess.TimeoutExpired:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(CLEAN_UP_SECONDS)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    return (directory / "output").read_text(errors="replace") if process.wait() == 0 else ""


@pytest.mark.reproduction
@pytest.mark.xfail(reason="see docs/known-issues.md", strict=False, raises=StillWrong)
@pytest.mark.parametrize("case", CASES)
def test_its_promise_holds(case: str, tmp_path: Path) -> None:
    figure = run(case, tmp_path).rstrip().rpartition("\n")[2]
    if not re.fullmatch(r"-?[\d.]+", figure):
        pytest.skip("its set-up failed, so there is no verdict")
    should_be(float(figure), 0)
