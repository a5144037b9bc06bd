"""A store that holds the only copy of the input, and that for a while shows old or wrong contents."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.checkpoints import QUICK, Counts, checkpoints, content, coordinator_output, objects
from support.harness import Cluster, eventually, patiently


@pytest.mark.parametrize("fault", ["an old snapshot", "one answer for every object"])
def test_nothing_is_given_up_while_the_store_misleads_a_recovery(tmp_path, fault):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts, wrong, right = Counts(cluster), tmp_path / "wrong", tmp_path / "right"
        counts.await_trimming()
        cluster.crash()
        [own] = (tmp_path / "checkpoints").iterdir()
        shutil.copytree(own, wrong)
        if fault == "an old snapshot":
            cluster.start()
            # The janitor renews the marker. Once it has verified newer checkpoints, the snapshot's are dropped.
            for _ in range(3):
                marker = content(own / "cluster")
                counts.await_checkpoints(2)
                eventually(lambda: content(own / "cluster") != marker)
            cluster.crash()
        else:
            for path in wrong.iterdir():
                path.write_text("<html>Down for maintenance</html>")
        own.rename(right)
        # A link is replaced in one step, so no node can make a new folder in between.
        own.symlink_to(wrong)
        (tmp_path / "link").symlink_to(right)
        said_before = len(coordinator_output(cluster))
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(cluster.start)
            verdict = eventually(lambda: re.search("is this |beyond repair", coordinator_output(cluster)[said_before:]))
            (tmp_path / "link").replace(own)
            starting.result()
        assert verdict[0] == "is this "
        counts.check()
        counts.await_checkpoints()


def test_a_store_that_has_lost_only_its_last_writes_serves_the_checkpoint_before(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts, folder = Counts(cluster), tmp_path / "checkpoints"
        counts.await_trimming()
        cluster.crash()
        newest = max(int(path.name.split("-")[0]) for path in objects(folder))
        for path in folder.glob(f"*/{newest}-*"):
            path.unlink()
        [marker] = folder.glob("*/cluster")
        marker.write_text(re.sub(r"\d+", str(newest - 1), marker.read_text()))
        cluster.start()
        counts.check()
        counts.await_checkpoints()


def test_a_table_that_was_saved_while_empty_is_built_from_the_whole_log(tmp_path):
    """The log's origin moves to that first checkpoint, although nothing lies before it."""
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        def await_checkpoint():
            before = checkpoints(cluster).get("t", (0,))[0]
            patiently(lambda: cluster.sql("INSERT INTO t VALUES (1)"))
            eventually(lambda: checkpoints(cluster).get("t", (0,))[0] > before)

        cluster.sql("CREATE TABLE t (a INT)")
        eventually(lambda: checkpoints(cluster).get("t", (0,))[0])
        for _ in range(8):
            await_checkpoint()
        cluster.crash()
        for path in objects(tmp_path / "checkpoints"):
            path.unlink()
        cluster.start()
        cluster.await_rows("SELECT count(*) FROM t", [(8,)])
