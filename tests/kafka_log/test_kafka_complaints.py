"""A broker that only the other brokers reach, and false complaints of one. See journal/bug-partial-links.md."""

import subprocess
import sys
import time
from pathlib import Path

import pytest
from confluent_kafka.admin import AdminClient, ConfigResource

from support.broker_disks import NODES, Brokers
from support.complaints import assert_for_a_while, create_with_one_copy, standing_aside
from support.faults.partial import STALLED
from support.harness import ROOT, eventually
from support.stalls import repeating


@pytest.mark.alone
@pytest.mark.parametrize("case", ["broker", "control_broker"])
def test_the_cluster_goes_on_beside_a_broker_that_only_brokers_reach(tmp_path, case):
    # Other tests share the download, so it must not be killed if this one is cut short.
    assert subprocess.Popen([ROOT / "scripts/kafka", "fetch"], stdout=subprocess.DEVNULL).wait() == 0
    command = [sys.executable, "-m", "support.faults.partial", case, tmp_path]
    code = subprocess.run(command, cwd=Path(__file__).parents[1]).returncode
    assert code != STALLED, "it stalled for as long as the links were cut"
    assert code == 0, "the case could not be set up"


def complaining(kafka, accused):
    """A context in which every broker keeps hearing that these cannot be reached."""
    admin = kafka.client(AdminClient)
    topics = [ConfigResource("topic", f"skewproof-cannot-reach-{node}") for node in accused]

    def complain():
        for hearer in NODES:
            admin.describe_configs([ConfigResource("broker", str(hearer)), *topics], request_timeout=1)
        time.sleep(0.25)

    return repeating(complain)


def test_false_complaints_take_out_one_broker_at_most_and_stop_no_partition(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        kafka.create({"ours": NODES})
        with complaining(kafka, NODES):
            eventually(lambda: standing_aside(kafka))
            assert_for_a_while(lambda: len(standing_aside(kafka)) <= 1)
            kafka.write()

            # It is needed again.
            (aside,) = eventually(lambda: standing_aside(kafka))
            kafka.script("kill", aside % len(NODES) + 1)
            kafka.write()
            eventually(lambda: not standing_aside(kafka))
        kafka.heal()

        eventually(lambda: create_with_one_copy(kafka, 1))
        with complaining(kafka, [1]):
            assert_for_a_while(lambda: 1 not in standing_aside(kafka))
            with complaining(kafka, [2]):
                eventually(lambda: standing_aside(kafka) == {2})
                kafka.await_partitions(1, lambda partition: 2 not in partition.isrs)
        kafka.script("wait")
        kafka.assert_whole("ours")
