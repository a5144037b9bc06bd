"""A view that stays suspended for longer than its input is kept. See journal/bug-lost-by-suspension.md."""

from support.checkpoints import checkpoints
from support.harness import eventually, ndjson
from support.quotas import sharing_beyond_a_quota
from support.stalls import known_issue
from support.suspension import await_trimming, cluster, pass_checkpoints, suspend  # noqa: F401


@known_issue("a suspended view holds back trimming only for its own retention, or an hour")
def test_a_view_can_be_resumed_after_its_retention_has_passed(cluster):
    cluster.sql("CREATE STREAM orders (k INT) WITH (retention = '1 second'); CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM orders GROUP BY k")
    cluster.produce("orders", "p", 0, ndjson([{"k": 1}]))
    eventually(lambda: pass_checkpoints(cluster, 3) or checkpoints(cluster)["totals"][0])
    suspend(cluster, "totals")
    cluster.produce("orders", "p", 1, ndjson([{"k": 1}]))
    cluster.sql("CREATE STREAM later (k INT) WITH (retention = '1 second')")
    cluster.produce("later", "p", 0, ndjson([{"k": 1}]))
    await_trimming(cluster, "later")
    cluster.sql("ALTER MATERIALIZED VIEW totals RESUME")
    assert cluster.sql("SELECT * FROM totals") == [(1, 2)]


@known_issue("a view cannot be moved out of a shared one for its owner's quota")
def test_a_user_keeps_to_its_quota_in_a_view_that_others_share(tmp_path):
    """See journal/bug-quota-of-shared-views.md."""
    with sharing_beyond_a_quota(tmp_path) as cluster:
        assert cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'of_10'") == [(None,)]
