"""Suspending a view, and waiting for checkpoints and trimming to pass it."""

import psycopg
import pyarrow as pa
import pytest

from support.checkpoints import ACCEPTED_LOSS, QUICK, checkpoints
from support.harness import ARROW, Cluster, arrow, eventually, ndjson, patiently


def state(cluster, view):
    return cluster.sql("SELECT state FROM skewproof.views WHERE view = %s", [view])[0][0]


def suspend(cluster, view):
    """It stays suspended until its limit is lifted."""
    cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (memory_limit = '1 kB')")
    eventually(lambda: state(cluster, view) == "suspended")


def resume(cluster, view):
    cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (memory_limit = 'none')")
    cluster.sql(f"ALTER MATERIALIZED VIEW {view} RESUME")


def pass_checkpoints(cluster, count):
    for _ in range(count):
        before = checkpoints(cluster)[None][0]
        patiently(lambda: cluster.sql("INSERT INTO chatter VALUES (1)"))
        eventually(lambda: checkpoints(cluster)[None][0] > before)


def await_trimming(cluster, stream):
    def is_trimmed():
        pass_checkpoints(cluster, 6)
        try:
            cluster.sql(f"CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM {stream}")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        cluster.sql("DROP MATERIALIZED VIEW probe FORCE")

    eventually(is_trimmed)


def trim_the_log(cluster):
    """Returns once the log no longer has any record that was sent before."""
    cluster.sql("CREATE STREAM later (k INT) WITH (retention = '1 second')")
    cluster.produce("later", "p", 0, ndjson([{"k": 1}]))
    await_trimming(cluster, "later")
    cluster.sql("DROP STREAM later")


def lose_the_store(cluster):
    """Returns once the loss has been accepted, and every running view has been saved again."""

    def is_saved(checkpoint):
        view, (_, error) = checkpoint
        return not error or (view and state(cluster, view) == "suspended")

    [own] = (cluster.directory / "checkpoints").iterdir()
    own.rename(cluster.directory / "lost")
    own.mkdir(exist_ok=True)
    (own / "accepted").write_text(ACCEPTED_LOSS)
    (own / "accepted").rename(own / "cluster")
    eventually(lambda: pass_checkpoints(cluster, 3) or all(map(is_saved, checkpoints(cluster).items())))


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, *QUICK, "--frozen-limit-mib=0", "--memory-limit-mib", 64, workers=2) as running:
        running.sql("CREATE STREAM chatter (k INT) WITH (retention = '1 second')")
        yield running


def rewrite_a_table_many_times(cluster):
    """Leaves the view `sums` far behind a table whose every row has changed in every version."""
    cluster.sql(
        "CREATE TABLE t (k INT PRIMARY KEY, x INT); CREATE MATERIALIZED VIEW sums AS SELECT k, sum(x) AS x FROM t GROUP BY k"
    )
    rows, times = 20_000, 400
    for x in range(times):
        batch = pa.table({"k": pa.array(range(rows), pa.int32()), "x": pa.repeat(pa.scalar(x, pa.int32()), rows)})
        cluster.produce("t", "p", x * rows, arrow(batch), ARROW)
    return [(times - 1,)]
