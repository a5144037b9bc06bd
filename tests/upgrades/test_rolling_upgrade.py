"""Nodes are restarted one at a time as a build that speaks a further version of the messages, while input flows."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster, eventually, ndjson

FLAGS = ["--no-restart", "--gateways", 2, "--coordinators", 2, "--routers", 2, "--checkpoint-interval-ms", 300]
BATCH = 50
ACTIVATED = "of the messages"


def test_the_next_version_is_activated_once_all_speak_it_and_every_answer_is_exact(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The two versions encode every frame differently, so the last step also shows that nothing stored depends on that."""
    is_over, counts = threading.Event(), [0]

    def produce() -> int:
        gateways = itertools.cycle([0, 1])
        for batch in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            first = batch * BATCH
            body = ndjson({"n": n} for n in range(first, first + BATCH))
            eventually(lambda first=first, body=body: cluster.post("s", "p", first, body, gateway=next(gateways))[0] == 200)
            with contextlib.suppress(psycopg.OperationalError):
                [(count, total)] = cluster.sql("SELECT * FROM totals", gateway=next(gateways))
                assert count >= counts[-1] and (total or 0) == count * (count - 1) // 2
                counts.append(count)
        return first + BATCH

    def await_progress() -> None:
        seen = counts[-1]
        eventually(lambda: producing.done() or counts[-1] > seen + 3 * BATCH)

    def restart(name: str) -> None:
        cluster.kill(name)
        cluster.revive(name)

    def said(*names: str) -> str:
        return "".join(Path(cluster.node(name)["output"]).read_text() for name in names)

    coordinators = ["coordinator-0", "coordinator-1"]
    with Cluster(tmp_path, *FLAGS, workers=3) as cluster, ThreadPoolExecutor() as pool:
        cluster.sql("CREATE STREAM s (n INT) WITH (retention = '1 second')")
        cluster.sql("CREATE MATERIALIZED VIEW pairs AS SELECT n FROM s a JOIN s b USING (n)")
        cluster.sql("CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(n) FROM pairs")
        producing = pool.submit(produce)
        try:
            monkeypatch.setenv("SKEWPROOF_TRIAL_MESSAGES", "1")
            for name in "worker-0", "router-0", *coordinators, "gateway-0", "gateway-1", "router-1", "worker-1":
                await_progress()
                restart(name)
            await_progress()
            [(then,)] = cluster.sql("SELECT current_version_time()")
            cluster.await_rows(f"SELECT current_version_time() > TIMESTAMP '{then}' + INTERVAL '12 s'", [(True,)])
            assert ACTIVATED not in said(*coordinators)
            restart("worker-2")
            eventually(lambda: ACTIVATED in said(*coordinators))
            await_progress()
            assert "dropped a message" not in "".join(Path(it["output"]).read_text() for it in cluster.nodes())

            monkeypatch.delenv("SKEWPROOF_TRIAL_MESSAGES")
            restart("worker-0")
            cluster.kill("router-0")
            cluster.revive("router-0", may_end=True)
            eventually(lambda: "upgrade this node" in said("router-0") and "this build reads format" in said("worker-0"))
            await_progress()
        finally:
            is_over.set()
        count = producing.result()
        cluster.await_rows("SELECT * FROM totals", [(count, count * (count - 1) // 2)])
