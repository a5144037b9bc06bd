"""Holds back the start of a test while the machine's cores are all in use.

A cluster works at every tick of the clock, so tests that are short of CPU time take longer, and then need more of it.
One that takes 11 s by itself has taken over 200 s that way.
"""

import fcntl
import os
import time
from pathlib import Path
from typing import IO

BUSIEST_SHARE = 0.7
SAMPLE_SECONDS = 0.5
# So that the tests still end on a machine that something else keeps busy.
LONGEST_WAIT_SECONDS = 60


def ticks() -> tuple[int, int]:
    """The busy time and the whole time of our cores. Work at a low priority gives way, so it does not count as busy."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    times = [[int(word) for word in line[1:9]] for line in lines if line[0] in names]
    whole = sum(map(sum, times))
    return whole - sum(nice + idle + waiting for _, nice, _, idle, waiting, *_ in times), whole


def has_turn(lock: IO[str]) -> bool:
    """The kernel's own queue for a lock has no deadline, and is not fair."""
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def await_spare_cores(lock: Path) -> None:
    """Callers take turns at `lock`, so that they do not all start at the same lull."""
    deadline = time.monotonic() + LONGEST_WAIT_SECONDS
    with open(lock, "w") as turn:
        while time.monotonic() < deadline:
            is_next = has_turn(turn)
            busy_before, whole_before = ticks()
            time.sleep(SAMPLE_SECONDS if is_next else SAMPLE_SECONDS / 10)
            busy, whole = ticks()
            if is_next and busy - busy_before <= BUSIEST_SHARE * (whole - whole_before):
                return
