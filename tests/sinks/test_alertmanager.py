"""Sinks that page through a real Alertmanager."""

import itertools
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from support.clocks import Clocks, clocks  # noqa: F401
from support.harness import Cluster, eventually, is_running, patiently
from support.on_call import Alertmanager, Pages, paged
from support.secured import Credentials, SecuredCluster
from support.suspension import resume, suspend

TROUBLE = "SkewproofAlertsUnreliable"
ONCE = ["firing", "resolved"]
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def pages() -> Iterator[Pages]:
    with paged() as received:
        yield received


@pytest.fixture
def manager(tmp_path: Path, pages: Pages) -> Iterator[Alertmanager]:
    pages.alerts.clear()
    with Alertmanager(tmp_path / "alertmanager", pages.address) as running:
        yield running


class Rule:
    """A table of hosts, a view of those that fail over a tenth of their requests, and a sink with the view's name."""

    def __init__(self, cluster: Cluster, urls: str, options: str = "") -> None:
        self.cluster, self.name, self.gateway = cluster, f"hot{next(NUMBERS)}", 0
        self.options = f"alertmanager = '{urls}', labels = 'host, severity=page'{options}"
        cluster.sql(f"""CREATE TABLE {self.name}_hosts (host TEXT PRIMARY KEY, errors INT, requests INT);
            CREATE MATERIALIZED VIEW {self.name} AS SELECT host, sum(errors) AS errors FROM {self.name}_hosts
            GROUP BY host HAVING sum(errors)::float8 / sum(requests) > 0.1""")
        cluster.sql(f"CREATE SINK {self.name} FROM {self.name} WITH ({self.options})")

    def put(self, host: str, errors: int, requests: int = 10) -> None:
        statement = f"INSERT INTO {self.name}_hosts VALUES (%s, %s, %s)"
        patiently(lambda: self.cluster.sql(statement, [host, errors, requests], gateway=self.gateway))

    def status(self, column: str) -> str:
        return self.cluster.sql(f"SELECT {column} FROM skewproof.sinks WHERE sink = %s", [self.name], gateway=self.gateway)[0][0]

    def settle(self, pages: Pages) -> None:
        """Returns once a later alert has come and gone, so that any earlier page has arrived."""
        host = f"marker{next(NUMBERS)}"
        for errors, story in [(9, ONCE[:1]), (0, ONCE)]:
            self.put(host, errors)
            eventually(lambda story=story: pages.of(alertname=self.name, host=host) == story)


def test_an_alert_fires_once_and_resolves_once_whatever_fails(tmp_path: Path, manager: Alertmanager, pages: Pages) -> None:
    host = 'db "1"\né'
    with Cluster(tmp_path / "cluster", "--gateways", 3, "--no-restart") as cluster:
        rule, gateways = Rule(cluster, manager.url, ", for = '1 second'"), [it["id"] for it in cluster.nodes("gateway")]

        def kill_its_gateway() -> None:
            victim = eventually(lambda: (it := rule.status("gateway")) in alive and it)
            alive.remove(victim)
            rule.gateway = gateways.index(alive[0])
            cluster.kill(victim)

        alive = list(gateways)
        for errors in range(2, 9):
            rule.put(host, errors)
        eventually(lambda: pages.of(host=host))
        assert pages.alerts[0]["labels"] == {"alertname": rule.name, "host": host, "severity": "page"}
        # Enough changes for the journal to be summed up.
        cluster.sql(f"INSERT INTO {rule.name}_hosts SELECT repeat('x', 2000) || i, 5, 10 FROM generate_series(1, 40) i")
        cluster.sql(f"DELETE FROM {rule.name}_hosts WHERE host LIKE 'x%'")
        rule.put(host, 9)
        kill_its_gateway()
        rule.settle(pages)

        manager.stop()
        eventually(lambda: manager.address in (rule.status("error") or ""))
        manager.__enter__()
        [alert] = eventually(lambda: manager.firing(rule.name))
        assert alert["annotations"] == {"errors": "9"}
        rule.settle(pages)
        assert pages.of(host=host) == ["firing"]

        # The gateway that fired it never hears of its end.
        cluster.kill(victim := rule.status("gateway"), signal.SIGSTOP)
        rule.gateway = gateways.index(next(it for it in alive if it != victim))
        rule.put(host, 0)
        cluster.kill(victim)
        eventually(lambda: pages.of(host=host) == ONCE)
        rule.settle(pages)
        assert pages.of(host=host) == ONCE


