"""What each release stored opens whole. The fixtures were written by the releases themselves, with write_fixtures.py."""

import psycopg
import pytest

from support import stored_frozen, stored_topics, stored_work
from support.fixtures import unpacked

NAMES = [f"{number}-{kind}" for number in (25, 26, 27) for kind in ("kafka", "long", "short")]
NEW_VIEW = "SELECT note, count(*) AS n, max(owner) AS owner FROM notes LEFT JOIN jobs USING (job) GROUP BY note"


@pytest.mark.parametrize("name", NAMES)
def test_it_opens_whole_and_carries_on(name, tmp_path):
    with unpacked(name, tmp_path) as stored:
        facts, kafka = stored.facts, stored.kafka
        printed = stored.upgrade()
        if name.startswith("25-"):
            assert "Upgraded" in printed
            could_hold_input = printed.partition("--hold-input-gib")[2].split()
            assert "loads" in could_hold_input and "suspended" not in could_hold_input
        else:
            assert "needs no upgrade" in printed
        with stored.cluster as cluster:
            assert stored_work.version(cluster) >= facts.version
            stored_work.check(cluster, facts.rounds)
            stored_work.check_pings(cluster, facts.pings)
            stored_work.await_sharing(cluster)
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                cluster.sql("SELECT * FROM suspended")
            assert not facts.is_trimmed or stored_work.is_trimmed(cluster)

            # Every old request is retried, and then new ones follow.
            rounds, before = facts.rounds + 2, stored_work.version(cluster)
            stored_work.send(cluster, range(rounds))
            stored_work.resume(cluster)
            cluster.sql(f"CREATE MATERIALIZED VIEW added AS {NEW_VIEW}")
            more = {"suspended": stored_work.SUSPENDED, "added": NEW_VIEW}
            stored_work.check(cluster, rounds, more)
            if kafka:
                stored_topics.check(cluster, facts.rounds)
                stored_topics.send(kafka, range(facts.rounds, rounds))
                stored_topics.check(cluster, rounds)
                stored_topics.check_altering(cluster, rounds, has_origins=name.startswith("27-"))

            stored_work.await_checkpoint(cluster, after=before)
            cluster.crash()
            assert "needs no upgrade" in stored.upgrade()
            stored_work.check(cluster.start(), rounds, more)


def test_a_deferrable_key_is_shared_with_a_row_that_a_release_copied(tmp_path):
    with unpacked("26-kafka", tmp_path) as stored, stored.cluster as cluster:
        stored_topics.check(cluster, stored.facts.rounds)
        stored_topics.check_sharing(cluster, stored.kafka, stored.facts.rounds)


@pytest.mark.parametrize("name", ["26-frozen", "27-frozen"])
def test_frozen_rows_open_whole_and_carry_on(name, tmp_path):
    with unpacked(name, tmp_path) as stored, stored.cluster as cluster:
        rounds = stored.facts.rounds
        stored_frozen.check(cluster, rounds)
        before = stored_work.version(cluster)
        stored_frozen.send(cluster, rounds)
        stored_work.await_checkpoint(cluster, after=before)
        cluster.crash()
        stored_frozen.check(cluster.start(), rounds + 1)
