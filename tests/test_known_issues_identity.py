"""What is still wrong when a cluster runs on a copy of another's log."""

import pytest

from test_identity import await_checkpoints, back_up, checkpointed, define, small


@pytest.mark.xfail(reason="such a copy looks just like a cluster that has been moved", strict=False)
def test_a_copy_that_shares_the_store_keeps_the_checkpoints_of_an_original_that_stays_down(tmp_path):
    flags = ["--checkpoints", tmp_path / "store", "--checkpoint-interval-ms", 200]
    with small(tmp_path / "original", *flags) as original:
        define(original)
        await_checkpoints(original, 2)
        original.kill("coordinator-0")
        back_up(original, tmp_path / "copy")
    originals = set(tmp_path.glob("store/*/*-*.*.?"))
    with small(tmp_path / "copy", *flags) as copy:
        await_checkpoints(copy, 5)
    assert originals & set(tmp_path.glob("store/*/*")) == originals


@pytest.mark.xfail(reason="its objects look just like those that were left by the nodes before the restart", strict=False)
def test_a_copy_that_restarts_keeps_the_checkpoints_of_an_original_whose_versions_are_behind(tmp_path):
    flags = ["--checkpoints", tmp_path / "store", "--checkpoint-interval-ms", 200]
    with small(tmp_path / "original", *flags) as original:
        define(original)
        back_up(original, tmp_path / "copy")
        await_checkpoints(original, 3)
        newest = checkpointed(original)
    originals = set(tmp_path.glob("store/*/*-*.*.?"))
    with small(tmp_path / "copy", *flags) as copy:
        while checkpointed(copy) <= newest:
            await_checkpoints(copy, 1)
        await_checkpoints(copy, 5)
    with small(tmp_path / "copy", *flags) as copy:
        await_checkpoints(copy, 5)
    assert originals <= set(tmp_path.glob("store/*/*"))
