"""Records that are dated in the future, beside a retention."""

import time

import psycopg

from support.checkpoints import QUICK, TRIMMED
from support.clocks import DAY, clocks  # noqa: F401
from support.harness import Cluster, patiently
from support.secured import Credentials, SecuredCluster
from support.stalls import known_issue
from support.suspension import pass_checkpoints, suspend, trim_the_log

STREAMS = f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (k INT, at TIMESTAMPTZ) {TRIMMED}"
AHEAD = "CREATE MATERIALIZED VIEW ahead AS SELECT k, count(*) FROM s WHERE at > now() GROUP BY k"


@known_issue("records from the future are given up by the time of day", strict=False)
def test_a_record_from_the_future_survives_clocks_that_were_ahead(tmp_path, clocks):
    """See journal/bug-users-holding-input.md."""
    is_ahead = f"SELECT extract(epoch FROM current_version_time()) > {time.time() + DAY / 2}"
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql(STREAMS)
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1, now() + INTERVAL '1 hour')"))
        cluster.crash()
        clocks.shift(time_of_day=DAY)
        clocks.lend(cluster.start)
        cluster.await_rows(is_ahead, [(True,)])
        trim_the_log(cluster)
        cluster.crash()
        cluster.start()
        cluster.await_rows(is_ahead, [(False,)])
        cluster.sql(AHEAD)
        assert cluster.sql("SELECT * FROM ahead") == [(1, 1)]


@known_issue("whether a range needs records from the future depends on the input")
def test_a_users_view_of_many_future_records_has_no_input_refused(tmp_path):
    """See journal/bug-users-holding-input.md."""
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views")
    insert = "INSERT INTO s SELECT k, '2100-01-01' FROM generate_series(1, 10000) k"
    with SecuredCluster(tmp_path / "cluster", credentials, *QUICK, "--hold-input-gib", "0.00000001", workers=1) as cluster:
        cluster.sql(STREAMS)
        with cluster.connect(user="ann") as ann:
            try:
                ann.execute(AHEAD)
            except psycopg.errors.InsufficientPrivilege:
                return
        patiently(lambda: cluster.sql(insert))
        suspend(cluster, "ahead")
        for _ in range(2):
            cluster.sql(insert)
            pass_checkpoints(cluster, 3)
