"""A cluster whose view needs all its workers."""

import pytest

from support.checkpoints import QUICK
from support.harness import Cluster

LIMIT_MIB = 20


@pytest.fixture
def five(tmp_path):
    with Cluster(tmp_path, *QUICK, "--no-restart", "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=5) as cluster:
        yield cluster
