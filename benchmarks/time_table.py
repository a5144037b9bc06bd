#!/usr/bin/env python3
"""Prints, in Markdown, where a run on several machines spent its time.

    benchmarks/time_table.py RUN

RUN has a folder for each machine, named for its role, such as `worker-3`. Each holds `samples.tsv`, from
`sample_machine.py` for the length of the run, and a node's folder also holds its output as `node.log`. Either may
end in `.xz`. Run one node on each machine, with clocks that agree within a millisecond or two, and with

    RUST_LOG=warn,skewproof=info,stages=trace,skewproof_gateway::subscriptions=debug
"""

import bisect
import itertools
import lzma
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

EVENT = re.compile(r"(\S+) .*stages: (\w+) version=(\d+) age_us=(\d+)")
ROUND = re.compile(r"a round version=(\d+) view_name=Some.* lane=0 .*published_ms=(\d+)")


class Phase(NamedTuple):
    name: str
    role: str
    event: str
    # Which of a machine's events in one version ends the phase there.
    ended_by: Callable[[list[float]], float]


PHASES = [
    Phase("A router has the cut and its records", "router", "closed", max),
    Phase("It has routed them", "router", "routed", max),
    Phase("A machine's first cell has applied them", "worker", "applied", min),
    Phase("All its cells have", "worker", "applied", max),
    Phase("A gateway has the first round's answers", "gateway", "answered", min),
    Phase("It has published", "gateway", "published", max),
]


def read_lines(path: Path) -> list[str]:
    packed = path.with_name(path.name + ".xz")
    if packed.exists():
        return lzma.decompress(packed.read_bytes()).decode(errors="replace").splitlines()
    return path.read_text(errors="replace").splitlines() if path.exists() else []


class Machine:
    """One machine's samples and traces. Times are in milliseconds."""

    def __init__(self, folder: Path) -> None:
        self.name, self.role = folder.name, folder.name.partition("-")[0]
        names, *rows = map(str.split, read_lines(folder / "samples.tsv"))
        self.totals = {name: [int(value) / 1000 for value in values] for name, values in zip(names, zip(*rows))}
        self.at = self.totals["at"]
        self.ages: dict[tuple[str, int], list[float]] = defaultdict(list)
        self.cuts: dict[int, float] = {}
        for line in read_lines(folder / "node.log"):
            if found := EVENT.match(line):
                version, age = int(found[3]), int(found[4]) / 1000
                self.ages[found[2], version].append(age)
                self.cuts.setdefault(version, 1000 * datetime.fromisoformat(found[1]).timestamp() - age)
            elif found := ROUND.search(line):
                self.ages["published", int(found[1])].append(int(found[2]))

    def total(self, name: str, at: float) -> float:
        after = min(max(bisect.bisect(self.at, at), 1), len(self.at) - 1)
        share = min(max((at - self.at[after - 1]) / (self.at[after] - self.at[after - 1]), 0), 1)
        return self.totals[name][after - 1] * (1 - share) + self.totals[name][after] * share

    def spent(self, start: float, end: float) -> Counter[str]:
        spent = {name: self.total(name, end) - self.total(name, start) for name in self.totals}
        spent["all"] = spent["busy"] + spent["idle"] + spent["iowait"] + spent["steal"]
        spent["others"] = spent["busy"] - spent["user"] - spent["kernel"] - spent["sampler"]
        return Counter(spent)

    def sample_cost(self) -> float:
        """The sampler's work is alike on the machines of a role, so its cost shows how slow each is."""
        return median(after - before for before, after in itertools.pairwise(self.totals["sampler"]))


class Version(NamedTuple):
    cut: float
    # For each phase, when each machine ended it, from first to last.
    ends: list[list[tuple[float, Machine]]]

    def last(self, phase: int) -> float:
        return self.ends[phase][-1][0] if phase >= 0 else 0

    def step(self, phase: int) -> float:
        return self.last(phase) - self.last(phase - 1)


