"""The Python client goes around a gateway that is paused, and so neither answers nor hangs up."""

import random
import signal
import threading
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

import skewproof
from skewproof.gateways import Gateways
from support.harness import PATIENCE, Cluster, eventually

TOTAL = "SELECT n FROM total"


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    """Clients start with its first gateway, and would wait for that for longer than any test."""
    monkeypatch.setattr(random, "sample", lambda urls, _: list(urls))
    monkeypatch.setattr("skewproof.gateways.ANSWER_SECONDS", 10 * PATIENCE)
    with Cluster(tmp_path, "--gateways", 3, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (k INT, pad TEXT); CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) AS n FROM s")
        yield cluster


@pytest.mark.parametrize("pad", [1, 1 << 20])
def test_a_batch_that_two_paused_gateways_hold_is_saved_by_a_third_and_counts_once(cluster: Cluster, pad: int) -> None:
    with closing(skewproof.Client(cluster.http_urls).producer("s")) as producer:
        producer.send([{"k": 0}])
        for name in ("gateway-0", "gateway-1"):
            cluster.kill(name, signal.SIGSTOP)
        assert producer.send([{"k": k, "pad": "x" * pad} for k in range(8)], visible=True).records == 8
        assert cluster.sql(TOTAL, gateway=2) == [(9,)]
        for name in ("gateway-0", "gateway-1"):
            cluster.kill(name, signal.SIGCONT)
        producer.send([{"k": 0}])
    for gateway in range(3):
        cluster.sql("INSERT INTO s VALUES (0, '')", gateway=gateway)
    assert cluster.sql(TOTAL) == [(13,)]


def test_a_paused_gateway_does_not_hold_up_the_first_batch_after_a_rotation(cluster: Cluster) -> None:
    with closing(skewproof.Client(cluster.http_urls).producer("s")) as producer:
        producer.send([{"k": 0}])
        cluster.sql("ALTER STREAM s RENAME TO old; CREATE STREAM s (k INT)")
        cluster.kill("gateway-0", signal.SIGSTOP)
        try:
            producer.send([{"k": 1}], visible=True)
        finally:
            cluster.kill("gateway-0", signal.SIGCONT)
    assert cluster.sql("SELECT k FROM s", gateway=1) == [(1,)]


def test_a_batch_that_every_gateway_rejects_is_dropped_though_it_was_hedged(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    attempt, all_are_asked = Gateways._attempt, threading.Barrier(3, timeout=PATIENCE)

    def together(*arguments: Any) -> Any:
        if "sequence=" in arguments[2]:
            all_are_asked.wait()
        return attempt(*arguments)

    with closing(skewproof.Client(cluster.http_urls).producer("s")) as producer:
        with monkeypatch.context() as patch, pytest.raises(skewproof.Rejected):
            patch.setattr(Gateways, "_attempt", together)
            producer.send([{"k": "bad"}])
        assert producer.pending == 0
        producer.send([{"k": 1}], visible=True)
    assert cluster.sql(TOTAL) == [(1,)]


def test_a_subscriber_leaves_each_paused_gateway_and_never_goes_back(cluster: Cluster) -> None:
    rows: list[dict[str, int]] = []
    versions: list[int] = []
    with closing(skewproof.Client(cluster.http_urls).subscribe(TOTAL)) as updates:

        def follow_until(count: int) -> None:
            while rows != [{"n": count}]:
                update = next(updates)
                versions.append(update.version)
                rows[:] = [row for row in rows if not update.is_snapshot and row not in update.removed] + update.added

        follow_until(0)
        for count, paused in enumerate([0, 1, 2, 0], 1):
            cluster.kill(f"gateway-{paused}", signal.SIGSTOP)
            cluster.sql("INSERT INTO s VALUES (0, '')", gateway=(paused + 2) % 3)
            follow_until(count)
            cluster.kill(f"gateway-{paused}", signal.SIGCONT)
    assert versions == sorted(set(versions))
    eventually(lambda: not any(thread.name == "skewproof-subscription" for thread in threading.enumerate()))
