"""Every mechanism in use at once, under faults and operations that are drawn from a seed.

SKEWPROOF_TRIAL_SEED chooses them, and SKEWPROOF_TRIAL_SECONDS says for how long they go on.
"""

import contextlib
import ctypes
import functools
import itertools
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from support.checkpoints import ACCEPTED_LOSS
from support.history import model
from support.history.recorder import wait_until

from .clocks import DAY, LASTING_SECONDS, Clock, clocks_for
from .lasting import backed_up
from .rig import BROKER_CUTS, CLIENTS, CUTS, Host, Rig, all_killed
from .trial import RATE, Trial, describe, fault

ROLES = ("broker", "coordinator", "router", "gateway", "worker", "worker")
CALM_SECONDS = 20
AT_FDCWD, RENAME_EXCHANGE = -100, 2


class Assorted:
    """Each public method is something that befalls the cluster, and returns once that is well again."""

    def __init__(self, directory: Path, draw: random.Random, kafka: bool = True) -> None:
        self.clocks: dict[Host, Clock] = {}

        def lend_clocks(rig: Rig) -> None:
            self.clocks.update(clocks_for(rig.nodes, directory))

        os.environ.update(SKEWPROOF_WORKER_THREADS="2", SKEWPROOF_HOT_LIMIT_KIB="8192")
        shuffle = ("--shuffle-plans-ms", 20_000) if draw.random() < 0.5 else ()
        self.trial = Trial(
            directory,
            kafka,
            tuning=("--cut-interval-ms", 100, "--stride-ms", 300, *shuffle),
            prepare=lend_clocks,
            retention="1 hour",
        )
        self.directory, self.draw, self.rig, self.clients = directory, draw, self.trial.rig, self.trial.clients
        self.clients.rate = RATE / 20  # Until the views have been built.
        for view in "by_job", "by_machine":
            self.clients.sql(f"ALTER MATERIALIZED VIEW {view} SET (priority = 'critical')")
        self.clients.keep_ranking()
        self.detours = self.clients.keep_taking_detours()
        self.receiver = self.clients.keep_paging(CLIENTS)
        self.clients.keep_sending_tickets()
        self.clients.keep_changing_rows()
        self.clients.keep_polling()
        self.before_trimming()
        for stream in (*model.STREAMS, "tickets", "task_list"):
            self.clients.sql(f"ALTER STREAM {stream} SET (retention = '2 seconds')")
        self.clients.keep_altering()
        self.clients.rate = RATE
        print(
            f"{self.clients.journal.now():7.1f} the full rate begins; plans are {'shuffled' if shuffle else 'left to the cluster'}"
        )

    def before_trimming(self) -> None:
        """The place for a subclass to add views that need all the input."""

    def _drawn(self, role: str, crashes: list[str]) -> tuple[Host, str]:
        host = self.draw.choice([self.trial.victim(role), *self.rig.all(role)])
        return host, self.draw.choice([*crashes, self.draw.choice(list(CUTS))])

    def one_node(self, role: str) -> None:
        host, name = self._drawn(role, ["killed", "paused", "empty disk", "old disk"])
        self.trial.suffer(f"{host.name} {describe(name)}", fault(host, name), survivable=True, seconds=self.draw.uniform(0, 5))

    def two_nodes(self) -> None:
        faults = [self._drawn(role, ["killed", "paused"]) for role in ("worker", self.draw.choice(ROLES[:4]))]
        what = " and ".join(f"{host.name} {describe(name)}" for host, name in faults)
        self.trial.suffer(what, *itertools.starmap(fault, faults))

    def some_links(self) -> None:
        host = self.trial.victim(self.draw.choice(ROLES))
        peers = self.draw.sample([other for other in self.rig.nodes if other is not host], self.draw.randint(2, 8))
        ways = {peer: self.draw.choice(list(CUTS)) for peer in peers}
        self.trial.suffer(f"{host.name} loses its links to {', '.join(peer.name for peer in peers)}", host.cut_links(ways))

    def useless_broker(self) -> None:
        host, how = self.draw.choice(self.rig.all("broker")), self.draw.choice(list(BROKER_CUTS))
        self.trial.suffer(f"{host.name} {how}", host.cut_off(how), survivable=True)

    def blackout(self) -> None:
        killed = all_killed(self.rig.hosts, lambda: [node.empty_disk() for node in self.draw.sample(self.rig.nodes, 5)])
        self.trial.suffer("everything killed, and five nodes' disks emptied", killed, seconds=1)

    def clocks_ahead(self) -> None:
        self.clients.journal.write("wrong_times", after=(datetime.now(UTC) + timedelta(days=1)).isoformat())
        wrong = [clock.wrong_by(365 * DAY) for clock in self.clocks.values()]
        self.trial.suffer("every node's clock a year ahead", *wrong, seconds=LASTING_SECONDS + 3)

    def suspension(self) -> None:
        view = self.draw.choice(["banded", "recent", "rack_4"])
        state = f"SELECT state FROM skewproof.views WHERE view = '{view}'"
        self.clients.fault(f"{view} is suspended")
        self.clients.sql(f"ALTER MATERIALIZED VIEW {view} SET (memory_limit = '1 kB')")
        assert wait_until(lambda: self.clients.sql(state) == [("suspended",)])
        self.one_node("worker")
        self.clients.sql(f"ALTER MATERIALIZED VIEW {view} SET (memory_limit = 'none')")
        assert wait_until(lambda: self.clients.sql(state) == [("live",)]), f"{view} did not come back"

    def starvation(self) -> None:
        self.trial.suffer("the workers and routers share one core", _on_one_core(self.rig.all("worker") + self.rig.all("router")))

    def router_behind(self) -> None:
        """It may have rows that it has deferred."""
        host = self.draw.choice(self.rig.all("router"))
        self.clients.fault("the workers and routers share one core")
        with _on_one_core(self.rig.all("worker") + self.rig.all("router")):
            time.sleep(self.draw.uniform(2, 5))
        self.trial.suffer(f"{host.name} killed while it is behind", host.killed(), seconds=1)

    def store_down(self) -> None:
        (file := self.directory / "no-store").touch()
        host = self.trial.victim(self.draw.choice(["router", "worker"]))
        self.trial.suffer(f"the store is down, and {host.name} killed", _exchanged(self.rig.checkpoints, file), host.killed())

    def store_lost(self) -> None:
        """Every worker lives, so nothing may be lost."""
        self._await_checkpoints()
        [own] = self.rig.checkpoints.iterdir()
        (empty := self.directory / f"lost-store-{time.monotonic_ns()}").mkdir()
        (empty / "cluster").write_text(ACCEPTED_LOSS)
        lost = all_killed(self.rig.all("router"), lambda: _exchange(own, empty))
        self.trial.suffer("the store is lost for good, and the routers restart", lost, seconds=0)
        self._await_checkpoints()

    def _await_checkpoints(self) -> None:
        [(version,)] = self.clients.sql("SELECT current_version()")
        unsaved = f"SELECT view, error FROM skewproof.checkpoints WHERE error IS NOT NULL OR version < {version}"
        assert wait_until(lambda: not self.clients.sql(unsaved)), f"not saved: {self.clients.sql(unsaved)}"

    def backup(self) -> None:
        self.clients.fault("a backup is taken")
        with backed_up(self.trial, self.detours.values()):
            self.one_node("worker")

    def replacement(self) -> None:
        name, definition = self.draw.choice([*self.detours["frozen"].views.items(), ("by_job", f"AS {model.VIEWS['by_job']}")])
        self.clients.fault(f"{name} is replaced by itself")
        self.clients.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} {definition}")

    def options(self) -> None:
        view = self.draw.choice(["by_machine", "by_task", "units_3"])
        option = self.draw.choice(["replicas = 2", "priority = 'critical'"])
        self.clients.fault(f"{view} gets {option}")
        self.clients.sql(f"ALTER MATERIALIZED VIEW {view} SET ({option})")

    def drain(self) -> None:
        host = self.trial.victim("worker")
        self.clients.sql(f"SELECT skewproof.drain('{host.name}')")
        time.sleep(self.draw.uniform(0, 3))
        self.trial.suffer(f"{host.name} killed as it is drained", host.killed(), seconds=1)

    def receiver_down(self) -> None:
        self.clients.fault("the sink's receiver is down")
        self.receiver.is_down = True
        self.one_node("gateway")
        self.receiver.is_down = False

    def report_use(self) -> None:
        """Prints signs that the mechanisms were at work."""
        reasons = [reason for *_, reason in self.trial.migrations()]
        print(
            "recent migrations:", len(reasons), Counter(sign for it in reasons for sign in ("in place", "attached") if sign in it)
        )
        print("cells attached:", sum(host.output.read_text().count("attached a cell") for host in self.rig.all("worker")))
        print("routed again:", sum(host.output.read_text().count("routing the versions") for host in self.rig.all("router")))
        print("frozen bytes:", *self.clients.sql("SELECT sum(frozen_bytes) FROM skewproof.workers")[0])
        print("views that are shared:", *self.clients.sql("SELECT count(shared_view) FROM skewproof.views")[0])


