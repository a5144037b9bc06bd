"""Checkpoints in a folder and in S3: damage, outages and large sizes, mostly with the input trimmed."""

import base64
import contextlib
import os
import random
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.checkpoints import (
    QUICK,
    TRIMMED,
    Counts,
    checkpoints,
    content,
    coordinator_output,
    objects,
    s3,  # noqa: F401
)
from support.harness import CSV, Cluster, eventually


def metric(cluster, name):
    text = cluster.request("GET", "/metrics")[1].decode()
    return sum(map(float, re.findall(rf"^skewproof_{name}(?:{{.*}})? (\S+)$", text, re.M)))


def test_one_damaged_byte_of_a_checkpoint_costs_nothing_and_is_repaired(tmp_path):
    repaired = 0
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        for _ in range(60):
            cluster.crash()
            files = objects(tmp_path / "checkpoints")
            # Half the choices are by size, which favours pages over manifests and numbers.
            [path] = random.choices(files, random.choice([None, [file.stat().st_size for file in files]]))
            good = path.read_bytes()
            at, bad = random.randrange(len(good)), bytearray(good)
            bad[at] ^= random.randrange(1, 256)
            print(f"damaging byte {at} of {path.name}")
            path.write_bytes(bad)
            cluster.start()
            counts.check()
            eventually(lambda: content(path) != bad)
            repaired += content(path) == good
        assert "beyond repair" not in coordinator_output(cluster)
    # The others were no longer needed, and were deleted.
    print(f"{repaired} of 60 were repaired")
    assert repaired >= 10


