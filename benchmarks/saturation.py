#!/usr/bin/env python3
"""Measures what skew costs when 64 workers, each under a CPU quota, are the bottleneck.

    benchmarks/saturation.py rates DIRECTORY      # each skewed feed against its twin without skew, and the baselines
    benchmarks/saturation.py balance DIRECTORY    # the awkward feeds, at 70% of what gets through

Each prints a Markdown table. Every run is one call of stress.py, and needs root. Its JSON and its output
stay in DIRECTORY, and a run that is there already is not made again. If the disk is shared or slow,
point TMPDIR at a tmpfs, or the log is the bottleneck.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

STRESS = Path(__file__).with_name("stress.py")
UP = "--workers 64 --routers 2 --cut-interval-ms 200"
BENCH = "--dashboards 16 --send-every-ms 100 --check-rows 20000"
# Each skewed feed, and the feed without skew that it is measured against.
YARDSTICKS = {"lifecycle": "lifecycle-uniform", "corvane": "uniform"}
SCHEMES = ["skew-aware", "static", "hash", "hash:machine_id"]
AWKWARD = ["narrow", "one-task", "roaming", "many"]
FRESH_MS = 2000
# The search for the highest fresh rate starts from what gets through, and stops within this factor.
PRECISION = 1.1
LOAD = 0.7


class Case(NamedTuple):
    view: str
    feed: str
    scheme: str = "skew-aware"


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("table", choices=["rates", "balance"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--quota", type=float, default=0.02, help="the share of a core that each worker gets")
    parser.add_argument("--too-much", type=int, default=3_500_000, help="a rate that no case can hold")
    parser.add_argument("--too-many-pairs", type=int, default=4000, help="the same for many-to-many")
    parser.add_argument("--seconds", type=int, default=32, help="of each run")
    parser.add_argument("--shift-every", type=int, help="seconds between hot keys; by default a quarter of the run")
    parser.add_argument("--views", nargs="+", default=["peaks", "task_peaks"])
    parser.add_argument("--feeds", nargs="+", choices=YARDSTICKS, default=list(YARDSTICKS), help="for `rates`")
    parser.add_argument("--schemes", nargs="+", default=SCHEMES, help="the partitionings that `rates` compares")
    # Gains a shorter run; by how much was not measured. Off because the highest fresh rate is the main figure. Turn it
    # on when saturation alone is wanted, as in journal/warm-values.md.
    parser.add_argument("--no-search", action="store_true", help="do not search for the highest rate that stays fresh")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--side-by-side", type=int, default=4, help="clusters at once; each needs about six cores")
    return parser.parse_args()


def run(args, case, rate, give_up=False, rationed=True):
    """The figures of one run, or None if it did not finish. A wrong answer ends everything."""
    name = "-".join([*case, str(rate), *["give-up"] * give_up, *["free"] * (not rationed)])
    figures, output = args.directory / f"{name}.json", args.directory / f"{name}.log"
    if not output.exists():
        command = [STRESS, "--json", figures, "--up", f"{UP} --partitioning {case.scheme}"]
        command += ["--quota", args.quota] * rationed
        command += ["--", *BENCH.split(), "--view", case.view, "--feed", case.feed, "--rate", rate]
        command += ["--seconds", args.seconds, "--shift-every", args.shift_every or args.seconds // 4, "--seed", args.seed]
        command += ["--give-up"] * give_up
        done = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        output.write_bytes(done.stdout)
    result = json.loads(figures.read_text()) if figures.exists() else None
    if result and not result["exact"]:
        sys.exit(f"a wrong answer: see {output}")
    return result


def saturate(args, case):
    result = run(args, case, args.too_many_pairs if case.feed == "many-to-many" else args.too_much, give_up=True)
    return result if result and result.get("visible_rate") else None


def is_fresh(result):
    return result is not None and result["never_shown"] == 0 and result["p99_ms"] < FRESH_MS


def highest_fresh(args, case, ceiling):
    """Steps down from `ceiling` until a rate holds, then bisects. Zero if a third of it does not."""
    held, failed = 0, ceiling
    while failed > held * PRECISION and failed > ceiling / 3:
        rate = int(float(f"{(held * failed) ** 0.5 if held else failed * 0.75:.3g}"))
        held, failed = (rate, failed) if is_fresh(run(args, case, rate)) else (held, rate)
    return held


def rates(args, pool):
    def measure(case):
        full = saturate(args, case)
        return full, highest_fresh(args, case, full["visible_rate"]) if full and not args.no_search else 0

    def beside(rate, yardstick):
        return f"{rate / 1000:,.0f} ({rate / yardstick:.0%})" if yardstick else "-"

    yardsticks = {}
    for view in args.views:
        for feed in args.feeds:
            even = Case(view, YARDSTICKS[feed])
            yardsticks |= {case: even for case in (even, *(Case(view, feed, scheme) for scheme in args.schemes))}
    results = dict(zip(yardsticks, pool.map(measure, yardsticks)))
    yield "view", "feed", "partitioning", "gets through", "quota used: mean, busiest", "migrations", "holds p99 < 2 s"
    for case, (full, fresh) in results.items():
        uniform, fresh_uniform = results[yardsticks[case]]
        names = [f"`{name}`" for name in case]
        if full and uniform:
            through, used = beside(full["visible_rate"], uniform["visible_rate"]), full["quota_used"].values()
            used = ", ".join(f"{part:.0%}" for part in used)
            yield *names, through, used, len(full["migrations"]), beside(fresh, fresh_uniform)
        else:
            yield *names, "did not finish"


def balance(args, pool):
    def describe(result):
        if result is None:
            return ["did not finish"] * 3
        return f"{result['busiest_worker_cpu_over_mean']:.2f}", f"{result['p99_ms']:,}", len(result["migrations"])

    def measure(case):
        names = f"`{case.feed}`", f"`{case.view}`"
        if not (full := saturate(args, case)):
            return *names, "did not finish"
        rate = round(full["visible_rate"] * LOAD)
        return *names, f"{rate:,}", *describe(run(args, case, rate)), *describe(run(args, case, rate, rationed=False))

    cases = [Case(view, feed) for view in args.views for feed in AWKWARD]
    figures = "busiest over mean", "p99, ms", "migrations"
    yield "feed", "view", "events/s", *figures, *(f"no quota: {name}" for name in figures)
    yield from pool.map(measure, [Case("crossings", "many-to-many"), *cases])


def main():
    args = parse()
    args.directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(args.side_by_side) as pool:
        heading, *rows = {"rates": rates, "balance": balance}[args.table](args, pool)
    for row in (heading, ["---"] * len(heading), *rows):
        print("|", " | ".join(map(str, row)), "|")


if __name__ == "__main__":
    main()
