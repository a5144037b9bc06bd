"""Brokers that a test may harm, and a check that the cluster goes on."""

import contextlib

import pytest

from support.broker_disks import NODES, Brokers
from support.faults.partial import SECONDS_TO_GO_ON
from support.harness import Cluster, eventually, ndjson
from support.silent_brokers import leaders


@pytest.fixture
def brokers(tmp_path_factory):
    """Each test has its own, since a broker that holds another test's one-copy topic may not stand aside."""
    with Brokers(tmp_path_factory.mktemp("kafka")) as kafka:
        yield kafka


@contextlib.contextmanager
def going_on_afterwards(directory, relays, seconds=SECONDS_TO_GO_ON):
    """A cluster is running within this context, and must take a write soon after it."""
    with (
        relays,
        Cluster(directory, "--input-partitions", 1, "--kafka-prefix", directory.name, workers=1, kafka=relays) as cluster,
    ):
        cluster.sql("CREATE STREAM s (n INT)")
        cluster.produce("s", "p", 0, ndjson([{"n": 0}]))
        yield
        eventually(lambda: cluster.post("s", "p", 1, ndjson([{"n": 1}]))[0] == 200, seconds=seconds)


def input_leader(kafka, directory):
    return min(eventually(lambda: leaders(kafka, f"{directory.name}-input") & set(NODES)))
