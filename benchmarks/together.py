"""Runs everything at once on one host, and checks the answers.

    python benchmarks/together.py target/release/skewproof --rate 2000000 --seconds 1200

Both main views read tables and a range, on workers that cannot hold their state in memory. Beside their 400 dashboards there are
400 team views, 400 pollers, 10,000 subscriptions and eight sinks. A tenth of the way through, usage gets a column.
A backup is taken at a fifth. From 30% on, every node is restarted in turn. A tenth of the workers are killed at 85%.
The fleet shrinks with the rate.
What follows `--` goes to `skewproof bench`. It needs the packages of tests/requirements.txt.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

FULL_RATE = 2_000_000
PROCESSES = 10
PROGRESS = re.compile(r" *(\d+) s: \d+ records due")
# A range has filled once this many of its twelfths have passed.
STEPS_TO_FILL = 13
# A node has a minute to hand its work over.
RESTART_SECONDS = 120


@dataclass
class Done:
    """What was done during the run, and between which of its measured seconds."""

    what: str
    began: float
    ended: float


@contextlib.contextmanager
def running_cluster(args: argparse.Namespace, folder: Path) -> Iterator[Path]:
    size = f"--workers {PROCESSES} --worker-threads {args.worker_threads} --routers {args.routers}"
    size += f" --gateways 2 --coordinators 2 --memory-limit-mib {args.memory_limit_mib}"
    with subprocess.Popen([args.binary, "up", "--dir", folder, *size.split()], stdout=subprocess.DEVNULL) as up:
        try:
            while not (cluster := folder / "cluster.json").exists():
                assert up.poll() is None
                time.sleep(0.1)
            yield cluster
        finally:
            up.terminate()


def execute(cluster: Path, sql: str) -> list[tuple[Any, ...]]:
    """Runs a statement on the first gateway that takes a connection."""
    *others, last = json.loads(cluster.read_text())["sql"]
    for url in others:
        with contextlib.suppress(psycopg.OperationalError):
            connection = psycopg.connect(url, autocommit=True)
            break
    else:
        connection = psycopg.connect(last, autocommit=True)
    with connection:
        cursor = connection.execute(sql.encode())
        return cursor.fetchall() if cursor.description else []


def add_column(args: argparse.Namespace, cluster: Path) -> Iterator[str]:
    execute(cluster, f"ALTER {args.alter} ADD COLUMN gpu DOUBLE PRECISION")
    yield "column added"


def back_up(args: argparse.Namespace, cluster: Path) -> Iterator[str]:
    saved = cluster.parents[1] / "backup"
    subprocess.run([args.binary, "backup", "--cluster", cluster, "--to", saved], check=True, stdout=sys.stderr)
    yield f"backup of {sum(file.stat().st_size for file in saved.rglob('*')) / 1e9:.1f} GB"
    shutil.rmtree(saved)


def processes(cluster: Path) -> dict[str, int]:
    return {node["id"]: node["pid"] for node in json.loads(cluster.read_text())["nodes"]}


def is_in_service(cluster: Path, node: str) -> bool:
    """Whether all the workers or other nodes of this process are back. The log's server is not listed."""
    try:
        states = execute(cluster, "SELECT node, state FROM skewproof.nodes")
    except psycopg.Error:
        return False
    own = [state for name, state in states if re.fullmatch(rf"{node}(\W.*)?", name)]
    return (bool(own) or node.startswith("log-")) and all(state in ("up", "standby") for state in own)


def restart_in_turn(args: argparse.Namespace, cluster: Path) -> Iterator[str]:
    """Follows the runbook. `up` starts each node again once it has exited."""
    for node in processes(cluster):
        old, deadline = processes(cluster)[node], time.monotonic() + RESTART_SECONDS
        os.kill(old, signal.SIGTERM)
        while processes(cluster)[node] == old or not is_in_service(cluster, node):
            assert time.monotonic() < deadline, f"{node} has not come back"
            time.sleep(0.2)
        time.sleep(args.restart_pause)
        yield f"{node} restarted"


def timed(steps: Iterator[str], origin: float) -> list[Done]:
    """Takes the steps. `origin` is when the measured time began."""
    done, began = [], time.monotonic() - origin
    for what in steps:
        done.append(Done(what, began, began := time.monotonic() - origin))
        print(what, file=sys.stderr)
    return done


