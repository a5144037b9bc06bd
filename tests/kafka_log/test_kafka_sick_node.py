"""A broker that is slow or keeps falling silent stands aside, unless all do. See journal/sick-brokers.md."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.broker_disks import NODES, Brokers
from support.harness import eventually


@contextlib.contextmanager
def running_in_bursts(pids: list[int], stopped: float, running: float) -> Iterator[list[int]]:
    """The list grows by one with each pause."""
    pauses: list[int] = []
    done = threading.Event()

    def cycle() -> None:
        while not done.is_set():
            for number, seconds in ((signal.SIGSTOP, stopped), (signal.SIGCONT, running)):
                for pid in pids:
                    os.kill(pid, number)
                done.wait(seconds)
            pauses.append(1)

    thread = threading.Thread(target=cycle)
    thread.start()
    try:
        yield pauses
    finally:
        done.set()
        thread.join()


def said(kafka: Brokers, node: int) -> str:
    return Path(kafka.directory, f"broker-{node}/kafka.log").read_text(errors="replace")


@pytest.mark.parametrize(("stopped", "running"), [(1.3, 1.5), (0.15, 0.03)], ids=["flapping", "slow"])
def test_a_sick_broker_stands_aside_and_returns_once_it_is_sound(tmp_path: Path, stopped: float, running: float) -> None:
    with Brokers(tmp_path) as kafka:
        kafka.create({"one": [3, 1, 2]})
        with running_in_bursts([kafka.status(3)["pid"]], stopped, running):
            eventually(lambda: "Two other nodes find" in said(kafka, 3))
            kafka.await_partitions(1, lambda partition: sorted(partition.isrs) == [1, 2])
        kafka.await_partitions(1, lambda partition: len(partition.isrs) == 3)
        assert "Serving again" in said(kafka, 3)


def test_brokers_that_fall_silent_together_all_stay(tmp_path: Path) -> None:
    with Brokers(tmp_path) as kafka:
        kafka.create({"one": [3, 1, 2]})
        with running_in_bursts([kafka.status(node)["pid"] for node in NODES], 1.3, 1.5) as pauses:
            eventually(lambda: len(pauses) >= 4)
        assert not any("keeps falling silent" in said(kafka, node) for node in NODES)
