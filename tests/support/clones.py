"""A second cluster on a copy of the first one's disks."""

import os

from support.identity import back_up


def clone(cluster, target):
    """Copies the log as a clone of its disk would, which keeps the inode and the time of birth of its label."""
    back_up(cluster, target)
    (target / "log/label").unlink()
    os.link(cluster.directory / "log/label", target / "log/label")
