"""A bad disk that the guard does not survive. See journal/bug-committed-in-a-later-epoch.md."""

import shutil

import pytest

from broker_disks import Brokers
from test_kafka_elections import BETWEEN, commit_with, part_copies


@pytest.mark.xfail(reason="both copies were in sync, and nothing shows which of the two is old", strict=False)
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
