"""Ways in which input, checkpoints or trimming stop while every node is up. Each has a page in the journal."""

import contextlib
import itertools
import subprocess
import time
from pathlib import Path

from harness import BINARY, CSV, Cluster, eventually
from stalls import csv, known_issue, memory_mib


def state_mib(cluster):
    return sorted(size >> 20 for (size,) in cluster.sql("SELECT state_bytes FROM skewproof.workers"))


def add_workers(cluster, count):
    founder = cluster.node("worker-0")
    coordinators = founder["command"][founder["command"].index("--coordinators") + 1]
    for host in range(2, 2 + count):
        # Each has a loopback address of its own, and a port that no other test can hold.
        address, name = f"127.0.0.{host}:{founder['address'].split(':')[1]}", f"newcomer-{host}"
        own = ["--name", name, "--listen", address, "--dir", cluster.directory / name]
        command = [BINARY, "node", "--role", "worker", "--coordinators", coordinators, *own]
        cluster.by_hand.append(subprocess.Popen(list(map(str, command))))


@known_issue("plans are made from recent traffic alone, and not from the rows that are stored")
def test_more_workers_do_not_gather_a_large_quiet_key_on_one(tmp_path):
    with Cluster(tmp_path, workers=4) as cluster:
        cluster.sql("CREATE STREAM machines (machine BIGINT); CREATE STREAM jobs (job BIGINT)")
        cluster.sql("CREATE STREAM usage (machine BIGINT, job BIGINT)")
        cluster.sql("""CREATE MATERIALIZED VIEW v AS SELECT u.machine, u.job, count(*) FROM usage u
            JOIN machines m ON m.machine = u.machine JOIN jobs j ON j.job = u.job GROUP BY 1, 2""")
        producers = (f"p{n}" for n in itertools.count())

        def send(stream, header, rows):
            cluster.produce(stream, next(producers), 0, csv(header, rows), CSV)
            time.sleep(0.05)

        def feed():
            """Small jobs, whose rows repeat and so take no more room."""
            send("jobs", "job", range(1, 2000))
            send("usage", "machine,job", (f"{job},{job}" for job in range(1, 2000)))

        # One job runs on ever more machines, and then ends.
        for first in range(0, 300_000, 6000):
            send("machines", "machine", range(2000))
            send("usage", "machine,job", (f"{machine},0" for machine in range(first, first + 6000)))
        spread = state_mib(cluster)
        assert spread[-1] < sum(spread) / 2, "the large job was not spread in the first place"
        for _ in range(50):
            feed()
        add_workers(cluster, 2)
        in_use = "SELECT count(*) FROM skewproof.workers WHERE cells > 0"
        eventually(lambda: feed() or cluster.sql(in_use) == [(6,)], 30)
        for _ in range(30):
            feed()
        assert state_mib(cluster)[-1] <= spread[-1], f"the fullest worker holds more than it did of {spread} MiB"


@known_issue("nothing bounds the sum of subscribers' backlogs")
def test_subscribers_that_stop_reading_take_little_of_a_gateways_memory(tmp_path):
    groups, readers, budget_mib = 50_000, 80, 256
    with Cluster(tmp_path, workers=1) as cluster, contextlib.ExitStack() as stack:
        cluster.sql("CREATE STREAM usage (machine BIGINT, cpu BIGINT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT machine, max(cpu) AS cpu, count(*) FROM usage GROUP BY 1")

        def raise_every_row(cpu):
            rows = (f"{machine},{cpu}" for machine in range(groups))
            cluster.produce("usage", "p", cpu * groups, csv("machine,cpu", rows), CSV)
            cluster.await_rows("SELECT cpu FROM v WHERE machine = 0", [(cpu,)])

        raise_every_row(0)
        for _ in range(readers):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            connection.pgconn.send_query(b"COPY (SUBSCRIBE (SELECT * FROM v)) TO STDOUT")
        before = memory_mib(cluster, "gateway-0")
        for cpu in range(1, 30):
            raise_every_row(cpu)
            assert memory_mib(cluster, "gateway-0") - before < budget_mib


@known_issue("a snapshot of the control state must fit in one entry of the log, and nothing bounds that state")
def test_the_control_log_is_trimmed_however_long_the_definitions_are(tmp_path):
    # A snapshot is taken after 2,048 entries, and each read adds one.
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.sql("CREATE STREAM s (t TEXT)")
        for n in range(40):
            query = f"SELECT count(*) FROM s WHERE t < '{n}{'x' * 400_000}'"
            cluster.sql(f"CREATE MATERIALIZED VIEW v{n} AS {query}")
        with cluster.connect() as connection:
            for _ in range(2300):
                connection.execute("SELECT current_version()")
        time.sleep(2)
        assert "the control log stays untrimmed" not in Path(cluster.node("coordinator-0")["output"]).read_text()


@known_issue("every change of the routers' partitions gives up the running checkpoint")
def test_checkpoints_go_on_beside_a_router_that_keeps_dying(tmp_path):
    # Cells spread their writing over a third of this interval, which is longer than the router lives.
    interval = 12
    flags = ["--no-restart", "--routers", 2, "--checkpoint-interval-ms", 1000 * interval]
    with Cluster(tmp_path, *flags, workers=4) as cluster:
        cluster.sql("CREATE STREAM s (k INT)")
        cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM s GROUP BY k")
        routers = "SELECT count(*) FROM skewproof.nodes WHERE role = 'router' AND state = 'up'"
        rounds = itertools.count()

        def live_briefly():
            cluster.produce("s", "p", 100 * next(rounds), csv("k", range(100)), CSV)
            cluster.kill("router-1")
            cluster.await_rows(routers, [(1,)])
            cluster.revive("router-1")
            cluster.await_rows(routers, [(2,)])
            time.sleep(0.5)

        live_briefly()
        [(version,)] = cluster.sql("SELECT current_version()")
        saved = f"SELECT 1 FROM skewproof.checkpoints WHERE view = 'v' AND version > {version}"
        eventually(lambda: live_briefly() or cluster.sql(saved), 2 * interval)