def test_a_blip_pages_nobody_and_a_lull_resolves_nothing(cluster: Cluster, manager: Alertmanager, pages: Pages) -> None:
    waiting = Rule(cluster, manager.url, ", for = '1 hour'")
    lingering = Rule(cluster, manager.url, ", keep_firing_for = '1 hour'")
    timed = Rule(cluster, manager.url, ", for = '2 seconds', keep_firing_for = '2 seconds'")
    for errors in (9, 0, 9, 0):
        waiting.put("a", errors)
        lingering.put("a", errors)
    for errors, story in [(9, ONCE[:1]), (0, ONCE)]:
        started = time.time()
        timed.put("a", errors)
        eventually(lambda story=story: pages.of(alertname=timed.name) == story)
        assert time.time() - started > 1.5
    eventually(lambda: pages.of(alertname=lingering.name))
    assert (pages.of(alertname=waiting.name), pages.of(alertname=lingering.name)) == ([], ["firing"])
    cluster.sql(f"DROP SINK {waiting.name}, {lingering.name}, {timed.name}")


def test_a_view_that_fails_raises_an_alert_and_resolves_none(cluster: Cluster, manager: Alertmanager, pages: Pages) -> None:
    rule = Rule(cluster, manager.url)
    rule.put("idle", 0, 0)
    rule.put("burning", 9)
    eventually(lambda: pages.of(host="burning") and pages.of(alertname=TROUBLE, sink=rule.name, severity="page"))
    assert "division by zero" in manager.firing(TROUBLE)[0]["annotations"]["summary"]
    rule.put("idle", 0, 1)
    eventually(lambda: pages.of(alertname=TROUBLE) == ONCE)

    cluster.sql(f"INSERT INTO {rule.name}_hosts SELECT i::text, 0, 1 FROM generate_series(1, 2000) i")
    suspend(cluster, rule.name)
    eventually(lambda: pages.of(alertname=TROUBLE) == [*ONCE, "firing"])
    # Alertmanager forgets its alerts, and must be told again although the view cannot be read.
    manager.stop()
    manager.__enter__()
    eventually(lambda: manager.firing(rule.name) and manager.firing(TROUBLE))
    resume(cluster, rule.name)
    eventually(lambda: pages.of(alertname=TROUBLE) == ONCE * 2)
    rule.settle(pages)
    assert pages.of(host="burning") == ["firing"]
    cluster.sql(f"DROP SINK {rule.name}")


def test_a_successor_resolves_the_alert_about_the_sink_if_its_trouble_has_ended(
    tmp_path: Path, manager: Alertmanager, pages: Pages
) -> None:
    with Cluster(tmp_path / "cluster", "--gateways", 2, "--no-restart", workers=1) as cluster:
        rule, gateways = Rule(cluster, manager.url), [it["id"] for it in cluster.nodes("gateway")]
        rule.put("idle", 0, 0)
        eventually(lambda: pages.of(alertname=TROUBLE))
        victim = eventually(lambda: rule.status("gateway"))
        rule.gateway = 1 - gateways.index(victim)
        # Only a paused sink is sure not to raise it again before the row is mended.
        cluster.kill(victim)
        patiently(lambda: cluster.sql(f"ALTER SINK {rule.name} PAUSE", gateway=rule.gateway))
        rule.put("idle", 0, 1)
        cluster.sql(f"ALTER SINK {rule.name} RESUME", gateway=rule.gateway)
        rule.settle(pages)
        assert manager.firing(TROUBLE) == []
        eventually(lambda: pages.of(alertname=TROUBLE) == ONCE)


