"""No page is lost, resolved too soon or sent for nothing, whatever restarts, is edited or has a wrong clock."""

import itertools
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from urllib.request import Request, urlopen

import pytest

from support.clocks import DAY, Clocks, clocks  # noqa: F401
from support.harness import PATIENCE, Cluster, eventually, patiently
from support.on_call import Alertmanager, Pages, Prometheus, Quiet, job, listening, paged

ONCE = ["firing", "resolved"]
NUMBERS = itertools.count()
Manager = tuple[Alertmanager, Pages]


@pytest.fixture
def manager(tmp_path: Path) -> Iterator[Manager]:
    with paged() as pages, Alertmanager(tmp_path / "alertmanager", pages.address) as running:
        yield running, pages


class Down:
    """A table of the hosts that are down, and its sink."""

    def __init__(self, cluster: Cluster, url: str, options: str = "labels = 'host'") -> None:
        self.cluster, self.url, self.name = cluster, url, f"down{next(NUMBERS)}"
        patiently(lambda: cluster.sql(f"CREATE TABLE {self.name} (host TEXT PRIMARY KEY, severity TEXT, note TEXT)"))
        cluster.sql(f"CREATE SINK {self.name} FROM {self.name} WITH (alertmanager = '{url}', {options})")

    def put(self, host: str, note: str = "''") -> None:
        patiently(lambda: self.cluster.sql(f"INSERT INTO {self.name} VALUES ('{host}', 'page', {note})"))

    def remove(self, host: str) -> None:
        patiently(lambda: self.cluster.sql(f"DELETE FROM {self.name} WHERE host = '{host}'"))

    def set(self, options: str) -> None:
        self.cluster.sql(f"ALTER SINK {self.name} SET (alertmanager = '{self.url}', {options})")

    def await_marker(self, pages: Pages) -> None:
        self.put(host := f"marker{next(NUMBERS)}")
        eventually(lambda: pages.of(host=host))


def test_a_restarted_alertmanager_is_told_of_a_resolution_again(cluster: Cluster, manager: Manager) -> None:
    alertmanager, pages = manager
    bodies: list[bytes] = []

    class Proxy(Quiet):
        def do_POST(self) -> None:
            bodies.append(body := self.body())
            posted = Request(alertmanager.url + self.path, body, {"Content-Type": "application/json"})
            self.answer(200, urlopen(posted, timeout=PATIENCE).read())

    with listening(Proxy) as address:
        down = Down(cluster, f"http://{address}")
        down.put("gone")
        eventually(lambda: pages.of(host="gone"))
        down.remove("gone")
        eventually(lambda: pages.of(host="gone") == ONCE)
        alertmanager.stop()
        alertmanager.__enter__()
        bodies.clear()
        eventually(lambda: any(b"gone" in it for it in bodies))
        down.await_marker(pages)
        assert pages.of(host="gone") == ONCE
        cluster.sql(f"DROP SINK {down.name}")


def test_timers_go_on_after_the_clocks_have_been_put_right(tmp_path: Path, manager: Manager, clocks: Clocks) -> None:  # noqa: F811
    alertmanager, pages = manager
    with Cluster(tmp_path / "cluster", "--no-restart", workers=1) as cluster:
        down = Down(cluster, alertmanager.url, "labels = 'host', for = '1 second', keep_firing_for = '1 second'")
        # The last is so little ahead that an end which it dated would be in Alertmanager's future.
        for number, seconds in enumerate([DAY, 3]):
            cluster.crash()
            clocks.shift(time_of_day=seconds)
            clocks.lend(cluster.start)
            down.put(host := f"host{number}")
            eventually(lambda host=host: pages.of(host=host))  # type: ignore[misc]
            down.remove(host)
            eventually(lambda host=host: pages.of(host=host) == ONCE)  # type: ignore[misc]


def test_an_edit_of_the_rule_does_not_judge_the_past(cluster: Cluster, manager: Manager) -> None:
    alertmanager, pages = manager
    down = Down(cluster, alertmanager.url, "labels = 'host, severity'")
    down.put("gone")
    down.put("stays")
    eventually(lambda: pages.of(host="gone") and pages.of(host="stays"))
    down.remove("gone")
    eventually(lambda: pages.of(host="gone") == ONCE)
    down.set("labels = 'host, severity=page', keep_firing_for = '1 hour'")
    down.await_marker(pages)
    down.put("huge", "repeat('x', 12000000)")
    eventually(lambda: pages.of(host="huge"))
    down.set("labels = 'host, severity=page', for = '1 hour'")
    down.remove("huge")
    eventually(lambda: pages.of(host="huge") == ONCE)
    assert (pages.of(host="gone"), pages.of(host="stays")) == (ONCE, ["firing"])
    cluster.sql(f"DROP SINK {down.name}")


