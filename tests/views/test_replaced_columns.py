"""Replacing a view never changes what the columns of its readers mean."""

from contextlib import suppress

import pytest
from psycopg import errors

READERS = [
    "(key, total) AS SELECT * FROM counted",
    "(key, total) AS SELECT c.* FROM counted c",
    "AS SELECT key, total FROM counted AS c (key, total)",
    "AS SELECT key, total FROM (SELECT * FROM counted) AS c (key, total)",
    "AS SELECT DISTINCT k AS key, n AS total FROM counted NATURAL JOIN keys",
]
REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW counted AS SELECT {} FROM keys GROUP BY k"


@pytest.mark.parametrize("reader", READERS)
def test_a_view_keeps_its_columns_while_a_reader_takes_them_without_their_names(cluster, reader):
    cluster.sql("DROP STREAM IF EXISTS keys CASCADE; CREATE STREAM keys (k BIGINT); INSERT INTO keys VALUES (7), (7)")
    cluster.sql(REPLACE.format("k, count(*) AS n"))
    cluster.sql(f"CREATE MATERIALIZED VIEW renamed {reader}")
    with pytest.raises(errors.DependentObjectsStillExist, match="cannot change the columns"):
        cluster.sql(REPLACE.format("count(*) AS n, k"))
    assert cluster.sql("SELECT key, total FROM renamed") == [(7, 2)]
    cluster.sql(REPLACE.format("k, 10 * count(*) AS n"))
    assert cluster.sql("SELECT key, total FROM renamed") == [(7, 20)]


@pytest.mark.parametrize(
    ("reader", "columns"),
    [
        ("(key, total) AS SELECT * FROM counted", "count(*) AS n, k"),
        ("AS SELECT key, total FROM counted AS c (key, total)", "count(*) AS n, k"),
        # The new column would take the place of the enclosing query's.
        ("AS SELECT key, 2 FROM (VALUES (7)) v (key) WHERE EXISTS (SELECT FROM counted WHERE k = key)", "k, count(*) AS n, 0 AS key"),
    ],
)
def test_a_plain_view_keeps_its_meaning_too(cluster, reader, columns):
    cluster.sql("DROP STREAM IF EXISTS keys CASCADE; CREATE STREAM keys (k BIGINT); INSERT INTO keys VALUES (7), (7)")
    cluster.sql(REPLACE.format("k, count(*) AS n"))
    cluster.sql(f"CREATE VIEW renamed {reader}")
    with suppress(errors.DependentObjectsStillExist):
        cluster.sql(REPLACE.format(columns))
    assert cluster.sql("SELECT * FROM renamed") == [(7, 2)]
    cluster.sql(REPLACE.format("k, count(*) + 0 AS n"))


def test_a_column_that_a_plain_view_gains_does_not_enter_a_natural_join(cluster):
    cluster.sql("CREATE VIEW one AS SELECT 1 AS a; CREATE VIEW joined AS SELECT b FROM (SELECT 1 AS a, 2 AS b) two NATURAL JOIN one")
    with suppress(errors.DependentObjectsStillExist):
        cluster.sql("CREATE OR REPLACE VIEW one AS SELECT 1 AS a, 3 AS b")
    assert cluster.sql("SELECT * FROM joined") == [(2,)]
