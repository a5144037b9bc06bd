"""Two clusters on copies of one log, which have been given the same checkpoint store."""

import shutil
from copy import copy as shallow_copy

from support.checkpoints import QUICK, Counts, checkpoints, content, objects
from support.clones import clone
from support.harness import eventually
from support.identity import await_checkpoints, back_up, checkpointed, define, small


def reservations(store):
    return list(store.glob("*/reservation-" + "?" * 16))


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


def test_each_finds_its_only_copy_after_the_other_has_run_and_the_store_shrinks_again(tmp_path):
    store = tmp_path / "store"
    flags = [*QUICK, "--checkpoints", store]
    with small(tmp_path / "original", *flags) as original:
        originals = Counts(original)
        originals.await_trimming()
    shutil.copytree(tmp_path / "original/log", tmp_path / "copy/log")
    [originals_reservation] = reservations(store)
    copys = shallow_copy(originals)
    copys.counts = originals.counts.copy()

    for counts, name in [(copys, "copy"), (originals, "original"), (copys, "copy")]:
        with small(tmp_path / name, *flags) as counts.cluster:
            counts.check()
            counts.await_checkpoints(6)

    # A restart has left no reservation behind. Each checkpoint writes at least 14 objects.
    assert len(reservations(store)) == 2
    with small(tmp_path / "original", *flags) as originals.cluster:
        originals.check()
        before = set(objects(store))
        originals.await_checkpoints(10)
        eventually(lambda: len(set(objects(store)) - before) < 100)
    newest = max(int(path.name.split("-")[0]) for path in objects(store))

    # Unreserved objects for versions that the copy has yet to reach would stay for ten minutes.
    with small(tmp_path / "copy", *flags) as copys.cluster:
        copys.check()
        while checkpoints(copys.cluster)[None][0] <= newest:
            copys.await_checkpoints(1)
    originals_reservation.unlink()
    before = set(objects(store))
    with small(tmp_path / "copy", *flags) as copys.cluster:
        copys.check()
        copys.await_checkpoints(6)
        # Only the pages of the view that never changes may still be those from before.
        eventually(lambda: len(before & set(objects(store))) < 14)


def test_a_clone_of_the_logs_disk_keeps_the_checkpoints_of_an_original_that_has_moved_on(tmp_path):
    store = tmp_path / "store"
    flags = ["--checkpoints", store, "--checkpoint-interval-ms", 200]
    with small(tmp_path / "original", *flags) as original:
        define(original)
        clone(original, tmp_path / "copy")
        [reservation] = eventually(lambda: reservations(store))
        for _ in range(4):
            before = content(reservation)
            await_checkpoints(original, 2)
            eventually(lambda: content(reservation) != before)
        newest = checkpointed(original)
    originals = set(objects(store))
    for _ in range(2):
        with small(tmp_path / "copy", *flags) as copy:
            while checkpointed(copy) <= newest:
                await_checkpoints(copy, 1)
            await_checkpoints(copy, 5)
    assert originals <= set(objects(store))
