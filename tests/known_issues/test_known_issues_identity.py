"""What is still wrong when a cluster runs on a copy of another's log."""

import pytest

from support.checkpoints import objects
from support.clones import clone
from support.identity import await_checkpoints, define, small


@pytest.mark.xfail(reason="nothing that such a clone can read tells it from the original after a restart", strict=False)
def test_a_clone_of_a_stopped_clusters_disk_keeps_the_checkpoints_in_the_store_that_they_share(tmp_path):
    flags = ["--checkpoints", tmp_path / "store", "--checkpoint-interval-ms", 200]
    with small(tmp_path / "original", *flags) as original:
        define(original)
        await_checkpoints(original, 2)
        original.kill("coordinator-0")
        clone(original, tmp_path / "copy")
    originals = set(objects(tmp_path / "store"))
    with small(tmp_path / "copy", *flags) as copy:
        await_checkpoints(copy, 5)
    assert originals <= set(objects(tmp_path / "store"))
