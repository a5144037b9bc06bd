"""An answer of `IN` that differs from PostgreSQL's. See journal/bug-char-in-list.md."""

from harness import Cluster
from stalls import known_issue


@known_issue("the items are compared as text, where PostgreSQL makes them all CHAR")
def test_a_char_is_found_among_texts_whatever_their_trailing_spaces(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (c CHAR(4))")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT c IN ('ab '::text, 'x') AS is_found FROM s")
        cluster.sql("INSERT INTO s VALUES ('ab')")
        assert cluster.sql("SELECT is_found FROM v") == [(True,)]
