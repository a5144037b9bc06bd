"""From tests/: python -m support.faults.strict DIRECTORY [SCENARIO...]. Not for CI: it needs an idle machine.

Plays every scenario, or those named, one at a time, and holds each to the limits that the documents promise.
Each one's report stays in DIRECTORY, and so do the history and the nodes' output of any that fails.
SKEWPROOF_TRIAL_RATE sets the records a second.
"""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

from .limits import PROMISED, STRICT_FLAG
from .scenarios import ALL_SCENARIOS
from .trial import TIMINGS

LONGEST_SECONDS = 1200


def play(name, directory):
    """Prints the scenario's row of the table, and returns whether it passed."""
    home, report, began = directory / name, directory / f"{name}.txt", time.monotonic()
    shutil.rmtree(home, ignore_errors=True)
    with open(report, "w") as output:
        command = [sys.executable, "-m", "support.faults", name, home, STRICT_FLAG]
        streams = {"stdout": output, "stderr": output}
        try:
            code = subprocess.run(command, cwd=Path(__file__).parents[2], timeout=LONGEST_SECONDS, **streams).returncode
        except subprocess.TimeoutExpired:
            code = None
    timings = json.loads((home / TIMINGS).read_text()) if (home / TIMINGS).exists() else {}
    has_passed = code == 0 and bool(timings)
    figures = [f"{timings[figure]:.2f}" if timings else "" for figure in ("calm_p99", "standstill")]
    verdict = "passed" if has_passed else f"FAILED: see {report}"
    cells = name, *figures, timings.get("after", ""), f"{time.monotonic() - began:.0f}", verdict
    print("|", " | ".join(cells), "|", flush=True)
    if has_passed:
        shutil.rmtree(home)
    return has_passed


def main(directory, names):
    directory.mkdir(parents=True, exist_ok=True)
    print(f"A calm p99 may be {PROMISED.calm_p99} s, and a standstill {PROMISED.going_on} s.\n")
    print("| scenario | calm p99, s | longest standstill, s | after | run, s | verdict |\n|---|---|---|---|---|---|", flush=True)
    failed = [name for name in names if not play(name, directory)]
    print(f"\n{len(names) - len(failed)} of {len(names)} passed")
    return 1 if failed else 0


if __name__ == "__main__":
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(ALL_SCENARIOS):
        sys.exit("\n  ".join([__doc__, *ALL_SCENARIOS]))
    sys.exit(main(Path(sys.argv[1]).resolve(), sys.argv[2:] or list(ALL_SCENARIOS)))
