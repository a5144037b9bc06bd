"""One team's changes to its views neither stop another's pager, nor are stopped by it."""

from collections.abc import Iterator

import pytest
from psycopg import errors

from support.secured import Credentials, SecuredCluster

BASE = "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT k, {} AS n FROM s GROUP BY k"


@pytest.fixture(scope="module")
def teams(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredCluster]:
    credentials = Credentials(tmp_path_factory.mktemp("credentials"))
    for name in "search", "mail", "ads":
        credentials.add_user(name, "--create-views", "--max-views", "2")
    with SecuredCluster(tmp_path_factory.mktemp("teams"), credentials, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT); INSERT INTO s VALUES (7)")
        yield cluster


def test_a_user_replaces_its_view_under_a_reader_that_keeps_its_columns(teams: SecuredCluster) -> None:
    with teams.connect(user="search") as search, teams.connect(user="mail") as mail:
        search.execute(BASE.format("count(*)"))
        mail.execute("CREATE MATERIALIZED VIEW top AS SELECT k, n FROM base ORDER BY n, k LIMIT 3")
        search.execute(BASE.format("2 * count(*)"))
        teams.await_rows("SELECT * FROM top", [(7, 2)])
        assert teams.sql("SELECT DISTINCT owner FROM skewproof.views WHERE view LIKE 'top%'") == [("mail",)]
        for statement in BASE.format("avg(k)"), "CREATE OR REPLACE MATERIALIZED VIEW top AS SELECT k, n FROM base":
            with pytest.raises(errors.InsufficientPrivilege, match=r"top.*mail"):
                search.execute(statement)


def test_a_quota_counts_no_inner_views(teams: SecuredCluster) -> None:
    create = "CREATE MATERIALIZED VIEW ranked{0} AS SELECT k, count(*) FROM s GROUP BY k ORDER BY 2, 1 LIMIT {0}"
    with teams.connect(user="ads") as ads:
        for n in 1, 2:
            ads.execute(create.format(n))
        assert teams.sql("SELECT count(*) > 2 FROM skewproof.views WHERE owner = 'ads'") == [(True,)]
        with pytest.raises(errors.ConfigurationLimitExceeded, match="limit of 2 views"):
            ads.execute(create.format(3))


def test_a_replacement_stays_critical_unless_it_says_otherwise(teams: SecuredCluster) -> None:
    for options, priority in (
        ("WITH (priority = 'critical')", "critical"),
        ("", "critical"),
        ("WITH (priority = 'normal')", "normal"),
    ):
        teams.sql(f"CREATE OR REPLACE MATERIALIZED VIEW urgent {options} AS SELECT count(*) FROM s")
        teams.await_rows("SELECT priority FROM skewproof.views WHERE view = 'urgent'", [(priority,)])
