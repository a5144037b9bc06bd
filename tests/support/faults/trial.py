"""One run: a rig, the recorded clients, and the steps that scenarios are made of."""

import contextlib
import itertools
import json
import os
import time

from support.history import journal, standstill
from support.history.check import Check
from support.history.recorder import PATIENCE, Recorder, wait_until

from .limits import IS_STRICT, LIMITS
from .rig import CUTS, Rig

CORES = len(os.sched_getaffinity(0))
RATE = int(os.environ.get("SKEWPROOF_TRIAL_RATE", min(20_000, 2_000 * CORES)))
# Long enough for the engine, and for Kafka, to give a node up for dead.
OUTAGE = 5
CALM_SECONDS = 10
# A strict run leaves its figures in this file.
TIMINGS = "timings.json"


class Trial:
    def __init__(self, directory, kafka=True, tuning=(), secured=False, prepare=lambda rig: None, **load):
        """`prepare` is given the rig before any of its nodes starts."""
        self.path, self.rig = directory / "history.jsonl", Rig(directory, kafka, tuning, secured)
        prepare(self.rig)
        for host in self.rig.hosts:
            host.start()
        self.rig.await_brokers()
        self.clients = Recorder(self.path, self.rig.sql, self.rig.http, RATE, **load)
        assert wait_until(self.is_whole), "the nodes did not all join"
        self.clients.start()
        assert self.clients.progresses(), "a healthy cluster showed no records"
        # Standstills are measured from now until the end of the last calm period.
        self.watched_from = self.watched_until = self.clients.journal.now()

    def states(self):
        return dict(self.clients.sql("SELECT node, state FROM skewproof.nodes"))

    def is_whole(self):
        states = self.states()
        return all(states.get(host.name) in ("up", "standby") for host in self.rig.nodes if host.role != "log")

    def whole_gateways(self):
        return [not gateway.is_harmed for gateway in self.rig.all("gateway")]

    def victim(self, role):
        """The one of its role whose loss hurts most."""
        hosts = self.rig.all(role)
        if role == "broker":
            return hosts[(self.rig.status()["controller"] or 1) - 1]
        if role == "worker":
            rows = self.clients.sql("SELECT worker FROM skewproof.workers ORDER BY state_bytes DESC LIMIT 1")
            return self.rig.named(rows[0][0].partition("/")[0]) if rows else hosts[0]
        states = self.states()
        return next((host for host in hosts if states.get(host.name) == "up"), hosts[0])

    def suffer(self, what, *faults, survivable=False, seconds=OUTAGE):
        """Holds the faults together, heals them, and waits until all is well again.

        If they are `survivable`, new records must be saved and read while they last: through some gateway,
        or in a strict run through every one that is not itself harmed.
        """
        self.clients.fault(what)
        with self.outage() as spared, contextlib.ExitStack() as healing:
            for fault in faults:
                healing.enter_context(fault)
            time.sleep(seconds)
            if survivable:
                spared += self.whole_gateways()
                gateways = (lambda moved: all(itertools.compress(moved, spared))) if IS_STRICT else any
                assert self.clients.progresses(gateways), f"no progress during: {what}; nodes are {self.states()}"
        self.recover(what)

    @contextlib.contextmanager
    def outage(self):
        """Time that counts towards no gateway's standstill, but for those marked True in the list that it yields."""
        began, spared = self.clients.journal.now(), []
        processes = {broker: broker.process for broker in self.rig.all("broker")}
        yield spared
        if IS_STRICT and sum(broker.process is not process for broker, process in processes.items()) > 1:
            # After two brokers have stopped, all must return. One that has only just been started has not.
            started = time.monotonic()
            assert wait_until(self.rig.do_brokers_serve)
            print(f"        Kafka took {time.monotonic() - started:.1f} s to start")
        excused = [probe.name for probe, is_spared in itertools.zip_longest(self.clients.probes, spared) if not is_spared]
        self.clients.journal.write("outage", began=began, clients=excused)

    def calm(self):
        """In a strict run, leaves the cluster alone for a while, to measure its staleness."""
        if IS_STRICT:
            with self.clients.calm():
                time.sleep(CALM_SECONDS)
            self.watched_until = self.clients.journal.now()
            # The period's last records get their time too, before anything else happens.
            time.sleep(LIMITS.calm_p99)
            assert self.clients.progresses(), "a healthy cluster showed no records"

    def recover(self, what):
        began = time.monotonic()
        progressed = self.clients.progresses()
        self.assert_nobody_died()
        assert progressed, f"no progress {PATIENCE} s after: {what}; nodes are {self.states()}"
        print(f"        well {time.monotonic() - began:.1f} s after healing")
        self.rig.await_brokers()
        assert wait_until(self.is_whole), f"after {what}, nodes are {self.states()}"

    def assert_nobody_died(self):
        assert not (dead := [str(host.output) for host in self.rig.hosts if host.has_died()]), f"ended: see {dead}"

    def each_fault(self, role, faults):
        """The named faults in turn, each on whichever node of the role matters most by then."""
        for host in self.rig.all(role):
            host.copy_disk()
        for name in faults:
            host = self.victim(role)
            # The embedded log has no stand-in.
            self.suffer(f"{host.name} {describe(name)}", fault(host, name), survivable=role != "log")

    def migrations(self):
        return self.clients.sql("SELECT started_at, finished_at, reason FROM skewproof.migrations")

    def verdict(self, fresh_within=LIMITS.calm_p99, **options):
        events = journal.load(self.path)
        check = Check(events, fresh_within, **options)
        if IS_STRICT:
            self.time_strictly(events, check)
        print(check.report())
        assert not check.violations
        assert check.figures["answers checked exactly"] > 20, "too little was read to tell"
        assert any(event.get("in_channel") and event["status"] == 200 for event in events), "no channel was used"
        return check.figures

    def time_strictly(self, events, check):
        """Adds to `check` each standstill that was too long, and saves the figures."""
        probes = [probe.name for probe in self.clients.probes]
        longest = standstill.longest_by_fault(events, probes, self.watched_from, self.watched_until)
        for (began, what), seconds in longest.items():
            print(text := f"stood still for {seconds:.1f} s after {what}, at {began:.1f} s")
            if seconds > LIMITS.going_on:
                check.broke("goes on", text)
        p99 = max(value for name, value in check.figures.items() if name.startswith("p99"))
        (_, what), seconds = max(longest.items(), key=lambda item: item[1])
        self.path.with_name(TIMINGS).write_text(json.dumps({"calm_p99": p99, "standstill": seconds, "after": what}))

    def finish(self, **options):
        self.calm()
        self.clients.settle()
        self.assert_nobody_died()
        return self.verdict(**options)


@contextlib.contextmanager
def _with_disk(host, change):
    with host.killed():
        change()
        yield


def fault(host, name):
    if name in CUTS:
        return host.cut_off(name)
    if name.endswith("disk"):
        return _with_disk(host, {"empty disk": host.empty_disk, "old disk": host.restore_disk}[name])
    return {"killed": host.killed, "paused": host.paused}[name]()


def describe(name):
    return f"cut off {name}" if name in CUTS else f"back with an {name}" if name.endswith("disk") else name
