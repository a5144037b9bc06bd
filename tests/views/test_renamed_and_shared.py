"""A view keeps its meaning whatever becomes of its neighbours. See journal/bug-renamed-twice-read.md and journal/bug-neighbours-error.md."""

import itertools

import psycopg
import pytest

from support.harness import CSV, eventually, patiently
from support.stalls import csv, repeating


def test_a_replacement_does_not_point_a_dependent_at_whatever_took_a_renamed_views_name(cluster):
    define = "MATERIALIZED VIEW m AS SELECT k, x FROM t"
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, x INT)")
    patiently(lambda: cluster.sql("INSERT INTO t VALUES (1, 10)"))
    cluster.sql(
        f"""CREATE {define}; CREATE VIEW p AS SELECT k, x FROM m; CREATE VIEW a AS SELECT k FROM p WHERE x > 0;
        CREATE MATERIALIZED VIEW d AS SELECT a.k, p.x FROM a JOIN p ON a.k = p.k"""
    )
    cluster.sql(f"CREATE OR REPLACE {define}")
    cluster.sql("ALTER VIEW p RENAME TO p_old; CREATE MATERIALIZED VIEW p AS SELECT k, -x AS x FROM t")
    cluster.sql(f"CREATE OR REPLACE {define}")
    assert cluster.sql("SELECT * FROM d") == [(1, 10)]


def test_a_read_that_names_another_copys_constant_does_not_get_that_copys_error(cluster):
    cluster.sql("CREATE STREAM s (owner TEXT, x INT)")
    patiently(lambda: cluster.sql("INSERT INTO s VALUES ('a', 1), ('b', 0)"))
    cluster.sql("CREATE STREAM j (k INT)")
    for owner in "abc":
        cluster.sql(f"CREATE MATERIALIZED VIEW of_{owner} AS SELECT owner, count(*) FROM s JOIN j ON 1 / x = k WHERE owner = '{owner}' GROUP BY owner")
    eventually(lambda: cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'of_a'") != [(None,)])
    assert cluster.sql("SELECT * FROM of_a WHERE owner = 'b'") == []
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.sql("SELECT * FROM of_b")


def test_a_view_skips_its_errors_while_it_is_replaced(cluster):
    """See journal/bug-replaced-policy.md."""
    define = "MATERIALIZED VIEW skipping WITH (on_error = 'skip') AS SELECT k, sum(x) AS n FROM churning WHERE 10 / x > 0 GROUP BY k"
    cluster.sql(f"CREATE TABLE churning (k INT PRIMARY KEY, x INT); CREATE {define}")
    cluster.sql("CREATE MATERIALIZED VIEW middle AS SELECT k, n FROM skipping; CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM middle")
    rows, rounds, errors = 20_000, itertools.count(), []

    def write():
        at = next(rounds)
        cluster.produce("churning", "p", at * rows, csv("k,x", (f"{k},{0 if k == at else 1 + at % 9}" for k in range(rows))), CSV)
        # The views below should be a little behind, and never far.
        read()

    def read():
        try:
            cluster.sql("SELECT * FROM total")
        except psycopg.errors.DivisionByZero as error:
            errors.append(error)
        except psycopg.OperationalError:
            pass

    with repeating(write), repeating(read), repeating(read):
        for _ in range(12):
            cluster.sql(f"CREATE OR REPLACE {define}")
    assert not errors
