"""Every clock of the cluster is wrong, and is then put right. Nothing may be lost by that."""

import random
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from itertools import takewhile

import psycopg
import pytest

from support.clocks import DAY, Clocks
from support.harness import Cluster, eventually, ndjson
from support.suspension import resume, suspend

YEAR = 365 * DAY
LAST_HOUR = "at > now() - INTERVAL '1 hour'"


class Rig:
    """A cluster whose nodes all read `clocks`, and which takes checkpoints often."""

    def __init__(self, cluster, clocks):
        self.cluster, self.clocks, self.sent = cluster, clocks, {}

    def restart(self, error):
        self.cluster.crash()
        self.clocks.shift(time_of_day=error)
        self.clocks.lend(self.cluster.start)
        self.await_error(error)

    def await_error(self, error):
        """Waits until the versions' time is wrong by about so many seconds."""
        off = f"abs(extract(epoch FROM current_version_time()) - {time.time() + error})"
        self.cluster.await_rows(f"SELECT {off} < 300", [(True,)])

    def send(self, stream, count=1, ahead=0, **columns):
        record = {"at": (datetime.now(UTC) + timedelta(seconds=ahead)).isoformat(), **columns}
        first = self.sent.get(stream, 0)
        self.cluster.produce(stream, "p", first, ndjson([record] * count))
        self.sent[stream] = first + count

    def is_trimmed(self, stream):
        try:
            self.cluster.sql(f"CREATE MATERIALIZED VIEW probe AS SELECT count(*) FROM {stream}")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return True
        self.cluster.sql("DROP MATERIALIZED VIEW probe FORCE")
        return False

    def trim(self):
        """Waits until the log has been trimmed past all that has been sent."""
        stream = f"filler{len(self.sent)}"
        self.cluster.sql(f"CREATE STREAM {stream} (at TIMESTAMPTZ) WITH (retention = '1 ms')")
        eventually(lambda: self.send(stream) or self.is_trimmed(stream))


@pytest.fixture
def rig(request, tmp_path, tmp_path_factory, monkeypatch):
    flags = getattr(request, "param", [])
    cluster = Cluster(tmp_path, "--checkpoint-interval-ms", 200, *flags, workers=2)
    clocks = Clocks(tmp_path_factory.mktemp("clocks"), monkeypatch)
    try:
        clocks.lend(cluster.start)
        yield Rig(cluster, clocks)
    finally:
        cluster.stop()


def define_recent(cluster, retention, condition=LAST_HOUR):
    options = f"WITH (retention = '{retention}')" if retention else ""
    cluster.sql(f"CREATE STREAM s (at TIMESTAMPTZ, k INT, note TEXT) {options}")
    cluster.sql(f"CREATE MATERIALIZED VIEW recent AS SELECT count(*) AS n FROM s WHERE {condition}")


@pytest.mark.parametrize("retention", [None, "1 ms"])
def test_readers_and_subscribers_get_records_back_when_the_clocks_return(rig, retention):
    define_recent(rig.cluster, retention)
    rig.send("s")
    rig.cluster.await_rows("SELECT * FROM recent", [(1,)])
    rig.restart(DAY)
    rig.send("s")
    rig.trim()
    rig.cluster.await_rows("SELECT * FROM recent", [(0,)])
    subscribe = "COPY (SUBSCRIBE (SELECT * FROM recent)) TO STDOUT"
    with closing(rig.cluster.connect()) as connection, connection.cursor().copy(subscribe) as copy:
        lines = copy.rows()
        assert next(lines)[1:] == ("1", "0")
        rig.clocks.shift()
        rig.cluster.await_rows("SELECT * FROM recent", [(2,)])
        [(returned,)] = rig.cluster.sql("SELECT current_version()")
        sent = takewhile(lambda line: line[1] != "0" or int(line[0]) < returned, lines)
        assert sorted(line[1:] for line in sent if line[1] != "0") == [("-1", "0"), ("1", "2")]
    rig.await_error(0)


