"""A drop whose append is delayed has no effect if what it rests on has changed. See journal/bug-delayed-drop.md."""

import re
from concurrent.futures import ThreadPoolExecutor, wait

from support.dropping import FAR_AHEAD, FLAGS, RECENT, await_refusal, reroute, use_and_suspend
from support.harness import PATIENCE, Cluster, patiently
from support.late_gateways import Relay, catch_up, names

DISCARD = re.compile(rb"DROP MATERIALIZED VIEW v FORCE")


class Discards(Relay):
    """Holds the append with which a gateway removes the view of a CREATE that has failed."""

    def carry(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                if self.trigger is not None and DISCARD.search(data):
                    self.is_holding.set()
                    self.released.wait()
                sink.sendall(data)
        except OSError:
            pass


def test_a_delayed_drop_spares_a_ranged_view_that_has_become_the_only_record(tmp_path):
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 seconds')")
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS {RECENT}")
        relay = reroute(cluster, Relay)
        with relay.holding(b"DROP MATERIALIZED VIEW recent"):
            dropping = pool.submit(cluster.sql, "DROP MATERIALIZED VIEW recent", gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            patiently(lambda: cluster.sql(FAR_AHEAD))
            await_refusal(cluster, RECENT)
        wait([dropping])
        catch_up(cluster)
        assert "recent" in names(cluster)


def test_the_delayed_removal_of_a_refused_view_spares_it_once_it_has_been_used(tmp_path):
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (k INT); CREATE MATERIALIZED VIEW source WITH (memory_limit = '1 GB') AS SELECT k FROM s")
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (1)"))
        cluster.sql("ALTER MATERIALIZED VIEW source SET (memory_limit = '1 B')")
        cluster.await_rows("SELECT state FROM skewproof.views", [("suspended",)])
        relay = reroute(cluster, Discards)
        with relay.holding():
            creating = pool.submit(cluster.sql, "CREATE MATERIALIZED VIEW v AS SELECT k FROM source", gateway=1)
            assert relay.is_holding.wait(PATIENCE)
            cluster.sql("ALTER MATERIALIZED VIEW source SET (memory_limit = 'none'); ALTER MATERIALIZED VIEW source RESUME")
            use_and_suspend(cluster)
        wait([creating])
        catch_up(cluster)
        assert "v" in names(cluster)


def test_a_routers_answer_does_not_hold_for_input_that_is_trimmed_after_it(tmp_path):
    with Cluster(tmp_path, *FLAGS, workers=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 seconds')")
        cluster.sql(f"CREATE MATERIALIZED VIEW recent AS {RECENT}")
        await_refusal(cluster, "SELECT count(*) FROM s")
        relay = reroute(cluster, Relay)
        with relay.server:
            with relay.holding(b"DROP MATERIALIZED VIEW recent"):
                dropping = pool.submit(cluster.sql, "DROP MATERIALIZED VIEW recent", gateway=1)
                assert relay.is_holding.wait(PATIENCE)
                patiently(lambda: cluster.sql(FAR_AHEAD))
                await_refusal(cluster, RECENT)
            # On a slow machine, the gateway gives up waiting for the log.
            assert dropping.exception().sqlstate in ("55000", "08007")
            catch_up(cluster)
        assert "recent" in names(cluster)
