"""A suspended view loses nothing, and comes back by itself. See journal/suspension-without-loss.md."""

import datetime
import itertools
import os
import re
import time
from collections import Counter

import psycopg
import pyarrow as pa
import pytest

from support.checkpoints import QUICK, TRIMMED, checkpoints
from support.harness import ARROW, Cluster, arrow, eventually, ndjson, patiently
from support.secured import Credentials, SecuredCluster
from support.suspension import cluster, pass_checkpoints, resume, state, suspend, trim_the_log  # noqa: F401

Unavailable = psycopg.errors.ObjectNotInPrerequisiteState
LIMIT_BYTES = 1 << 20


class Orders:
    """A stream with a short retention, and what a count of it by key must be."""

    def __init__(self, cluster):
        self.cluster, self.counts, self.sent = cluster, Counter(), 0
        cluster.sql(f"CREATE STREAM orders (k INT, pad TEXT) {TRIMMED}")

    def send(self, count=7):
        """Several producers reach several partitions. Each request is repeated."""
        keys = [(self.sent + n) % 101 for n in range(count)]
        for producer in "ppqqrr":
            self.cluster.produce("orders", producer, self.sent, ndjson({"k": k} for k in keys))
        self.counts.update(keys * 3)
        self.sent += count

    def offer(self):
        """One attempt to save a record that takes 50 to 100 kB in the log. Returns the refusal, if any."""
        record = {"k": -1, "pad": os.urandom(50_000).hex()}
        status, answer = self.cluster.post("orders", "large", self.counts[-1], ndjson([record]))
        assert status in (200, 429), answer
        self.counts[-1] += status == 200
        return answer.get("error", "")

    def check(self, view="totals"):
        self.cluster.await_rows(f"SELECT k, n FROM {view} ORDER BY k", sorted(self.counts.items()))


def create_totals(cluster, options=""):
    cluster.sql(f"CREATE MATERIALIZED VIEW totals {options} AS SELECT k, count(*) AS n FROM orders GROUP BY k")


def column(cluster, view, name):
    return cluster.sql(f"SELECT {name} FROM skewproof.views WHERE view = '{view}'")[0][0]


def await_checkpoint(cluster, view):
    eventually(lambda: pass_checkpoints(cluster, 3) or checkpoints(cluster).get(view, (0,))[0])


@pytest.fixture
def limited(tmp_path):
    with Cluster(tmp_path, *QUICK, "--hold-input-gib", LIMIT_BYTES / (1 << 30), workers=2) as running:
        running.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}")
        yield running


def test_a_view_returns_by_itself_after_its_retention_has_passed_and_the_cluster_has_crashed(cluster):
    orders = Orders(cluster)
    create_totals(cluster)
    for has_crash in False, True:
        orders.send()
        await_checkpoint(cluster, "totals")
        suspend(cluster, "totals")
        for _ in range(2):
            orders.send()
            trim_the_log(cluster)
        if has_crash:
            cluster.crash()
            cluster.start()
        cluster.sql("ALTER MATERIALIZED VIEW totals SET (memory_limit = 'none')")
        orders.check()


def test_views_that_were_suspended_at_different_times_each_get_their_own_part_of_the_archive(cluster):
    orders, views = Orders(cluster), ["first", "second", "third"]
    for view in views:
        cluster.sql(f"CREATE MATERIALIZED VIEW {view} AS SELECT k, count(*) AS n FROM orders GROUP BY k")
    for view in views:
        orders.send()
        await_checkpoint(cluster, view)
        suspend(cluster, view)
    orders.send(5000)
    trim_the_log(cluster)
    for view in views:
        resume(cluster, view)
        orders.check(view)
        orders.send()
        trim_the_log(cluster)


