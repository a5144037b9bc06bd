"""A sink loses and repeats nothing when its gateway wakes after another has had it, or when it catches up slowly."""

import itertools
import json
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.harness import Cluster, eventually, patiently
from support.receivers import STATE, Webhook, webhook  # noqa: F401
from support.suspension import resume, suspend

HOT = """CREATE TABLE load (k INT PRIMARY KEY, cpu INT, pad TEXT); CREATE STREAM other (n INT);
    CREATE MATERIALIZED VIEW hot AS SELECT k, pad FROM load WHERE cpu > 90"""
# The trail always keeps 64.
MANY_VERSIONS = 100
THROTTLED_TURNS = 150


class Site:
    """A sink of the machines that are hot, which has delivered the first."""

    def __init__(self, cluster: Cluster, webhook: Webhook) -> None:
        self.cluster, self.webhook, self.gateway = cluster, webhook, 0
        cluster.sql(HOT)
        cluster.sql(f"CREATE SINK pager FROM hot {webhook.options}")
        self.put(1, 99)
        cluster.await_rows("SELECT delivered FROM skewproof.sinks", [(1,)])
        gateways = [it["id"] for it in cluster.nodes("gateway")]
        [(self.owner,)] = cluster.sql("SELECT gateway FROM skewproof.sinks")
        self.gateway = len(gateways) - 1 - gateways.index(self.owner)

    def send(self, stream: str, record: dict[str, object]) -> None:
        """Returns once it is in a version, whether or not there are workers."""
        path, kind = f"/v1/streams/{stream}/records?wait=visible", {"Content-Type": "application/x-ndjson"}
        eventually(lambda: self.cluster.request("POST", path, json.dumps(record), kind, self.gateway)[0] == 200)

    def put(self, key: int, cpu: int, pad: str = "") -> None:
        self.send("load", {"k": key, "cpu": cpu, "pad": pad})

    def flash(self, key: int) -> list[tuple[int, int]]:
        self.put(key, 99)
        self.put(key, 0)
        return [(key, 1), (key, -1)]

    def pass_versions(self) -> None:
        for _ in range(MANY_VERSIONS):
            self.send("other", {"n": 0})

    def status(self, column: str) -> object:
        return patiently(lambda: self.cluster.sql(f"SELECT {column} FROM skewproof.sinks", gateway=self.gateway))[0][0]

    def await_takeover(self) -> None:
        eventually(lambda: self.status("gateway") not in (self.owner, None))

    def await_marker(self, key: int) -> None:
        self.put(key, 99)
        eventually(lambda: (key, 1) in self.webhook.story())


@pytest.fixture
def site(tmp_path: Path, webhook: Webhook) -> Iterator[Site]:
    with Cluster(tmp_path, "--gateways", 2, "--no-restart", workers=1) as cluster:
        yield Site(cluster, webhook)


def test_a_gateway_that_wakes_announces_no_gap_for_a_quiet_sink(site: Site) -> None:
    site.cluster.kill(site.owner, signal.SIGSTOP)
    site.await_takeover()
    site.pass_versions()
    [(newest,)] = site.cluster.sql("SELECT current_version()", gateway=site.gateway)
    eventually(lambda: site.status(f"version > {newest}"))
    site.pass_versions()
    site.cluster.kill(site.owner, signal.SIGCONT)
    eventually(lambda: site.status("gateway") == site.owner)
    site.await_marker(2)
    assert site.webhook.gaps() == []


def test_a_gateway_that_wakes_within_a_gap_which_another_has_ended_skips_nothing(site: Site) -> None:
    webhook = site.webhook
    webhook.status = 503
    pads = (str(it) * 200_000 for it in itertools.cycle(range(2)))
    eventually(lambda: site.put(1, 99, next(pads)) or site.status("gaps"))
    site.put(1, 0)
    site.cluster.kill(site.owner, signal.SIGSTOP)
    site.await_takeover()
    webhook.status = 200
    site.await_marker(2)
    eventually(lambda: site.status("backlog") == 0)
    # Its old backlog is refused, so the first gateway finds no room by which to leave its gap.
    webhook.answer = lambda body: 503 if len(body) > 100_000 else 200
    known, gaps = len(webhook.story()), webhook.gaps()
    site.cluster.kill(site.owner, signal.SIGCONT)
    eventually(lambda: site.status("gateway") == site.owner)
    site.pass_versions()
    story = site.flash(3)
    site.pass_versions()
    webhook.answer = lambda _: 200
    site.await_marker(4)
    assert (webhook.story()[known:], webhook.gaps()) == ([*story, (4, 1)], gaps)


