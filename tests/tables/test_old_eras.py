"""A table that is built from the log again, long after it has forgotten a deletion."""

import time

from support.checkpoints import objects
from support.harness import Cluster, eventually, patiently


def test_a_row_that_came_back_long_ago_survives_the_loss_of_all_checkpoints(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 1000) as cluster:
        def run(statement):
            return patiently(lambda: cluster.sql(statement))

        run("CREATE TABLE t (id INT PRIMARY KEY, ts INT) WITH (version_column = 'ts', remember_deletions = '100 ms')")
        run("INSERT INTO t VALUES (1, 5)")
        run("DELETE FROM t")
        eventually(lambda: run("INSERT INTO t VALUES (1, 1)") or run("SELECT * FROM t") == [(1, 1)])
        for ts in range(300):
            run(f"INSERT INTO t VALUES (2, {ts})")
            time.sleep(0.1)
        cluster.crash()
        for path in objects(tmp_path / "checkpoints"):
            path.unlink()
        cluster.start()
        assert run("SELECT * FROM t WHERE id = 1") == [(1, 1)]
