#!/usr/bin/env python3
"""Shows where a version's time goes, from its cut until its last subscription has been published.

    benchmarks/stages.py --feed lifecycle --view task_peaks --workers 10 --worker-threads 20 --seconds 30

The arguments are those of `skewproof bench`, for one view. The cluster's nodes trace each version's age,
and this prints the run's own figures. For each minute it then gives the median, p90 and p99 of each stage, and how
many of each role's threads were on average running, queued for a core, or blocked in the kernel.
Set SKEWPROOF_BIN for another binary than the release build.
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from typing import Any, TextIO

from thread_states import Threads, Window

BINARY = os.environ.get("SKEWPROOF_BIN", Path(__file__).parents[1] / "target/release/skewproof")
TRACING = "warn,skewproof=info,stages=trace,skewproof_gateway::subscriptions=debug"
EVENT = re.compile(r"(\S+) .*stages: (\w+) version=(\d+) age_us=(\d+)")
ROUND = re.compile(r"a round version=(\d+) view_name=Some.* lane=0 .*published_ms=(\d+)")
WINDOW_SECONDS = 60
SAMPLES_A_SECOND = 10
Ages = dict[str, list[float]]
# Each stage's event, and how the ages at which that happened in one version are summed up.
STAGES: dict[str, tuple[str, Callable[[list[float]], float]]] = {
    "routers have the cut": ("closed", max),
    "routed": ("routed", max),
    "first cell applied": ("applied", min),
    "half applied": ("applied", statistics.median),
    "90% applied": ("applied", lambda ages: sorted(ages)[len(ages) * 9 // 10]),
    "all applied": ("applied", max),
    "first answers in": ("answered", min),
    "last request out": ("asked", max),
    "last answers in": ("answered", max),
    "published": ("published", max),
}


def read_versions(lines: Iterable[str], start: float) -> dict[int, list[Ages]]:
    """The versions that were cut in each window."""
    ages: dict[int, Ages] = defaultdict(lambda: defaultdict(list))
    windows: dict[int, list[Ages]] = defaultdict(list)
    for line in lines:
        if found := EVENT.match(line):
            version, age = ages[int(found[3])], int(found[4]) / 1000
            if found[2] == "closed" and "closed" not in version:
                cut = datetime.fromisoformat(found[1]).timestamp() - age / 1000
                windows[int((cut - start) // WINDOW_SECONDS)].append(version)
            version[found[2]].append(age)
        elif found := ROUND.search(line):
            ages[int(found[1])]["published"].append(int(found[2]))
    return windows


def print_stages(versions: list[Ages]) -> None:
    for stage, (event, sum_up) in STAGES.items():
        times = sorted(sum_up(version[event]) for version in versions if event in version)
        print(f"  {stage}:", *(f"{times[len(times) * share // 100]:.0f}" for share in (50, 90, 99) if times), "ms")


def watch_for_a_second(threads: Threads, window: Window) -> None:
    before = time.monotonic()
    threads.find()
    threads.count_cpu_time(window)
    for _ in range(SAMPLES_A_SECOND):
        time.sleep(1 / SAMPLES_A_SECOND)
        now = time.monotonic()
        threads.count_blocked(window, now - before)
        before = now


def print_figures(run: dict[str, Any]) -> None:
    cores = run["cores_by_role"]
    print(f"exact in {run['rows_compared']} rows; p50 {run['p50_ms']}, p99 {run['p99_ms']} ms")
    print("p99 by second:", *run["p99_ms_by_second"])
    print("moves began at:", *(f"{move['started_at_s']:.1f}" for move in run["migrations"]))
    print(f"cores {sum(cores.values()):.2f}:", *(f"{role} {used:.2f}" for role, used in cores.items()))
    print(f"{sum(run['memory_by_role'].values()) / 1e9:.1f} GB resident, {run['state_bytes'] / 1e9:.1f} GB of state")


def main() -> int:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as files:
        figures = Path(folder, "figures.json")
        command = [str(BINARY), "bench", "--dir", folder, "--json", str(figures), *sys.argv[1:]]
        bench = subprocess.Popen(command, env=os.environ | {"RUST_LOG": TRACING}, stdout=sys.stderr)
        # The benchmark removes the nodes' output as it ends, so the files are held open.
        outputs: dict[Path, TextIO] = {}
        start, threads = time.time(), Threads(bench.pid)
        windows: dict[int, Window] = defaultdict(Window)
        while bench.poll() is None:
            with contextlib.suppress(FileNotFoundError):
                for path in set(Path(folder).glob("*/output/*.log")) - outputs.keys():
                    outputs[path] = files.enter_context(path.open(errors="replace"))
            watch_for_a_second(threads, windows[int((time.time() - start) // WINDOW_SECONDS)])
        if bench.returncode == 0:
            print_figures(json.loads(figures.read_text()))
            versions = read_versions((line for output in outputs.values() for line in output), start)
            for number, window in windows.items():
                print(f"from {number * WINDOW_SECONDS} s after the benchmark began:")
                print_stages(versions[number])
                window.print()
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
