"""Two clusters on copies of one log, which have been given the same checkpoint store."""

import shutil
from copy import copy as shallow_copy

from support.checkpoints import QUICK, Counts, checkpoints, content, objects
from support.clones import clone
from support.harness import eventually, patiently
from support.identity import await_checkpoints, back_up, checkpointed, define, small


def reservations(store):
    return list(store.glob("*/reservation-" + "?" * 16 + "-" + "?" * 16))


def current_version(cluster):
    return patiently(lambda: cluster.sql("SELECT current_version()"))[0][0]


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
    assert len(reservations(store)) == 1
    copys = shallow_copy(originals)
    copys.counts = originals.counts.copy()

    for counts, name in [(copys, "copy"), (originals, "original"), (copys, "copy")]:
        with small(tmp_path / name, *flags) as counts.cluster:
            counts.check()
            counts.await_checkpoints(6)

    # Each of the four runs has left one reservation. Each checkpoint writes at least 14 objects.
    assert len(reservations(store)) == 4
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
    for reservation in reservations(store):
        reservation.unlink()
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


def test_a_clone_that_keeps_restarting_spares_the_only_copy_of_an_original_whose_last_run_was_short(tmp_path):
    store = tmp_path / "store"
    flags = [*QUICK, "--checkpoints", store]
    with small(tmp_path / "original", *flags) as original:
        originals = Counts(original)
        originals.await_trimming()
    with small(tmp_path / "original", *flags) as originals.cluster:
        began = current_version(originals.cluster)
        originals.await_checkpoints()
        eventually(lambda: len(reservations(store)) == 2)
        length = current_version(originals.cluster) - began
        originals.cluster.kill("coordinator-0")
        clone(originals.cluster, tmp_path / "clone")
    clones = shallow_copy(originals)
    clones.counts = originals.counts.copy()
    left_by_runs = []
    for _ in range(9):
        before = set(objects(store))
        with small(tmp_path / "clone", *flags) as clones.cluster:
            clones.check()
            end = current_version(clones.cluster) + length
            eventually(lambda: clones.await_checkpoints(4) or current_version(clones.cluster) > end)
        left_by_runs.append(set(objects(store)) - before)
    with small(tmp_path / "original", *flags) as originals.cluster:
        originals.check()
    # Deleting the reservations frees what each of those runs has kept.
    for reservation in reservations(store):
        reservation.unlink()
    with small(tmp_path / "clone", *flags) as clones.cluster:
        clones.check()
        eventually(lambda: clones.await_checkpoints(1) or not any(left <= set(objects(store)) for left in left_by_runs))


def test_a_new_leader_of_a_running_cluster_keeps_nothing_for_the_old_one(tmp_path):
    store = tmp_path / "store"
    with small(tmp_path / "cluster", *QUICK, "--checkpoints", store) as cluster:
        counts = Counts(cluster)
        counts.await_checkpoints()
        [old] = eventually(lambda: reservations(store))
        before = set(objects(store))
        cluster.kill("coordinator-0")
        cluster.revive("coordinator-0")
        eventually(lambda: len(reservations(store)) == 1 and not old.exists())
        # Only the pages of the view that never changes may still be those from before.
        eventually(lambda: counts.await_checkpoints(1) or len(before & set(objects(store))) < 14)
