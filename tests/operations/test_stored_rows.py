"""Plans allow for the rows that are stored, and not only for those that are arriving."""

import contextlib
import itertools
import subprocess
import time

import psycopg

from support.harness import BINARY, CSV, Cluster, eventually, reserve_port
from support.stalls import csv
from support.stored_rows import LIMIT_MIB, TASKS, add_tasks, create_streams

RESIZE_SECONDS = 30


def settled_mib(cluster, workers):
    """Each worker's state, if there are this many with one cell each, so that no copy is counted."""
    rows = cluster.sql("SELECT state_bytes, cells FROM skewproof.workers")
    return [cells for _, cells in rows] == [1] * workers and sorted(size >> 20 for size, _ in rows)


def add_workers(cluster, count, *flags):
    founder = cluster.node("worker-0")["command"]
    coordinators = founder[founder.index("--coordinators") + 1]
    for number in range(count):
        name = f"newcomer-{number}"
        own = ["--name", name, "--listen", f"127.0.0.1:{reserve_port()}", "--dir", cluster.directory / name]
        command = [BINARY, "node", "--role", "worker", "--coordinators", coordinators, *own, *flags]
        cluster.by_hand.append(subprocess.Popen(list(map(str, command))))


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

        def run_large_job(first):
            send("machines", "machine", range(2000))
            send("usage", "machine,job", (f"{machine},0" for machine in range(first, first + 6000)))

        def feed():
            """Small jobs, whose rows repeat and so take no more room."""
            send("jobs", "job", range(1, 2000))
            send("usage", "machine,job", (f"{job},{job}" for job in range(1, 2000)))

        def spread_state():
            run_large_job(0)
            mib = settled_mib(cluster, 4)
            return mib and mib[-1] < sum(mib) / 2 and mib

        # One job runs on ever more machines, and then ends.
        for first in range(0, 300_000, 6000):
            run_large_job(first)
        send("jobs", "job", [-1])
        send("machines", "machine", [-1])
        send("usage", "machine,job", ["-1,-1"])
        cluster.await_rows("SELECT machine FROM v WHERE job = -1", [(-1,)])
        spread = eventually(spread_state, RESIZE_SECONDS)
        for _ in range(50):
            feed()
        add_workers(cluster, 2)
        in_use = "SELECT count(*) FROM skewproof.workers WHERE cells > 0"
        eventually(lambda: feed() or cluster.sql(in_use) == [(6,)], RESIZE_SECONDS)
        for _ in range(30):
            feed()
        fullest = eventually(lambda: settled_mib(cluster, 6), RESIZE_SECONDS)[-1]
        assert fullest <= spread[-1], f"the fullest worker holds more than it did of {spread} MiB"


def has_room(cluster, workers):
    """Whether every worker holds a part of the job, and none is full."""
    mib = settled_mib(cluster, workers)
    return mib and 0 < mib[0] and mib[-1] < LIMIT_MIB


def test_more_workers_relieve_a_full_one_under_a_coordinator_that_has_seen_no_traffic(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, "--no-restart", workers=1) as cluster:
        create_streams(cluster)
        cluster.sql(f"CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS {TASKS}")
        tasks = 0
        while eventually(lambda: settled_mib(cluster, 1))[0] < LIMIT_MIB:
            # The size that was read may be out of date, and the worker full already.
            rows = csv("job,task", (f"0,{task}" for task in range(tasks, tasks + 10_000)))
            if cluster.post("usage", "p", tasks, rows, CSV)[0] == 200:
                tasks += 10_000
                cluster.await_rows(f"SELECT task FROM v WHERE job = 0 AND task = {tasks - 1}", [(tasks - 1,)])
        coordinators = [node["id"] for node in cluster.nodes("coordinator")]
        for name in coordinators:
            cluster.kill(name)
        for name in coordinators:
            cluster.revive(name)
        cluster.await_rows("SELECT count(*) FROM skewproof.workers", [(1,)])
        add_workers(cluster, 3, "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB)
        eventually(lambda: has_room(cluster, 4))
        add_tasks(cluster, tasks, 10_000)
        cluster.await_rows("SELECT count(*) FROM v", [(tasks + 10_000,)])


def test_a_worker_that_a_new_view_takes_to_twice_its_limit_is_relieved_by_the_others(tmp_path):
    tasks, workers = 440_000, 8
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=workers) as cluster:
        create_streams(cluster)
        for first in range(0, tasks, 20_000):
            add_tasks(cluster, first, 20_000)
        # The first plan is a guess, which puts the whole job on one worker.
        cluster.sql(f"CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS {TASKS}")
        eventually(lambda: has_room(cluster, workers))
        add_tasks(cluster, tasks, 1)
        cluster.await_rows("SELECT count(*) FROM v", [(tasks + 1,)])


def unless_suspended():
    return contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState)


def test_a_view_that_one_quiet_key_had_suspended_is_spread_when_it_is_resumed(tmp_path):
    with Cluster(tmp_path, "--frozen-limit-mib=0", "--memory-limit-mib", LIMIT_MIB, workers=4) as cluster:
        create_streams(cluster)
        # A second view lets the first be suspended at any time.
        cluster.sql("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM jobs")
        cluster.sql(f"CREATE MATERIALIZED VIEW v AS {TASKS}")
        # The view misses the job's traffic, so the first RESUME puts the whole job on one worker.
        cluster.sql("ALTER MATERIALIZED VIEW v SET (memory_limit = '1 B')")
        cluster.await_rows("SELECT state FROM skewproof.views WHERE view = 'v'", [("suspended",)])
        tasks = 200_000
        for first in range(0, tasks, 20_000):
            add_tasks(cluster, first, 20_000)
        cluster.sql("ALTER MATERIALIZED VIEW v SET (memory_limit = 'none')")

        def is_spread():
            with unless_suspended():
                if cluster.sql("SELECT state FROM skewproof.views WHERE view = 'v'") == [("suspended",)]:
                    cluster.sql("ALTER MATERIALIZED VIEW v RESUME")
                sizes = cluster.sql("SELECT state_bytes FROM skewproof.workers WHERE view = 'v' AND cells = 1")
                is_even = [0 < size >> 20 < LIMIT_MIB for (size,) in sizes] == [True] * 4
                return is_even and cluster.sql("SELECT count(*) FROM v") == [(tasks,)]

        eventually(is_spread)
