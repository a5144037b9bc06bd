"""The main job falls short in long or hard runs at full size. See journal/bug-top-drifts.md."""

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


MAIN = "--feed lifecycle --retention 10s --view task_peaks --critical --workers 10"
HARD_CASES = {
    "full": f"{MAIN} --worker-threads 2 --seconds 330 -- --memory-limit-mib 400",
    "restarts": f"{MAIN} --worker-threads 20 --seconds 540 --sick worker:restart@330 -- --memory-limit-mib 60",
    "range": "--feed lifecycle --view both --workers 10 --worker-threads 20 --tables --range 2m --seconds 90",
    "twenty": "--feed lifecycle --retention 5s --view peaks --workers 4 --worker-threads 5 --routers 8 --in-flight 256 --rate 20000000 --grow 10 --seconds 45",
}


@pytest.mark.skipif(not os.environ.get("SKEWPROOF_FULL_SIZE"), reason="it takes a release build and 32 idle cores: set SKEWPROOF_FULL_SIZE=1")
@pytest.mark.xfail(reason="see journal/where-the-time-goes-when-full.md", strict=False)
@pytest.mark.alone
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("case", HARD_CASES)
def test_no_second_is_stale(tmp_path, case):
    common = "bench --sample-above 0 --check-rows 1000 --shift-every 30".split()
    subprocess.run([BINARY, *common, "--dir", tmp_path, "--json", tmp_path / "out.json", *HARD_CASES[case].split()], check=True)
    report = json.loads((tmp_path / "out.json").read_text())
    assert report["exact"] and report["worst_second_p99_ms"] < 2000


TEAMS = "--feed lifecycle --view peaks --workers 4 --worker-threads 6 --routers 4 --team-views 400 --seconds 60 --seed 456571"


@pytest.mark.skipif(not os.environ.get("SKEWPROOF_FULL_SIZE"), reason="it takes a release build and 32 idle cores: set SKEWPROOF_FULL_SIZE=1")
@pytest.mark.xfail(reason="see journal/limits-at-full-size.md", strict=False)
@pytest.mark.alone
@pytest.mark.timeout(3600)
def test_team_views_get_no_worker_evicted(tmp_path):
    common = "bench --sample-above 0 --check-rows 1000 --shift-every 30 --check-team-views 60".split()
    subprocess.run([BINARY, *common, "--dir", tmp_path, "--json", tmp_path / "out.json", *TEAMS.split()], check=True)
    report = json.loads((tmp_path / "out.json").read_text())
    assert report["exact"] and not report["faults_at_s"]