def test_a_checkpoint_in_the_middle_of_an_archived_segment_counts_each_record_once(cluster):
    cluster.sql("CREATE STREAM day (k INT) WITH (retention = '1 day')")
    cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) FROM day GROUP BY k")
    keys = itertools.count()

    def send():
        key = next(keys)
        cluster.produce("day", "p", key, ndjson([{"k": key}]))

    send()
    trim_the_log(cluster)
    cluster.sql("ALTER MATERIALIZED VIEW totals SET (memory_limit = '1 kB')")
    eventually(lambda: send() or state(cluster, "totals") == "suspended")
    send()
    trim_the_log(cluster)
    resume(cluster, "totals")
    assert cluster.sql("SELECT * FROM totals ORDER BY k") == [(key, 1) for key in range(next(keys))]


@pytest.mark.parametrize("history", ["complete", "retained"])
def test_a_view_that_is_suspended_before_its_first_checkpoint_loses_nothing(tmp_path, history):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}")
        orders = Orders(cluster)
        if history == "retained":
            orders.send()
            trim_the_log(cluster)
            orders.counts.clear()
    with Cluster(tmp_path, "--checkpoint-interval-ms", 3_600_000, "--input-partitions", 2, workers=2) as orders.cluster:
        create_totals(orders.cluster, f"WITH (history = '{history}')")
        orders.send()
        suspend(orders.cluster, "totals")
    with Cluster(tmp_path, *QUICK, workers=2) as orders.cluster:
        orders.send()
        trim_the_log(orders.cluster)
        resume(orders.cluster, "totals")
        orders.check()


def test_inner_views_and_readers_lose_nothing(cluster):
    orders = Orders(cluster)
    cluster.sql("""CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM orders o
        WHERE NOT EXISTS (SELECT 1 FROM chatter c WHERE c.k = o.k + 1000) GROUP BY k""")
    cluster.sql("CREATE MATERIALIZED VIEW below AS SELECT k, count(*) AS n FROM orders JOIN totals USING (k) GROUP BY k")
    orders.send()
    await_checkpoint(cluster, "below")
    for view in "totals", "below":
        suspend(cluster, view)
        orders.send()
        trim_the_log(cluster)
    for view in "below", "totals":
        cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (memory_limit = 'none')")
    orders.check("totals")
    orders.check("below")


