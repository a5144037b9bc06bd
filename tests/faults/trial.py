"""One run: a rig, the recorded clients, and the steps that scenarios are made of."""

import contextlib
import json
import os
import subprocess
import time

from history import journal
from history.check import Check
from history.recorder import PATIENCE, Recorder, wait_until

from .rig import CUTS, Rig, run

CORES = len(os.sched_getaffinity(0))
RATE = min(20_000, 2_000 * CORES)
# Long enough for the engine, and for Kafka, to give a node up for dead.
OUTAGE = 5


class Trial:
    def __init__(self, directory, kafka=True, tuning=(), **load):
        self.path, self.rig = directory / "history.jsonl", Rig(directory, kafka, tuning)
        for host in self.rig.hosts:
            host.start()
        self.rig.await_brokers()
        self.clients = Recorder(self.path, self.rig.sql, self.rig.http, RATE, **load)
        assert wait_until(self.is_whole), "the nodes did not all join"
        self.clients.start()
        assert self.clients.progresses(), "a healthy cluster showed no records"

    def states(self):
        return dict(self.clients.sql("SELECT node, state FROM skewproof.nodes"))

    def is_whole(self):
        states = self.states()
        return all(states.get(host.name) in ("up", "standby") for host in self.rig.nodes if host.role != "log")

    def victim(self, role):
        """The one of its role whose loss hurts most."""
        hosts = self.rig.all(role)
        if role == "broker":
            status = json.loads(run(*hosts[0].kafka("status", "--json"), stdout=subprocess.PIPE).stdout)
            return hosts[(status["controller"] or 1) - 1]
        if role == "worker":
            rows = self.clients.sql("SELECT worker FROM skewproof.workers ORDER BY state_bytes DESC LIMIT 1")
            return self.rig.named(rows[0][0]) if rows else hosts[0]
        states = self.states()
        return next((host for host in hosts if states.get(host.name) == "up"), hosts[0])

    def suffer(self, what, *faults, survivable=False, seconds=OUTAGE):
        """Holds the faults together, heals them, and waits until all is well again.

        If they are `survivable`, new records must be saved and read while they last.
        """
        self.clients.fault(what)
        with contextlib.ExitStack() as healing:
            for fault in faults:
                healing.enter_context(fault)
            time.sleep(seconds)
            if survivable:
                assert self.clients.progresses(any), f"no progress during: {what}; nodes are {self.states()}"
        self.recover(what)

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

    def verdict(self, fresh_within=60, **options):
        """CI's machines are shared, so the usual limit on staleness only catches a stall."""
        check = Check(journal.load(self.path), fresh_within, **options)
        print(check.report())
        assert not check.violations
        assert check.figures["answers checked exactly"] > 20, "too little was read to tell"
        return check.figures

    def finish(self, **options):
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
