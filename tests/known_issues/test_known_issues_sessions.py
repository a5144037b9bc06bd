"""What one user's statements can still cost others. See bug-costly-compilation.md in journal/."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.costly_sql import listed
from support.harness import Cluster, patiently
from support.stalls import known_issue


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


@known_issue("a statement that has used its version is not run again at a later one")
def test_a_statement_that_names_its_version_outlives_one_too(cluster):
    """See journal/bug-transaction-beside-definitions.md."""
    cluster.sql("CREATE STREAM t (k INT); CREATE MATERIALIZED VIEW source AS SELECT k, count(*) AS n FROM t GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW reader AS SELECT max(n) FROM source; INSERT INTO t VALUES (1)")
    with ThreadPoolExecutor(1) as pool:
        change = lambda to: cluster.sql(f"ALTER MATERIALIZED VIEW source SET (on_error = '{to}'); INSERT INTO t VALUES (1)")
        changing = pool.submit(lambda: [change(to) for to in ["skip", "fail"] * 10])
        while not changing.done():
            cluster.sql("SELECT current_version(), * FROM reader")
