"""No statement leaves a user with a view that could have everybody's input refused."""

import psycopg
import pytest

from support.secured import Credentials, SecuredCluster


def test_neither_a_user_nor_an_administrator_can_give_a_user_such_a_view(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("ann", "--create-views")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster, cluster.connect(user="ann") as ann:
        cluster.sql(
            "CREATE STREAM for_ever (k INT); CREATE STREAM s (at TIMESTAMPTZ, day DATE, n BIGINT) WITH (retention = '3 days')"
        )
        cluster.sql("CREATE MATERIALIZED VIEW vital AS SELECT count(*) FROM s")
        ann.execute("CREATE MATERIALIZED VIEW whole AS SELECT count(*) FROM for_ever")
        ann.execute("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '3 days'")
        ann.execute("CREATE MATERIALIZED VIEW daily AS SELECT count(*) FROM s WHERE day > now() - INTERVAL '1 day'")
        for time in "to_timestamp(n)", "at + INTERVAL '1000 hours'":
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="history = 'retained'"):
                ann.execute(f"CREATE MATERIALIZED VIEW ahead AS SELECT count(*) FROM s WHERE {time} > now()")
        for statement, view in [
            ("ALTER STREAM for_ever SET (retention = '1 hour')", "whole"),
            ("ALTER STREAM s SET (retention = '2 days')", "recent"),
            ("ALTER MATERIALIZED VIEW vital OWNER TO ann", "vital"),
        ]:
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=f'"{view}"'):
                cluster.sql(statement)
            cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (history = 'retained')")
            cluster.sql(statement)
