"""A backup taken under load restores one exact version, and one that is damaged or unfinished is refused."""

import itertools
import json
import re
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from support import stored_work
from support.checkpoints import Counts, content, objects, s3  # noqa: F401
from support.harness import BINARY, NDJSON, PATIENCE, Cluster, eventually, ndjson, patiently

FLAGS = ["--checkpoint-interval-ms", 300, "--input-partitions", 2]
BATCH = 100


def run(*words, status=0):
    ended = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode == status, ended
    return ended.stdout + ended.stderr


def back_up(cluster, to, *flags):
    """The backup's version, and how many entries of input were copied."""
    said = run("backup", "--cluster", cluster.directory / "cluster.json", "--to", to, *flags)
    return int(re.search(r"Backed up version (\d+)", said)[1]), int(re.findall(r"of (\d+) entries", said)[-1])


def define(cluster, options="WITH (retention = '1 second')"):
    cluster.sql(f"CREATE STREAM s (n BIGINT) {options}")
    cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT count(*), count(DISTINCT n) AS apart, max(n) FROM s")


def send(cluster, batch):
    cluster.produce("s", "p", batch * BATCH, ndjson({"n": batch * BATCH + n} for n in range(BATCH)))


def post(cluster, n, query=""):
    """Sends `s` the record with the number `n`. Returns the status, and the relation that the answer names."""

    def attempt():
        with closing(HTTPConnection(urlsplit(cluster.http_urls[0]).netloc, timeout=PATIENCE)) as connection:
            path = f"/v1/streams/s/records?producer=p&sequence={n}{query}"
            connection.request("POST", path, ndjson([{"n": n}]), {"Content-Type": NDJSON})
            answer = connection.getresponse()
            relation = answer.getheader("Skewproof-Relation") or json.load(answer).get("relation")
            return answer.status not in (429, 503) and (answer.status, str(relation))

    return eventually(attempt)


def await_batches(cluster, batches):
    cluster.await_rows("SELECT * FROM counts", [(batches * BATCH, batches * BATCH, batches * BATCH - 1)])


@contextmanager
def under_load(cluster):
    """Sends batches from the first on, and notes how many records each version had that it saw."""
    seen, stop = {}, threading.Event()

    def load():
        for batch in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            send(cluster, batch)
            seen.update(patiently(lambda: cluster.sql("SELECT current_version(), count FROM counts")))

    with ThreadPoolExecutor() as pool:
        loading = pool.submit(load)
        try:
            yield seen
        finally:
            stop.set()
            loading.result()


def test_everything_comes_back_at_one_version_with_the_original_gone(tmp_path, log, s3):
    """The restored cluster is on either log, and is itself backed up to a bucket and restored."""
    with Cluster(tmp_path / "first", *FLAGS, workers=2) as cluster:
        stored_work.define(cluster)
        define(cluster)
        stored_work.send(cluster, range(2))
        stored_work.check(cluster, 2)
        stored_work.suspend(cluster)
        with under_load(cluster) as seen:
            eventually(lambda: stored_work.is_trimmed(cluster) and seen)
            visible = max(list(seen))
            version, _ = back_up(cluster, tmp_path / "backups")
            eventually(lambda: max(list(seen)) > version)
    assert version >= visible
    shutil.rmtree(tmp_path / "first")

    store = ["--checkpoints", tmp_path / "store", "--checkpoints-durable"]
    brokers = ["--kafka", log.bootstrap] if log else []
    run("restore", "--from", tmp_path / "backups", "--dir", tmp_path / "second", *store, *brokers)
    shutil.rmtree(tmp_path / "backups")
    bucket = ["s3://bucket/backups", "--backup-settings", s3.flags[-1]]
    with Cluster(tmp_path / "second", *FLAGS, *store, workers=3, kafka=log) as cluster:
        stored_work.check(cluster, 2)
        [(now, count, apart, last)] = patiently(lambda: cluster.sql("SELECT current_version(), * FROM counts"))
        assert now >= version and count == apart == last + 1
        assert seen[max(at for at in seen if at <= version)] <= count <= seen[min(at for at in seen if at >= version)]
        assert cluster.sql("SELECT next_sequence FROM skewproof.producers WHERE stream = 's'") == [(count,)]
        batches = count // BATCH + 3
        for batch in [0, *range(max(batches - 6, 0), batches)]:
            send(cluster, batch)
        stored_work.send(cluster, range(3))
        stored_work.check(cluster, 3)
        await_batches(cluster, batches)
        back_up(cluster, *bucket)

    run("restore", "--from", *bucket, "--dir", tmp_path / "third")
    with Cluster(tmp_path / "third", *FLAGS, workers=2) as cluster:
        stored_work.send(cluster, range(4))
        stored_work.resume(cluster)
        stored_work.check(cluster, 4, {"suspended": stored_work.SUSPENDED})
        await_batches(cluster, batches)


