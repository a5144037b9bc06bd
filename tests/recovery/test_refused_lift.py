"""Lifting a halt loses no more than the lost entries, unless that is accepted. See journal/bug-lift-loses-a-view.md."""

import shutil
import subprocess
from pathlib import Path

from support.checkpoints import ACCEPTED_LOSS, QUICK, Counts
from support.harness import eventually
from support.identity import await_newer_notes, empty, followers, halt_number, small, stopped

CONTROL = "log/control-0"


def replace(folder: Path, copy: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def test_a_lift_that_would_lose_views_is_refused_and_leaves_all_for_the_lost_entries(tmp_path: Path) -> None:
    with small(tmp_path / "cluster", *QUICK) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        with stopped(cluster, "log-0"):
            shutil.copytree(cluster.directory / CONTROL, tmp_path / "short")
        [store] = (cluster.directory / "checkpoints").iterdir()
        counts.await_checkpoints(1)
        early = {it for it in store.rglob("*") if it.is_file()}
        eventually(lambda: counts.await_checkpoints(10) or sum(it.exists() for it in early) < len(early) / 2)
        await_newer_notes(cluster, "router-0")
        with stopped(cluster, *(node["id"] for node in cluster.nodes())):
            shutil.copytree(cluster.directory / CONTROL, tmp_path / "whole")
            replace(cluster.directory / CONTROL, tmp_path / "short")
            empty(cluster, "coordinator-0", "gateway-0")
        number, nodes = halt_number(cluster), followers(cluster)
    empty(cluster, *nodes)
    shutil.copytree(cluster.directory, tmp_path / "accepted")

    lifting = small(cluster.directory, *QUICK, "--lift-halt", number)
    output = cluster.directory / "output/coordinator-0.log"
    with subprocess.Popen(lifting.command()) as up:
        try:
            eventually(lambda: 'is not lifted, since that would lose "of_moving"' in output.read_text())
        finally:
            up.terminate()

    replace(cluster.directory / CONTROL, tmp_path / "whole")
    with lifting:
        counts.cluster = lifting
        counts.check()

    (tmp_path / "accepted/checkpoints" / store.name / "cluster").write_text(ACCEPTED_LOSS)
    with subprocess.Popen(small(tmp_path / "accepted", *QUICK, "--lift-halt", number).command()) as up:
        try:
            eventually(lambda: "the halt is over" in (tmp_path / "accepted/output" / output.name).read_text())
        finally:
            up.terminate()
