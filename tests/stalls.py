"""What the tests of stalls share."""

import os
import re
from pathlib import Path

import pytest

LONGEST_SECONDS = 90


def known_issue(reason):
    """Marks a test that is expected to fail, and cuts it short if it hangs."""

    def mark(test):
        return pytest.mark.timeout(LONGEST_SECONDS)(pytest.mark.xfail(reason=reason, strict=False)(test))

    return mark


def memory_mib(cluster, node):
    status = Path(f"/proc/{cluster.node(node)['pid']}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10


def cpu_seconds(cluster):
    """The time that all its nodes have used."""
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes()]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def csv(header, rows):
    return "".join(f"{row}\n" for row in [header, *rows]).encode()
