"""A disk that the log has filled heals, although there is no room to archive all that must be kept."""

import base64
import os
import subprocess
from collections import Counter

import pytest

from support.harness import CSV, Cluster, eventually

PRIVATE_MOUNTS = ["unshare", "--mount"] + ([] if os.getuid() == 0 else ["--map-root-user"])
MOUNT = 'mount -t tmpfs -o size=512m tmpfs "$0" && mkdir "$0/log" && exec "$@"'


class OnSmallDisk(Cluster):
    """Its log and its checkpoint store share a disk that only its own processes see."""

    def __init__(self, directory):
        self.disk = directory / "disk"
        self.disk.mkdir()
        (directory / "cluster").mkdir()
        (directory / "cluster/log").symlink_to(self.disk / "log")
        flags = ["--checkpoints", self.disk / "store", "--input-partitions", 1, "--checkpoint-interval-ms", 5000]
        super().__init__(directory / "cluster", *flags, workers=1)

    def mounting(self):
        return [*PRIVATE_MOUNTS, "sh", "-c", MOUNT, str(self.disk)]

    def command(self):
        return [*self.mounting(), *super().command()]


def test_a_full_disk_heals_once_the_shorter_retention_has_passed(tmp_path):
    cluster, sent = OnSmallDisk(tmp_path), Counter()
    if subprocess.run([*cluster.mounting(), "true"]).returncode:
        pytest.skip("this user may not mount a disk")
    rows = [b"%d,%s\n" % (k, base64.b64encode(os.urandom(750))) for k in range(4000)]

    def send(stream, count):
        status, answer = cluster.post(stream, "p", sent[stream], b"k,pad\n" + b"".join(rows[:count]), CSV)
        sent[stream] += count * (status == 200)
        return answer.get("error", "")

    with cluster:
        cluster.sql(
            "CREATE STREAM usage (k INT, pad TEXT) WITH (retention = '20 seconds'); CREATE STREAM events (k INT, pad TEXT)"
        )
        while "free on its disk" not in send("usage", 4000):
            send("events", 2000)
        # Together these are far more than a disk that is still full could take.
        for _ in range(25):
            eventually(lambda: not send("usage", 4000))
        eventually(lambda: not send("events", 2000))
        cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) AS n FROM events GROUP BY k")
        cluster.await_rows("SELECT n, count(*) FROM counts GROUP BY n", [(sent["events"] // 2000, 2000)])
