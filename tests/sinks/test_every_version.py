"""A sink delivers rows that came and went in versions which no reader could have seen."""

import itertools
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from support.checkpoints import QUICK, wrong_bits
from support.harness import BINARY, PATIENCE, Cluster, eventually, patiently
from support.receivers import ALERTS, STATE, Webhook, webhook  # noqa: F401

# Enough for every cell to have some.
KEYS = 24
TEAM = "MATERIALIZED VIEW team{0} AS SELECT k FROM s WHERE team = {0} GROUP BY k HAVING sum(level) > 0"
SHARED = "SELECT count(shared_view) FROM skewproof.views"


class Flashes:
    """Makes alerts come and go without reading them, and remembers what a sink owes for each version."""

    def __init__(self, cluster: Cluster, team: int | None = None) -> None:
        self.cluster, self.first = cluster, 0
        self.rest = "" if team is None else f", {team}"
        self.owed: list[list[tuple]] = []

    def flash(self) -> None:
        """Each INSERT returns once it is in a version, so the two are in different ones."""
        keys = range(self.first, self.first + KEYS)
        for level in 1, -1:
            values = ", ".join(f"({key}, {level}{self.rest})" for key in keys)
            patiently(lambda values=values: self.cluster.sql(f"INSERT INTO s VALUES {values}"))
            self.owed.append([(key, level) for key in keys])
        self.first += KEYS

    def await_in(self, webhook: Webhook) -> None:
        eventually(lambda: len(webhook.changes()) >= KEYS * len(self.owed) or any("gap" in it for it in webhook.changes()))
        versions = itertools.groupby(webhook.changes(), lambda it: it["version"])
        assert [sorted((it["row"]["k"], it["diff"]) for it in changes) for _, changes in versions] == self.owed


@contextmanager
def paused(cluster: Cluster, role: str) -> Iterator[list[str]]:
    """No node of the role does anything meanwhile. Those that are not killed go on afterwards."""
    pids = {node["id"]: cluster.kill(node["id"], signal.SIGSTOP) for node in cluster.nodes(role)}
    try:
        yield list(pids)
    finally:
        for name in pids:
            try:
                cluster.kill(name, signal.SIGCONT)
            except ProcessLookupError:
                pass


def retracings(cluster: Cluster) -> int:
    return Path(cluster.node("gateway-0")["output"]).read_text().count("sinks have retraced")


def test_versions_that_no_cell_ever_had_are_delivered(tmp_path: Path, webhook: Webhook) -> None:
    """The view reads a table and an inner view, and its old input has been trimmed."""
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, "--input-partitions", 2, workers=2) as cluster:
        cluster.sql("""CREATE STREAM s (k INT, level INT) WITH (retention = '1 second');
            CREATE TABLE muted (k INT PRIMARY KEY); INSERT INTO muted VALUES (-1);
            CREATE MATERIALIZED VIEW alerts AS SELECT k FROM (SELECT k, sum(level) AS total FROM s GROUP BY k) totals
                WHERE total > 0 AND NOT EXISTS (SELECT FROM muted WHERE muted.k = totals.k);
            INSERT INTO s VALUES (-1, 1)""")
        cluster.sql(f"CREATE SINK pager FROM alerts {webhook.options}")
        flashes = Flashes(cluster)
        flashes.flash()
        cluster.await_rows("SELECT count(*) FROM s", [(0,)])
        with paused(cluster, "worker") as workers:
            flashes.flash()
            for name in workers:
                cluster.kill(name)
        flashes.await_in(webhook)
        eventually(lambda: retracings(cluster) > 0)
        with paused(cluster, "worker"):
            flashes.flash()
            cluster.crash()
        cluster.start()
        flashes.flash()
        flashes.await_in(webhook)
        cluster.await_rows("SELECT state, gaps FROM skewproof.sinks", [("live", 0)])


