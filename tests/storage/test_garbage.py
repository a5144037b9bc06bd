"""The checkpoint store shrinks again, whatever has been left in it. See journal/inventory.md."""

from support.checkpoints import QUICK, S3, Counts, checkpoints, objects
from support.harness import CSV, Cluster, eventually, patiently
from support.paused_copy import PausedCopy, bytes_under
from support.s3_proxy import s3_proxy


def test_replaced_checkpoints_are_deleted_while_an_archiving_waits_for_damaged_input(tmp_path):
    with Cluster(tmp_path, *QUICK, workers=2) as cluster:

        def await_checkpoint():
            before = checkpoints(cluster)[None][0]
            counts.send()
            eventually(lambda: checkpoints(cluster)[None][0] > before)

        word = b"qZ7xK9wP2mVb"
        cluster.sql("CREATE STREAM for_ever (t TEXT)")
        cluster.sql("CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM for_ever")
        cluster.produce("for_ever", "p", 0, b"t\n" + word, CSV)
        for sequence in range(1, 4):
            cluster.produce("for_ever", "p", sequence, b"t\nlater", CSV)
        cluster.await_rows("SELECT * FROM kept", [(4,)])
        [segment] = [path for path in tmp_path.glob("log/input-*/*.segment") if word in path.read_bytes()]
        with segment.open("r+b") as file:
            file.seek(file.read().index(word))
            file.write(b"p")

        counts = Counts(cluster)
        eventually(lambda: await_checkpoint() or cluster.sql("SELECT * FROM skewproof.log_damage"))
        for _ in range(50):
            await_checkpoint()
        # Each checkpoint writes at least 14 objects. At most 34 trim points stay, with 4 each.
        eventually(lambda: len(objects(tmp_path / "checkpoints")) < 300)


def test_a_statement_that_stalls_leaves_the_store_and_is_not_acknowledged_without_its_rows(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 2000, "--gateways", 2, workers=1) as cluster:
        # With a table, every checkpoint is kept as a trim point.
        cluster.sql("CREATE TABLE t (k INT PRIMARY KEY)")
        patiently(lambda: cluster.sql("INSERT INTO t VALUES (1)"))
        copy, store = PausedCopy(cluster), tmp_path / "checkpoints"
        with copy.paused():
            eventually(lambda: bytes_under(store) > 8 << 20)
            eventually(lambda: bytes_under(store) < 1 << 20)
        patiently(copy.check)
        assert copy.in_doubt


def test_garbage_is_deleted_from_a_bucket_without_bulk_deletion(tmp_path, request):
    server, settings = S3(tmp_path), tmp_path / "s3.settings"
    server.start()
    request.addfinalizer(server.stop)
    with s3_proxy(server.port, lambda method, _: 400 if method == "POST" else None) as port:
        settings.write_text(settings.read_text().replace(f":{server.port}", f":{port}"))
        with Cluster(tmp_path / "cluster", *QUICK, *server.flags, workers=2) as cluster:
            counts = Counts(cluster)
            # Each checkpoint writes at least 14 objects.
            counts.await_checkpoints(20)
            eventually(lambda: 0 < len(objects(server.folder)) < 100)
            counts.check()
