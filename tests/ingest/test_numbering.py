"""Whose sequence numbers a request uses, what they cost, and when its records can be read."""

import json
import os
import random
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest

from support.harness import BINARY, NDJSON, PATIENCE, Cluster, eventually, ndjson
from support.secured import Credentials, SecuredCluster


def post(cluster, stream, query, records, **options):
    path = f"/v1/streams/{stream}/records?{query}"
    status, answer = cluster.request("POST", path, ndjson(records), {"Content-Type": NDJSON}, **options)
    return status, json.loads(answer)


def create(cluster, stream):
    cluster.sql(f"CREATE STREAM {stream} (n INT); CREATE MATERIALIZED VIEW {stream}_count AS SELECT COUNT(*) FROM {stream}")
    return lambda gateway=0: cluster.sql(f"SELECT * FROM {stream}_count", gateway=gateway)[0][0]


def test_no_user_can_use_up_the_numbers_of_another_or_of_insert(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    for user in ("ann", "eve"):
        credentials.add_user(user, "--produce", "s")
    with SecuredCluster(tmp_path / "cluster", credentials, workers=2) as cluster:
        cluster.sql("CREATE STREAM s (who TEXT); CREATE MATERIALIZED VIEW v AS SELECT who, COUNT(*) FROM s GROUP BY who")

        def send(user, producer, sequence, count):
            query = f"producer={producer}&sequence={sequence}"
            assert post(cluster, "s", query, [{"who": user}] * count, user=user)[0] == 200

        send("ann", "web", 0, 1)
        cluster.sql("INSERT INTO s VALUES ('insert')")
        cluster.await_rows("SELECT COUNT(*) FROM skewproof.producers", [(2,)])
        # The administrator who runs the INSERTs cannot reach their numbers either.
        for (producer,) in cluster.sql("SELECT producer FROM skewproof.producers"):
            send("eve", producer, 0, 100)
            send("skewproof", producer, 0, 100)
        send("ann", "web", 0, 10)
        cluster.sql("INSERT INTO s VALUES ('insert'), ('insert')")
        cluster.await_rows("SELECT * FROM v ORDER BY who", [("ann", 10), ("eve", 200), ("insert", 3), ("skewproof", 200)])
        listed = "SELECT user_name, next_sequence, duplicates FROM skewproof.producers WHERE producer = 'web' ORDER BY 1"
        assert cluster.sql(listed) == [("ann", 10, 1), ("eve", 100, 0), ("skewproof", 100, 0)]
        reference = [BINARY, "reference", "--cluster", cluster.directory / "cluster.json", "--view", "v"]
        subprocess.run(reference, check=True, timeout=PATIENCE)


def test_requests_without_numbers_and_inserts_all_count_and_share_one_counter(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster:
        count = create(cluster, "s")
        for _ in range(2):
            for _ in range(20):
                assert post(cluster, "s", "", [{"n": 1}] * 2) == (200, {"records": 2})
            cluster.sql("INSERT INTO s VALUES (1)")
            cluster.crash()
            cluster.start()
        assert count() == 82
        assert cluster.sql("SELECT user_name, next_sequence, beyond FROM skewproof.producers") == [(None, 82, "")]


@pytest.mark.parametrize("query", ["producer=p", "sequence=0", "prodcer=p&sequnce=0", "wait=soon", "producer=p&sequence=0&wiat=visible"])
def test_a_mistake_in_the_parameters_is_not_taken_for_leaving_them_out(cluster, query):
    cluster.sql("CREATE STREAM IF NOT EXISTS mistaken (n INT)")
    assert post(cluster, "mistaken", query, [{"n": 1}])[0] == 400


def test_records_are_read_on_another_gateway_as_soon_as_the_wait_ends(cluster):
    count = create(cluster, "waited")
    for turn in range(30):
        numbers = f"producer=p&sequence={turn}&" if turn % 3 else ""
        assert post(cluster, "waited", f"{numbers}wait=visible", [{"n": turn}], gateway=turn % 2)[0] == 200
        assert count(gateway=1 - turn % 2) == turn + 1


def test_a_wait_and_an_insert_last_as_long_as_no_version_holds_their_records(tmp_path):
    with Cluster(tmp_path, "--routers", 1, workers=2) as cluster, ThreadPoolExecutor() as pool:
        count = create(cluster, "s")
        cluster.kill("router-0", signal.SIGSTOP)
        try:
            posting = pool.submit(post, cluster, "s", "producer=p&sequence=0&wait=visible", [{"n": 1}])
            inserting = pool.submit(cluster.sql, "INSERT INTO s VALUES (1)")
            # Longer than a gateway waits for the log.
            done = wait([posting, inserting], timeout=17).done
            assert not done, [each.result() for each in done]
        finally:
            cluster.kill("router-0", signal.SIGCONT)
        assert posting.result()[0] == 200 and inserting.result() is None
        assert count() == 2


def test_a_dropped_stream_leaves_no_producers_in_checkpoints_even_after_a_restart(tmp_path):
    def metric(name):
        return int(re.search(rf"^skewproof_{name} (\d+)", cluster.request("GET", "/metrics")[1].decode(), re.M)[1])

    def await_checkpoint():
        cluster.sql("INSERT INTO kept VALUES (1)")
        version = metric("version")
        eventually(lambda: cluster.sql("INSERT INTO kept VALUES (1)") or metric("checkpoint_version") > version)

    def stored_bytes():
        total = 0
        for folder, _, files in os.walk(tmp_path / "checkpoints"):
            for name in files:
                with suppress(FileNotFoundError):
                    total += os.path.getsize(os.path.join(folder, name))
        return total

    with Cluster(tmp_path, "--checkpoint-interval-ms", 500, workers=2) as cluster, ThreadPoolExecutor(32) as pool:
        create(cluster, "kept")
        cluster.sql("CREATE STREAM doomed (n INT)")
        names = [random.randbytes(125).hex() for _ in range(2000)]
        list(pool.map(lambda name: cluster.produce("doomed", name, 0, b"{}"), names))
        # The names alone take this much, however they are compressed.
        eventually(lambda: await_checkpoint() or stored_bytes() > 250_000)
        with cluster.connect() as reader:
            reader.execute("BEGIN READ ONLY")
            held = "SELECT COUNT(*) FROM skewproof.producers WHERE stream = 'doomed'"
            assert reader.execute(held).fetchall() == [(2000,)]
            cluster.sql("DROP STREAM doomed")
            await_checkpoint()
            assert reader.execute(held).fetchall() == [(2000,)]
        cluster.crash()
        cluster.start()
        eventually(lambda: await_checkpoint() or stored_bytes() < 100_000)