def test_one_missing_object_of_every_blob_costs_nothing_and_the_store_stops_growing(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts, folder = Counts(cluster), tmp_path / "checkpoints"
        counts.await_trimming()
        cluster.crash()
        for path in {path.name.split(".")[0]: path for path in reversed(objects(folder))}.values():
            path.unlink(missing_ok=True)
        cluster.start()
        counts.check()
        eventually(lambda: metric(cluster, "node_checkpoint_repairs_total") > 0)

        # Each checkpoint writes at least 14 objects, and only a few checkpoints are needed.
        counts.await_checkpoints(30)
        eventually(lambda: len(objects(folder)) < 100)
        assert folder.stat().st_mode & 0o077 == 0
        for path in objects(folder):
            with contextlib.suppress(FileNotFoundError):  # It has become garbage since it was listed.
                assert path.stat().st_mode & 0o077 == 0
        for stream in ("moving", "still"):
            cluster.sql(f"DROP MATERIALIZED VIEW of_{stream} FORCE")
        eventually(lambda: sum(len(content(path) or "") for path in objects(folder)) < 10_000)


def test_a_page_that_is_beyond_repair_costs_only_its_own_view(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        cluster.sql(f"CREATE STREAM side (name TEXT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW toy AS SELECT name, count(*) FROM side GROUP BY name")
        cluster.sql("INSERT INTO side VALUES ('qZ7xK9wP2mVb')")
        counts = Counts(cluster)
        counts.await_trimming()
        cluster.crash()
        copies = [path for path in objects(tmp_path / "checkpoints") if b"qZ7xK9wP2mVb" in path.read_bytes()]
        assert len(copies) >= 2
        for path in copies:
            path.write_bytes(path.read_bytes().replace(b"qZ7x", b"pZ7x"))
        cluster.start()
        counts.check()
        eventually(lambda: "toy: suspended: what was saved" in coordinator_output(cluster))
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.sql("SELECT * FROM toy")
        assert "the checkpoint of toy has failed" in coordinator_output(cluster)
        counts.await_checkpoints()


@pytest.mark.parametrize("places", [(0, 1), (0, 2)])
def test_two_lost_objects_of_a_stripe_that_views_share_cost_nothing(tmp_path, places):
    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM side (a TEXT, b TEXT) {TRIMMED}")
        names = {"a": "qZ7xK9wP2mVb", "b": "Lr4Tn8YcH3sD"}
        for column in names:
            cluster.sql(f"CREATE MATERIALIZED VIEW by_{column} AS SELECT {column}, count(*) FROM side GROUP BY 1")
        counts = Counts(cluster)
        cluster.sql("INSERT INTO side VALUES ('{a}', '{b}')".format(**names))
        counts.await_checkpoints(12)
        counts.await_trimming()
        cluster.crash()
        files = objects(tmp_path / "checkpoints")
        shared = [path for path in files if all(name.encode() in path.read_bytes() for name in names.values())]
        assert shared
        for path in shared:
            for place in places:
                path.with_suffix(f".{place}").unlink(missing_ok=True)
        cluster.start()
        counts.check()
        for column, name in names.items():
            cluster.await_rows(f"SELECT * FROM by_{column}", [(name, 1)])
        assert "beyond repair" not in coordinator_output(cluster)


def test_a_folder_that_is_not_mounted_is_waited_for_and_nothing_is_given_up(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts, folder = Counts(cluster), tmp_path / "checkpoints"
        counts.await_trimming()
        cluster.crash()
        [own] = folder.iterdir()
        own.rename(tmp_path / "elsewhere")
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(cluster.start)
            eventually(lambda: "is this the store that the cluster wrote to" in coordinator_output(cluster))
            shutil.rmtree(own, ignore_errors=True)
            (tmp_path / "elsewhere").rename(own)
            starting.result()
        counts.check()
        counts.await_checkpoints()


def test_an_emptied_folder_is_filled_again_by_a_running_cluster(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        [own] = (tmp_path / "checkpoints").iterdir()
        own.rename(tmp_path / "lost")
        eventually(lambda: (own / "cluster").exists())
        counts.await_checkpoints()
        cluster.crash()
        cluster.start()
        counts.check()


def test_on_kafka_input_is_trimmed_only_once_the_store_is_declared_durable(tmp_path, kafka, capfd):
    flags = [*QUICK, "--checkpoints", tmp_path / "store"]
    with Cluster(tmp_path, *flags, workers=2, kafka=kafka) as cluster:
        counts = Counts(cluster)
        counts.await_checkpoints(20)
        assert not counts.is_trimmed()
    assert "on one machine. So no input will be trimmed" in capfd.readouterr().err
    with Cluster(tmp_path, *flags, "--checkpoints-durable", workers=2, kafka=kafka) as counts.cluster:
        counts.await_trimming()


def test_pages_and_producers_larger_than_any_log_entry_are_saved_and_restored(tmp_path):
    def noise(length):
        return base64.urlsafe_b64encode(os.urandom(length * 3 // 4)).decode()

    with Cluster(tmp_path, *QUICK, workers=1) as cluster:
        cluster.sql(f"CREATE STREAM errors (trace TEXT) {TRIMMED}")
        cluster.sql("CREATE MATERIALIZED VIEW traces AS SELECT trace, count(*) AS n FROM errors GROUP BY trace")
        # One page of 4,000 rows and 48 MB.
        for batch in range(20):
            body = "\n".join(["trace", *(noise(12_000) for _ in range(200))])
            cluster.produce("errors", "p", 200 * batch, body.encode(), CSV)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda _: cluster.produce("errors", noise(200), 0, b"trace\nx\n", CSV), range(2000)))
        counts = Counts(cluster)
        counts.await_trimming()
        cluster.crash()
        cluster.start()
        counts.check()
        cluster.await_rows("SELECT count(*), sum(n), sum(length(trace)) FROM traces", [(4001, 6000, 48_000_001)])
        assert cluster.sql("SELECT count(*) FROM skewproof.producers WHERE stream = 'errors'") == [(2001,)]


def test_s3_holds_the_only_copy_and_an_outage_is_reported_and_loses_nothing(tmp_path, s3):
    with Cluster(tmp_path / "cluster", *QUICK, *s3.flags, "--checkpoints-durable", workers=2) as cluster:
        counts = Counts(cluster)
        counts.await_trimming()
        counts.await_checkpoints(20)
        eventually(lambda: 0 < len(objects(s3.folder)) < 100)
        assert metric(cluster, "checkpoint_failing") == 0 and not (tmp_path / "cluster/checkpoints").exists()

        s3.stop()
        counts.check()
        eventually(lambda: all(error for _, error in checkpoints(cluster).values()))
        eventually(lambda: metric(cluster, "checkpoint_failing") == 1)
        eventually(lambda: "has failed" in coordinator_output(cluster))

        # The input is gone, so this recovery can only wait.
        cluster.kill("worker-0")
        eventually(lambda: "waiting to read" in "".join(map(lambda p: p.read_text(), tmp_path.glob("cluster/output/w*"))))
        s3.start()
        counts.check()
        counts.await_checkpoints()
        eventually(lambda: metric(cluster, "checkpoint_failing") == 0)

        cluster.crash()
        for path in s3.folder.glob("*/*.0.0"):
            path.unlink()
        cluster.start()
        counts.check()


def test_a_store_that_hangs_is_reported_and_a_recovery_replays_the_log_instead(tmp_path, s3):
    with Cluster(tmp_path / "cluster", *QUICK, *s3.flags, workers=2) as cluster:
        counts = Counts(cluster, options="")
        counts.await_checkpoints()
        s3.process.send_signal(signal.SIGSTOP)
        counts.send()
        eventually(lambda: metric(cluster, "checkpoint_failing") == 1)
        for node in ("worker-0", "router-0"):
            cluster.kill(node)
        counts.check()
        s3.process.send_signal(signal.SIGCONT)
        counts.await_checkpoints()
