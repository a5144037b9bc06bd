"""The harder main view drifts in a long run at full size. See journal/bug-top-drifts.md."""

import json
import os
import subprocess

import pytest

from support.harness import BINARY


# SKEWPROOF_FULL_SIZE gains the only test at the promised size, where the p99 was last 2.4 s. Off because of what it
# takes. Turn it on after changing how a top-N is followed, or how checkpoints are taken. See journal/bug-top-drifts.md.
@pytest.mark.skipif(not os.environ.get("SKEWPROOF_FULL_SIZE"), reason="it takes a release build, 32 idle cores and 20 minutes: set SKEWPROOF_FULL_SIZE=1")
@pytest.mark.xfail(reason="the overall top 50 falls behind after about twelve minutes", strict=False)
@pytest.mark.alone
@pytest.mark.timeout(3600)
def test_task_peaks_stays_fresh_for_fifteen_minutes(tmp_path):
    flags = "--workers 200 --feed lifecycle --view task_peaks --retention 2m --seconds 900 --seed 110".split()
    subprocess.run([BINARY, "bench", *flags, "--dir", tmp_path, "--json", tmp_path / "out.json"], check=True)
    report = json.loads((tmp_path / "out.json").read_text())
    assert report["exact"] and max(report["p99_ms"], report["worst_window_p99_ms"]) < 2000
