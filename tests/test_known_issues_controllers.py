"""What is known to be wrong with a Kafka controller that returns. See journal/bug-former-cluster-disk.md."""

import json
import shutil

import pytest

from broker_disks import NODES, Brokers
from harness import eventually


@pytest.mark.xfail(reason="a strange snapshot is believed if the log starts just where it ends", strict=False)
def test_a_strange_snapshot_in_the_place_of_one_that_the_leader_sent_is_not_believed(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        folder = kafka.data(3) / "__cluster_metadata-0"
        kafka.create({"kept": NODES})
        kafka.script("kill", 3)
        kafka.script("start", 3, "--set", "metadata.log.segment.ms=1000")
        kafka.script("wait")
        before = len(list(folder.glob("*.log")))
        eventually(lambda: len(list(folder.glob("*.log"))) > before + 1)
        kafka.script("kill", 3)

        *trimmed, first, _ = sorted(folder.glob("*.log"))
        for segment in trimmed:
            segment.unlink()
        epoch = json.loads((folder / "quorum-state").read_text())["leaderEpoch"]
        # The snapshot that formatting makes knows no topics, like another cluster's.
        shutil.copy(min(folder.glob("*.checkpoint")), folder / f"{first.stem}-{epoch:010}.checkpoint")
        kafka.script("start", 3, "--timeout", 20)
        eventually(lambda: "kept" in kafka.partitions(3), 10)