def test_a_restore_adds_input_partitions_and_producers_carry_on(tmp_path, log):
    """It is done twice, since a producer may then move twice. Each has a gap in its numbers, which it fills at the end."""
    producers, flags = [f"p{n}" for n in range(12)], FLAGS[:2]

    def send_number(cluster, number):
        for at, producer in enumerate(producers):
            cluster.produce("s", producer, number, ndjson([{"n": number * len(producers) + at}]))

    with Cluster(tmp_path / "2", *FLAGS, workers=2) as cluster:
        stored_work.define(cluster)
        define(cluster)
        stored_work.send(cluster, range(2))
        stored_work.check(cluster, 2)
        stored_work.suspend(cluster)
        send_number(cluster, 0)
        eventually(lambda: stored_work.is_trimmed(cluster))
        send_number(cluster, 2)
        cluster.await_rows("SELECT count FROM counts", [(2 * len(producers),)])
        back_up(cluster, tmp_path / "backups-2")
    assert "can only add" in run(
        "restore", "--from", tmp_path / "backups-2", "--dir", tmp_path / "1", "--input-partitions", 1, status=1
    )

    for rounds, before, count, kafka in (3, 2, 3, log), (4, 3, 7, None):
        more = ["--input-partitions", count, "--checkpoints", tmp_path / f"store-{count}", "--checkpoints-durable"]
        brokers = ["--kafka", kafka.bootstrap] if kafka else []
        run("restore", "--from", tmp_path / f"backups-{before}", "--dir", tmp_path / str(count), *more, *brokers)
        with Cluster(tmp_path / str(count), *flags, *more, workers=2, kafka=kafka) as cluster:
            numbers = patiently(lambda: cluster.sql("SELECT next_sequence FROM skewproof.producers WHERE stream = 's'"))
            assert numbers == [(1,)] * len(producers)
            for number in 0, *range(2, rounds + 1):
                send_number(cluster, number)
            stored_work.send(cluster, range(rounds))
            stored_work.check(cluster, rounds)
            cluster.await_rows("SELECT count, apart FROM counts", [(rounds * len(producers),) * 2])
            back_up(cluster, tmp_path / f"backups-{count}")
            if count == 7:
                cluster.crash()
                cluster.start()
                for number in range(5):
                    send_number(cluster, number)
                cluster.await_rows("SELECT * FROM counts", [(60, 60, 59)])
                stored_work.resume(cluster)
                stored_work.check(cluster, rounds, {"suspended": stored_work.SUSPENDED})


def test_the_cluster_keeps_what_a_slow_backup_needs_and_then_deletes_it(tmp_path):
    store, to = tmp_path / "first/checkpoints", tmp_path / "backups"
    with Cluster(tmp_path / "first", *FLAGS, workers=2) as cluster:
        define(cluster)
        with under_load(cluster):
            stored_work.await_checkpoint(cluster, after=stored_work.version(cluster))
            with subprocess.Popen([BINARY, "backup", "--cluster", cluster.directory / "cluster.json", "--to", to]) as backup:
                while not any(to.glob("*/*-begun")):
                    assert backup.poll() is None
                backup.send_signal(signal.SIGSTOP)
                try:
                    for _ in range(12):
                        stored_work.await_checkpoint(cluster, after=stored_work.version(cluster))
                finally:
                    backup.send_signal(signal.SIGCONT)
            assert backup.returncode == 0
            copied = {path.name for path in objects(to)}
            eventually(lambda: len(copied & {path.name for path in objects(store)}) < len(copied) / 2)
    run("restore", "--from", to, "--dir", tmp_path / "second")
    with Cluster(tmp_path / "second", workers=1) as cluster:
        [(count, apart, last)] = patiently(lambda: cluster.sql("SELECT * FROM counts"))
        assert count == apart == last + 1


