"""What one user's statements can still cost others. See bug-parsed-statements.md, bug-unbounded-writes.md and bug-costly-compilation.md in journal/."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg import pq

from harness import Cluster, patiently
from secured import Credentials, SecuredCluster
from stalls import known_issue, memory_mib
from test_costly_sql import listed


@known_issue("nothing limits the sum of the syntax trees of requests that are running")
def test_the_running_requests_of_many_connections_share_a_limit(tmp_path):
    sql = b"COPY s FROM STDIN; SELECT 1 IN (%s1)" % (b"1," * 900_000)
    with Cluster(tmp_path, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (k INT)")
        for _ in range(8):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            if connection.pgconn.exec_(sql).status != pq.ExecStatus.COPY_IN:
                break
            assert memory_mib(cluster, "gateway-0") < 2000


@known_issue("a node makes no version while it compiles a definition")
def test_a_costly_definition_delays_no_version(tmp_path):
    with Cluster(tmp_path, "--gateways", 2, workers=1) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.sql(f"CREATE STREAM s (k INT); CREATE STREAM wide ({listed('c# INT', 1600)})")
        defining = pool.submit(cluster.sql, f"CREATE VIEW costly AS SELECT 1 FROM wide WHERE 1 IN ({listed('c1599', 45_000)})")
        while not defining.done():
            began = time.monotonic()
            patiently(lambda: cluster.sql("INSERT INTO s VALUES (1)", gateway=1))
            assert time.monotonic() - began < 2
        defining.result()


@known_issue("each user has a share of the memory for writes, but two shares are more than all of it")
def test_two_producers_unfinished_copies_leave_room_for_a_third_user(tmp_path):
    megabyte = b"x" * (1 << 20) + b"\n"
    credentials = Credentials(tmp_path / "credentials")
    for user in "ann", "bob":
        credentials.add_user(user, "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, "--no-restart", workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM s (t TEXT)")
        for user in "ann", "ann", "bob", "bob":
            connection = stack.enter_context(contextlib.closing(cluster.connect(user=user))).pgconn
            connection.nonblocking = 0
            connection.exec_(b"COPY s FROM STDIN")
            for _ in range(250):
                connection.put_copy_data(megabyte)
        cluster.sql("INSERT INTO s SELECT repeat('x', 1000000) FROM generate_series(1, 60)")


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
