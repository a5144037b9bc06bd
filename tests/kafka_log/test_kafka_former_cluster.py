"""A controller returns with files from an earlier Kafka on the same addresses, and no mark gives them away."""

import json
import shutil

from support.broker_disks import NODES, Brokers
from support.harness import eventually

METADATA = "__cluster_metadata-0"
OFTEN = ("--set", "metadata.log.max.snapshot.interval.ms=1000", "--set", "metadata.log.segment.ms=1000")
MARK = "skewproof-lineage"
# Its offset and epoch are later than any that the test reaches.
LATE_SNAPSHOT = f"{100_000:020}-{1000:010}.checkpoint"


def snapshots(disk):
    """Without the one that formatting makes."""
    return [file for file in sorted((disk / METADATA).glob("*.checkpoint")) if not file.name.startswith("0" * 20)]


def segments(disk):
    return sorted((disk / METADATA).glob("*.log"))


def empty(kafka, *nodes):
    for node in nodes:
        shutil.rmtree(kafka.data(node))
    kafka.script("format", *nodes)


def add_a_snapshot(disk, former):
    """It loses its mark too, which alone makes no disk a stranger."""
    shutil.copy(snapshots(former)[-1], disk / METADATA / LATE_SNAPSHOT)
    (disk / METADATA / MARK).unlink()


def replace_the_snapshots_of_a_trimmed_log(disk, former):
    for file in [segments(disk)[0], *snapshots(disk)]:
        file.unlink()
    shutil.copy(snapshots(former)[-1], disk / METADATA / LATE_SNAPSHOT)


def test_a_former_clusters_snapshot_and_its_unmarked_disk_erase_nothing(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        disk = kafka.data(3)
        kafka.script("kill", 3)
        kafka.script("start", 3, *OFTEN)
        kafka.script("wait")
        earlier = set(snapshots(disk))
        eventually(lambda: len(set(snapshots(disk)) - earlier) > 1)
        kafka.script("kill")
        former = shutil.copytree(disk, tmp_path / "former")
        empty(kafka, *NODES)
        kafka.script("start", *OFTEN)
        kafka.create({"kept": NODES})
        kafka.write()
        eventually(lambda: len(segments(disk)) > 1)

        for harm in (add_a_snapshot, replace_the_snapshots_of_a_trimmed_log):
            kafka.script("kill")
            harm(disk, former)
            kafka.heal()
            kafka.assert_whole("kept")
            assert not (disk / METADATA / LATE_SNAPSHOT).exists()

        kafka.script("kill")
        shutil.rmtree(disk)
        # The snapshot makes this disk the furthest.
        add_a_snapshot(former, former)
        former.rename(disk)
        kafka.script("start", "--no-wait")
        eventually(lambda: "belongs to another cluster" in (kafka.status(3)["waiting_for"] or ""))
        kafka.script("kill", 3)
        empty(kafka, 3)
        kafka.heal()
        kafka.assert_whole("kept")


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