def test_a_join_that_cannot_be_built_again_and_its_reader_get_their_records_back(rig):
    cluster = rig.cluster
    cluster.sql("CREATE STREAM s (at TIMESTAMPTZ, k INT) WITH (retention = '1 ms')")
    cluster.sql("CREATE STREAM known (at TIMESTAMPTZ, k INT) WITH (retention = '1 ms')")
    cluster.sql(
        f"CREATE MATERIALIZED VIEW joined AS SELECT k, count(*) AS n FROM s JOIN known USING (k) WHERE s.{LAST_HOUR} GROUP BY k"
    )
    cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM joined")
    rig.send("known", 2, k=1)
    rig.send("s", 5, k=1)
    rig.trim()
    for error in (DAY, YEAR):
        rig.restart(error)
        rig.send("s", 5, k=1)
        rig.send("known", k=1)
        rig.trim()
        cluster.await_rows("SELECT * FROM joined", [])
    rig.restart(0)
    rig.restart(0)
    cluster.await_rows("SELECT * FROM total", [(60,)])
    rig.send("s", k=1)
    rig.trim()
    cluster.kill("worker-0")
    cluster.await_rows("SELECT * FROM joined", [(1, 64)])


def test_a_suspended_view_keeps_the_records_that_the_wrong_clocks_have_dated(rig):
    cluster = rig.cluster
    define_recent(cluster, "1 second", "at > now() - INTERVAL '0.5 seconds'")
    rig.send("s", ahead=2 * YEAR)
    suspend(cluster, "recent")
    rig.trim()
    rig.restart(YEAR)
    rig.send("s", 2, ahead=YEAR)
    rig.trim()
    rig.restart(0)
    rig.trim()
    resume(cluster, "recent")
    assert cluster.sql("SELECT * FROM recent") == [(3,)]


def test_a_jump_ages_no_input_no_archive_and_no_deletion(rig):
    cluster = rig.cluster
    cluster.sql("CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '2 hours')")
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ) WITH (version_column = 'at')")
    cluster.sql(f"CREATE MATERIALIZED VIEW changed AS SELECT k FROM t WHERE {LAST_HOUR}")
    rig.send("s", 3)
    rig.send("t", k=1, _deleted=True)
    rig.send("t", k=2)
    rig.trim()
    # A deletion is remembered for several eras, and one jump would end only one.
    for years in range(1, 8):
        rig.restart(years * YEAR)
        cluster.await_rows("SELECT * FROM changed", [])
        rig.send("t", k=2)
    rig.trim()
    rig.restart(0)
    rig.send("t", k=1, ahead=-600)
    rig.send("t", k=3)
    cluster.await_rows("SELECT * FROM changed ORDER BY k", [(2,), (3,)])
    cluster.sql("CREATE MATERIALIZED VIEW everything AS SELECT count(*) FROM s")
    assert cluster.sql("SELECT * FROM everything") == [(3,)]


def test_a_cluster_that_was_stopped_for_a_week_goes_on_and_survives_a_later_wrong_jump(rig):
    define_recent(rig.cluster, "1 ms")
    rig.send("s", 7)
    rig.trim()
    rig.restart(7 * DAY)
    rig.send("s", 2, ahead=7 * DAY)
    rig.cluster.await_rows("SELECT * FROM recent", [(2,)])
    rig.restart(YEAR)
    rig.trim()
    rig.restart(7 * DAY)
    rig.cluster.await_rows("SELECT * FROM recent", [(2,)])


def test_versions_wait_for_clocks_that_are_behind(rig):
    cluster = rig.cluster
    define_recent(cluster, "1 ms")
    rig.send("s", ahead=-7200)
    rig.send("s")
    rig.trim()
    [(before,)] = cluster.sql("SELECT current_version_time()")
    cluster.crash()
    rig.clocks.shift(time_of_day=-YEAR)
    rig.clocks.lend(cluster.start)
    rig.send("s")
    rig.trim()
    cluster.await_rows("SELECT * FROM recent", [(2,)])
    assert cluster.sql("SELECT current_version_time()")[0][0] >= before


