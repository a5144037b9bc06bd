"""A store whose objects read wrongly for a while, though its marker reads well. See journal/pins.md."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import psycopg
import pytest

from support.checkpoints import ACCEPTED_LOSS, QUICK, TRIMMED, Counts, checkpoints, in_the_middle, objects, wrong_bits
from support.harness import BINARY, Cluster, eventually
from support.suspension import pass_checkpoints, resume, suspend, trim_the_log

TABLE = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)"
STATES = "SELECT DISTINCT state FROM skewproof.views WHERE view IN ('t', 'of_still', 'of_moving')"


@contextmanager
def misread(cluster: Cluster) -> Iterator[None]:
    """Restarts the cluster with a wrong bit in each stored byte. Those that it has not deleted are put right afterwards."""

    cluster.crash()
    with wrong_bits(cluster):
        cluster.start()
        yield


def trimmed(cluster: Cluster) -> Counts:
    cluster.sql(TABLE)
    counts = Counts(cluster)
    counts.await_trimming()
    # Its first records came a little later.
    eventually(lambda: counts.is_trimmed("moving") or counts.await_checkpoints(6))
    return counts


def await_new_checkpoints(counts: Counts) -> None:
    """Each is followed by a collection of garbage."""
    for _ in range(5):
        before = checkpoints(counts.cluster)[None][0]
        counts.send()
        eventually(lambda before=before: checkpoints(counts.cluster)[None][0] > before)


def await_rows(cluster: Cluster, query: str, expected: list[tuple[int]]) -> None:
    def has_them() -> bool:
        try:
            return bool(cluster.sql(query) == expected)
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return False

    eventually(has_them)


def test_tables_and_views_come_back_with_all_that_was_sent_meanwhile(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = trimmed(cluster)
        cluster.sql("CREATE MATERIALIZED VIEW total WITH (priority = 'critical') AS SELECT count(*) FROM t")
        with misread(cluster):
            cluster.await_rows(STATES, [("suspended",)])
            assert cluster.sql("SELECT state FROM skewproof.views WHERE view = 't'") == [("suspended",)]
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="kept and tried again"):
                cluster.sql("SELECT * FROM t")
            cluster.produce("t", "p", 0, b'{"k": 1001}')
            await_new_checkpoints(counts)
            backup = [BINARY, "backup", "--cluster", tmp_path / "cluster.json", "--to", tmp_path / "backup"]
            assert "cannot be read" in subprocess.run(backup, capture_output=True, text=True).stderr
        await_rows(cluster, "SELECT * FROM total", [(1001,)])
        cluster.await_rows(STATES, [("live",)])
        counts.check()
        counts.await_checkpoints(10)
        eventually(lambda: len(objects(tmp_path / "checkpoints")) < 100)
        cluster.crash()
        cluster.start()
        counts.check()
        assert cluster.sql("SELECT count(*) FROM t") == [(1001,)]


def test_one_wrong_bit_in_each_object_suspends_a_view_or_leaves_it_exact(tmp_path: Path) -> None:
    """Which pages those bits hit depends on how they were packed."""
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = trimmed(cluster)
        expected = {
            "SELECT k FROM t ORDER BY k": [(k,) for k in range(1, 1001)],
            "SELECT k, n FROM of_still ORDER BY k": [(k, 1) for k in range(10_000)],
            "SELECT k, n FROM of_moving ORDER BY k": sorted(counts.counts.items()),
        }

        def is_suspended_or_exact(query: str) -> bool:
            try:
                assert cluster.sql(query) == expected[query]
            except (psycopg.errors.ObjectNotInPrerequisiteState, psycopg.OperationalError) as error:
                return "kept and tried again" in str(error)
            return True

        cluster.crash()
        with wrong_bits(cluster, in_the_middle):
            cluster.start()
            for query in expected:
                eventually(partial(is_suspended_or_exact, query))
        cluster.await_rows(STATES, [("live",)])
        for query, rows in expected.items():
            cluster.await_rows(query, rows)


def test_a_view_that_was_never_saved_keeps_its_input_in_the_archive(tmp_path: Path) -> None:
    with Cluster(tmp_path, "--checkpoint-interval-ms", 3_600_000, "--input-partitions", 2, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (k INT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW unsaved AS SELECT k, count(*) FROM s GROUP BY k")
        cluster.sql("INSERT INTO s SELECT generate_series(1, 1000)")
        suspend(cluster, "unsaved")
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        trim_the_log(cluster)
        with misread(cluster):
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="kept and tried again"):
                resume(cluster, "unsaved")
            pass_checkpoints(cluster, 3)
        trim_the_log(cluster)
        await_rows(cluster, "SELECT count(*) FROM unsaved", [(1000,)])


def archived(cluster: Cluster) -> Counts:
    cluster.sql("CREATE STREAM kept (k INT); INSERT INTO kept SELECT generate_series(1, 1000)")
    counts = Counts(cluster)
    counts.await_trimming()
    return counts


def await_refusal_to_trim(counts: Counts) -> None:
    for view in ("of_moving", "of_still"):
        counts.cluster.sql(f"DROP MATERIALIZED VIEW {view} FORCE")

    def is_refused() -> bool:
        counts.send()
        return "accept the loss" in (checkpoints(counts.cluster)[None][1] or "")

    eventually(is_refused)


def test_an_archive_is_not_given_up(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = archived(cluster)
        with misread(cluster):
            await_refusal_to_trim(counts)
            await_new_checkpoints(counts)
        counts.await_checkpoints(10)
        cluster.sql("CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM kept")
        assert cluster.sql("SELECT * FROM late") == [(1000,)]


def test_an_archive_is_given_up_once_its_loss_is_accepted(tmp_path: Path) -> None:
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = archived(cluster)
        with misread(cluster):
            await_refusal_to_trim(counts)
            cluster.crash()
            [marker] = tmp_path.glob("checkpoints/*/cluster")
            marker.write_text(ACCEPTED_LOSS)
            cluster.start()
            eventually(lambda: counts.send() or not checkpoints(cluster)[None][1])
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                cluster.sql("CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM kept")
