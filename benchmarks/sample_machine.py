#!/usr/bin/env python3
"""Records what a Linux machine and one of its processes spend their time on, for `time_table.py`.

    benchmarks/sample_machine.py --pid 1234 --seconds 150 > samples.tsv

Each line has the wall clock's time and the kernel's running totals, all in microseconds or bytes.
At the default pace it takes about 3% of a core for a process of 20 threads.
"""

import argparse
import contextlib
import os
import time
from pathlib import Path

TICK_US = 1_000_000 // os.sysconf("SC_CLK_TCK")
COLUMNS = "at busy idle iowait steal user kernel running queued sampler disk_busy disk_bytes received sent"


class Counters:
    """The files that the totals come from, held open."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.files: dict[str, int] = {}
        # A thread that has ended keeps its last totals.
        self.threads: dict[str, tuple[int, int]] = {}
        self.live: list[str] = []
        self.disks = {disk.name.encode() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()}
        self.links = {link.name.encode() for link in Path("/sys/class/net").iterdir() if (link / "device").exists()}

    def read(self, path: str) -> bytes:
        if path not in self.files:
            self.files[path] = os.open(path, os.O_RDONLY)
        return os.pread(self.files[path], 8192, 0)

    def find_threads(self) -> None:
        self.live = [f"/proc/{self.pid}/task/{thread}/schedstat" for thread in os.listdir(f"/proc/{self.pid}/task")]

    def machine(self) -> list[int]:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, self.read("/proc/stat").split(None, 9)[1:9])
        return [TICK_US * ticks for ticks in (user + nice + system + irq + softirq, idle, iowait, steal)]

    def process(self) -> list[int]:
        user, kernel = self.read(f"/proc/{self.pid}/stat").rpartition(b")")[2].split()[11:13]
        for path in self.live:
            with contextlib.suppress(OSError):
                running, queued, _ = map(int, self.read(path).split())
                self.threads[path] = (running // 1000, queued // 1000)
        return [TICK_US * int(user), TICK_US * int(kernel), *map(sum, zip(*self.threads.values()))]

    def devices(self) -> list[int]:
        disks = [row for row in map(bytes.split, self.read("/proc/diskstats").splitlines()) if row[2] in self.disks]
        lines = self.read("/proc/net/dev").replace(b":", b" ").splitlines()
        links = [row for row in map(bytes.split, lines) if row[0] in self.links]
        return [
            sum(1000 * int(disk[12]) for disk in disks),
            sum(512 * (int(disk[5]) + int(disk[9])) for disk in disks),
            sum(int(link[1]) for link in links),
            sum(int(link[9]) for link in links),
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--pid", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--every-ms", type=float, default=10)
    options = parser.parse_args()
    counters, period = Counters(options.pid), options.every_ms / 1000
    end, next_look = time.monotonic() + options.seconds, 0.0
    devices: list[int] = []
    print(*COLUMNS.split(), sep="\t")
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        while (now := time.monotonic()) < end:
            if now >= next_look:
                counters.find_threads()
                devices, next_look = counters.devices(), now + 0.25
            own = time.process_time_ns() // 1000
            print(time.time_ns() // 1000, *counters.machine(), *counters.process(), own, *devices, sep="\t")
            time.sleep(period - time.monotonic() % period)


if __name__ == "__main__":
    main()
