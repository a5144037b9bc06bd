"""What one user's statements can still cost others."""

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