def test_no_version_is_missed_if_the_store_misreads_while_a_sink_catches_up(tmp_path: Path, webhook: Webhook) -> None:
    def logged(role: str, text: str) -> int:
        return sum(Path(node["output"]).read_text().count(text) for node in cluster.nodes(role))

    def has_recovered() -> bool:
        """Both workers have been lost, and the view and the sinks' table have been rebuilt since."""
        parts = Path(cluster.node("coordinator-0")["output"]).read_text().split("evicted worker")
        return len(parts) > 2 and len(set(re.findall(r"(\S+): migration ended .* lost cells\n", parts[-1]))) == 2

    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql("""CREATE STREAM s (k INT, level INT) WITH (retention = '1 second');
            CREATE MATERIALIZED VIEW alerts AS SELECT k FROM s GROUP BY k HAVING sum(level) > 0""")
        cluster.sql(f"CREATE SINK pager FROM alerts {webhook.options}")
        flashes = Flashes(cluster)
        flashes.flash()
        cluster.await_rows("SELECT count(*) FROM s", [(0,)])
        with ExitStack() as misreading:
            with paused(cluster, "worker") as workers:
                flashes.flash()
                with paused(cluster, "gateway"):
                    for name in workers:
                        cluster.kill(name)
                    eventually(has_recovered)
                    misreading.enter_context(wrong_bits(cluster))
            eventually(lambda: logged("router", "sinks wait for") or any("gap" in it for it in webhook.changes()))
        flashes.await_in(webhook)


def test_no_version_is_missed_in_strides_or_when_the_view_is_shared_moved_or_replaced(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, "--stride-ms", 600, workers=3) as cluster:
        cluster.sql(f"CREATE STREAM s (k INT, level INT, team INT); CREATE {TEAM.format(0)}")
        cluster.sql(f"CREATE SINK pager FROM team0 {webhook.options}")
        cluster.await_rows("SELECT prompt FROM skewproof.sinks", [(True,)])
        flashes = Flashes(cluster, team=0)
        flashes.flash()
        cluster.sql("; ".join(f"CREATE {TEAM.format(team)}" for team in range(1, 9)))
        eventually(lambda: flashes.flash() or cluster.sql(SHARED) == [(9,)])
        for statement in [
            "ALTER STREAM s ADD COLUMN note TEXT",
            f"CREATE OR REPLACE {TEAM.format(0)} AND count(*) < 10",
            "SELECT skewproof.drain('worker-1')",
        ]:
            flashes.flash()
            cluster.sql(statement)
            flashes.flash()
        flashes.await_in(webhook)


def test_no_version_is_missed_by_a_sink_whose_view_is_not_prompt(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, "--stride-ms", 600, workers=2) as cluster:
        cluster.sql(ALERTS)
        for n in range(32):
            cluster.sql(f"""CREATE STREAM s{n} (k INT); CREATE MATERIALIZED VIEW quiet{n} AS SELECT k FROM s{n};
                CREATE SINK quiet{n} FROM quiet{n} {webhook.options}""")
        cluster.sql(f"CREATE SINK pager FROM alerts {webhook.options}")
        flashes = Flashes(cluster)
        for _ in range(5):
            flashes.flash()
        with paused(cluster, "worker") as workers:
            flashes.flash()
            for name in workers:
                cluster.kill(name)
        flashes.await_in(webhook)
        cluster.await_rows("SELECT sink FROM skewproof.sinks WHERE NOT prompt", [("pager",)])


