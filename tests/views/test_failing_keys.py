"""A filter on a key that failed for some record gives that error, and never just leaves the record out."""

import pytest
from psycopg import errors

from support.harness import patiently
from support.postgres import Postgres

COLUMNS = "k INT, a INT, b INT"
# The last key is NULL, as one that fails is stored.
GOOD = "INSERT INTO t VALUES (1, 6, 3), (3, 8, 2), (4, NULL, 1)"
BAD = "INSERT INTO t VALUES (2, 6, 0)"
VIEWS = {
    "listed": "SELECT k, a / b AS q FROM t",
    "grouped": "SELECT count(*) AS k, a / b AS q FROM t GROUP BY 2",
    "joined": "SELECT k, x.a / x.b AS q FROM t x JOIN t y USING (k)",
}
READS = [
    "SELECT * FROM @ WHERE q > 1",
    "SELECT * FROM @ WHERE q = 2",
    "SELECT * FROM @ WHERE q IN (2, 4, 5)",
    "SELECT * FROM @ WHERE q = 2 OR k = 3",
    "SELECT * FROM @ WHERE q IS NULL",
    "SELECT * FROM @ WHERE q IS NOT NULL",
    "SELECT * FROM @ WHERE q > 1 ORDER BY q DESC LIMIT 1",
    "SELECT count(*) FROM @ WHERE q = 4",
]


def answers(connection):
    reads = [read.replace("@", view) for view in VIEWS for read in READS]
    return {read: sorted(patiently(lambda: connection.execute(read).fetchall()), key=repr) for read in reads}


def test_a_filter_on_a_key_hides_no_failure_of_it(cluster):
    with Postgres() as server, server.connect() as theirs, cluster.connect() as ours, cluster.connect() as follower:
        ours.execute(f"CREATE STREAM t ({COLUMNS})")
        theirs.execute(f"CREATE TABLE t ({COLUMNS}); {GOOD}")
        for name, query in VIEWS.items():
            ours.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
            theirs.execute(f"CREATE VIEW {name} AS {query}")
        patiently(lambda: ours.execute(GOOD))
        expected = answers(theirs)
        assert answers(ours) == expected

        with pytest.raises(errors.DivisionByZero):
            with follower.cursor().copy("COPY (SUBSCRIBE (SELECT * FROM listed WHERE q = 2)) TO STDOUT") as copy:
                changes = copy.rows()
                assert [next(changes)[1:] for _ in range(2)] == [("1", "1", "2"), ("0", None, None)]
                # The second record would be news to a subscriber that had missed the failure.
                patiently(lambda: ours.execute(f"{BAD}, (5, 2, 1)"))
                assert next(change for change in changes if change[1] != "0") is None
        theirs.execute(BAD)
        for read in expected:
            for connection in theirs, ours:
                with pytest.raises(errors.DivisionByZero):
                    patiently(lambda: connection.execute(read))
        assert patiently(lambda: ours.execute("SELECT * FROM listed WHERE k = 1 AND q = 2").fetchall()) == [(1, 2)]

        theirs.execute("UPDATE t SET k = 5, a = 2, b = 1 WHERE b = 0")
        for name in VIEWS:
            ours.execute(f"ALTER MATERIALIZED VIEW {name} SET (on_error = 'skip')")
        assert answers(ours) == answers(theirs)
