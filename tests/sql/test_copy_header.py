"""COPY's option HEADER takes every spelling of a boolean that PostgreSQL does."""

import pytest
from psycopg import errors

from support.harness import Cluster


def test_header_is_a_boolean_and_match_is_refused_by_name(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE parts (header TEXT)")
    with cluster.connect() as session:
        for value in ["on", "1", "'true'", "OFF", "0", "false"]:
            with session.cursor().copy(f"COPY parts (header) FROM STDIN (FORMAT csv, HEADER {value})") as copy:
                copy.write("first\nsecond\n")
        with pytest.raises(errors.FeatureNotSupported, match="HEADER MATCH"):
            session.execute("COPY parts FROM STDIN (FORMAT csv, HEADER MATCH)")
    assert cluster.sql("SELECT header, count(*) FROM parts GROUP BY 1 ORDER BY 1") == [("first", 3), ("second", 6)]
