"""Replacing a view never changes what the columns of its readers mean."""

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
