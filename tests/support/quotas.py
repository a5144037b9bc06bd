"""A user whose shared views pass its quota."""

import contextlib

import pyarrow as pa

from support.harness import ARROW, arrow
from support.secured import Credentials, SecuredCluster


@contextlib.contextmanager
def sharing_beyond_a_quota(directory):
    """Ann's ten views fit her quota only while they are shared. Bob's eleventh is beyond his."""
    credentials = Credentials(directory / "credentials")
    for name, mib in ("ann", "64"), ("bob", "1"):
        credentials.add_user(name, "--create-views", "--max-view-memory-mib", mib)
    with SecuredCluster(directory / "cluster", credentials, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (team INT, k BIGINT); CREATE STREAM hosts (k BIGINT); CREATE STREAM own (k BIGINT)")
        for team, user in enumerate(["ann"] * 10 + ["bob"]):
            with cluster.connect(user=user) as owner:
                owner.execute(
                    f"CREATE MATERIALIZED VIEW of_{team} AS SELECT k, count(*) FROM s JOIN hosts USING (k) WHERE team = {team} GROUP BY k"
                )
        cluster.await_rows("SELECT count(shared_view) FROM skewproof.views", [(11,)])
        cluster.produce("hosts", "p", 0, arrow(pa.table({"k": range(600_000)})), ARROW)
        cluster.await_rows(f"SELECT state_bytes > {11 << 20} FROM skewproof.views WHERE view = 'of_10'", [(True,)])
        # Once this has been suspended, quotas have been reviewed with the shared view at that size.
        with cluster.connect(user="bob") as bob:
            bob.execute("CREATE MATERIALIZED VIEW large AS SELECT k, count(*) FROM own GROUP BY k")
        cluster.produce("own", "p", 0, arrow(pa.table({"k": range(200_000)})), ARROW)
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'large'", [("suspended",)])
        yield cluster