def test_a_later_backup_copies_only_what_is_new_and_a_bad_one_is_refused_by_name(tmp_path):
    to, restored = tmp_path / "backups", tmp_path / "restored"
    with Cluster(tmp_path / "first", *FLAGS, workers=1) as cluster:
        define(cluster, options="")
        taken = []
        for batches in [range(20), range(20, 21)]:
            for batch in batches:
                send(cluster, batch)
            await_batches(cluster, batches.stop)
            taken.append((*back_up(cluster, to), set(objects(to))))
    (early, copied_first, early_objects), (late, copied_then, _) = taken
    assert copied_first >= 20 > 5 > copied_then

    def restore(directory, *flags, status=0):
        return run("restore", "--from", to, "--dir", directory, *flags, status=status)

    assert "already holds a cluster" in restore(tmp_path / "first", status=1)

    # The second backup needs the first one's input. The parity of a small blob is a second copy.
    parity = {path: path.read_bytes() for path in early_objects if path.suffix == ".1"}
    for path in early_objects:
        path.write_bytes(path.read_bytes()[::-1])
    refusal = restore(restored, status=1)
    assert f"backup of version {late} is damaged" in refusal and any(path.name in refusal for path in parity)
    assert "restore of this cluster is unfinished" in run("up", "--dir", restored, status=1)

    for path, intact in parity.items():
        path.write_bytes(intact)
    assert "another backup" in restore(restored, "--version", early, status=1)
    restore(restored)
    with Cluster(restored, workers=1) as cluster:
        await_batches(cluster, 21)
        assert "another cluster" in run("backup", "--cluster", restored / "cluster.json", "--to", to, status=1)

    (to / f"backups/backup-{late}").unlink()
    (to / f"backups/backup-{late}-copy").unlink()
    assert f"backup of version {late} is unfinished" in restore(tmp_path / "earlier", status=1)
    restore(tmp_path / "earlier", "--version", early)
    with Cluster(tmp_path / "earlier", workers=1) as cluster:
        await_batches(cluster, 20)


def check_restored(tmp_path, counts):
    run("restore", "--from", tmp_path / "backups", "--dir", tmp_path / "second")
    with Cluster(tmp_path / "second", *FLAGS, workers=1) as counts.cluster:
        counts.check()
        counts.await_checkpoints()


def test_a_later_backup_copies_again_what_has_been_damaged(tmp_path):
    with Cluster(tmp_path / "first", *FLAGS, workers=1) as cluster:
        counts = Counts(cluster, options="")
        counts.await_checkpoints()
        back_up(cluster, tmp_path / "backups")
        # The largest objects hold pages and input. The index stays intact, so that the input is reused.
        for path in objects(tmp_path / "backups"):
            if path.stat().st_size > 10_000:
                path.write_bytes(b"")
        counts.check()
        back_up(cluster, tmp_path / "backups")
    check_restored(tmp_path, counts)


@pytest.mark.parametrize("smallest_lost", [0, 10_000], ids=["everything", "pages"])
def test_the_first_backup_that_succeeds_after_a_loss_in_the_store_is_whole(tmp_path, smallest_lost):
    with Cluster(tmp_path / "first", *FLAGS, workers=1) as cluster:
        cluster.sql("CREATE STREAM archived (n INT)")
        cluster.produce("archived", "p", 0, ndjson([{"n": 0}]))
        counts = Counts(cluster)
        counts.await_trimming()
        counts.check()
        # Nothing else expires, so the origin soon stays where it is.
        for sequence in range(1, 20):
            cluster.produce("archived", "p", sequence, ndjson([{"n": sequence}]))
            stored_work.await_checkpoint(cluster, after=stored_work.version(cluster))
        for path in objects(tmp_path / "first/checkpoints"):
            if len(content(path) or b"") >= smallest_lost:
                path.unlink(missing_ok=True)
        backup = [BINARY, "backup", "--cluster", cluster.directory / "cluster.json", "--to", tmp_path / "backups"]
        eventually(lambda: subprocess.run(backup).returncode == 0)
    check_restored(tmp_path, counts)


@pytest.mark.parametrize("since", ["rotated", "swapped"])
def test_a_producer_that_knows_the_originals_later_names_loses_nothing(tmp_path, since):
    """The relation that it names is another stream in the restored cluster, and there its numbers are taken."""
    other = "CREATE STREAM other (n INT)"
    changes = {
        "rotated": "ALTER STREAM s RENAME TO old; CREATE STREAM s (n INT)",
        "swapped": "ALTER STREAM s RENAME TO old; ALTER STREAM other RENAME TO s",
    }
    with Cluster(tmp_path / "first", *FLAGS, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (n INT)")
        if since == "swapped":
            cluster.sql(other)
        back_up(cluster, tmp_path / "backups")
        cluster.sql(changes[since])
        _, named = post(cluster, 0)
    run("restore", "--from", tmp_path / "backups", "--dir", tmp_path / "second")
    with Cluster(tmp_path / "second", *FLAGS, workers=1) as cluster:
        if since == "rotated":
            cluster.sql(other)
        cluster.produce("other", "p", 0, ndjson({"n": n} for n in range(2)))
        # Only a stream that has a fence is asked for its numbers.
        cluster.sql("ALTER STREAM other RENAME n TO m")
        cluster.await_rows("SELECT count(*) FROM other", [(2,)])
        status, current = post(cluster, 1, f"&relation={named}")
        assert status == 409
        assert post(cluster, 1, f"&relation={current}") == (200, current)
        cluster.await_rows("SELECT n FROM s", [(1,)])
