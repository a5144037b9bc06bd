"""A user whose views should be suspended for its quota, and are not."""

from support.quotas import sharing_beyond_a_quota
from support.stalls import known_issue


@known_issue("a view cannot be moved out of a shared one for its owner's quota")
def test_a_user_keeps_to_its_quota_in_a_view_that_others_share(tmp_path):
    """See journal/bug-quota-of-shared-views.md."""
    with sharing_beyond_a_quota(tmp_path) as cluster:
        assert cluster.sql("SELECT shared_view FROM skewproof.views WHERE view = 'of_10'") == [(None,)]