def test_a_gateway_that_hands_its_sink_over_leaves_the_alert_about_it_firing(
    tmp_path: Path, manager: Alertmanager, pages: Pages
) -> None:
    with Cluster(tmp_path / "cluster", "--gateways", 2, "--no-restart", workers=1) as cluster:
        rule, gateways = Rule(cluster, manager.url, ", for = '2 seconds'"), [it["id"] for it in cluster.nodes("gateway")]
        rule.put("idle", 0, 0)
        eventually(lambda: pages.of(alertname=TROUBLE))
        victim = eventually(lambda: rule.status("gateway"))
        rule.gateway = 1 - gateways.index(victim)
        leaving = cluster.kill(victim, signal.SIGTERM)
        eventually(lambda: not is_running(leaving))
        rule.put("burning", 9)
        eventually(lambda: pages.of(host="burning"))
        assert pages.of(alertname=TROUBLE) == ["firing"]


@pytest.mark.parametrize("seconds", [-600, 600])
def test_a_gateway_with_a_wrong_clock_pages_and_resolves(
    tmp_path: Path,
    manager: Alertmanager,
    pages: Pages,
    clocks: Clocks,  # noqa: F811
    seconds: int,
) -> None:
    with Cluster(tmp_path / "cluster", "--no-restart", workers=3) as cluster:
        clocks.shift(time_of_day=seconds)
        clocks.restart(cluster, "gateway-0")
        cluster.await_rows("SELECT 1", [(1,)])
        Rule(cluster, manager.url).settle(pages)


@pytest.mark.parametrize("seconds", [-600, 600])
def test_a_cluster_whose_clocks_are_all_wrong_pages_and_resolves(
    tmp_path: Path,
    manager: Alertmanager,
    pages: Pages,
    clocks: Clocks,  # noqa: F811
    seconds: int,
) -> None:
    with Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster:
        cluster.crash()
        clocks.shift(time_of_day=seconds)
        clocks.lend(cluster.start)
        cluster.await_rows("SELECT 1", [(1,)])
        Rule(cluster, manager.url).settle(pages)


def test_a_view_that_falls_behind_raises_an_alert(tmp_path: Path, manager: Alertmanager, pages: Pages) -> None:
    with Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster:
        rule = Rule(cluster, manager.url)
        rule.put("a", 9)
        eventually(lambda: pages.of(host="a"))
        for worker in cluster.nodes("worker"):
            cluster.kill(worker["id"])
        eventually(lambda: pages.of(alertname=TROUBLE))
        assert pages.of(host="a") == ["firing"]


def test_a_sink_is_paused_and_altered_beside_a_dead_alertmanager(
    cluster: Cluster, manager: Alertmanager, pages: Pages, tmp_path: Path
) -> None:
    dead = Alertmanager(tmp_path / "dead", pages.address)
    rule = Rule(cluster, f"{dead.url}, {manager.url}/")
    rule.put("a", 9)
    eventually(lambda: pages.of(host="a") and dead.address in (rule.status("error") or ""))
    cluster.sql(f"ALTER SINK {rule.name} SET (alertmanager = '{manager.url}', labels = 'host, severity=ticket')")
    eventually(lambda: pages.of(severity="page") == ONCE and pages.of(severity="ticket") and rule.status("state") == "live")
    cluster.sql(f"ALTER SINK {rule.name} PAUSE")
    rule.put("a", 0)
    cluster.sql(f"ALTER SINK {rule.name} RESUME")
    eventually(lambda: pages.of(severity="ticket") == ONCE)
    cluster.sql(f"DROP SINK {rule.name}")


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("", "name the columns"),
        (", labels = 'hots'", 'no column "hots"'),
        (", labels = 'host, host=a'", "a name of its own"),
        (", labels = 'host', for = '-1 second'", "must not be negative"),
        (", labels = 'host', webhook = 'http://127.0.0.1:1'", "a sink takes either"),
    ],
)
def test_wrong_options_are_refused_by_name(cluster: Cluster, options: str, words: str) -> None:
    cluster.sql("CREATE TABLE IF NOT EXISTS named (host TEXT)")
    with pytest.raises(psycopg.Error, match=words):
        cluster.sql(f"CREATE SINK bad FROM named WITH (alertmanager = 'http://127.0.0.1:1'{options})")