def run(args: argparse.Namespace, cluster: Path, figures: Path) -> list[Done]:
    """Runs the benchmark, which fails on a wrong answer. Returns what was done meanwhile."""
    flags = (
        f"--feed lifecycle --view both --tables --range {args.range}s --rate {args.rate} --seconds {args.seconds} "
        f"--shrink {max(1, FULL_RATE // args.rate)} --shift-every {min(120, args.seconds // 4)} "
        f"--team-views {args.team_views} --check-team-views {args.check_team_views} --team-range {args.range}s "
        f"--pollers {args.pollers} --subscribers {args.subscribers} --sinks 8 --kill-at {args.seconds * 85 // 100}"
    )
    command = [args.binary, "bench", "--cluster", cluster, "--json", figures, *flags.split(), *args.flags]
    waiting = [(0.1, add_column), (0.2, back_up), (0.3, restart_in_turn)]
    warm_up, started = args.range * STEPS_TO_FILL / 12, []
    with ThreadPoolExecutor() as pool, subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr
        for line in bench.stderr:
            sys.stderr.write(line)
            progress = PROGRESS.match(line)
            if progress and waiting and int(progress[1]) >= warm_up + waiting[0][0] * args.seconds:
                origin = time.monotonic() - int(progress[1]) + warm_up
                started.append(pool.submit(timed, waiting.pop(0)[1](args, cluster), origin))
        assert bench.wait() == 0 and not waiting, "the run failed"
    return [done for action in started for done in action.result()]


def sizes_over_time(growth: dict[str, Any] | None) -> str:
    """The peak in each sixth of the run."""
    if growth is None:
        return "none"
    sizes = [size for _, size in growth["by_second"]]
    parts = (sizes[len(sizes) * sixth // 6 : len(sizes) * (sixth + 1) // 6] for sixth in range(6))
    return " ".join(f"{max(part) / 1e9:.2f}" for part in parts if part) + " GB"


def print_summary(figures: dict[str, Any], actions: list[Done]) -> None:
    teams, pollers, (kill,) = figures["team_views"], figures["pollers"], figures["injected_faults"]
    cores = figures["cores_by_role"]
    print(f"\nexact in {figures['rows_compared']} rows at {figures['rate']:.0f} events/s")
    by_second = figures["p99_ms_by_second"]
    for done in actions:
        assert done.ended < len(by_second), f"{done.what} after the run had ended"
        worst = max(by_second[max(0, int(done.began) - 1) : int(done.ended) + 1])
        print(f"{done.what} from {done.began:.0f} to {done.ended:.0f} s: p99 {worst} ms in the worst second")
    print(f"main views: p99 {figures['outside_faults_p99_ms']} ms outside the kill", end="; ")
    print(f"{kill['worst_second_p99_ms']} ms in its worst second; {figures['refused_requests']} requests refused")
    print(f"team views: p99 {teams['median_view_p99_ms']} ms for the median, {teams['worst_view_p99_ms']} at worst")
    print(f"pollers: p99 {max(it['p99_ms'] for it in pollers['waits'].values())} ms, {pollers['unanswered']} failed")
    print(f"sinks: p99 {figures['sinks']['delay']['p99_ms']} ms")
    print(f"cores {sum(cores.values()):.1f}:", *(f"{role} {used:.1f}" for role, used in cores.items()), end="")
    print(f", besides the benchmark's {figures['bench_cores']:.1f}")
    for name, growth in figures["footprint"].items():
        print(f"{name}: {sizes_over_time(growth)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=FULL_RATE)
    parser.add_argument("--seconds", type=int, default=1200, help="measured once the range has filled")
    parser.add_argument("--range", type=int, default=300, help="in seconds, a multiple of 12")
    parser.add_argument("--worker-threads", type=int, default=2, help=f"in each of {PROCESSES} processes")
    parser.add_argument("--routers", type=int, default=4)
    parser.add_argument("--memory-limit-mib", type=int, default=1024, help="for each worker")
    parser.add_argument("--team-views", type=int, default=400)
    parser.add_argument("--check-team-views", type=int, default=400, help="how many to compare with the reference")
    parser.add_argument("--pollers", type=int, default=400)
    parser.add_argument("--subscribers", type=int, default=10_000)
    parser.add_argument("--alter", default="STREAM task_usage", help="'TABLE jobs' has all its readers built again")
    parser.add_argument("--restart-pause", type=float, default=5, help="seconds between one node's return and the next")
    parser.add_argument("--json", type=Path, help="where to keep all the figures")
    parser.add_argument("flags", nargs="*")
    args = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as folder, running_cluster(args, Path(folder, "cluster")) as cluster:
        path = args.json or Path(folder, "figures.json")
        actions = run(args, cluster, path)
        figures = json.loads(path.read_text())
    print_summary(figures, actions)
    assert figures["footprint"]["frozen"], "all the state fitted in memory: give a lower --memory-limit-mib"


if __name__ == "__main__":
    main()
