"""A bad disk that the guard does not survive. See journal/bug-old-disk-of-another-topic.md."""

import shutil

import pytest

from broker_disks import Brokers
from test_kafka_elections import BETWEEN, commit_with, part_copies


@pytest.mark.xfail(reason="only the leaders of Skewproof's own topics note where their epochs began", strict=False)
def test_a_deposed_leaders_backup_does_not_erase_the_messages_of_a_streams_topic(tmp_path):
    with Brokers(tmp_path / "kafka") as kafka:
        part_copies(kafka, ["source"], busy=["source"])
        folder = kafka.folder(BETWEEN, "source")
        shutil.copytree(folder, tmp_path / "backup")
        commit_with(kafka, BETWEEN, ["source"])
        kafka.outage(BETWEEN)
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / "backup", folder)
        kafka.heal()
        assert kafka.holds(BETWEEN, "source")
