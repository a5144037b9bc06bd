"""What befalls the cluster in each fault test. A scenario takes an empty directory, and raises if it fails."""

import contextlib
import functools
import itertools
import os
import random
import time
from collections import Counter

from support.history import journal
from support.history.recorder import wait_until

from .ailing import ailing
from .assorted import assorted
from .clocks import wrong_clock
from .folders import reused_folder
from .lasting import lasting
from .limits import IS_STRICT
from .overload import overload
from .rig import BROKER_CUTS, CLIENTS, CUTS, all_killed, run
from .shortened import shortened
from .trial import OUTAGE, Trial, describe, fault

ROLES = ("broker", "coordinator", "router", "gateway", "worker")
CRASHES = ("killed", "paused", "empty disk", "old disk")
SHUFFLE = ("--shuffle-plans-ms", 300)


def no_faults(directory, tuning):
    """Moving hot keys cause real migrations, no read fails, and a transaction lasts a minute."""
    trial = Trial(directory, tuning=tuning)
    with trial.clients.calm():
        time.sleep(68)
    assert wait_until(lambda: sum(finished is not None for _, finished, _ in trial.migrations()) > 3)
    print(*Counter(reason for *_, reason in trial.migrations()).items(), sep="\n")
    assert wait_until(lambda: all(reader.commits for reader in trial.clients.holders))
    assert trial.finish()["longest transaction, s"] >= 60


def single(directory, role, faults):
    trial = Trial(directory, kafka=role != "log")
    trial.each_fault(role, faults)
    trial.finish()


def pairs(directory, part):
    """Every pair of roles, in three parts. Only one of two faults is a lost disk."""
    trial, draw = Trial(directory), random.Random(part)
    for host in trial.rig.hosts:
        host.copy_disk()
    for roles in list(itertools.combinations_with_replacement(ROLES, 2))[part::3]:
        first = trial.victim(roles[0])
        second = trial.victim(roles[1]) if roles[0] != roles[1] else draw.choice(_others(trial, first))
        faults = [(first, draw.choice([*CRASHES, *CUTS])), (second, draw.choice(["killed", "paused", *CUTS]))]
        what = " and ".join(f"{host.name} {describe(name)}" for host, name in faults)
        # Two brokers are needed, and one node of every other role. Only of workers are there more than two.
        has_spares = roles[0] != roles[1] or roles[0] == "worker"
        trial.suffer(what, *itertools.starmap(fault, faults), survivable=IS_STRICT and has_spares)
    trial.finish()


def _others(trial, host):
    return [other for other in trial.rig.all(host.role) if other is not host]


def broken_links(directory):
    """Two roles lose each other while both still reach the rest, so no one is plainly dead."""
    trial = Trial(directory)
    links = [("router", "worker"), ("gateway", "worker"), ("coordinator", "worker"), ("coordinator", "router")]
    for role, other in [*links, ("coordinator", "broker"), ("router", "broker"), ("gateway", "broker")]:
        host = trial.victim(role)
        cut = host.cut_off(only=trial.rig.all(other))
        trial.suffer(f"{host.name} cut off from each {other}", cut, survivable=True)
    trial.finish()


def drawn_links(directory):
    """One node at a time loses a drawn subset of its links, in a drawn direction."""
    trial, draw = Trial(directory, kafka=False, tuning=SHUFFLE), random.Random(1)
    victims = [("worker", ["gateway"]), ("router", ["worker"]), ("gateway", ["worker", "router"])]
    victims += [("worker", ["worker", "router", "gateway"]), ("router", ["worker", "gateway"])]
    for (role, others), how in zip(victims, draw.sample(list(CUTS), len(CUTS))):
        host = trial.victim(role)
        peers = [other for other in trial.rig.nodes if other.role in others and other is not host]
        peers = draw.sample(peers, draw.randint(1, len(peers) - 1))
        what = f"{host.name} {describe(how)}, for {', '.join(peer.name for peer in peers)}"
        trial.clients.fault(what)
        with trial.outage() as spared, host.cut_off(how, only=peers):
            spared += trial.whole_gateways()
            time.sleep(OUTAGE)
            gateways = any if role == "gateway" else all
            assert trial.clients.progresses(gateways), f"no progress during: {what}; nodes are {trial.states()}"
            print(f"        {host.packets_dropped()} packets dropped")
        trial.recover(what)
    trial.finish()


