"""The `bench`, `generate` and `reference` commands, against real clusters."""

import itertools
import json
import subprocess
import time
from pathlib import Path

import pytest

from support.harness import BINARY, Cluster, eventually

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
    steps = [pair for view in report["views"] for pair in itertools.pairwise([[0], *view["load"]])]
    assert any(busiest > 0 for (start, *_), (end, *_, busiest) in steps if (start + end) / 2 >= 4), "it stalled for its second half"
    *during, end = report["checks"]
    assert len(during) >= 3 and any(check["subscribers_compared"] for check in during)
    assert end["whole"] and end["rows_compared"] == end["rows"] > 0 and end["subscribers_compared"] == 42
    assert "<svg" in (tmp_path / "out.svg").read_text()


def bench(tmp_path, *flags):
    """The report of a small run on a cluster of its own."""
    own = ["--workers", 4, "--dir", tmp_path, "--dashboards", 16, "--json", tmp_path / "out.json"]
    run = skewproof("bench", *SMALL, *own, *flags)
    assert run.returncode == 0, run.stdout + run.stderr
    report = json.loads((tmp_path / "out.json").read_text())
    assert report["exact"] and report["never_shown"] == 0
    return report


def test_bench_fails_if_it_could_compare_no_row(tmp_path):
    """Among so many machines and jobs, none of these few records join."""
    feed = ["--feed", "uniform", "--rate", 100, "--seconds", 4, "--producers", 2]
    run = skewproof("bench", *feed, "--workers", 1, "--dir", tmp_path, "--dashboards", 16)
    assert run.returncode != 0 and "no row could be compared" in run.stderr, run.stdout + run.stderr


def test_bench_checks_a_paced_crowd(tmp_path):
    report = bench(tmp_path, "--rate", 10000, "--subscribers", 400, "--paced", "true")
    assert report["checks"][-1]["subscribers_compared"] > 200


def test_bench_compares_as_many_rows_as_it_is_asked_to(tmp_path):
    report = bench(tmp_path, "--rate", 50000, "--check-rows", 8000)
    end = report["checks"][-1]
    assert not end["whole"] and 8000 <= end["rows_compared"] < end["rows"]
    assert report["rows_compared"] == sum(check["rows_compared"] for check in report["checks"])


def test_bench_checks_views_of_tables_whose_rows_are_replaced_and_deleted(tmp_path):
    report = bench(tmp_path, "--feed", "lifecycle", "--tables", "--rate", 20000, "--view", "both", "--resend", 0.1)
    end = report["checks"][-1]
    assert end["whole"] and end["rows_compared"] > 1000


def test_bench_measures_a_range_once_it_has_filled(tmp_path):
    report = bench(tmp_path, "--feed", "lifecycle", "--rate", 20000, "--view", "both", "--range", "12s")
    assert report["seconds"] == len(report["p99_ms_by_second"]) == 8
    assert report["rate"] == pytest.approx(20000, rel=0.01)
    end = report["checks"][-1]
    assert end["records"] == pytest.approx(20000 * (13 + 8), rel=0.01)
    assert end["whole"] and end["rows_compared"] == end["rows"] > 0
    assert any(check["subscribers_compared"] for check in report["checks"])
    for figure in ["rows_delivered", "p99_over_log_floor", "busiest_worker_state_over_mean"]:
        assert report[figure] > 0, figure


@pytest.mark.parametrize("condition", [[], ["--tables", "--range", "30s"]], ids=["streams", "tables"])
def test_bench_sends_a_head_start_and_checks_it_from_a_sample(tmp_path, condition):
    older = ["--head-start", "1m", "--announce-at", "0,4", "--grow", 2, "--sample-above", 0, "--check-rows", 1000]
    feed = ["--feed", "lifecycle", "--rate", 10000, "--view", "both"]
    report = bench(tmp_path, *feed, "--worker-threads", 2, *older, *condition)
    end = report["checks"][-1]
    assert end["is_sampled"] and end["records"] > 10000 * 68 and end["rows_compared"] > 1000
    assert any(check["subscribers_compared"] for check in report["checks"])
    assert report["rate"] == pytest.approx(10000 + 2 * 3000 / 8, rel=0.01)
    assert report["memory_by_role"].keys() == report["cores_by_role"].keys()


