"""What one user's statements can still cost others."""

import signal
import socket
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest

from support.harness import Cluster, eventually
from support.late_gateways import Relay
from support.stalls import known_issue, known_wrong, should_be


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


class Pooler(Relay):
    """Keeps its connection to the gateway when its client hangs up."""

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                # The client's goodbye can come in one piece with its last statement.
                sink.sendall(data.removesuffix(b"X\0\0\0\4"))
        self.released.wait()


@known_wrong("a gateway goes on with a commit if its client's hang-up does not reach it")
def test_a_look_is_final_although_a_pooler_hides_the_hang_up(tmp_path: Path) -> None:
    """See journal/announced-commits.md."""
    with Cluster(tmp_path, "--coordinators", 1, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        pooler = Pooler(urlsplit(cluster.sql_urls[0]).netloc.rpartition("@")[2])
        session = psycopg.connect(cluster.sql_urls[0], port=pooler.server.getsockname()[1], autocommit=True)
        state = f"SELECT state FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
        session.execute("BEGIN; INSERT INTO s VALUES (1)")
        cluster.kill("coordinator-0", signal.SIGSTOP)
        try:
            session.pgconn.send_query(b"COMMIT")
            session.close()
            told = cluster.sql("SELECT k FROM s")
        finally:
            cluster.kill("coordinator-0", signal.SIGCONT)
        eventually(lambda: cluster.sql(state) == [("idle",)])
        pooler.released.set()
        should_be(cluster.sql("SELECT k FROM s"), told)


@known_wrong("a commit takes a step of its own for each view that it builds")
def test_a_commit_whose_view_cannot_be_built_leaves_nothing(cluster: Cluster) -> None:
    """See journal/commits-that-build-views.md."""
    cluster.sql("CREATE TABLE t (k INT); CREATE MATERIALIZED VIEW stopped WITH (memory_limit = '1 GB') AS SELECT k FROM t")
    cluster.sql("INSERT INTO t VALUES (1); ALTER MATERIALIZED VIEW stopped SET (memory_limit = '1 B')")
    cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'stopped'", [("suspended",)])
    with pytest.raises(psycopg.Error, match="suspended"):
        cluster.sql("INSERT INTO t VALUES (2); CREATE MATERIALIZED VIEW unbuildable AS SELECT k FROM stopped")
    should_be(cluster.sql("SELECT k FROM t ORDER BY k"), [(1,)])
