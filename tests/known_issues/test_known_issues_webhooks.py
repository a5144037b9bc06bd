"""Where a webhook can get a change twice. See journal/bug-woken-gateway-and-its-sinks.md."""

import json
import threading

from support.harness import PATIENCE, Cluster, eventually
from support.receivers import ALERTS, Webhook, webhook  # noqa: F401
from support.stalls import known_wrong, should_be


@known_wrong("a sender cannot call back a request that is on its way")
def test_a_request_that_lands_between_a_refusal_and_its_gap_counts_once(cluster: Cluster, webhook: Webhook) -> None:
    is_held, has_gap = threading.Event(), threading.Event()

    def numbers() -> set[int]:
        return {it["sequence"] for it in list(webhook.arrivals) if it.get("row") == {"k": 1}}

    def answer(body: bytes) -> int:
        """The first request is held up, as a frozen gateway's would be, and its repeats are refused."""
        changes = json.loads(body)["changes"]
        if any("gap" in it for it in changes):
            has_gap.set()
            eventually(numbers)
        elif changes[:1] and changes[0]["sequence"] == 0:
            if is_held.is_set():
                return 413
            is_held.set()
            has_gap.wait(PATIENCE)
        return 200

    webhook.answer = answer
    cluster.sql(ALERTS)
    cluster.sql(f"CREATE SINK pager FROM alerts {webhook.options}")
    cluster.sql("INSERT INTO s VALUES (1, 1)")
    eventually(is_held.is_set)
    cluster.sql("INSERT INTO s VALUES (2, 1)")
    eventually(lambda: any("late" in it and "row" in it for it in list(webhook.arrivals)))
    should_be(len(numbers()), 1)
