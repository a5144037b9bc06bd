#!/usr/bin/env python3
"""Prints one line for each JSON file that `skewproof bench --json` wrote."""

import json
import sys

for path in sys.argv[1:]:
    with open(path) as file:
        run = json.load(file)
    if not run["exact"]:
        print(path, "WRONG")
        continue
    cores = " ".join(f"{role[0]}{used:.1f}" for role, used in run["cores_by_role"].items())
    moves = run["migrations"]
    print(
        f"{path} exact rate={run['rate']:.0f} p50={run['p50_ms']} p99={run['p99_ms']}"
        f" window={run['worst_window_p99_ms']} early/late={run['early_p99_ms']}/{run['late_p99_ms']}"
        f" pause={run['longest_pause_ms']} imbalance={run['imbalance']:.2f} copies={run['copies']:.2f}"
        f" busiest={run['busiest_worker_cpu_over_mean']:.2f}"
        f" moved={len(moves)}x/{sum(move['bytes'] for move in moves) / 1e6:.0f}MB"
        f" per_cpu={run['events_per_cpu_second']:.0f} refused={run['refused_requests']}"
        f" cores: {cores} bench{run['bench_cores']:.1f}"
    )
