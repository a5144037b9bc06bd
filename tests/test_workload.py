"""The `bench`, `generate` and `reference` commands, against real clusters."""

import json
import subprocess
import time

import pytest

from harness import BINARY, Cluster, eventually

SMALL = "--seconds 8 --shift-every 2 --shrink 100 --producers 8".split()


def skewproof(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True)


@pytest.mark.parametrize("feed", ["corvane", "roaming", "deep", "many-to-many", "triangles"])
def test_bench_starts_a_cluster_and_checks_its_answers(tmp_path, feed):
    rate = 1000 if feed == "triangles" else 10000
    flags = ["--workers", 4, "--dir", tmp_path, "--dashboards", 48, "--resend", 0.1, "--view", "both"]
    run = skewproof("bench", "--feed", feed, "--rate", rate, *SMALL, *flags, "--json", tmp_path / "out.json")
    assert run.returncode == 0, run.stdout + run.stderr
    report = json.loads((tmp_path / "out.json").read_text())
    assert report["exact"] and report["never_shown"] == 0
    for figure in ["rate", "p99_ms", "worst_window_p99_ms", "imbalance", "copies", "events_per_cpu_second"]:
        assert report[figure] > 0, figure
    *during, end = report["checks"]
    assert len(during) >= 3 and any(check["subscribers_compared"] for check in during)
    assert end["whole"] and end["rows_compared"] == end["rows"] > 0 and end["subscribers_compared"] == 42
    assert "<svg" in (tmp_path / "out.svg").read_text()


def test_bench_leaves_a_running_cluster_as_it_was_and_spares_its_data(tmp_path):
    with Cluster(tmp_path) as cluster:
        target = ["--cluster", tmp_path / "cluster.json"]
        run = skewproof("bench", *target, "--rate", 10000, *SMALL, "--dashboards", 16)
        assert run.returncode == 0, run.stdout + run.stderr
        assert cluster.sql("SELECT stream FROM skewproof.streams") == []
        assert skewproof("generate", *target, "--create", "--seconds", 1, "--rate", 1000).returncode == 0
        eventually(lambda: cluster.sql("SELECT * FROM skewproof.producers"))
        assert "needs it empty" in skewproof("bench", *target, *SMALL).stderr


def test_bench_ends_though_another_load_machine_has_left_records_out(tmp_path):
    with Cluster(tmp_path) as cluster:
        flags = ["--cluster", tmp_path / "cluster.json", "--rate", 10000, "--shrink", 100, "--producers", 8]
        flags += ["--give-up", "--load-machines", 2, "--start-at", int(time.time()) + 20]
        # It stops half way, which to the benchmark is as if the rest had been refused.
        other = [BINARY, "generate", *flags, "--load-machine", 1, "--seconds", 2]
        ours = [BINARY, "bench", *flags, "--dashboards", 16, "--seconds", 4, "--json", tmp_path / "out.json"]
        with subprocess.Popen(list(map(str, ours))) as bench:
            # The benchmark wants to find the streams empty.
            eventually(lambda: cluster.sql("SELECT view FROM skewproof.views"))
            subprocess.run(list(map(str, other)), check=True)
        assert bench.returncode == 0
    report = json.loads((tmp_path / "out.json").read_text())
    assert report["exact"] and report["never_shown"] > 9900


def test_reference_tells_the_files_that_were_sent_from_others(tmp_path):
    feed = "--rate 20000 --seconds 2 --shrink 1000 --producers 2".split()
    with Cluster(tmp_path / "cluster") as cluster:
        target = ["--cluster", tmp_path / "cluster/cluster.json"]
        assert skewproof("generate", *target, "--create", *feed).returncode == 0
        cluster.await_rows("SELECT SUM(next_sequence) >= 40000 FROM skewproof.producers", [(True,)])
        for seed, verdict in [(1, "peaks is exact"), (2, "peaks is wrong")]:
            files = tmp_path / str(seed)
            skewproof("generate", "--out", files, "--format", "csv", "--seed", seed, *feed)
            run = skewproof("reference", *target, "--files", files, "--view", "peaks")
            assert verdict in run.stdout + run.stderr and (run.returncode == 0) == (seed == 1)
