"""A checkpoint store that is copied elsewhere, or emptied. See journal/bug-unfinished-copy.md, bug-unmounted-archives.md and bug-lost-origin.md."""

import contextlib
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.checkpoints import QUICK, Counts, checkpoints, coordinator_output, objects, s3  # noqa: F401
from support.harness import Cluster, eventually, ndjson


@pytest.mark.parametrize("remedy", ["finish the copy", "go back"])
def test_nothing_is_given_up_in_an_unfinished_copy(tmp_path, remedy):
    old, new = tmp_path / "old", tmp_path / "new"
    with Cluster(tmp_path / "cluster", *QUICK, "--checkpoints", old, workers=2) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        cluster.crash()
        shutil.copytree(old, new)
        # The oldest and largest objects are the pages of the view that never changes.
        versions = sorted({int(path.name.split("-")[0]) for path in objects(new)})
        missing = [path for path in objects(new) if int(path.name.split("-")[0]) < versions[-1]]
        for path in missing:
            path.unlink()
        cluster.flags[-1] = new
        said_before = len(coordinator_output(cluster))
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(cluster.start)
            verdict = eventually(lambda: re.search("unfinished copy|beyond repair", coordinator_output(cluster)[said_before:]))
            if remedy == "go back":
                cluster.stop()
                with contextlib.suppress(AssertionError):
                    starting.result()
                cluster.flags[-1] = old
                cluster.start()
            else:
                for path in missing:
                    shutil.copy(old / path.relative_to(new), tmp_path / "part")
                    (tmp_path / "part").rename(path)
                starting.result()
        assert verdict[0] == "unfinished copy"
        counts.check()
        counts.await_checkpoints()


def await_attempts(counts, count):
    """Waits for checkpoints, whatever error the store shows."""
    newest = lambda: checkpoints(counts.cluster)[None][0]
    for _ in range(count):
        before = newest()
        counts.send()
        eventually(lambda: newest() > before)


def test_no_input_is_trimmed_for_archives_that_only_an_unfinished_copy_has(tmp_path):
    old, new, word = tmp_path / "old", tmp_path / "new", "an archived record"
    with Cluster(tmp_path / "cluster", *QUICK, "--checkpoints", old, workers=2) as cluster:
        cluster.sql("CREATE STREAM cold (x TEXT); CREATE STREAM for_ever (k INT)")
        cluster.produce("cold", "p", 0, ndjson([{"x": word}]))
        counts = Counts(cluster, "WITH (retention = '3 seconds')")
        counts.await_trimming()
        for k in range(5):
            cluster.produce("for_ever", "p", k, ndjson([{"k": k}]))
            counts.await_checkpoints(1)
        cluster.crash()
        shutil.copytree(old, new)
        segments = {path.name.split(".")[0] for path in objects(new) if word.encode() in path.read_bytes()}
        assert segments
        for path in objects(new):
            if path.name.split(".")[0] in segments:
                path.unlink()
        for cluster.flags[-1], checkpoints_there in (new, 25), (old, 10):
            cluster.start()
            await_attempts(counts, checkpoints_there)
            cluster.crash()
        cluster.start()
        counts.check()
        cluster.sql("CREATE MATERIALIZED VIEW late AS SELECT x, count(*) FROM cold, for_ever GROUP BY x")
        assert cluster.sql("SELECT * FROM late") == [(word, 5)]


@pytest.mark.parametrize("leader", ["stays", "restarts"])
def test_archives_outlive_a_disk_that_is_not_mounted_for_a_while(tmp_path, leader):
    with Cluster(tmp_path, *QUICK, "--no-restart", workers=2) as cluster:
        cluster.sql("CREATE STREAM for_ever (k INT)")
        cluster.produce("for_ever", "p", 0, ndjson([{"k": 1}]))
        counts = Counts(cluster)
        counts.await_trimming()
        [own] = (tmp_path / "checkpoints").iterdir()

        def mount(name):
            (tmp_path / name).mkdir(exist_ok=True)
            (tmp_path / "link").symlink_to(tmp_path / name)
            (tmp_path / "link").replace(own)

        cluster.crash()
        own.rename(tmp_path / "disk")
        mount("disk")
        cluster.start()
        counts.await_checkpoints()
        mount("mount point")
        if leader == "restarts":
            cluster.kill("coordinator-0")
            cluster.revive("coordinator-0")
        await_attempts(counts, 30)
        assert checkpoints(cluster)[None][1] and not (own / "cluster").exists(), "the empty place was taken for the store"
        mount("disk")
        cluster.produce("for_ever", "p", 1, ndjson([{"k": 2}]))
        await_attempts(counts, 20)
        counts.await_checkpoints()
        cluster.sql("CREATE MATERIALIZED VIEW late AS SELECT sum(k) FROM for_ever")
        assert cluster.sql("SELECT * FROM late") == [(3,)]
        counts.check()


