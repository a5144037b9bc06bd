"""What `apply` gets wrong when files are in several folders. See journal/meaning-of-definitions.md."""

import contextlib

import psycopg

from support.harness import Cluster
from support.stalls import known_wrong, should_be


def needed(cluster: Cluster, script: str) -> list[str]:
    return [it for (it,) in cluster.sql(f"EXPLAIN DEFINITIONS '{script}'")]


@known_wrong("nothing records that the view's stream had this name")
def test_a_file_that_has_missed_a_renaming_replaces_no_view(cluster: Cluster) -> None:
    stream, view = "CREATE STREAM events (k INT)", "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events"
    cluster.sql(f"{stream}; {view}")
    cluster.sql("ALTER STREAM events RENAME TO renamed")
    cluster.sql(stream)
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        should_be(needed(cluster, view), [])


@known_wrong("both texts mean the same")
def test_an_edit_that_lists_the_columns_of_a_star_is_deployed(cluster: Cluster) -> None:
    reader = "CREATE MATERIALIZED VIEW reader AS SELECT {} FROM source"
    cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW source AS SELECT k FROM s")
    cluster.sql(reader.format("*"))
    should_be(len(needed(cluster, reader.format("k"))), 1)