def test_a_view_that_a_burst_had_suspended_catches_up_with_nobodys_help(tmp_path):
    with Cluster(tmp_path, *QUICK, "--suspend-after-ms", 2000, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM a (k INT, x BIGINT) {TRIMMED}; CREATE STREAM b (k INT, y BIGINT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW cheap AS SELECT count(*) FROM a")
        cluster.sql("CREATE MATERIALIZED VIEW costly AS SELECT count(*) AS n, max(x * y % 1009) FROM a JOIN b USING (k)")
        cluster.produce("b", "p", 0, ndjson({"k": 1, "y": y} for y in range(2000)))
        sent, count = 0, 20
        while (now := state(cluster, "costly")) != "suspended":
            # The rate rises only until the view falls behind, so its backlog is some seconds on any machine.
            count += 20 * (now == "live" and column(cluster, "costly", "lag_seconds") < 1)
            cluster.produce("a", "p", sent, ndjson({"k": 1, "x": sent + n} for n in range(count)))
            sent += count
            time.sleep(0.2)
        cluster.await_rows("SELECT n FROM costly", [(sent * 2000,)])


def test_a_suspended_view_does_not_keep_the_other_streams_in_the_log(cluster):
    orders = Orders(cluster)
    create_totals(cluster)
    cluster.sql(f"CREATE STREAM bulk (pad TEXT) {TRIMMED}")
    orders.send()
    suspend(cluster, "totals")
    for n in range(40):
        cluster.produce("bulk", "p", 4 * n, ndjson({"pad": os.urandom(500_000).hex()} for _ in range(4)))
        orders.send(1)

    def log_bytes():
        try:
            return sum(it.stat().st_size for it in cluster.directory.glob("log/input-*/*.segment"))
        except FileNotFoundError:
            return log_bytes()

    eventually(lambda: pass_checkpoints(cluster, 2) or 0 < log_bytes() < 45_000_000)
    resume(cluster, "totals")
    orders.check()


def test_at_the_limit_only_the_views_own_streams_are_refused_until_it_is_back(limited):
    orders = Orders(limited)
    create_totals(limited)
    orders.send()
    await_checkpoint(limited, "totals")
    suspend(limited, "totals")
    refusal = eventually(lambda: re.search(".*--hold-input-gib.*", orders.offer()))[0]
    assert 'view "totals"' in refusal and orders.counts[-1] > LIMIT_BYTES / 101_000
    metrics = dict(re.findall(r'(?m)^skewproof_view_(\w+){view="totals"} (\S+)', limited.request("GET", "/metrics")[1].decode()))
    assert float(metrics["held_input_bytes"]) >= float(metrics["held_input_limit_bytes"]) == LIMIT_BYTES
    trim_the_log(limited)
    assert "--hold-input-gib" in orders.offer()
    limited.sql("ALTER MATERIALIZED VIEW totals SET (memory_limit = 'none')")
    orders.send()
    orders.check()
    limited.await_rows("SELECT held_input_bytes FROM skewproof.views WHERE view = 'totals'", [(0,)])


def test_a_view_of_a_range_within_the_retention_holds_nothing(limited):
    limited.sql("CREATE STREAM beats (k INT, at TIMESTAMPTZ, pad TEXT) WITH (retention = '2 seconds')")
    limited.sql("CREATE MATERIALIZED VIEW alive AS SELECT k FROM beats WHERE at > now() - INTERVAL '1 second' GROUP BY k")
    patiently(lambda: limited.sql("INSERT INTO beats VALUES (1, now() + INTERVAL '1 year', '')"))
    suspend(limited, "alive")
    for n in range(3):
        limited.produce(
            "beats",
            "p",
            4 * n,
            ndjson({"k": 2, "at": "2001-01-01T00:00:00Z", "pad": os.urandom(300_000).hex()} for _ in range(4)),
        )
        pass_checkpoints(limited, 2)
    trim_the_log(limited)
    trim_the_log(limited)
    assert column(limited, "alive", "held_input_bytes") == 0
    resume(limited, "alive")
    assert limited.sql("SELECT * FROM alive") == [(1,)]


def test_such_a_view_does_hold_input_if_too_many_records_are_dated_in_the_future(cluster):
    cluster.sql(f"CREATE STREAM beats (at TIMESTAMPTZ) {TRIMMED}")
    cluster.sql("CREATE MATERIALIZED VIEW alive AS SELECT count(*) FROM beats WHERE at > now() - INTERVAL '0.5 seconds'")
    insert = "INSERT INTO beats SELECT now() + INTERVAL '1 year' FROM generate_series(1, 20000)"
    patiently(lambda: cluster.sql(insert))
    suspend(cluster, "alive")
    patiently(lambda: cluster.sql(insert))
    trim_the_log(cluster)
    resume(cluster, "alive")
    assert cluster.sql("SELECT * FROM alive") == [(40_000,)]


def test_a_view_with_retained_history_lets_go_at_the_limit_and_its_readers_lose_nothing(limited):
    orders = Orders(limited)
    create_totals(limited, "WITH (history = 'retained')")
    limited.sql(f"CREATE STREAM visits (k INT) {TRIMMED}")
    limited.sql("CREATE MATERIALIZED VIEW joined AS SELECT k, count(*) FROM visits JOIN totals USING (k) GROUP BY k")
    limited.sql("CREATE MATERIALIZED VIEW below AS SELECT count(*) FROM totals")
    patiently(lambda: limited.sql("INSERT INTO visits VALUES (7), (7)"))
    orders.send()
    await_checkpoint(limited, "joined")
    suspend(limited, "totals")
    while "has let go" not in column(limited, "totals", "reason"):
        assert "totals" not in orders.offer()
        time.sleep(0.02)
    limited.sql("ALTER MATERIALIZED VIEW totals SET (memory_limit = 'none')")
    trim_the_log(limited)
    assert (state(limited, "totals"), column(limited, "totals", "held_input_bytes")) == ("suspended", 0)

    limited.sql("ALTER MATERIALIZED VIEW totals SET (history = 'complete')")
    with pytest.raises(Unavailable, match="trimmed"):
        limited.sql("ALTER MATERIALIZED VIEW totals RESUME")
    pass_checkpoints(limited, 3)
    assert state(limited, "joined") == state(limited, "below") == "lagging" and checkpoints(limited)["joined"][0]

    limited.sql("ALTER MATERIALIZED VIEW totals SET (history = 'retained')")
    limited.sql("ALTER MATERIALIZED VIEW totals RESUME")
    orders.counts.clear()
    orders.send()
    orders.check()
    assert column(limited, "totals", "history_from") == column(limited, "below", "history_from") is not None
    limited.await_rows("SELECT * FROM joined", [(7, 2)])


def test_a_view_with_retained_history_starts_from_what_is_kept_and_says_so(cluster):
    orders = Orders(cluster)
    cluster.sql("CREATE STREAM names (k INT)")
    patiently(lambda: cluster.sql("INSERT INTO names SELECT generate_series(0, 100)"))
    create_totals(cluster)
    orders.send()
    [(trimmed_at,)] = cluster.sql("SELECT now()")
    trim_the_log(cluster)
    query = "AS SELECT k, count(*) AS n FROM orders JOIN names USING (k) GROUP BY k"
    for statement in "CREATE MATERIALIZED VIEW late", "CREATE OR REPLACE MATERIALIZED VIEW totals":
        assert (column(cluster, "totals", "history"), column(cluster, "totals", "history_from")) == ("complete", None)
        with pytest.raises(Unavailable, match="trimmed.*history = 'retained'"):
            cluster.sql(f"{statement} {query}")
        cluster.sql(f"{statement} WITH (history = 'retained') {query}")
    orders.counts.clear()
    orders.send()
    cluster.crash()
    cluster.start()
    for view in "late", "totals":
        orders.check(view)
        [(history, since, now)] = cluster.sql(f"SELECT history, history_from, now() FROM skewproof.views WHERE view = '{view}'")
        assert history == "retained" and trimmed_at - datetime.timedelta(seconds=1) < since < now


def test_only_an_administrator_may_create_a_view_that_could_have_input_refused(tmp_path):
    (tmp_path / "credentials").mkdir()
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("small", "--create-views", "--max-view-memory-mib", "4")
    with SecuredCluster(tmp_path / "cluster", credentials, *QUICK, workers=2) as cluster, cluster.connect(user="small") as small:
        cluster.sql(f"CREATE STREAM chatter (k INT) {TRIMMED}; CREATE STREAM s (k BIGINT, at TIMESTAMPTZ) {TRIMMED}")
        cluster.sql("CREATE STREAM for_ever (k INT); CREATE TABLE t (k INT PRIMARY KEY)")
        small.execute("CREATE MATERIALIZED VIEW whole AS SELECT count(*) FROM for_ever JOIN t USING (k)")
        small.execute("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '0.5 seconds'")
        small.execute("CREATE MATERIALIZED VIEW totals WITH (history = 'retained') AS SELECT k, count(*) FROM s GROUP BY k")
        for statement in [
            "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s",
            "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '1 hour'",
            "CREATE MATERIALIZED VIEW v AS SELECT max(n) FROM (SELECT count(*) AS n FROM s GROUP BY k) counts",
            "CREATE OR REPLACE MATERIALIZED VIEW recent AS SELECT count(*) FROM s",
            "ALTER MATERIALIZED VIEW totals SET (history = 'complete')",
        ]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="history = 'retained'"):
                small.execute(statement)

        # Below the limit, not even such a view is lost when its owner's quota suspends it.
        cluster.produce("s", "p", 0, arrow(pa.table({"k": range(400_000)})), ARROW)
        eventually(lambda: state(cluster, "totals") == "suspended")
        trim_the_log(cluster)
        cluster.sql("ALTER MATERIALIZED VIEW totals SET (priority = 'critical')")
        cluster.await_rows("SELECT count(*) FROM totals", [(400_000,)])
