"""Views that should be shared, and are not."""

from support.harness import Cluster
from support.stalls import known_issue

SHARED = "SELECT count(shared_view) FROM skewproof.views"


@known_issue("a view that has been replaced is never shared")
def test_views_stay_shared_when_their_table_gains_a_column(tmp_path):
    """See journal/everything-together.md."""
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE jobs (job INT PRIMARY KEY, team INT); CREATE STREAM s (job INT, x INT)")
        for team in range(4):
            query = f"SELECT job, max(x) FROM s JOIN jobs USING (job) WHERE team = {team} GROUP BY job"
            cluster.sql(f"CREATE MATERIALIZED VIEW t{team} AS {query}")
        cluster.await_rows(SHARED, [(4,)])
        cluster.sql("ALTER TABLE jobs ADD COLUMN note TEXT")
        assert cluster.sql(SHARED) == [(4,)]