def test_a_user_needs_leave_for_every_alertmanager(tmp_path: Path, manager: Alertmanager) -> None:
    credentials = Credentials(tmp_path / "credentials")
    credentials.add_user("team", "--read", "--create-views", "--sink-to", f"{manager.url}/*")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=1) as cluster, cluster.connect(user="team") as team:
        cluster.sql("CREATE STREAM s (k INT)")
        team.execute("CREATE MATERIALIZED VIEW v AS SELECT k FROM s GROUP BY k")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            team.execute(f"CREATE SINK p FROM v WITH (alertmanager = '{manager.url},{cluster.http_urls[0]}', labels = 'k')")
        team.execute(f"CREATE SINK p FROM v WITH (alertmanager = '{manager.url}', labels = 'k', headers = 'X-Key: hush')")
        assert "hush" not in str(cluster.sql("SELECT * FROM skewproof.sinks"))


def test_an_alert_outlasts_its_own_failing_row_and_a_lost_label(cluster: Cluster, manager: Alertmanager, pages: Pages) -> None:
    rule = Rule(cluster, manager.url, ", for = '1 second'")
    [(text,)] = cluster.sql("SELECT definition FROM skewproof.views WHERE view = %s", [rule.name])
    text = text.replace("CREATE", "CREATE OR REPLACE")
    rule.put("a", 9)
    eventually(lambda: pages.of(host="a"))
    faults = [
        (lambda: rule.put("a", 9, 0), lambda: rule.put("a", 9)),
        (lambda: cluster.sql(text.replace("SELECT host", "SELECT host AS machine")), lambda: cluster.sql(text)),
    ]
    for count, (harm, mend) in enumerate(faults):
        harm()
        eventually(lambda: pages.of(alertname=TROUBLE, sink=rule.name) == [*ONCE * count, "firing"])
        mend()
        eventually(lambda: pages.of(alertname=TROUBLE, sink=rule.name) == ONCE * (count + 1))
        rule.settle(pages)
        assert pages.of(host="a") == ["firing"] and all("host" in it["labels"] for it in manager.firing(rule.name))
    # A row that goes during a failure is resolved after it.
    rule.put("idle", 0, 0)
    rule.put("a", 0)
    rule.put("idle", 0)
    eventually(lambda: pages.of(host="a") == ONCE)
    cluster.sql(f"DROP SINK {rule.name}")


def test_a_gateway_that_hears_nothing_does_not_undo_what_another_has_resolved(
    tmp_path: Path, manager: Alertmanager, pages: Pages
) -> None:
    with Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster:
        rule = Rule(cluster, manager.url)
        rule.put("stays", 9)
        rule.put("ends", 9)
        eventually(lambda: pages.of(host="stays") and pages.of(host="ends"))
        for coordinator in cluster.nodes("coordinator"):
            cluster.kill(coordinator["id"])
        # The alert about the sink shows that the gateway has long been out of touch.
        eventually(lambda: pages.of(alertname=TROUBLE))

        def repeated_at() -> dict[str, str]:
            return {it["labels"]["host"]: it["updatedAt"] for it in manager.firing(rule.name)}

        before = repeated_at()
        eventually(lambda: all(at != before[host] for host, at in repeated_at().items()))
        before = repeated_at()
        [alert] = [it for it in manager.firing(rule.name) if it["labels"]["host"] == "ends"]
        manager.post([{"labels": alert["labels"], "startsAt": alert["startsAt"], "endsAt": alert["updatedAt"]}])
        eventually(lambda: repeated_at()["stays"] != before["stays"])
        assert list(repeated_at()) == ["stays"]
