"""Nodes start in folders that are not their own: those of a former cluster, and each other's."""

import contextlib

from support.harness import Cluster, eventually
from support.history.recorder import Recorder, wait_until

from .rig import run
from .trial import RATE, Trial

ROLES = ("coordinator", "router", "gateway", "worker")
REFUSAL = "remembers the log of cluster"


def _run_former_cluster(directory, checkpoints):
    """It has the same streams and views, other records, and the same folder for its checkpoints."""
    with Cluster(directory, "--checkpoints", checkpoints, "--checkpoint-interval-ms", 200, workers=2) as former:
        clients = Recorder(directory / "history.jsonl", former.sql_urls, former.http_urls, RATE / 2)
        assert clients.start().progresses()
        eventually(lambda: any(path.is_file() for path in checkpoints.rglob("*")))
        eventually(lambda: all((directory / f"{role}-0" / "witness").exists() for role in ROLES[:-1]))
        clients.stop()


def _restart_in(host, folder):
    """In a copy of `folder`, or in an empty one."""
    host.kill()
    host.empty_disk()
    if folder:
        run("cp", "-a", folder, host.disk)
    host.start()


@contextlib.contextmanager
def _in_foreign_folder(host, folder):
    """A worker remembers nothing, and joins. Any other node must say why it does not, until its folder is emptied."""
    said = host.output.read_text().count(REFUSAL)
    _restart_in(host, folder)
    if host.role == "worker":
        yield
        return
    with host.harmed():
        assert wait_until(lambda: host.output.read_text().count(REFUSAL) > said), f"{host.name} did not refuse"
        yield
    _restart_in(host, None)


@contextlib.contextmanager
def _in_neighbours_folder(host, neighbour):
    neighbour.copy_disk()
    _restart_in(host, neighbour.home / "old")
    yield


def reused_folder(directory):
    former = directory / "former"

    def prepare(rig):
        _run_former_cluster(former, rig.checkpoints)

    trial = Trial(directory, kafka=False, retention="1 second", prepare=prepare)
    # From then on, a lost cell can come back only from the right checkpoint.
    assert wait_until(trial.clients.is_trimmed)
    refusals = []
    for role in ROLES:
        host = trial.victim(role)
        refusals.append(f"only this node is affected, and it refuses the log: {host.name} {REFUSAL}")
        move = _in_foreign_folder(host, former / f"{role}-0")
        trial.suffer(f"{host.name} in a former cluster's folder", move, survivable=True, seconds=3)
    for role, other in zip(ROLES, ROLES[1:] + ROLES[:1]):
        host, neighbour = trial.victim(role), trial.victim(other)
        move = _in_neighbours_folder(host, neighbour)
        trial.suffer(f"{host.name} in the folder of {neighbour.name}", move, survivable=True, seconds=1)
    trial.finish(refusals=refusals)