def _exchange(one: Path, other: Path) -> None:
    """At one stroke, so that no node can make a folder in between."""
    assert ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(one), AT_FDCWD, bytes(other), RENAME_EXCHANGE) == 0


@contextlib.contextmanager
def _exchanged(one: Path, other: Path) -> Iterator[None]:
    _exchange(one, other)
    yield
    _exchange(one, other)


@contextlib.contextmanager
def _on_one_core(hosts: list[Host]) -> Iterator[None]:
    def confine(cores: set[int]) -> None:
        for thread in (it for host in hosts for it in os.listdir(f"/proc/{host.process.pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)

    confine({random.choice(list(os.sched_getaffinity(0)))})
    yield
    confine(os.sched_getaffinity(0))


def _events(run: Assorted) -> Iterator[Callable[[], None]]:
    """Each comes once before any comes again. There is one backup."""
    deck: list[Callable[[], None]] = [functools.partial(run.one_node, role) for role in ROLES]
    deck += [run.router_behind, run.two_nodes, run.some_links, run.useless_broker, run.blackout, run.clocks_ahead, run.suspension]
    deck += [run.starvation, run.store_down, run.store_lost, run.replacement, run.options, run.drain, run.receiver_down]
    yield from run.draw.sample([*deck, run.backup], len(deck) + 1)
    while True:
        yield from run.draw.sample(deck, len(deck))


def assorted(directory: Path) -> None:
    seed, seconds = int(os.environ.get("SKEWPROOF_TRIAL_SEED", "1")), int(os.environ.get("SKEWPROOF_TRIAL_SECONDS", "480"))
    run = Assorted(directory, random.Random(seed))
    clients = run.clients
    assert wait_until(clients.is_trimmed)
    with clients.calm():
        time.sleep(CALM_SECONDS)
    assert clients.progresses()
    clients.fault("each disk is copied")
    for host in run.rig.hosts:
        host.copy_disk()
    for event in itertools.takewhile(lambda _: clients.journal.now() < seconds - CALM_SECONDS, _events(run)):
        event()
    with clients.calm():
        time.sleep(CALM_SECONDS)
    print(f"{clients.journal.now():7.1f} the input ends")
    run.report_use()
    figures = run.trial.finish()
    assert figures["versions of the sink checked"] > 100 and figures["reads of a range"] > 10
