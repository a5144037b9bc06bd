"""Samples what the threads of a process's descendants are doing, on Linux. `stages.py` uses it."""

import contextlib
import re
from collections import defaultdict
from pathlib import Path

ROLE = re.compile(rb"\0(worker|router|gateway|coordinator|log)\0")
# A group of threads that adds up to less than this many cores is not shown.
LEAST_SHOWN = 0.05


def descendants(pid: str) -> list[str]:
    children: list[str] = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            children += (thread / "children").read_text().split()
    return [pid, *(each for child in children for each in descendants(child))]


class Window:
    """For each role and name of thread, the seconds that its threads have spent in each state."""

    def __init__(self) -> None:
        self.seconds = 0.0
        self.spent: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))

    def print(self) -> None:
        for group, spent in sorted(self.spent.items()):
            shown = [(state, seconds / self.seconds) for state, seconds in sorted(spent.items())]
            if sum(spent.values()) >= LEAST_SHOWN * self.seconds:
                print(f"  {group}:", ", ".join(f"{share:.2f} {state}" for state, share in shown if share >= 0.01))


class Threads:
    def __init__(self, root: int) -> None:
        self.root = str(root)
        self.groups: dict[Path, str] = {}
        self.totals: dict[Path, list[int]] = {}

    def find(self) -> None:
        self.groups.clear()
        for pid in descendants(self.root):
            with contextlib.suppress(OSError):
                found = ROLE.search(Path(f"/proc/{pid}/cmdline").read_bytes())
                role = found[1].decode() if found else "benchmark"
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    self.groups[thread] = f"{role}'s {(thread / 'comm').read_text().strip().rstrip('-0123456789')}"

    def count_cpu_time(self, window: Window) -> None:
        for thread, group in self.groups.items():
            with contextlib.suppress(OSError):
                totals = [int(word) for word in (thread / "schedstat").read_text().split()]
                before, self.totals[thread] = self.totals.get(thread, [0, 0]), totals
                for state, now, then in zip(("running", "queued for a core"), totals, before, strict=False):
                    window.spent[group][state] += (now - then) / 1e9

    def count_blocked(self, window: Window, seconds: float) -> None:
        """Finds the threads that wait in the kernel for a disk or a lock, and where."""
        window.seconds += seconds
        for thread, group in self.groups.items():
            with contextlib.suppress(OSError):
                if (thread / "stat").read_bytes().rpartition(b") ")[2].startswith(b"D"):
                    window.spent[group][f"in {(thread / 'wchan').read_text()}"] += seconds
