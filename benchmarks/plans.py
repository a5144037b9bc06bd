#!/usr/bin/env python3
"""Compares the skew-aware plan with a plain hypercube and with hashing, while the hot job moves.

    benchmarks/plans.py DIRECTORY

Each of 32 workers is held to an eighth of a core, so that one cannot take a hot job alone. It prints a Markdown table.
Every run is one call of stress.py, and needs root. Its JSON and its output stay in DIRECTORY.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

STRESS = Path(__file__).with_name("stress.py")
PLANS = {"skew-aware": "Skew-aware", "static": "Plain hypercube", "hash": "Hash"}
BENCH = "--feed lifecycle --dashboards 16 --sample-above 0 --check-rows 200 --give-up"
# The first plan is a guess, whichever kind it is.
FIRST_SECONDS = 5


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--views", nargs="+", default=["peaks", "task_peaks"])
    parser.add_argument("--plans", nargs="+", choices=PLANS, default=list(PLANS))
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--quota", type=float, default=0.125, help="the share of a core that each worker gets")
    parser.add_argument("--rate", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=int, default=36, help="of each run, in which the hot job moves twice")
    parser.add_argument("--seed", type=int, default=11)
    return parser.parse_args()


def run(args: argparse.Namespace, view: str, plan: str) -> list[str]:
    """One row's figures. A wrong answer ends everything."""
    figures, output = (args.directory / f"{view}-{plan}.{end}" for end in ("json", "log"))
    figures.unlink(missing_ok=True)
    command = [STRESS, "--json", figures, "--quota", args.quota, "--up", f"--workers {args.workers} --partitioning {plan}"]
    command += ["--", *BENCH.split(), "--view", view, "--rate", args.rate, "--seed", args.seed]
    command += ["--seconds", args.seconds, "--shift-every", args.seconds // 3]
    with output.open("wb") as log:
        subprocess.run(list(map(str, command)), stdout=log, stderr=log, check=False)
    if not figures.exists():
        return [f"did not finish: see {output}"]
    result = json.loads(figures.read_text())
    if not result["exact"]:
        sys.exit(f"a wrong answer: see {output}")
    worst = max(result["p99_ms_by_second"][FIRST_SECONDS:])
    taken = result["rate"] / args.rate
    return [f"{result['p99_ms']:,}", f"{worst:,}", f"{result['imbalance']:.2f}", f"{taken:.0%}"]


def main() -> None:
    args = parse()
    args.directory.mkdir(parents=True, exist_ok=True)
    print("| View | Plan | p99, ms | Worst second's p99, ms | Imbalance | Input taken |\n|---|---|---|---|---|---|")
    for view in args.views:
        for plan in args.plans:
            print(f"| `{view}` | {PLANS[plan]} | {' | '.join(run(args, view, plan))} |", flush=True)


main()
