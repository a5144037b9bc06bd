#!/usr/bin/env python3
"""Runs `skewproof bench` on a cluster of its own, and reports what checkpoints write and what losses cost.

    benchmarks/losses.py --add-at 40 --view task_peaks --feed lifecycle --seconds 60 --kill-at 20 -- --workers 10

Arguments after `--` are those of `skewproof up`, and the unknown ones before it are those of `bench`.
The streams keep 20 seconds of input.
When the answers have been checked, it kills every node, empties the workers' disks, and times the
first answer to a read of every cell. It needs `psql`. Set SKEWPROOF_BIN for another binary than the release build.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

BINARY = os.environ.get("SKEWPROOF_BIN", str(Path(__file__).parents[1] / "target/release/skewproof"))
READ = "SELECT * FROM {} ORDER BY max_cpu DESC, 1, 2 LIMIT 20"


class Cluster:
    def __init__(self, folder: Path, flags: list[str]) -> None:
        self.folder, self.flags, self.description = folder, flags, folder / "cluster.json"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.added: list[list[str]] = []

    def run(self, command: list[str]) -> None:
        self.processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def start(self) -> None:
        self.description.unlink(missing_ok=True)
        for command in [[BINARY, "up", "--dir", str(self.folder), *self.flags], *self.added]:
            self.run(command)
        while not self.description.exists():
            if self.processes[0].poll() is not None:
                sys.exit("the cluster did not start")
            time.sleep(0.05)

    def info(self) -> dict[str, Any]:
        return dict(json.loads(self.description.read_text()))

    def add_a_tenth(self) -> None:
        workers = [node for node in self.info()["nodes"] if node["role"] == "worker"]
        for node in workers[::10]:
            with socket.create_server(("127.0.0.1", 0)) as free:
                address = f"127.0.0.1:{free.getsockname()[1]}"
            command = [it.replace(node["id"], node["id"] + "-added") for it in node["command"]]
            self.added.append([address if it == node["address"] else it for it in command])
            self.run(self.added[-1])

    def kill(self) -> None:
        nodes = self.info()["nodes"] if self.processes and self.description.exists() else []
        for process in self.processes:
            process.kill()
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)
        while self.processes:
            self.processes.pop().wait()

    def first_answer(self, query: str) -> bytes:
        while (run := subprocess.run(["psql", "-At", self.info()["sql"][0], "-c", query], capture_output=True)).returncode:
            time.sleep(0.05)
        return run.stdout


class Writes(threading.Thread):
    """Notes each file that appears or changes in the store, which is one request that writes."""

    def __init__(self, store: Path) -> None:
        super().__init__(daemon=True)
        self.store, self.ended = store, threading.Event()
        self.seen: dict[tuple[str, float], int] = {}

    def run(self) -> None:
        while not self.ended.wait(0.25):
            for path in self.store.glob("*/*"):
                with contextlib.suppress(FileNotFoundError):
                    if "#" not in path.name:
                        self.seen[path.name, path.stat().st_mtime] = path.stat().st_size

    def report(self, since: float) -> None:
        self.ended.set()
        self.join()
        by_version: dict[int, list[tuple[float, int]]] = {}
        for (name, at), size in self.seen.items():
            if shard := re.match(r"(\d+)-", name):
                by_version.setdefault(int(shard[1]), []).append((at, size))
        whole = [files for _, files in sorted(by_version.items()) if min(files)[0] > since]
        each = [f"{min(files)[0] - since:.0f} s: {len(files)}, {sum(size for _, size in files) / 1e6:.0f} MB" for files in whole]
        print("objects of each version:", "; ".join(each))
        if len(whole) > 1:
            first, last = min(whole[0])[0], min(whole[-1])[0]
            print(f"writes a second: {sum(first <= at < last for _, at in self.seen) / (last - first):.2f}")


def create(cluster: Cluster, view: str) -> None:
    """`bench` would drop what it had created itself."""
    command = [BINARY, "generate", "--cluster", str(cluster.description), "--create", "--seconds", "0"]
    subprocess.run(command, check=True, capture_output=True)
    cluster.first_answer(f"DROP MATERIALIZED VIEW {'peaks' if view == 'task_peaks' else 'task_peaks'}")
    for stream in ("machine_events", "job_events", "task_events", "task_usage"):
        cluster.first_answer(f"ALTER STREAM {stream} SET (retention = '20 seconds')")


def bench(cluster: Cluster, arguments: list[str], add_at: float | None) -> None:
    writes, output, began = Writes(cluster.folder / "checkpoints"), cluster.folder / "bench.json", None
    writes.start()
    command = [BINARY, "bench", "--cluster", str(cluster.description), "--json", str(output), *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        lines = []
        for line in run.stderr or []:
            lines.append(line)
            if began is None and (progress := re.match(r" *(\d+) s: \d+ records due", line)):
                began = time.time() - int(progress[1])
                if add_at is not None:
                    threading.Timer(began + add_at - time.time(), cluster.add_a_tenth).start()
    if run.returncode or began is None:
        sys.exit("the benchmark failed:\n" + "".join(lines[-5:]))
    figures = json.loads(output.read_text())
    print("exact {exact}; p99 {p99_ms} ms; {refused_requests} refused; {state_bytes:.3g} bytes in memory".format(**figures))
    print("p99 by second:", *figures["p99_ms_by_second"])
    print("cores:", *(f"{role} {cores:.1f}" for role, cores in figures["cores_by_role"].items()))
    builds = [it for it in figures["migrations"] if it["started_at_s"] > 0]
    print("builds:", *(f"{it['started_at_s']:.1f}-{it['finished_at_s'] or 0:.1f} {it['reason'].split()[0]};" for it in builds))
    writes.report(began)


def lose_everything(cluster: Cluster, view: str) -> None:
    answer = cluster.first_answer(READ.format(view))
    frozen = float(cluster.first_answer("SELECT sum(frozen_bytes) FROM skewproof.workers"))
    print(f"{frozen:.3g} bytes frozen", flush=True)
    cluster.kill()
    for disk in cluster.folder.glob("worker-*"):
        shutil.rmtree(disk)
    started = time.monotonic()
    cluster.start()
    if cluster.first_answer(READ.format(view)) != answer:
        sys.exit("the answer has changed")
    print(f"the same answer came {time.monotonic() - started:.1f} s after every node was started again")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("--view", choices=["peaks", "task_peaks"], default="task_peaks")
    parser.add_argument("--add-at", type=float, help="the second, from 10 on, at which to start a tenth more workers")
    parser.add_argument("--dir", type=Path, help="where to make the cluster's folder")
    split = [*sys.argv, "--"].index("--")
    options, arguments = parser.parse_known_args(sys.argv[1:split])
    with tempfile.TemporaryDirectory(dir=options.dir, ignore_cleanup_errors=True) as folder:
        cluster = Cluster(Path(folder), sys.argv[split + 1 :])
        try:
            cluster.start()
            create(cluster, options.view)
            bench(cluster, ["--view", options.view, *arguments], options.add_at)
            lose_everything(cluster, options.view)
        finally:
            cluster.kill()


if __name__ == "__main__":
    main()
