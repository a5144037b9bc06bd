"""Two signs in a row must not print as a comment. See journal/bug-refused-spellings.md."""


def test_a_view_may_have_two_signs_in_a_row(cluster):
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 5)")
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, - -a AS b, ~ -a AS c, - ~a AS d, a * - -1 AS e FROM t ORDER BY k LIMIT 3")
    cluster.await_rows("SELECT * FROM v", [(1, 5, 4, 6, 5)])
    cluster.sql("CREATE MATERIALIZED VIEW w AS SELECT - +a AS b, ~ -a + k AS c FROM t ORDER BY k LIMIT 3")
    cluster.await_rows("SELECT * FROM w", [(-5, 3)])