def test_input_is_trimmed_again_after_a_store_with_archives_is_emptied(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql("CREATE STREAM for_ever (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM for_ever")
        cluster.produce("for_ever", "p", 0, ndjson([{"k": 1}]))
        counts, folder = Counts(cluster), tmp_path / "checkpoints"
        counts.await_trimming()
        cluster.produce("for_ever", "p", 1, ndjson([{"k": 2}]))
        [own] = folder.iterdir()
        own.rename(tmp_path / "gone")
        cluster.sql("CREATE STREAM later (k INT) WITH (retention = '1 second')")
        cluster.produce("later", "p", 0, ndjson([{"k": 1}]))

        def is_later_trimmed():
            await_attempts(counts, 8)
            try:
                cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM later")
            except psycopg.errors.ObjectNotInPrerequisiteState as refusal:
                return "trimmed from the log" in str(refusal) and "later" in str(refusal)
            cluster.sql("DROP MATERIALIZED VIEW probe FORCE")

        eventually(lambda: checkpoints(cluster)[None][1] and own.exists())
        (own / "cluster").write_text("This folder holds the checkpoints of one Skewproof cluster.\n")
        eventually(is_later_trimmed)
        counts.await_checkpoints()
        counts.check()
        assert cluster.sql("SELECT * FROM kept") == [(2,)]
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.sql("CREATE MATERIALIZED VIEW short AS SELECT max(k) FROM for_ever")


@pytest.mark.parametrize("restore", ["into an emptied folder", "into an emptied bucket", "over later checkpoints"])
def test_nothing_is_given_up_while_a_backup_is_half_restored_to_the_stores_own_place(tmp_path, request, restore):
    home, backup, word = tmp_path / "cluster", tmp_path / "backup", "an archived record"
    folder, flags = tmp_path / "store", ["--checkpoints", tmp_path / "store"]
    if "bucket" in restore:
        server = request.getfixturevalue("s3")
        folder, flags = server.folder, [*server.flags, "--checkpoints-durable"]
    with Cluster(home, *QUICK, *flags, workers=2) as cluster:
        cluster.sql("CREATE STREAM cold (x TEXT)")
        cluster.produce("cold", "p", 0, ndjson([{"x": word}]))
        counts = Counts(cluster)
        counts.await_trimming()
        cluster.crash()
        [own] = folder.iterdir()
        shutil.copytree(own, backup)
        if restore == "over later checkpoints":
            shutil.copytree(home, tmp_path / "log")
            # Otherwise the restart would keep the backup's checkpoints for a week.
            for reservation in own.glob("reservation-*"):
                reservation.unlink()
            cluster.start()
            cluster.sql("DROP STREAM still CASCADE FORCE")
            for sent in range(1, 30):
                before = checkpoints(cluster)[None][0]
                cluster.produce("cold", "p", sent, ndjson([{"x": "later"}]))
                eventually(lambda: checkpoints(cluster)[None][0] > before)
            cluster.crash()
            shutil.rmtree(home)
            shutil.copytree(tmp_path / "log", home)
        else:
            for path in list(own.iterdir()):
                path.unlink()
            shutil.copy(backup / "cluster", own)
            if "bucket" in restore:
                # This server shows the file's time, and the restore is to be a minute later than the backup.
                os.utime(own / "cluster", (time.time() + 60,) * 2)
        said_before = len(coordinator_output(cluster))
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(cluster.start)
            verdict = eventually(lambda: re.search("is this |beyond repair", coordinator_output(cluster)[said_before:]))
            for path in backup.glob("*-*.*.*"):
                shutil.copy(path, tmp_path / "part")
                (tmp_path / "part").rename(own / path.name)
            starting.result()
        assert verdict[0] == "is this "
        counts.check()
        counts.await_checkpoints()
        cluster.sql("CREATE MATERIALIZED VIEW late AS SELECT x FROM cold")
        assert cluster.sql("SELECT * FROM late") == [(word,)]