def test_a_successor_that_cannot_read_its_journal_repeats_the_alerts(tmp_path: Path, manager: Manager) -> None:
    alertmanager, pages = manager
    with Cluster(tmp_path / "cluster", "--gateways", 2, "--no-restart", workers=1) as cluster:
        down = Down(cluster, alertmanager.url)
        down.put("a")
        eventually(lambda: pages.of(host="a"))
        alertmanager.post([{"labels": {"alertname": down.name, "host": "another sender's"}}])
        owner = eventually(lambda: cluster.sql("SELECT gateway FROM skewproof.sinks")[0][0])
        cluster.kill("worker-0")
        cluster.kill(owner)

        def repeated_at() -> dict[str, str]:
            return {it["labels"]["host"]: it["updatedAt"] for it in alertmanager.firing(down.name)}

        for _ in range(2):
            before = repeated_at()
            eventually(lambda before=before: repeated_at()["a"] != before["a"])  # type: ignore[misc]
            assert repeated_at()["another sender's"] == before["another sender's"]


class Service:
    """Counters of errors, which grow with each scrape for the hosts that are failing."""

    def __init__(self) -> None:
        self.errors: dict[str, int] = {}
        self.failing: set[str] = set()

    def text(self) -> bytes:
        self.errors.update({it: self.errors.get(it, 0) + 1 for it in list(self.failing)})
        return "".join(f'errors_total{{host="{host}"}} {count}\n' for host, count in self.errors.items()).encode()


def test_a_sink_notifies_as_a_rule_of_prometheus_does(tmp_path: Path, clocks: Clocks) -> None:  # noqa: F811
    service, theirs_at = Service(), tmp_path / "prometheus"

    class Target(Quiet):
        def do_GET(self) -> None:
            self.answer(200, service.text())

    with ExitStack() as stack:
        ours, theirs = stack.enter_context(paged()), stack.enter_context(paged())
        managers = [stack.enter_context(Alertmanager(tmp_path / it.address[10:], it.address)) for it in (ours, theirs)]
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", "--no-restart", workers=3))
        prometheus = Prometheus(
            theirs_at,
            {"service": job(stack.enter_context(listening(Target)))},
            remote_write=[{"url": f"{cluster.http_urls[0]}/v1/streams/samples/api/v1/write"}],
            rule_files=["rules.yml"],
            alerting={"alertmanagers": [job(managers[1].address)]},
        )
        cluster.sql("""CREATE STREAM samples WITH (metrics = '1 hour'); CREATE MATERIALIZED VIEW failing AS
            SELECT labels ->> 'host' AS host, value FROM rate(samples, 'errors_total', INTERVAL '20 seconds') WHERE value > 0""")

        def write_rule(wait: int) -> str:
            rule = f"{{alert: failing, expr: 'rate(errors_total[20s]) > 0', for: {wait}s}}"
            (theirs_at / "rules.yml").write_text(f"groups: [{{name: all, interval: 1s, rules: [{rule}]}}]")
            return f"(alertmanager = '{managers[0].url}', labels = 'host', for = '{wait} seconds')"

        cluster.sql(f"CREATE SINK failing FROM failing WITH {write_rule(2)}")
        prometheus.command.append("--rules.alert.resend-delay=15s")
        stack.enter_context(prometheus)

        def await_both(host: str, story: list[str]) -> None:
            eventually(lambda: ours.of(host=host) == theirs.of(host=host) == story)

        def restart(program: Alertmanager | Prometheus) -> None:
            program.stop()
            program.__enter__()

        def outage(begin: Callable[[], object], end: Callable[[], object]) -> None:
            """It lasts for longer than the interval and its delay."""
            begin()
            until = time.time() + 30
            eventually(lambda: max(prometheus.values("timestamp(up)"), default=0) > until)
            end()

        def edit() -> None:
            patiently(lambda: cluster.sql(f"ALTER SINK failing SET {write_rule(4)}"))
            prometheus.process.send_signal(1)

        def restart_both_managers() -> None:
            restart(managers[0])
            restart(managers[1])

        restart(prometheus)
        service.failing.update(["lasting", "passing"])
        await_both("passing", ONCE[:1])
        clocks.shift(time_of_day=3)
        faults = [
            lambda: outage(lambda: cluster.kill("gateway-0"), lambda: clocks.lend(lambda: cluster.revive("gateway-0"))),
            edit,
            restart_both_managers,
        ]
        for number, fault in enumerate(faults):
            fault()
            service.failing.add(host := f"marker{number}")
            await_both(host, ONCE[:1])
        service.failing.remove("passing")
        await_both("passing", ONCE)
        service.failing.add("passing")
        await_both("passing", [*ONCE, "firing"])
        assert ours.of(host="lasting") == theirs.of(host="lasting") == ["firing"]
        assert sorted(ours.of(alertname="failing")) == sorted(theirs.of(alertname="failing"))