def test_bench_checks_the_engineers_own_views(tmp_path):
    teams = ["--team-views", 40, "--check-team-views", 40]
    report = bench(tmp_path, "--feed", "lifecycle", "--rate", 20000, *teams)
    assert report["checks"][-1]["rows_compared"] > 100 and report["checks"][-1]["subscribers_compared"] > 0
    assert report["team_staleness"]["never_shown"] == 0


def test_bench_checks_the_engineers_views_of_tables(tmp_path):
    teams = ["--team-views", 20, "--check-team-views", 20]
    report = bench(tmp_path, "--feed", "lifecycle", "--tables", "--rate", 5000, *teams)
    assert report["checks"][-1]["whole"] and report["checks"][-1]["rows_compared"] > 50


def test_bench_checks_every_view_of_the_varied_mix(tmp_path):
    teams = ["--team-views", 40, "--team-mix", "varied", "--team-range", "1m"]
    report = bench(tmp_path, "--feed", "lifecycle", "--rate", 5000, *teams)
    assert report["checks"][-1]["whole"] and report["checks"][-1]["rows_compared"] > 50
    assert report["team_views"]["refused"] == 0 and report["team_views"]["longest_creation_ms"] > 0


def test_bench_checks_and_times_the_dashboards_that_poll(tmp_path):
    report = bench(tmp_path, "--feed", "lifecycle", "--rate", 10000, "--pollers", 10, "--flood", 1)
    assert report["pollers"]["answered"] > 0 and report["pollers"]["unanswered"] == 0


def test_bench_kills_and_pauses_workers_that_hold_preloaded_state(tmp_path):
    faults = ["--kill-at", 2, "--pause-at", 5, "--pause-for", 2]
    report = bench(tmp_path, "--feed", "lifecycle", "--rate", 20000, "--preload", 100000, *faults)
    injected = [(fault["action"], fault["workers"]) for fault in report["injected_faults"]]
    assert injected == [("kill", ["worker-0"]), ("pause", ["worker-1"])]
    assert report["moved_bytes"] > 0 and report["checks"][-1]["records"] > 360000


def test_bench_makes_named_nodes_sick(tmp_path):
    faults = ["--sick", "worker-1:tenth@1,leader:pause@3,router:hiccup@5", "--pause-for", 1]
    report = bench(tmp_path, "--feed", "lifecycle", "--rate", 5000, *faults)
    injected = [(fault["action"], fault["workers"][0]) for fault in report["injected_faults"]]
    assert injected == [("tenth", "worker-1"), ("pause", "coordinator-0"), ("hiccup", "router-0")]


def test_the_benchmark_script_rewrites_only_its_section_of_the_page(tmp_path):
    page, markers = tmp_path / "page.md", [f"<!-- scripts/benchmark: {end} -->" for end in ("begin", "end")]
    page.write_text("before\n{}\nold figures\n{}\nafter\n".format(*markers))
    command = [Path(__file__).parents[2] / "scripts/benchmark", "--binary", BINARY, "--results", tmp_path]
    command += ["--page", page, *"--small --runs 2 --seconds 3 --only lifecycle-peaks".split()]
    subprocess.run(command, check=True)
    text = page.read_text()
    assert text.startswith("before\n") and text.endswith("\nafter\n") and "old figures" not in text
    assert "| `lifecycle-peaks` | 2 of 2 |" in text and "GiB of memory" in text
    assert "<svg" in (tmp_path / "page/lifecycle-peaks.svg").read_text()


def test_bench_leaves_a_running_cluster_as_it_was_and_spares_its_data(tmp_path):
    with Cluster(tmp_path) as cluster:
        target = ["--cluster", tmp_path / "cluster.json"]
        run = skewproof("bench", *target, "--rate", 10000, *SMALL, "--dashboards", 16)
        assert run.returncode == 0, run.stdout + run.stderr
        assert cluster.sql("SELECT stream FROM skewproof.streams") == []
        assert skewproof("generate", *target, "--create", "--seconds", 1, "--rate", 1000).returncode == 0
        eventually(lambda: cluster.sql("SELECT * FROM skewproof.producers"))
        assert "needs it empty" in skewproof("bench", *target, *SMALL).stderr


@pytest.mark.alone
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
