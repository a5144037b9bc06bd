"""A leader commits older entries without appending any. See journal/bug-committed-in-a-later-epoch.md."""

import shutil

from support.broker_disks import EPOCH_STARTS, Brokers
from support.elections import BAD, BETWEEN, GOOD, commit_with, part_copies
from support.harness import eventually

FIRST_LEADER = BAD


def test_a_deposed_leaders_backup_does_not_erase_what_was_committed_after_it(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        part_copies(kafka, ["parted"], busy=["parted"])
        folder = kafka.folder(BETWEEN, "parted")
        shutil.copytree(folder, tmp_path / "backup")
        commit_with(kafka, BETWEEN, ["parted"])
        kafka.outage(BETWEEN)
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / "backup", folder)
        kafka.heal()
        assert kafka.holds(BETWEEN, "parted")


def test_older_entries_are_committed_only_once_a_second_disk_shows_the_epoch(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        part_copies(kafka, ["parted"], busy=["parted"])
        shutil.copytree(kafka.data(BETWEEN), tmp_path / "backup")
        entries = dict(enumerate(kafka.labels_on_disk(FIRST_LEADER, "parted")))
        kafka.start_controller_alone(GOOD)
        kafka.await_partitions(FIRST_LEADER, lambda partition: partition.leader == FIRST_LEADER)
        kafka.script("kill", GOOD)

        # The follower copies every entry, but cannot save a note.
        obstacle = kafka.data(BETWEEN) / f"{EPOCH_STARTS}.tmp"
        obstacle.symlink_to(tmp_path / "no such folder/file")
        kafka.script("recover", "--without", GOOD)
        kafka.await_partitions(FIRST_LEADER, lambda partition: set(partition.isrs) == {FIRST_LEADER, BETWEEN})
        assert kafka.read("parted")[1] < len(entries)
        obstacle.unlink()
        eventually(lambda: kafka.read("parted")[0] == entries)
        kafka.acknowledged["parted"] = entries

        # The notes reach a node that was down, so they outlive the two disks that had them first.
        kafka.heal()
        notes = lambda node: set((kafka.data(node) / EPOCH_STARTS).read_text().splitlines())
        eventually(lambda: (kafka.data(GOOD) / EPOCH_STARTS).exists() and notes(GOOD) == notes(FIRST_LEADER))
        kafka.outage(BETWEEN)
        (kafka.data(FIRST_LEADER) / EPOCH_STARTS).unlink()
        shutil.rmtree(kafka.data(BETWEEN))
        shutil.copytree(tmp_path / "backup", kafka.data(BETWEEN))
        kafka.heal()
        kafka.assert_whole("parted")