def test_versions_from_before_and_after_a_shared_view_was_narrowed_are_delivered(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (k INT, level INT, team INT)")
        cluster.sql("; ".join(f"CREATE {TEAM.format(team)}" for team in range(8)))
        cluster.await_rows(SHARED, [(8,)])
        cluster.sql(f"CREATE SINK pager FROM team0 {webhook.options}")
        flashes = Flashes(cluster, team=0)
        flashes.flash()
        patiently(lambda: cluster.sql("INSERT INTO s SELECT 1, 1, n FROM generate_series(100, 1100000) n"))
        eventually(lambda: flashes.flash() or cluster.sql("SELECT 1 FROM skewproof.views WHERE shared_view LIKE '%narrow'"))
        with paused(cluster, "worker") as workers:
            flashes.flash()
            for name in workers:
                cluster.kill(name)
        flashes.await_in(webhook)


def test_a_restored_sink_waits_then_delivers_its_backlog_and_starts_anew_under_another_id(
    tmp_path: Path, webhook: Webhook
) -> None:
    def run(*words: object) -> None:
        subprocess.run([BINARY, *map(str, words)], check=True, timeout=PATIENCE)

    webhook.status = 503
    with Cluster(tmp_path / "first", workers=1) as cluster:
        cluster.sql(f"{ALERTS}; CREATE SINK pager FROM alerts {webhook.options}")
        for key, level in (1, 1), (2, 1), (2, -1):
            patiently(lambda key=key, level=level: cluster.sql(f"INSERT INTO s VALUES ({key}, {level})"))
        cluster.await_rows(STATE, [("failing", 3)])
        run("backup", "--cluster", cluster.directory / "cluster.json", "--to", tmp_path / "backup")
    run("restore", "--from", tmp_path / "backup", "--dir", tmp_path / "second")
    webhook.status = 200
    with Cluster(tmp_path / "second", workers=1) as cluster:
        cluster.await_rows(STATE, [("paused", 4)])
        assert webhook.story() == []
        cluster.sql("ALTER SINK pager RESUME")
        eventually(lambda: webhook.story() == [(1, 1), (2, 1), (2, -1), (1, 1)])
        assert [len(list(run)) for _, run in itertools.groupby(it["id"] for it in webhook.changes())] == [3, 1]


def test_a_table_that_is_altered_is_sent_again_with_its_new_columns(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, 'x')")
        cluster.sql(f"CREATE SINK copy FROM t {webhook.options}")
        name = 'a "b" \\ },{'
        for statement, row in [
            ("ALTER TABLE t ADD COLUMN b INT", {"k": 1, "a": "x", "b": None}),
            ('ALTER TABLE t RENAME COLUMN a TO "a ""b"" \\ },{"', {"k": 1, name: "x", "b": None}),
            ("ALTER TABLE t RENAME TO u", {"k": 1, name: "x", "b": None}),
            ("ALTER TABLE u DROP COLUMN b", {"k": 1, name: "x"}),
        ]:
            cluster.sql(statement)
            eventually(lambda row=row: [it["row"] for it in webhook.changes()[-1:]] == [row])
            assert webhook.rows() == [tuple(row.values())]


def test_a_row_that_fails_for_a_while_is_a_gap(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("""CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1);
            CREATE MATERIALIZED VIEW v WITH (on_error = 'fail') AS SELECT k, 6 / sum(n) AS share FROM t GROUP BY k""")
        cluster.sql(f"CREATE SINK copy FROM v {webhook.options}")
        eventually(lambda: webhook.rows() == [(1, 6)])
        patiently(lambda: cluster.sql("UPDATE t SET n = 0"))
        cluster.await_rows("SELECT state, error LIKE '%division by zero%' FROM skewproof.sinks", [("failing", True)])
        patiently(lambda: cluster.sql("UPDATE t SET n = 2"))
        eventually(lambda: webhook.rows() == [(1, 3)])
        assert [it["diff"] for it in webhook.changes()] == [1, 0, -1, 1]
        cluster.await_rows("SELECT state, gaps FROM skewproof.sinks", [("live", 1)])


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k FROM s GROUP BY k HAVING sum(level) / min(weight) > 0",
        "SELECT k FROM s WHERE 1 / weight > 0 GROUP BY k HAVING sum(level) > 0",
        "SELECT k FROM (SELECT k, sum(level / weight) AS total FROM s GROUP BY k ORDER BY k LIMIT 999) t WHERE total > 0",
    ],
    ids=["group", "record", "source"],
)
def test_no_good_row_is_missed_beside_one_that_fails(tmp_path: Path, webhook: Webhook, query: str) -> None:
    with Cluster(tmp_path, "--checkpoint-interval-ms", 300, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM s (k INT, level INT, weight INT); CREATE MATERIALIZED VIEW alerts AS {query}")
        cluster.sql(f"CREATE SINK pager FROM alerts {webhook.options}")
        flashes = Flashes(cluster, team=1)
        flashes.flash()
        patiently(lambda: cluster.sql("INSERT INTO s VALUES (-1, 0, 0)"))
        flashes.flash()
        with paused(cluster, "worker") as workers:
            flashes.flash()
            for name in workers:
                cluster.kill(name)
        flashes.flash()
        eventually(lambda: sorted(webhook.story()) == sorted(itertools.chain(*flashes.owed)))
        (gap,) = (it for it in webhook.changes() if "gap" in it)
        assert gap["sequence"] == 2 * KEYS and "division by zero" in gap["error"]
        cluster.await_rows("SELECT state, gaps FROM skewproof.sinks", [("failing", 1)])


def test_a_sink_begins_with_the_records_of_its_own_commit(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        for key in range(1, 6):
            cluster.sql(f"CREATE TABLE t{key} (k INT PRIMARY KEY); INSERT INTO t{key} VALUES ({key})")
            cluster.sql(f"BEGIN; DELETE FROM t{key}; CREATE SINK s{key} FROM t{key} {webhook.options}; COMMIT")
            cluster.sql(f"INSERT INTO t{key} VALUES (-{key})")
        eventually(lambda: {it["row"]["k"] for it in list(webhook.arrivals)} >= set(range(-5, 0)))
        assert all(it["row"]["k"] < 0 for it in webhook.arrivals)
