"""What a cluster does over a long life, all at once: it freezes rows, is altered and backed up, and pages somebody."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from support.harness import BINARY, Cluster
from support.history import model, ranges
from support.history.detours import Detour
from support.history.recorder import PATIENCE, wait_until

from .rig import CLIENTS, KAFKA_PORT
from .trial import Trial

RECEIVER_OUTAGE = 60


@contextlib.contextmanager
def backed_up(trial: Trial, detours: Iterable[Detour] = ()) -> Iterator[None]:
    """Takes a backup meanwhile, again if a fault ends it. Restored, it must be exact and have all that was visible."""
    rig, home = trial.rig, trial.path.parent
    visible = trial.clients.sql(model.sql_of(model.PRODUCERS))
    command = [BINARY, "backup", "--kafka", rig.addresses("broker", KAFKA_PORT), "--checkpoints", str(rig.checkpoints)]
    command += ["--to", str(home / "backup")]
    first = subprocess.Popen(command)
    yield
    if first.wait(PATIENCE):
        subprocess.run(command, check=True, timeout=PATIENCE)
    subprocess.run([BINARY, "restore", "--from", home / "backup", "--dir", home / "restored"], check=True, timeout=PATIENCE)
    with Cluster(home / "restored", workers=1) as restored:
        restored.await_rows("SELECT DISTINCT state FROM skewproof.views", [("live",)])
        held = {(row[0], row[1]): ranges.held(*row[2:4]) for row in restored.sql(model.sql_of(model.PRODUCERS))}
        reference = model.Reference(trial.clients.shift)
        for (stream, producer), parts in held.items():
            for first_number, end in parts if stream in model.STREAMS else ():
                reference.add(stream, producer, first_number, end)
        for view in model.VIEWS:
            assert sorted(restored.sql(f"SELECT * FROM {view}")) == reference.view(view), f"the restored {view} is wrong"
        for _, query, question in (it for it in detours if it.question in model.QUESTIONS):
            rows = reference.view(model.QUESTIONS[question].view)
            assert model.is_answer(question, restored.sql(query), rows), f"the restored cluster is wrong about {query}"
    for row in (row for row in visible if row[0] in model.STREAMS):
        assert not ranges.minus(ranges.held(*row[2:4]), held[row[0], row[1]]), f"the backup lacks some of {row}"


def lasting(directory: Path) -> None:
    os.environ.update(SKEWPROOF_WORKER_THREADS="2", SKEWPROOF_HOT_LIMIT_KIB="8192")
    trial = Trial(directory, tuning=("--stride-ms", 300), retention="2 seconds")
    clients = trial.clients
    clients.keep_growing()
    clients.keep_sending_tickets()
    clients.keep_changing_rows()
    clients.keep_polling()
    clients.keep_altering()
    receiver = clients.keep_paging(CLIENTS)
    assert wait_until(clients.is_trimmed)
    assert wait_until(lambda: clients.sql("SELECT sum(frozen_bytes) > 0 FROM skewproof.workers") == [(True,)])
    receiver.is_down, outage_ends = True, time.monotonic() + RECEIVER_OUTAGE
    for role in "worker", "gateway", "router", "coordinator":
        trial.each_fault(role, ["killed"])
    time.sleep(max(0, outage_ends - time.monotonic()))
    receiver.is_down = False
    with backed_up(trial):
        trial.each_fault("worker", ["empty disk"])
    for role in "gateway", "worker", "broker":
        trial.each_fault(role, ["paused", "both ways"])
    assert trial.finish()["versions of the sink checked"] > 100
    assert len(receiver.ids) <= 2, "only the restored sink may have another id"