def quantile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[max(-(-len(ordered) * percent // 100) - 1, 0)]


def find_versions(machines: list[Machine], start: float, end: float) -> list[Version]:
    """Those that some gateway published. A gateway that is behind passes over versions."""
    cuts = {version: cut for it in machines if it.role == "router" for version, cut in it.cuts.items()}
    versions = []
    for version, cut in sorted(cuts.items()):
        ends = []
        for phase in PHASES:
            ended = [it for it in machines if (phase.event, version) in it.ages]
            ages = [(phase.ended_by(it.ages[phase.event, version]), it) for it in ended]
            ends.append(sorted(ages, key=lambda pair: pair[0]))
        if start <= cut < end and all(ends):
            versions.append(Version(cut, ends))
    print(f"{len(versions)} of {sum(start <= cut < end for cut in cuts.values())} versions were published.\n")
    return versions


def print_table(heads: list[str], rows: Iterable[Iterable[object]]) -> None:
    for row in (heads, ["---"] * len(heads), *rows):
        print("|", " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def print_phases(versions: list[Version]) -> None:
    def cell(phase: int, percent: int) -> str:
        ages = [quantile((age for age, _ in it.ends[phase]), percent) for it in versions]
        return f"{median(ages):.0f}, {quantile(ages, 99):.0f}"

    rows = [[phase.name, *(cell(number, percent) for percent in (50, 90, 100))] for number, phase in enumerate(PHASES)]
    print_table(["ms after the cut: median, p99", "half the machines", "90%", "the last"], rows)


SHARES = {
    "computing": "user",
    "in the kernel": "kernel",
    "other processes and interrupts": "others",
    "waiting for the disk": "iowait",
    "stolen": "steal",
    "idle": "idle",
}


def shares(spent: Counter[str]) -> list[str]:
    return [f"{100 * spent[name] / spent['all']:.0f}%" for name in SHARES.values()]


def add_up(parts: Iterable[Counter[str]]) -> Counter[str]:
    total: Counter[str] = Counter()
    for part in parts:
        total.update(part)
    return total


def print_roles(machines: list[Machine], start: float, end: float) -> None:
    rows = []
    for role in sorted({it.role for it in machines}):
        each = [it.spent(start, end) for it in machines if it.role == role]
        spent, length = add_up(each), end - start
        size = f"{len(each)} x {spent['all'] / length / len(each):.0f}"
        busiest = f"{max(1 - it['idle'] / it['all'] for it in each):.0%}"
        megabytes = (spent[name] / len(each) / length for name in ("received", "sent", "disk_bytes"))
        rows.append([role, size, f"{spent['running'] / length:.1f}", *shares(spent), busiest, *megabytes])
    print_table(["whole run", "cores", "it used", *SHARES, "busiest machine", "MB/s in", "out", "to disk"], rows)


def print_waits(versions: list[Version]) -> None:
    """Divides the time of the workers' machines, from a cut until 90% of them have applied it."""
    names = ["for the cut to cross the log", "for routing", "for frames, and one cell", "applying", "for other workers"]
    times: Counter[str] = Counter()
    cores: dict[str, Counter[str]] = defaultdict(Counter)
    for it in versions:
        firsts = {machine: age for age, machine in it.ends[2]}
        most = quantile((age for age, _ in it.ends[3]), 90)
        for age, machine in it.ends[3]:
            marks = itertools.accumulate([0, it.last(0), it.last(1), firsts[machine], age, most], max)
            for name, (start, end) in zip(names, itertools.pairwise(min(mark, most) for mark in marks)):
                times.update({name: end - start})
                cores[name].update(machine.spent(it.cut + start, it.cut + end))
    rows = [[name, f"{times[name] / times.total():.0%}", *shares(cores[name])] for name in names if times[name]]
    print_table(["workers' machines, until 90% have applied", "of the time", *SHARES], rows)


def print_causes(versions: list[Version], percent: int) -> None:
    """For the slowest versions: which phase lost the time, on which machine, and what that machine was doing."""
    final = len(PHASES) - 1
    least = quantile((it.last(final) for it in versions), 100 - percent)
    slow = [it for it in versions if it.last(final) >= least]
    usual = [median(it.step(phase) for it in versions) for phase in range(len(PHASES))]
    blamed = defaultdict(list)
    for it in slow:
        blamed[max(range(len(PHASES)), key=lambda phase: it.step(phase) - usual[phase])].append(it)
    rows = []
    for phase, each in sorted(blamed.items()):
        spans = [(it.ends[phase], it.cut + it.last(phase - 1), it.cut + it.last(phase)) for it in each]
        spent = add_up(ends[-1][1].spent(start, end) for ends, start, end in spans)
        lasts = Counter(ends[-1][1].name for ends, _, _ in spans).most_common(2)
        alone = sum(2 * (it.last(phase) - median(age for age, _ in it.ends[phase])) > it.step(phase) for it in each)
        steps = f"{usual[phase]:.0f}, {fmean(it.step(phase) for it in each):.0f}"
        who = ", ".join(f"{name}: {count}" for name, count in lasts)
        rows.append([PHASES[phase].name, len(each), steps, alone, who, *shares(spent)])
    heads = [f"the slowest {percent}%, by phase", "versions", "ms: usual, here", "far behind its peers", "the last"]
    print_table([*heads, *SHARES], rows)


def print_machines(machines: list[Machine], versions: list[Version], start: float, end: float) -> None:
    rows = []
    for phase in (1, 3, 5):
        lasts = Counter(it.ends[phase][-1][1] for it in versions)
        usual = median(it.sample_cost() for it in machines if it.role == PHASES[phase].role)
        for machine, count in lasts.most_common(4):
            spent = machine.spent(start, end)
            cores = (f"{spent[name] / (end - start):.2f}" for name in ("running", "queued", "others", "steal"))
            rows.append([machine.name, f"{count / len(versions):.0%}", f"{machine.sample_cost() / usual:.2f}", *cores])
    heads = ["machine", "was last in", "cost of fixed work", "cores used", "threads queued", "others' cores", "stolen"]
    print_table(heads, rows)


def main() -> None:
    if len(sys.argv) != 2 or not Path(sys.argv[1]).is_dir():
        sys.exit(__doc__)
    machines = [Machine(folder) for folder in sorted(Path(sys.argv[1]).glob("*-*/"))]
    start, end = max(it.at[0] for it in machines), min(it.at[-1] for it in machines)
    versions = find_versions(machines, start, end)
    if not versions:
        sys.exit("No version was traced in every phase. Check RUST_LOG, and the names of the folders.")
    print_phases(versions)
    print_roles(machines, start, end)
    print_waits(versions)
    print_causes(versions, 10)
    print_causes(versions, 1)
    print_machines(machines, versions, start, end)


if __name__ == "__main__":
    main()
