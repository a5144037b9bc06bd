"""A receiver can tell new changes from repeats, even after the cluster has gone back to a copy of its files."""

import shutil
from pathlib import Path

from support.harness import Cluster, eventually, patiently
from support.receivers import ALERTS, Webhook, webhook  # noqa: F401


def pages(webhook: Webhook) -> list[int]:
    """The keys that a receiver takes, if it drops repeats as the manual says."""
    last, keys = (-1, -1), []
    for change in list(webhook.arrivals):
        if (pair := (change.get("time_ms", 0), change["sequence"])) > last:
            last = pair
            keys.append(change["row"]["k"])
    return keys


def test_pages_are_not_taken_for_repeats_after_the_files_are_set_back(tmp_path: Path, webhook: Webhook) -> None:
    def page(cluster: Cluster, key: int) -> None:
        patiently(lambda: cluster.sql(f"INSERT INTO s VALUES ({key}, 1)"))
        eventually(lambda: {"k": key} in [it.get("row") for it in webhook.arrivals])

    own, copy = tmp_path / "own", tmp_path / "copy"
    with Cluster(own, workers=1) as cluster:
        cluster.sql(f"{ALERTS}; CREATE SINK pager FROM alerts {webhook.options}")
        page(cluster, 1)
    shutil.copytree(own, copy)
    with Cluster(own, workers=1) as cluster:
        page(cluster, 2)
        page(cluster, 3)
    shutil.rmtree(own)
    copy.rename(own)
    with Cluster(own, workers=1) as cluster:
        page(cluster, 4)
    assert pages(webhook) == [1, 2, 3, 4]