@pytest.mark.parametrize("rig", [["--hold-input-gib", "0.00001"]], indirect=True)
def test_past_the_budget_input_is_trimmed_and_a_view_that_lacks_records_says_so(rig):
    cluster = rig.cluster
    define_recent(cluster, "1 ms")
    cluster.sql("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * n FROM recent")
    cluster.sql("CREATE STREAM kept (at TIMESTAMPTZ) WITH (retention = '2 hours')")
    cluster.sql(f"CREATE MATERIALIZED VIEW replayed AS SELECT count(*) FROM kept WHERE {LAST_HOUR}")
    rig.send("s")
    rig.send("kept", 4)
    cluster.sql("CREATE STREAM early (at TIMESTAMPTZ, k INT) WITH (retention = '1 ms')")
    cluster.sql(
        "CREATE MATERIALIZED VIEW brief AS SELECT count(*) FROM s JOIN early USING (k) WHERE s.at > now() - INTERVAL '1 second'"
    )
    cluster.sql(
        "CREATE MATERIALIZED VIEW awaited AS SELECT count(*) FROM s JOIN early USING (k) WHERE early.at > now() - INTERVAL '1 second'"
    )
    rig.send("early", ahead=DAY)
    rig.restart(YEAR)
    rig.send("s", note=random.Random(1).randbytes(8000).hex())
    eventually(lambda: rig.send("s") or rig.is_trimmed("s"))
    # A record that came after the last checkpoint would not be lost.
    rig.trim()
    rig.restart(0)
    cluster.await_rows("SELECT * FROM replayed", [(4,)])
    cluster.await_rows("SELECT reason LIKE '%clocks were ahead%' FROM skewproof.views WHERE view = 'recent'", [(True,)])
    for view in ("recent", "doubled"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match='"recent" is incomplete for up to'):
            cluster.sql(f"SELECT * FROM {view}")
    rig.send("s", 3, k=1)
    # Only what the brief range has lost is soon out of range. The other has lost a record from the future.
    cluster.await_rows("SELECT * FROM brief", [(0,)])
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match='"awaited" is incomplete'):
        cluster.sql("SELECT * FROM awaited")
    cluster.sql("ALTER MATERIALIZED VIEW recent RESUME")
    cluster.await_rows("SELECT * FROM doubled", [(6,)])
    rig.trim()
    rig.restart(0)
    cluster.await_rows("SELECT * FROM replayed", [(4,)])


def share_while_ahead(rig, earlier):
    """Eight views count a trimmed record. All but the `earlier` ones are made while it seems to have expired."""
    cluster = rig.cluster
    cluster.sql("CREATE STREAM s (at TIMESTAMPTZ, team INT, expires BIGINT) WITH (retention = '1 second')")
    view = "CREATE MATERIALIZED VIEW team{0} AS SELECT count(*) FROM s WHERE team = {0} AND to_timestamp(expires) > now()"
    for team in range(earlier):
        cluster.sql(view.format(team))
    rig.send("s", team=0, expires=int(time.time()) + DAY)
    rig.trim()
    eventually(lambda: rig.send("s") or rig.is_trimmed("s"))
    rig.restart(YEAR)
    for team in range(earlier, 8):
        cluster.sql(view.format(team))
    assert cluster.sql("SELECT count(shared_view) FROM skewproof.views WHERE view = 'team7'") == [(1,)]
    rig.trim()
    rig.restart(0)
    cluster.await_rows("SELECT reason LIKE '%clocks were ahead%' FROM skewproof.views WHERE view = 'team7'", [(True,)])


def test_a_view_that_was_shared_while_the_clocks_were_ahead_gets_its_records_back(rig):
    share_while_ahead(rig, earlier=7)
    rig.cluster.await_rows("SELECT * FROM team0", [(1,)])
    rig.trim()
    rig.cluster.await_rows("SELECT * FROM team0", [(1,)])


def test_one_view_can_accept_the_gap_of_a_shared_view_for_itself(rig):
    share_while_ahead(rig, earlier=0)
    rig.cluster.sql("ALTER MATERIALIZED VIEW team7 RESUME")
    rig.cluster.await_rows("SELECT * FROM team7", [(0,)])
    rig.cluster.await_rows("SELECT reason LIKE '%clocks were ahead%' FROM skewproof.views WHERE view = 'team0'", [(True,)])
