"""A user with --create-views may change only its own views, and only within its quota."""


import psycopg
import pyarrow as pa
import pytest

from support.harness import ARROW, arrow, eventually
from support.quotas import sharing_beyond_a_quota
from support.secured import Credentials, SecuredCluster

COUNT = "SELECT COUNT(*) FROM s"


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    credentials = Credentials(tmp_path_factory.mktemp("credentials"))
    for name in ("ann", "bob"):
        credentials.add_user(name, "--create-views", "--max-views", "3")
    credentials.add_user("small", "--create-views", "--max-view-memory-mib", "4")
    with SecuredCluster(tmp_path_factory.mktemp("secured"), credentials, "--gateways", 2, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM s (k BIGINT); CREATE MATERIALIZED VIEW main AS {COUNT}")
        with cluster.connect(user="bob") as bob:
            bob.execute(f"CREATE MATERIALIZED VIEW bobs AS {COUNT}")
        yield cluster


@pytest.mark.parametrize(
    "statement",
    [
        "DROP MATERIALIZED VIEW main",
        "DROP MATERIALIZED VIEW bobs",
        "DROP STREAM s CASCADE",
        "CREATE STREAM more (k INT)",
        "CREATE TABLE more (k INT PRIMARY KEY)",
        "ALTER MATERIALIZED VIEW bobs SET (memory_limit = '1 kB')",
        "ALTER MATERIALIZED VIEW main RESUME",
        f"CREATE OR REPLACE MATERIALIZED VIEW main AS {COUNT}",
        f"CREATE MATERIALIZED VIEW urgent WITH (priority = 'critical') AS {COUNT}",
        "SELECT skewproof.drain('worker-0')",
        "INSERT INTO s VALUES (1)",
    ],
)
def test_an_owner_cannot_touch_what_is_not_its_own(secured, statement):
    with secured.connect(1, "ann") as ann, pytest.raises(psycopg.errors.InsufficientPrivilege):
        ann.execute(statement)


def test_an_owner_creates_alters_and_drops_views_up_to_its_quota(secured):
    with secured.connect(1, "ann") as ann:
        for name in "abc":
            ann.execute(f"CREATE MATERIALIZED VIEW {name} AS {COUNT}")
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded, match="limit of 3 views"):
            ann.execute(f"CREATE MATERIALIZED VIEW d AS {COUNT}")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("ALTER MATERIALIZED VIEW a SET (priority = 'critical')")
        ann.execute("ALTER MATERIALIZED VIEW a SET (on_error = 'skip'); DROP MATERIALIZED VIEW b")
        ann.execute(f"CREATE MATERIALIZED VIEW d AS {COUNT}")
        ann.execute(f"CREATE OR REPLACE MATERIALIZED VIEW d AS {COUNT}")
        owned = ann.execute("SELECT view FROM skewproof.views WHERE owner = 'ann' ORDER BY 1").fetchall()
        assert owned == [("a",), ("c",), ("d",)]
    secured.sql("DROP MATERIALIZED VIEW a, c, d")


def test_a_user_beyond_its_memory_loses_only_its_own_large_view(secured):
    with secured.connect(user="small") as small:
        small.execute("CREATE MATERIALIZED VIEW large AS SELECT k, COUNT(*) FROM s GROUP BY k")
        small.execute(f"CREATE MATERIALIZED VIEW tiny AS {COUNT}")
    secured.produce("s", "p", 0, arrow(pa.table({"k": range(400_000)})), ARROW)
    suspended = "SELECT view, reason FROM skewproof.views WHERE state = 'suspended'"
    ((view, reason),) = eventually(lambda: secured.sql(suspended))
    assert view == "large" and 'user "small"' in reason
    for name in ("main", "bobs", "tiny"):
        secured.await_rows(f"SELECT * FROM {name}", [(400_000,)])


def test_a_view_that_must_stay_does_not_cost_its_owner_the_others(tmp_path):
    """See journal/bug-limit-above-critical.md."""
    credentials = Credentials(tmp_path / "credentials")
    for name in "ann", "bob":
        credentials.add_user(name, "--create-views", "--max-view-memory-mib", "4")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        for user, name, columns in ("ann", "large", "k, count(*)"), ("ann", "tiny", "max(k)"), ("bob", "alone", "k, sum(k)"):
            with cluster.connect(user=user) as owner:
                owner.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT {columns} FROM s {'GROUP BY k' * (name != 'tiny')}")
        cluster.sql("CREATE MATERIALIZED VIEW below WITH (priority = 'critical') AS SELECT count(*) FROM large")
        cluster.sql("INSERT INTO s SELECT generate_series(1, 400000)")
        cluster.await_rows("SELECT * FROM below", [(400_000,)])
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'alone'", [("suspended",)])
        assert cluster.sql("SELECT view FROM skewproof.views WHERE state = 'suspended'") == [("alone",)]


def test_rows_that_only_a_shared_view_holds_cost_an_owner_no_view(tmp_path):
    """See journal/bug-quota-of-shared-views.md."""
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views", "--max-view-memory-mib", "4")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (team INT, k BIGINT)")
        with cluster.connect(user="ann") as ann:
            ann.execute(f"CREATE MATERIALIZED VIEW tiny AS {COUNT}")
            for team in range(8):
                ann.execute(f"CREATE MATERIALIZED VIEW of_{team} AS SELECT k, count(*) FROM s WHERE team = {team} GROUP BY k")
        views = lambda: set(cluster.sql("SELECT state, shared_view IS NOT NULL FROM skewproof.views"))
        eventually(lambda: ("live", True) in views())
        cluster.sql("INSERT INTO s VALUES (0, 7)")
        cluster.produce("s", "p", 0, arrow(pa.table({"team": [99] * 400_000, "k": range(400_000)})), ARROW)
        eventually(lambda: views() == {("live", False)})
        cluster.await_rows("SELECT * FROM tiny, of_0", [(400_001, 7, 1)])


def test_one_users_quota_does_not_split_a_view_that_others_share(tmp_path):
    """See journal/bug-quota-of-shared-views.md."""
    with sharing_beyond_a_quota(tmp_path) as cluster:
        assert cluster.sql("SELECT count(shared_view) FROM skewproof.views WHERE owner = 'ann' AND state != 'suspended'") == [(10,)]


def test_a_replacement_that_passes_the_quota_leaves_the_old_view(tmp_path):
    """See journal/bug-replacement-beyond-quota.md."""
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views", "--max-view-memory-mib", "4")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=2) as cluster, cluster.connect(user="ann") as ann:
        cluster.sql("CREATE STREAM s (k BIGINT)")
        for first in range(0, 6_000_000, 500_000):
            cluster.produce("s", "p", first, arrow(pa.table({"k": range(first, first + 500_000)})), ARROW)
        ann.execute("CREATE MATERIALIZED VIEW v AS SELECT k % 2 AS k, count(*) FROM s GROUP BY 1")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="not replaced"):
            ann.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k, count(*) FROM s GROUP BY 1")
        cluster.await_rows("SELECT count(*) FROM v", [(2,)])
