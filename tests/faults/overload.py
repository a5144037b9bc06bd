"""Three times what the cluster can hold, for two minutes, from producers that give up when refused."""

import os
import time

from history.recorder import SAMPLES_SHARE

from .trial import Trial

# Every sample is tried against every weight, so the workers are the bottleneck, with bounded state.
WEIGHTS = 400
BALLAST = [
    "CREATE STREAM weights (n INT NOT NULL)",
    f"INSERT INTO weights VALUES {', '.join(f'({n})' for n in range(WEIGHTS))}",
    "CREATE MATERIALIZED VIEW ballast AS SELECT COUNT(*) AS n FROM weights w,"
    " samples s WHERE (s.job * 128 + s.task + s.units * 32768 + w.n) % 7 = 0",
]
SECONDS = 120


def _counted(trial):
    return trial.clients.sql("SELECT COALESCE(SUM(matches), 0) FROM by_task")[0][0], time.monotonic()


def _rate_shown(trial, seconds):
    before, began = _counted(trial)
    time.sleep(seconds)
    after, ended = _counted(trial)
    return float(after - before) / SAMPLES_SHARE / (ended - began)


def _capacity(trial):
    """Doubles the load until the views fall well short of it."""
    while (shown := _rate_shown(trial, 4)) > 0.6 * trial.clients.rate:
        trial.clients.rate *= 2
    return _rate_shown(trial, 15) or shown


def overload(directory):
    trial = Trial(directory, all_give_up=True)
    clients, nodes = trial.clients, trial.rig.nodes
    clients.fault("the workers share one core")
    for statement in BALLAST:
        clients.sql(statement)
    core = max(os.sched_getaffinity(0))
    for worker in trial.rig.all("worker"):
        for thread in os.listdir(f"/proc/{worker.process.pid}/task"):
            os.sched_setaffinity(int(thread), {core})
    capacity = _capacity(trial)

    clients.fault(f"three times {capacity:.0f} records a second")
    clients.rate, memory = 3 * capacity, []
    before, began = _counted(trial)
    for _ in range(SECONDS):
        time.sleep(1)
        memory.append([node.memory_mib() for node in nodes])
    after, ended = _counted(trial)
    print(f"{float(after - before) / (ended - began):.0f} samples a second got through")

    clients.fault("half of that capacity")
    clients.rate = capacity / 2
    time.sleep(30)
    with clients.calm():
        time.sleep(10)
    figures = trial.finish()

    assert figures["status 429"] > 100
    for node, mib in zip(nodes, zip(*memory)):
        early, late = max(mib[: SECONDS // 2]), max(mib[SECONDS // 2 :])
        print(f"{node.name}: at most {early} MiB in the first minute, {late} in the second")
        assert late < 1.3 * early + 64