def test_a_gateway_that_wakes_does_not_set_aside_what_another_has_delivered(site: Site) -> None:
    stopped: list[int] = []

    def answer(body: bytes) -> int:
        refused = [it for it in json.loads(body)["changes"] if it.get("row", {}).get("k") == 2 and not stopped]
        if refused and "late" in refused[0]:
            stopped.append(site.cluster.kill(site.owner, signal.SIGSTOP))
        return 413 if refused else 200

    site.webhook.answer = answer
    site.put(2, 99)
    site.put(3, 99)
    eventually(lambda: (2, 1) in site.webhook.story())
    site.await_takeover()
    eventually(lambda: site.status("state") == "live")
    site.cluster.kill(site.owner, signal.SIGCONT)
    eventually(lambda: site.status("gateway") == site.owner)
    site.await_marker(4)
    eventually(lambda: site.status("state") == "live" and site.status("delivered") == len(site.webhook.changes()))
    assert site.webhook.story() == [(1, 1), (3, 1), (2, 1), (4, 1)]


def test_a_new_address_gets_no_old_change_even_from_another_gateway(site: Site) -> None:
    site.webhook.answer = lambda body: 413 if b'"k":2' in body else 200
    known = len(site.webhook.arrivals)
    site.cluster.sql(f"ALTER SINK pager SET (webhook = '{site.webhook.base}/new')")
    site.cluster.kill(site.owner)
    site.put(2, 99)
    site.await_marker(3)
    assert 0 not in [it["sequence"] for it in site.webhook.arrivals[known:]]


def test_quiet_versions_do_not_outrun_a_slow_router_that_retraces(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, "--no-restart", "--input-partitions", 2, workers=1) as cluster:
        site = Site(cluster, webhook)
        cluster.kill("worker-0")
        for turn in range(3 * MANY_VERSIONS):
            site.put(9, turn % 90)
            site.send("other", {"n": 0})
        story = [(1, 1), *site.flash(2)]
        site.pass_versions()
        cluster.revive("worker-0")

        def has_caught_up() -> bool:
            """The router runs for a tenth of the time, so the gateway reports while its call waits."""
            cluster.kill("router-0", signal.SIGSTOP)
            for _ in range(9):
                cluster.post("other", "feed", next(numbers), b'{"n": 0}')
                time.sleep(0.01)
            cluster.kill("router-0", signal.SIGCONT)
            time.sleep(0.01)
            return (2, -1) in webhook.story() or bool(webhook.gaps())

        numbers = itertools.count()
        for _ in range(THROTTLED_TURNS):
            if has_caught_up():
                break
        eventually(lambda: (2, -1) in webhook.story() or webhook.gaps())
        assert (webhook.story(), webhook.gaps()) == (story, [])


def test_a_row_that_came_and_went_in_a_suspended_view_outlasts_its_replacement(tmp_path: Path, webhook: Webhook) -> None:
    with Cluster(tmp_path, workers=1) as cluster:
        site = Site(cluster, webhook)
        cluster.sql("INSERT INTO load SELECT i, 99, '' FROM generate_series(100, 999) i")
        suspend(cluster, "hot")
        story = site.flash(2)
        cluster.sql(
            "CREATE OR REPLACE MATERIALIZED VIEW hot WITH (memory_limit = 'none') AS SELECT k, pad FROM load WHERE cpu > 91"
        )
        resume(cluster, "hot")
        site.await_marker(3)
        assert (webhook.story()[901:], webhook.gaps()) == ([*story, (3, 1)], [])


def test_an_outage_sets_no_gap_aside(tmp_path: Path, webhook: Webhook) -> None:
    late_gaps: list[bytes] = []

    def answer(body: bytes) -> int:
        late_gaps.extend([body] * (b'"gap":true' in body and b'"late"' in body))
        return 500

    with Cluster(tmp_path, workers=1) as cluster:
        site = Site(cluster, webhook)
        webhook.answer = lambda body: 413 if b'"k":2' in body else 200
        site.put(2, 99)
        site.await_marker(3)
        webhook.answer = answer
        eventually(lambda: len(late_gaps) > 4)
        webhook.answer = lambda _: 200
        eventually(lambda: (2, 1) in webhook.story())
        cluster.await_rows(STATE, [("live", 0)])
        assert site.status("gaps") == sum("gap" in it for it in webhook.changes())
