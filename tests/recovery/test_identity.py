"""Disks, logs and nodes that belong to another cluster, to a copy of this one, or to an earlier build."""

import contextlib
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from support.harness import BINARY, PATIENCE, Cluster, eventually
from support.identity import (
    NO_CHECKPOINTS,
    VIEW,
    assert_holds,
    await_checkpoints,
    back_up,
    checkpointed,
    define,
    empty,
    feed,
    followers,
    restore,
    said,
    small,
    stopped,
)

# As the build before notes named their logs wrote them.
EARLIER_LABEL = b"SKEWDIR1" + bytes.fromhex("ffadcafffe9d8694c6010405")
EARLIER_NOTE = bytes.fromhex("0713f89ec3e90c0000000000000000000000000000000000000000007c1f2d7c")


def readiness(cluster, gateway=0):
    with contextlib.suppress(OSError):
        status, reason = cluster.request("GET", "/readyz", gateway=gateway)
        return "ready" if status == 200 else reason.decode()
    return ""


def await_halt(cluster, gateway=0):
    return eventually(lambda: "halted" in (reason := readiness(cluster, gateway)) and reason)


def note_of(cluster, name):
    return cluster.directory / name / "witness"


def await_newer_notes(cluster, name):
    """The second change of a note was begun after this call, so it covers all that came before."""
    for _ in range(2):
        before = eventually(lambda: note_of(cluster, name).exists() and note_of(cluster, name).read_bytes())
        eventually(lambda: note_of(cluster, name).read_bytes() != before)


@pytest.fixture(scope="module")
def foreign_note(tmp_path_factory):
    with small(tmp_path_factory.mktemp("former")) as former:
        define(former)
        await_newer_notes(former, "gateway-0")
    return note_of(former, "gateway-0").read_bytes()


def test_a_node_with_another_clusters_disk_refuses_and_the_others_carry_on(tmp_path, foreign_note):
    with small(tmp_path, "--gateways", 2) as cluster:
        define(cluster)
        feed(cluster, 0)
        with stopped(cluster, "gateway-1"):
            note_of(cluster, "gateway-1").write_bytes(foreign_note)
        reason = await_halt(cluster, gateway=1)
        feed(cluster, 1)
        assert_holds(cluster, 2)
        assert "gateway-1 remembers the log of cluster" in reason
        assert note_of(cluster, "gateway-1").read_bytes() == foreign_note

        with stopped(cluster, "gateway-1"):
            empty(cluster, "gateway-1")
        assert_holds(cluster, 2, gateway=1)


def test_an_unused_log_is_halted_only_while_a_node_remembers_another(tmp_path, foreign_note):
    with small(tmp_path) as cluster:
        with stopped(cluster, "router-0"):
            note_of(cluster, "router-0").write_bytes(foreign_note)
        reason = await_halt(cluster)
        with stopped(cluster, "router-0"):
            empty(cluster, "router-0")
        eventually(lambda: readiness(cluster) == "ready")
        assert "router-0 remembers the log of cluster" in reason
        define(cluster)
        feed(cluster, 0)
        assert_holds(cluster, 1)


def test_a_start_without_the_logs_volume_does_no_harm(tmp_path):
    """The gateway and the coordinator have new disks, so they join the empty log before it is halted."""
    with small(tmp_path / "cluster") as cluster:
        log, volume, names = cluster.directory / "log", tmp_path / "volume", followers(cluster)
        define(cluster)
        feed(cluster, 0)
        await_newer_notes(cluster, "router-0")
        cluster.kill("router-0")
        with stopped(cluster, "log-0", "coordinator-0", "gateway-0"):
            log.rename(volume)
            empty(cluster, "coordinator-0", "gateway-0")
        eventually(lambda: "took the lead from nobody at version 0" in said(cluster, "coordinator-0"))
        eventually(lambda: all(note_of(cluster, name).exists() for name in names))
        cluster.revive("router-0")
        await_halt(cluster)
    shutil.rmtree(log)
    volume.rename(log)
    with small(cluster.directory) as cluster:
        assert_holds(cluster, 1)


def test_an_operator_lifts_a_halt_that_a_forgotten_disk_has_caused(tmp_path):
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        define(cluster)
        feed(cluster, 0)
        back_up(cluster, tmp_path)
        feed(cluster, 1)
        assert_holds(cluster, 2)
        await_newer_notes(cluster, "router-0")
        with stopped(cluster, *(node["id"] for node in cluster.nodes())):
            restore(cluster, tmp_path)
            empty(cluster, "coordinator-0", "gateway-0")
        (number,) = re.findall(r"halt number (\d+)", await_halt(cluster))
    empty(cluster, "router-0")
    with small(cluster.directory, "--lift-halt", number) as cluster:
        assert_holds(cluster, 1)
        feed(cluster, 1)
        assert_holds(cluster, 2)


def test_a_stream_after_a_lifted_halt_inherits_nothing_from_a_lost_one(tmp_path):
    control, stream = tmp_path / "cluster/log/control-0", "CREATE STREAM lost (k INT)"
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        define(cluster)
    shutil.copytree(control, tmp_path / "copy")
    with cluster:
        cluster.sql(stream)
        cluster.produce("lost", "p", 0, b'{"k": 1}')
        cluster.await_rows("SELECT k FROM lost", [(1,)])
        await_newer_notes(cluster, "router-0")
        with stopped(cluster, *(node["id"] for node in cluster.nodes())):
            shutil.rmtree(control)
            shutil.copytree(tmp_path / "copy", control)
            empty(cluster, "coordinator-0", "gateway-0")
        (number,) = re.findall(r"halt number (\d+)", await_halt(cluster))
    empty(cluster, "router-0")
    with small(cluster.directory, "--lift-halt", number) as cluster:
        cluster.sql(f"{stream}; CREATE MATERIALIZED VIEW found AS SELECT k FROM lost")
        assert cluster.sql("SELECT * FROM skewproof.producers WHERE stream = 'lost'") == []
        cluster.produce("lost", "p", 0, b'{"k": 2}')
        cluster.await_rows("SELECT k FROM found", [(2,)])


