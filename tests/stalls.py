"""What the tests of known stalls share. Each of them is expected to fail, and is cut short if it hangs."""

import os
import re
import threading
from pathlib import Path

import pytest

LONGEST_SECONDS = 90


def known_issue(reason):
    def mark(test):
        return pytest.mark.timeout(LONGEST_SECONDS)(pytest.mark.xfail(reason=reason, strict=False)(test))

    return mark


def ends_within(seconds, action):
    """Whether `action` ends in time. If it does not, it is left to end with its cluster."""
    outcome = []

    def attempt():
        try:
            action()
            outcome.append(None)
        except Exception as error:
            outcome.append(error)

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start()
    thread.join(seconds)
    if outcome and outcome[0]:
        raise outcome[0]
    return bool(outcome)


def memory_mib(cluster, node):
    status = Path(f"/proc/{cluster.node(node)['pid']}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10


def cpu_seconds(cluster):
    """The time that all its nodes have used."""
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes()]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def csv(header, rows):
    return "".join(f"{row}\n" for row in [header, *rows]).encode()
