"""Very many reads of one shape, each with constants of its own."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.harness import CSV, eventually
from support.stalls import cpu_seconds, csv


def together(cluster, count, client):
    """Runs `client(connection, number)` on so many connections, which all begin at once."""
    barrier = threading.Barrier(count, timeout=120)

    def run(number):
        with cluster.connect() as connection:
            barrier.wait()
            return client(connection, number)

    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(run, range(count)))


def kept(cluster, view):
    return [query for (query,) in cluster.sql(f"SELECT query FROM skewproof.kept_reads WHERE view = '{view}' AND state = 'live'")]


def test_a_burst_of_aggregates_that_differ_in_a_constant_takes_few_scans(cluster):
    groups, dashboards = 300_000, 100
    cluster.sql("CREATE STREAM usage (machine BIGINT, job BIGINT, cpu BIGINT)")
    cluster.sql("CREATE MATERIALIZED VIEW peaks AS SELECT machine, job, max(cpu) AS cpu FROM usage GROUP BY 1, 2")
    cluster.produce("usage", "p", 0, csv("machine,job,cpu", (f"{n % 1000},{n},{n % 97}" for n in range(groups))), CSV)
    cluster.await_rows(f"SELECT cpu FROM peaks WHERE job = {groups - 1} AND machine = 999", [((groups - 1) % 97,)])

    def burst(setting):
        def poll(connection, zone):
            connection.execute(f"SET keep_reads = {setting}")
            return connection.execute(
                f"SELECT job % 50, avg(cpu) FROM peaks WHERE machine % {dashboards} = {zone} GROUP BY 1"
            ).fetchall()

        before = cpu_seconds(cluster)
        return together(cluster, dashboards, poll), cpu_seconds(cluster) - before

    (expected, plain_seconds), (answers, kept_seconds) = burst("off"), burst("DEFAULT")
    assert answers == expected
    assert kept_seconds < 0.6 * plain_seconds
    assert len(kept(cluster, "peaks")) == 1


def test_a_new_key_of_a_popular_shape_is_kept_at_its_first_asking(cluster):
    cluster.sql("CREATE STREAM runs (job INT, task INT, cpu INT)")
    cluster.sql("CREATE MATERIALIZED VIEW tasks AS SELECT job, task, max(cpu) AS cpu, count(*) AS n FROM runs GROUP BY 1, 2")
    cluster.sql("INSERT INTO runs SELECT n / 3, n % 3, n FROM generate_series(0, 29999) n")
    top, jobs = "SELECT task, cpu FROM tasks WHERE job = {} ORDER BY cpu DESC LIMIT 2", iter(range(10_000))

    def poll(connection, _):
        connection.execute("SET keep_reads = 0")
        for job in [next(jobs) for _ in range(3)]:
            assert connection.execute(top.format(job)).fetchall() == [(2, 3 * job + 2), (1, 3 * job + 1)]
        return job

    def polled_until_kept():
        last_jobs = together(cluster, 40, poll)
        return kept(cluster, "tasks") and last_jobs

    last_jobs = eventually(polled_until_kept)

    def write_and_poll(connection, number):
        job = last_jobs[number]
        connection.execute("SET keep_reads = 0")
        connection.execute(f"INSERT INTO runs VALUES ({job}, 0, 50000), ({job}, 2, 0)")
        assert connection.execute(top.format(job)).fetchall() == [(0, 50000), (2, 3 * job + 2)]

    together(cluster, 40, write_and_poll)


def test_ranges_that_move_within_one_bucket_share_what_is_kept(cluster):
    cluster.sql("CREATE STREAM ticks (job INT, at TIMESTAMP)")
    cluster.sql(
        "INSERT INTO ticks SELECT n % 7, TIMESTAMP '2026-01-01' + n * n * INTERVAL '10 ms' FROM generate_series(1, 300) n"
    )
    buckets = {"truncated": "date_trunc('minute', at)", "binned": "date_bin('1 minute', at, TIMESTAMP '2030-01-01')"}
    for view, bucket in buckets.items():
        cluster.sql(f"CREATE MATERIALIZED VIEW {view} AS SELECT job, {bucket} AS minute, count(*) AS n FROM ticks GROUP BY 1, 2")
        shape = f"SELECT * FROM {view} WHERE minute {{}} '2026-01-01 00:{{}}' AND '2026-01-01 00:{{}}' {{}} minute ORDER BY n DESC LIMIT 50"
        with cluster.connect() as connection:
            connection.execute("SET keep_reads = 0")
            for second in range(10, 20):
                connection.execute(shape.format(">=", f"03:{second}", f"08:{second}", ">="))
            assert len(eventually(lambda: kept(cluster, view))) == 1
            for sign in [">", ">="]:
                for second in ["00", "00.000001", "30", "59.999999"]:
                    query = shape.format(sign, f"03:{second}", f"08:{second}", sign)
                    unrounded = query.replace("minute", "coalesce(minute, NULL)")
                    assert connection.execute(query).fetchall() == cluster.sql(unrounded) != []


def test_rows_that_are_read_together_each_go_to_their_own_reader(cluster):
    cluster.sql("CREATE STREAM pairs (a INT, b TEXT, x INT)")
    cluster.sql("CREATE MATERIALIZED VIEW ratios AS SELECT b, 600 / max(x) AS ratio, a FROM pairs GROUP BY a, b")
    cluster.sql("INSERT INTO pairs SELECT n, 'b' || n % 2, n FROM generate_series(0, 19) n")

    def read(connection, number):
        for turn in range(60):
            a, b = (number + turn) % 24, turn // 2 % 2
            try:
                rows = connection.execute(f"SELECT ratio FROM ratios WHERE b = 'b{b}' AND a = {a}").fetchall()
            except psycopg.errors.DivisionByZero:
                rows = "fails"
            assert rows == ([] if a >= 20 or a % 2 != b else [(600 // a,)] if a else "fails")

    together(cluster, 16, read)