def test_workers_that_outlive_a_return_to_a_backup_are_not_believed(tmp_path):
    with small(tmp_path / "cluster", *NO_CHECKPOINTS) as cluster:
        define(cluster)
        feed(cluster, 0)
        assert_holds(cluster, 1)
        back_up(cluster, tmp_path)
        for batch in (1, 2, 3):
            feed(cluster, batch)
            assert_holds(cluster, batch + 1)
        with stopped(cluster, "log-0", *followers(cluster)):
            restore(cluster, tmp_path)
            empty(cluster, *followers(cluster))
        workers = [node["id"] for node in cluster.nodes("worker")]
        eventually(lambda: all(f"evicted {name}" in said(cluster, "coordinator-0") for name in workers))
        with stopped(cluster, *workers):
            pass
        feed(cluster, 1)
        assert_holds(cluster, 2)


def test_a_copy_that_runs_beside_its_original_disturbs_neither(tmp_path):
    with small(tmp_path / "original", *NO_CHECKPOINTS) as original:
        define(original)
        feed(original, 0)
        assert_holds(original, 1)
        back_up(original, tmp_path / "copy")
        with small(tmp_path / "copy") as copy:
            feed(original, 1)
            assert_holds(copy, 1)
        with ThreadPoolExecutor(1) as pool:
            creating = pool.submit(original.sql, VIEW.format("later"))
            try:
                creating.result(PATIENCE)
            except BaseException:
                original.crash()
                raise
        feed(original, 2)
        assert_holds(original, 3)
        assert_holds(original, 3, "later")


def test_a_copy_that_shares_the_store_keeps_the_checkpoints_that_its_original_has_made_since(tmp_path):
    flags = ["--checkpoints", tmp_path / "store", "--checkpoint-interval-ms", 200]
    with small(tmp_path / "original", *flags) as original:
        define(original)
        await_checkpoints(original, 2)
        back_up(original, tmp_path / "copy")
        await_checkpoints(original, 3)
        newest = checkpointed(original)
    originals = set(tmp_path.glob("store/*/*-*.*.?"))
    with small(tmp_path / "copy", *flags) as copy:
        while checkpointed(copy) <= newest:
            await_checkpoints(copy, 1)
        await_checkpoints(copy, 5)
    assert originals and originals <= set(tmp_path.glob("store/*/*"))


def refusal(tmp_path, *flags):
    """What a router says as it refuses to start."""
    line = [BINARY, "node", "--role", "router", "--name", "r", "--listen", "127.0.0.1:0", "--advertise", "r:1", *flags]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    ended = subprocess.run(list(map(str, line)), env=environment, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode == 1
    return ended.stderr


@pytest.mark.parametrize("name", ["skewproof-r", "skewproof-checkpoints"])
@pytest.mark.parametrize("trap", ["link", "open to all"])
def test_a_default_folder_that_another_account_could_have_made_is_refused(tmp_path, name, trap):
    if trap == "link":
        (tmp_path / "elsewhere").mkdir(0o700)
        (tmp_path / name).symlink_to(tmp_path / "elsewhere")
    else:
        (tmp_path / name).mkdir()
        (tmp_path / name).chmod(0o777)
    assert f"{name} is not private" in refusal(tmp_path)


def test_no_link_is_followed_and_no_note_of_an_earlier_build_is_overwritten(tmp_path):
    precious, note = tmp_path / "precious", tmp_path / "router/witness"
    precious.write_text("precious")
    note.parent.mkdir()
    with Cluster(tmp_path / "cluster", workers=1) as cluster:
        flags = ["--dir", note.parent, "--log", cluster.node("log-0")["address"]]
        note.symlink_to(precious)
        assert "it is a link" in refusal(tmp_path, *flags)
        assert "symbolic links" in refusal(tmp_path, *flags, "--lock-file", note)
        assert precious.read_text() == "precious"

        note.unlink()
        note.write_bytes(EARLIER_NOTE)
        assert "another build wrote it" in refusal(tmp_path, *flags)
        assert note.read_bytes() == EARLIER_NOTE


def test_an_embedded_log_of_an_earlier_build_is_refused_and_left_alone(tmp_path):
    (tmp_path / "log").mkdir()
    (tmp_path / "log/label").write_bytes(EARLIER_LABEL)
    ended = subprocess.run(Cluster(tmp_path).command(), capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode == 1 and "written by an earlier build" in ended.stderr
    assert {file.name: file.read_bytes() for file in (tmp_path / "log").iterdir()} == {"label": EARLIER_LABEL, "lock": b""}


def test_kafka_topics_of_an_earlier_build_are_refused(tmp_path, kafka):
    flags = ["--kafka-prefix", f"earlier-{os.urandom(4).hex()}"]
    admin, name = AdminClient({"bootstrap.servers": kafka.bootstrap}), f"{flags[1]}-checkpoints"

    def is_known():
        with contextlib.suppress(KafkaException):
            admin.create_topics([NewTopic(name, 1, 3)])[name].result()
        return name in admin.list_topics(timeout=PATIENCE).topics

    eventually(is_known)
    command = Cluster(tmp_path, *flags, workers=1, kafka=kafka).command()
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode == 1 and "written by an earlier build" in ended.stderr
