"""A cluster that keeps crashing should not fill its store. See journal/cold-starts.md."""

from pathlib import Path

from support.identity import await_checkpoints, define, small
from support.stalls import known_wrong, should_be

RUNS = 4


@known_wrong("each run's checkpoints are kept, in case the next is a clone")
def test_crashes_leave_no_more_reserved_than_two_runs_need(tmp_path: Path) -> None:
    for run in range(RUNS):
        with small(tmp_path / "cluster", "--checkpoints", tmp_path / "store", "--checkpoint-interval-ms", 200) as cluster:
            if run == 0:
                define(cluster)
            await_checkpoints(cluster, 2)
            cluster.crash()
    reservations = list(tmp_path.glob("store/*/reservation-" + "?" * 16 + "-" + "?" * 16))
    should_be(max(len(reservations), 2), 2)
