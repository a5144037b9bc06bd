"""Three times what the cluster can hold, for two minutes, from producers that give up when refused.

Every view is critical. Any other would be left to lag, or be suspended, and then nothing would be overloaded.
"""

import os
import statistics
import time
from collections import Counter

from support.history import model
from support.history.recorder import PATIENCE, SAMPLES_SHARE

from .trial import Trial

# Every sample is tried against every weight, so the workers are the bottleneck, with bounded state.
WEIGHTS = 400
BALLAST = [
    "CREATE STREAM weights (n INT NOT NULL)",
    f"INSERT INTO weights VALUES {', '.join(f'({n})' for n in range(WEIGHTS))}",
    "CREATE MATERIALIZED VIEW ballast WITH (priority = 'critical') AS SELECT COUNT(*) AS n FROM weights w,"
    " samples s WHERE (s.job * 128 + s.task + s.units * 32768 + w.n) % 7 = 0",
]
SECONDS, STEP = 120, 15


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
    # The last doubling can leave a backlog, and every sample is refused until that has gone.
    for _ in range(int(PATIENCE // STEP)):
        if capacity := _rate_shown(trial, STEP) or shown:
            return capacity
    raise AssertionError("nothing gets through, so there is no capacity to exceed")


def overload(directory):
    trial = Trial(directory, all_give_up=True)
    clients, nodes = trial.clients, trial.rig.nodes
    clients.fault("the workers share one core")
    for view in model.VIEWS:
        clients.sql(f"ALTER MATERIALIZED VIEW {view} SET (priority = 'critical')")
    for statement in BALLAST:
        clients.sql(statement)
    core = max(os.sched_getaffinity(0))
    for worker in trial.rig.all("worker"):
        for thread in os.listdir(f"/proc/{worker.process.pid}/task"):
            os.sched_setaffinity(int(thread), {core})
    shown, memory = [_capacity(trial)], []

    # On a shared machine the capacity wanders, so the load follows the most that has got through.
    clients.fault(f"three times {shown[0]:.0f} records a second")
    end = time.monotonic() + SECONDS
    while time.monotonic() < end or len(memory) < 4:
        clients.rate = 3 * max(shown)
        shown.append(_rate_shown(trial, STEP))
        memory.append([node.memory_mib() for node in nodes])
    print(f"offered up to {clients.rate:.0f} a second; got through:", *map(round, shown))

    clients.fault("half of the capacity")
    clients.rate = statistics.median(shown) / 2
    time.sleep(30)
    # Until now any producer could be refused, so no standstill can be measured by waiting for each one's records.
    trial.watched_from = clients.journal.now()
    with clients.calm():
        time.sleep(10)
    print(*Counter(reason for *_, reason in trial.migrations()).items(), sep="\n")
    figures = trial.finish(fresh_within=2)

    assert figures["status 429"] > 100
    for node, mib in zip(nodes, zip(*memory)):
        early, late = max(mib[: len(mib) // 2]), max(mib[len(mib) // 2 :])
        print(f"{node.name}: at most {early} MiB in the first half, {late} in the second")
        assert late < 1.3 * early + 64
