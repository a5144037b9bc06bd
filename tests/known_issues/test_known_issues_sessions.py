"""What one user's statements can still cost others."""

import signal
import time
from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster, patiently
from support.stalls import known_issue


@known_issue("a view's resync discards the versions that transactions hold")
def test_a_transaction_outlives_a_change_of_on_error_above_its_view(cluster):
    """See journal/bug-transaction-beside-definitions.md."""
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW above AS SELECT k, count(*) AS n FROM s GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT max(n) FROM above; INSERT INTO s VALUES (1)")
    with cluster.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        assert connection.execute("SELECT * FROM below").fetchall() == [(1,)]
        cluster.sql("ALTER MATERIALIZED VIEW above SET (on_error = 'skip'); INSERT INTO s VALUES (1)")
        cluster.await_rows("SELECT * FROM below", [(2,)])
        assert connection.execute("SELECT * FROM below").fetchall() == [(1,)]


@known_issue("reads go on at the last version while none is made, and a saved commit waits for the next")
def test_another_session_can_tell_a_commits_outcome_after_ten_seconds(tmp_path: Path) -> None:
    """See journal/one-commit-point.md."""
    read = "SELECT k FROM t ORDER BY k"
    with Cluster(tmp_path, "--gateways", 2, "--coordinators", 1, workers=2) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (0)")
        with cluster.connect() as session:
            for statement in ["SET statement_timeout = '2s'", "BEGIN", "INSERT INTO t VALUES (1)"]:
                session.execute(statement)
            cluster.kill("coordinator-0", signal.SIGSTOP)
            try:
                with pytest.raises(psycopg.Error):
                    session.execute("COMMIT")
                # The promise is about the time that has passed.
                time.sleep(11)
                told = cluster.sql(read, gateway=1)
            finally:
                cluster.kill("coordinator-0", signal.SIGCONT)
        patiently(lambda: cluster.sql("INSERT INTO t VALUES (2)"))
        assert cluster.sql(read) == [*told, (2,)]