def mixed_links(directory, seed=1):
    """A node of each role loses a drawn subset of all its links, each in a direction of its own."""
    trial, draw = Trial(directory, tuning=SHUFFLE), random.Random(seed)
    for role in ROLES:
        host = trial.victim(role)
        peers = [other for other in trial.rig.hosts if other is not host and {role, other.role} != {"broker", "worker"}]
        ways = {peer: draw.choice(list(CUTS)) for peer in draw.sample(peers, draw.randint(2, len(peers) - 1))}
        what = f"{host.name} cut off " + ", ".join(f"{how} for {peer.name}" for peer, how in ways.items())
        trial.suffer(what, host.cut_links(ways), _biting(host), survivable=True)
    trial.finish()


@contextlib.contextmanager
def _biting(host):
    yield
    assert wait_until(host.packets_dropped), f"the cut of {host.name} dropped nothing"


def secured(directory):
    """Every link has TLS. Two more users send the same producer's name and the same numbers."""
    tokens = {}

    def add_users(rig):
        tokens.update({name: rig.credentials.add_user(name, "--produce", "tickets") for name in ("ann", "bob")})

    trial = Trial(directory, kafka=False, tuning=SHUFFLE, secured=True, prepare=add_users)
    trial.clients.keep_sending_tickets(tokens)
    cuts = iter(CUTS)
    for role, crash in zip(("coordinator", "router", "gateway", "worker", "log"), itertools.cycle(["killed", "paused"])):
        trial.each_fault(role, [crash, next(cuts)])
    assert trial.finish()["reads right after wait=visible"] > 20


def worker_threads(directory):
    """Each worker process runs three workers on two threads, and they fail together, while plans keep changing."""
    os.environ.update(SKEWPROOF_WORKER_THREADS="3", SKEWPROOF_THREADS="2")
    trial = Trial(directory, kafka=False, tuning=SHUFFLE)
    trial.each_fault("worker", ["killed", "paused", "both ways"])
    host = trial.victim("worker")
    cut = host.cut_off("both ways", only=trial.rig.all("router"))
    trial.suffer(f"{host.name} cut off from the routers", cut, survivable=True)
    assert wait_until(lambda: [state for node, state in trial.states().items() if "worker" in node] == 12 * ["up"])
    assert wait_until(lambda: any(reason.endswith("(in place)") for *_, reason in trial.migrations()))
    trial.finish()


def useless_broker(directory):
    """Kafka takes the broker for healthy. Each of the three fails in both ways."""
    trial = Trial(directory)
    for how, host in zip(itertools.cycle(BROKER_CUTS), 2 * trial.rig.all("broker")):
        trial.suffer(f"{host.name} {how}", host.cut_off(how), survivable=True)
    trial.finish()


def during_migration(directory, name):
    """Three views change plan without a rest, and each fault waits until a move is seen under way."""
    trial = Trial(directory, tuning=SHUFFLE)
    for role in (*ROLES, "worker"):
        host = trial.victim(role)
        assert wait_until(lambda: any(finished is None for _, finished, _ in trial.migrations()))
        trial.suffer(f"{host.name} {describe(name)} during a migration", fault(host, name), survivable=IS_STRICT)
    trial.finish()


def during_backfill(directory):
    trial = Trial(directory)
    trial.clients.keep_defining_views()
    time.sleep(OUTAGE)
    for role, name in zip(ROLES * 2, itertools.cycle(["killed", "paused"])):
        host = trial.victim(role)
        what = f"{host.name} {describe(name)} while views are created"
        trial.suffer(what, fault(host, name), survivable=IS_STRICT, seconds=3)
    trial.finish()
    assert sum(event.get("client") == "definer" and event["kind"] == "read" for event in journal.load(trial.path)) > 3


def log_cannot_save(directory, kafka):
    """With one broker left, or the embedded log's disk full, nothing more is acknowledged."""
    trial = Trial(directory, kafka=kafka)
    faults = [host.killed() for host in trial.rig.all("broker")[:2]] + [h.disk_full() for h in trial.rig.all("log")]
    period = []

    @contextlib.contextmanager
    def timed():
        # A small entry may still fit in the log's last block.
        time.sleep(0 if kafka else OUTAGE)
        period.append(trial.clients.journal.now())
        yield
        period.append(trial.clients.journal.now())

    trial.suffer("the log cannot save", *faults, timed(), seconds=2 * OUTAGE)
    trial.finish()
    posts = [event for event in journal.load(trial.path) if event["kind"] == "post" and event["stream"] == "samples"]
    statuses = Counter(post["status"] for post in posts if period[0] < post["began"] and post["ended"] < period[1])
    print(statuses)
    assert statuses and not statuses[200]


