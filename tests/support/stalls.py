"""What the tests of stalls share."""

import contextlib
import os
import re
import signal
import threading
import time
from pathlib import Path

import pytest

from support.harness import Cluster, is_running

LONGEST_SECONDS = 90


def known_issue(reason, strict=True):
    """Marks a test that is expected to fail, and cuts it short if it hangs. Only one that can pass by luck is not strict."""

    def mark(test):
        return pytest.mark.timeout(LONGEST_SECONDS)(pytest.mark.xfail(reason=reason, strict=strict)(test))

    return mark


class StillWrong(Exception):
    """Rows are not those that they should be."""


def known_wrong(reason: str) -> pytest.MarkDecorator:
    """Marks a test of a loss or a wrong answer. It must fail in `should_be`, so all that it asserts before that must hold."""
    return pytest.mark.xfail(reason=reason, strict=True, raises=StillWrong)


def should_be(found: object, right: object) -> None:
    if found != right:
        raise StillWrong(f"{found} is not {right}")


def memory_mib(cluster, node):
    status = Path(f"/proc/{cluster.node(node)['pid']}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10


def peak_memory_mib(cluster: Cluster, node: str) -> int:
    status = Path(f"/proc/{cluster.node(node)['pid']}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10


def cpu_seconds(cluster):
    """The time that all its nodes have used."""
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes()]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def csv(header, rows):
    return "".join(f"{row}\n" for row in [header, *rows]).encode()


@contextlib.contextmanager
def repeating(action):
    """Calls `action` over and over in another thread, and at the end lets the last call finish."""
    ended = threading.Event()

    def repeat():
        while not ended.is_set():
            action()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def starved(cluster, share):
    """A context in which workers and routers run for only this share of every 100 ms, as under a CPU quota."""
    pids = [node["pid"] for role in ("worker", "router") for node in cluster.nodes(role)]

    def throttle():
        for number, part in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
            for pid in filter(is_running, pids):
                os.kill(pid, number)
            time.sleep(part / 10)

    return repeating(throttle)
