#!/usr/bin/env python3
"""Plots the time to recover against the size of a view, on one host.

    benchmarks/recovery.py --json out.json --gigabytes 1,5,10,25,50

For each size it starts a cluster, preloads `task_peaks` from the `lifecycle` feed, and waits for a
checkpoint. It then kills a tenth of the workers, and afterwards every node, and each time measures how
long it is until a read of every cell returns. That read scans the view, so its time on the healthy
cluster is given too. No input flows meanwhile: `skewproof bench --kill-at` measures a loss under load.
The plot is written beside the JSON. It needs `psql`, and memory for about 1.5 times the largest size.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("SKEWPROOF_BIN", str(ROOT / "target/release/skewproof"))
TASKS_A_GIGABYTE = 5_000_000
PATIENCE_S = 600
READ = "SELECT * FROM task_peaks ORDER BY matches DESC LIMIT 1"
LINES = {"all_s": ("every node killed", "#c0392b"), "tenth_s": ("a tenth of the workers killed", "#2471a3"), "read_s": ("the read alone", "#777")}


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--json", type=Path, required=True)
    parser.add_argument("--gigabytes", default="1,5,10,25,50", help="the sizes to aim for")
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--dir", type=Path, help="where to keep the log and the checkpoints")
    return parser.parse_args()


def until(attempt):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        if time.monotonic() > deadline:
            sys.exit(f"the cluster was still not ready after {PATIENCE_S} s")
        time.sleep(0.05)
    return result


class Cluster:
    def __init__(self, directory, workers):
        self.description = directory / "cluster.json"
        self.command = [BINARY, "up", "--dir", directory, "--workers", str(workers), "--no-restart"]

    def start(self):
        self.description.unlink(missing_ok=True)
        self.up = subprocess.Popen(self.command, stdout=subprocess.DEVNULL)
        until(self.description.exists)
        self.info = json.loads(self.description.read_text())

    def sql(self, statement):
        """The statement's output, or None if it fails."""
        run = subprocess.run(["psql", "-At", self.info["sql"][0], "-c", statement], capture_output=True, text=True)
        return run.stdout.strip() if run.returncode == 0 else None

    def generate(self, *flags):
        line = [BINARY, "generate", "--cluster", self.description, "--feed", "lifecycle", *map(str, flags)]
        subprocess.run(line, check=True, stdout=sys.stderr)

    def kill(self, nodes):
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)

    def seconds_until_read(self, since, expected):
        answer = until(lambda: self.sql(READ))
        if answer != expected:
            sys.exit(f"the answer has changed from {expected} to {answer}")
        return round(time.monotonic() - since, 2)


def fill(cluster, gigabytes):
    """Returns once a checkpoint holds all the input."""
    cluster.generate("--create", "--rate", 1000, "--seconds", 1, "--producer-prefix", "first")
    cluster.sql("DROP MATERIALIZED VIEW peaks")
    cluster.generate("--preload", round(gigabytes * TASKS_A_GIGABYTE), "--seconds", 5)
    until(lambda: cluster.sql("SELECT 1 FROM skewproof.views WHERE state = 'live' AND lag_seconds < 1"))
    time.sleep(3)  # Saved records may wait this long for a version.
    filled = cluster.sql("SELECT version FROM skewproof.views")
    cluster.generate("--rate", 1000, "--seconds", 1, "--producer-prefix", "last")
    until(lambda: cluster.sql(f"SELECT 1 FROM skewproof.checkpoints WHERE view = 'task_peaks' AND version >= {filled}"))


def measure(cluster, gigabytes):
    fill(cluster, gigabytes)
    state = float(cluster.sql("SELECT sum(state_bytes) FROM skewproof.workers"))
    answer, point = until(lambda: cluster.sql(READ)), {"state_gb": round(state / 1e9, 1)}
    point["read_s"] = cluster.seconds_until_read(time.monotonic(), answer)

    workers = [node for node in cluster.info["nodes"] if node["role"] == "worker"]
    cluster.kill(workers[::10])
    point["tenth_s"] = cluster.seconds_until_read(time.monotonic(), answer)

    killed_at = time.monotonic()
    cluster.up.kill()
    cluster.kill(cluster.info["nodes"])
    cluster.up.wait()
    cluster.start()
    point["all_s"] = cluster.seconds_until_read(killed_at, answer)
    return point


def plot(points, path):
    left, top, width, height = 60, 20, 560, 300
    most_gb, most_s = (1.05 * max(point[key] for point in points) for key in ("state_gb", "all_s"))

    def at(gigabytes, seconds):
        return round(left + gigabytes / most_gb * width), round(top + height - seconds / most_s * height)

    def text(x, y, words, colour="#000", anchor="middle"):
        return f'<text x="{x}" y="{y}" fill="{colour}" text-anchor="{anchor}">{words}</text>'

    parts = [f'<path d="M{left} {top}v{height}h{width}" fill="none" stroke="#000"/>']
    parts += [text(at(point["state_gb"], 0)[0], top + height + 16, point["state_gb"]) for point in points]
    parts += [text(left + width / 2, top + height + 36, "state, GB"), text(left - 8, top + 8, "seconds", anchor="end")]
    for row, (key, (label, colour)) in enumerate(LINES.items()):
        places = [at(point["state_gb"], point[key]) for point in points]
        parts.append(f'<polyline points="{" ".join(f"{x},{y}" for x, y in places)}" fill="none" stroke="{colour}"/>')
        parts += [text(x, y - 5, f"{point[key]:.1f}", colour) for (x, y), point in zip(places, points)]
        parts.append(text(left + 12, top + 12 + 16 * row, label, colour, "start"))
    opening = '<svg xmlns="http://www.w3.org/2000/svg" width="640" height="370" font-family="sans-serif" font-size="12">'
    path.write_text("\n".join([opening, '<rect width="640" height="370" fill="#fff"/>', *parts, "</svg>\n"]))


def main():
    options, points = parse(), []
    for gigabytes in map(float, options.gigabytes.split(",")):
        with tempfile.TemporaryDirectory(dir=options.dir) as directory:
            cluster = Cluster(Path(directory), options.workers)
            try:
                cluster.start()
                points.append(measure(cluster, gigabytes))
            finally:
                cluster.up.terminate()
                cluster.up.wait()
        print(points[-1], flush=True)
        options.json.write_text(json.dumps(points, indent=2))
        plot(points, options.json.with_suffix(".svg"))


if __name__ == "__main__":
    main()