def broker_gone_for_good(directory):
    """After a full outage the last active controller never returns."""
    trial = Trial(directory, tuning=SHUFFLE)
    rig, gone = trial.rig, trial.victim("broker")
    trial.clients.fault(f"everything killed, and {gone.name} is gone")
    with trial.outage():
        with all_killed(rig.hosts, lambda: rig.hosts.remove(gone)):
            # A broker may have said the same as it first started, while it waited for a slower one.
            said = {host: host.output.read_text().count("gone for good") for host in rig.all("broker")}
        survivor = rig.all("broker")[0]
        assert wait_until(lambda: all(host.output.read_text().count("gone for good") > said[host] for host in said))
        run(*survivor.inside, *survivor.kafka("recover", "--without", gone.number))
    assert trial.clients.progresses()
    trial.finish()


def everything_killed(directory, kafka):
    trial = Trial(directory, kafka=kafka, tuning=SHUFFLE)
    rig = trial.rig

    def blackout(what, meanwhile=lambda: None):
        trial.suffer(f"everything killed{what}", all_killed(rig.hosts, meanwhile), seconds=1)

    for host in rig.hosts:
        host.copy_disk()
    blackout("")
    blackout(", and every node's disk emptied", lambda: [node.empty_disk() for node in rig.nodes])
    blackout(", and every node's disk old", lambda: [node.restore_disk() for node in rig.nodes])
    if kafka:
        blackout(", and the active controller's disk old", trial.victim("broker").restore_disk)
        blackout(", and the active controller's disk empty", trial.victim("broker").empty_disk)
    trial.finish()


def trimmed_input(directory):
    """Checkpoints are the only copy of older input. Some writes have no numbers, wait to be visible, or
    change the rows of tables. A stream keeps being altered, and a sink follows a view."""
    trial = Trial(directory, tuning=SHUFFLE, retention="1 second")
    rig = trial.rig
    trial.clients.keep_sending_tickets()
    trial.clients.keep_changing_rows()
    trial.clients.keep_altering()
    trial.clients.keep_paging(CLIENTS)
    assert wait_until(trial.clients.is_trimmed)
    for role in ("worker", "router", "gateway", "coordinator"):
        trial.each_fault(role, ["empty disk"])
    trial.each_fault("broker", ["paused"])
    blackout = all_killed(rig.hosts, lambda: [node.empty_disk() for node in rig.nodes])
    trial.suffer("everything killed, and every node's disk emptied", blackout, seconds=1)
    figures = trial.finish()
    assert figures["reads right after wait=visible"] > 20 and figures["reads of tables"] > 20
    assert figures["versions of the sink checked"] > 20


def _with(scenario, **arguments):
    return functools.partial(scenario, **arguments)


# The longest come first, so that they do not hold up the end of a parallel run.
SCENARIOS = {
    "overload": overload,
    "everything-killed": _with(everything_killed, kafka=True),
    **{f"{role}-crashes": _with(single, role=role, faults=CRASHES) for role in ROLES},
    **{f"{role}-partitions": _with(single, role=role, faults=CUTS) for role in ROLES},
    **{f"two-at-once-{part + 1}": _with(pairs, part=part) for part in range(3)},
    "trimmed-input": trimmed_input,
    "tls": secured,
    "worker-threads": worker_threads,
    "moving-hot-keys": _with(no_faults, tuning=()),
    "shuffled-plans": _with(no_faults, tuning=SHUFFLE),
    "useless-broker": useless_broker,
    "broken-links": broken_links,
    "drawn-links": drawn_links,
    "mixed-links": mixed_links,
    "wrong-clock": wrong_clock,
    "reused-folder": reused_folder,
    "migration-killed": _with(during_migration, name="killed"),
    "migration-paused": _with(during_migration, name="paused"),
    "migration-cut-off": _with(during_migration, name="both ways"),
    "backfill": during_backfill,
    "two-brokers-down": _with(log_cannot_save, kafka=True),
    "broker-gone-for-good": broker_gone_for_good,
    "embedded-disk-full": _with(log_cannot_save, kafka=False),
    "embedded-log": _with(single, role="log", faults=(*CRASHES, *CUTS)),
    "embedded-everything-killed": _with(everything_killed, kafka=False),
    **{f"shortened-log-{role}": _with(shortened, witness=role) for role in ("coordinator", "router", "gateway")},
    "shortened-log-running": _with(shortened, witness="gateway", restart=False),
    "shortened-input": _with(shortened, witness=None, topic="input"),
}
# These take too long for CI.
LONG_SCENARIOS = {"lasting": lasting, "assorted": assorted}
LONG_SCENARIOS |= {"ailing": _with(ailing, kafka=True), "ailing-embedded": _with(ailing, kafka=False)}
ALL_SCENARIOS = SCENARIOS | LONG_SCENARIOS
