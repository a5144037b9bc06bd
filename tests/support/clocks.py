"""Shifting the clocks that single nodes see."""

import mmap
import subprocess
from pathlib import Path

import pytest

DAY = 86_400


class Clocks:
    """Wrong clocks, for the processes that are started within `lend`."""

    def __init__(self, directory, monkeypatch):
        self.library, self.file, self.monkeypatch = directory / "shift_clock.so", directory / "shifts", monkeypatch
        source = Path(__file__).with_name("shift_clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source], check=True)
        self.file.write_bytes(bytes(16))
        with open(self.file, "r+b") as file:
            self.shifts = memoryview(mmap.mmap(file.fileno(), 16)).cast("q")

    def shift(self, time_of_day=0, steady=0):
        self.shifts[0], self.shifts[1] = int(time_of_day * 1e9), int(steady * 1e9)

    def lend(self, start):
        with self.monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(self.library))
            patch.setenv("CLOCK_SHIFTS", str(self.file))
            start()

    def restart(self, cluster, name):
        cluster.kill(name)
        self.lend(lambda: cluster.revive(name))


@pytest.fixture
def clocks(tmp_path_factory, monkeypatch):
    return Clocks(tmp_path_factory.mktemp("clocks"), monkeypatch)
