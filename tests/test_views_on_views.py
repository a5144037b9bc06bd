"""Views that read views and tables give PostgreSQL's answers, through changes of plan and failures."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from differential.compare import Answer, run
from harness import Cluster, eventually
from postgres import Postgres

READINGS = "readings (machine INT, job INT, cpu INT, price DECIMAL(8,2), at TIMESTAMP)"
JOBS = "jobs (job INT, owner TEXT, weight INT, PRIMARY KEY (job))"

# In order of creation. The second half is created once there is data.
VIEWS = {
    "peaks": "SELECT machine, job, max(cpu) AS peak, count(*) AS n, avg(cpu) AS mean, sum(price) AS spent,"
    " max(at) - min(at) AS lasted FROM readings GROUP BY machine, job",
    "job_peaks": "SELECT job, max(peak) AS peak, min(n) AS fewest, sum(spent) AS spent FROM peaks GROUP BY job",
    "owners": "SELECT owner, max(peak) AS peak, sum(weight * fewest) AS load, count(*) AS jobs"
    " FROM job_peaks JOIN jobs USING (job) GROUP BY owner",
    "histogram": "SELECT n, count(*) AS groups, count(DISTINCT job) AS jobs FROM peaks GROUP BY n",
    "busy": "SELECT job, count(*) AS n FROM readings GROUP BY job HAVING count(*) % 3 <> 0",
    "total": "SELECT count(*) AS n, max(peak) AS peak, sum(load) AS load FROM owners",
    "means": "SELECT machine, job, mean, lasted FROM peaks WHERE mean > 40",
    "at_peak": "SELECT r.job, count(*) AS n FROM readings r JOIN job_peaks p ON p.job = r.job AND p.peak = r.cpu GROUP BY r.job",
    "shares": "SELECT owner, o.load * 100 / (t.load + 1) AS percent FROM owners o, total t",
    "ties": "SELECT a.n, count(*) AS pairs FROM busy a JOIN busy b ON a.n = b.n AND a.job < b.job GROUP BY a.n",
    "listed": "SELECT owner FROM jobs JOIN busy USING (job)",
    "repeats": "SELECT owner, count(*) AS n FROM listed GROUP BY owner",
    "widths": "SELECT jobs, sum(groups) AS groups FROM histogram GROUP BY jobs",
    "above_mean": "SELECT r.job, count(*) AS n FROM readings r JOIN (SELECT job, avg(cpu) FROM readings GROUP BY job) m (job, mean)"
    " ON m.job = r.job AND r.cpu > m.mean GROUP BY r.job",
    "richest": "WITH paid AS (SELECT * FROM readings WHERE price > 10), income AS (SELECT machine, sum(price) AS total FROM paid GROUP BY machine)"
    " SELECT machine, total FROM income, (SELECT max(total) AS best FROM income) b WHERE total = best",
    "pairs": "SELECT job, count(*) AS n FROM (SELECT DISTINCT job, machine FROM readings) d GROUP BY job",
    "outlasts": "SELECT a.job, count(*) AS n, sum(a.mean - b.mean) AS lead, max(a.lasted - b.lasted) AS gap FROM means a, means b"
    " WHERE a.job = b.job AND a.lasted > b.lasted GROUP BY a.job",
    "alike": "SELECT a.mean, b.lasted, count(*) AS n FROM means a JOIN peaks b ON a.mean = b.mean GROUP BY a.mean, b.lasted",
    "hottest": "SELECT * FROM (SELECT job, cpu, rank() OVER (PARTITION BY job ORDER BY cpu DESC) AS place FROM readings) r WHERE place <= 3",
    "costliest": "SELECT owner, job, spent FROM job_peaks JOIN jobs USING (job) ORDER BY spent DESC, job LIMIT 4",
    "longest": "SELECT machine, max(lasted) AS lasted, count(DISTINCT mean) AS means FROM means GROUP BY machine",
}


class Both:
    """The cluster and PostgreSQL, given the same rows."""

    def __init__(self, cluster, postgres, queries=VIEWS):
        self.queries = queries
        self.cluster, self.theirs, self.rng, self.views = cluster, postgres.connect(), random.Random(1), []
        self.execute(f"CREATE STREAM {READINGS}", f"CREATE TABLE {READINGS}")
        self.execute(f"CREATE TABLE {JOBS}")

    def execute(self, ours, theirs=None):
        self.cluster.sql(ours)
        self.theirs.execute(theirs or ours)

    def create(self, names):
        for name in names:
            query = self.queries[name]
            self.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}", f"CREATE VIEW {name} AS {query}")
            self.views.append(name)

    def change(self):
        rng = self.rng

        def reading():
            job = rng.choice([0, 0, "NULL", rng.randrange(12), rng.randrange(12)])
            at = f"'2026-01-0{rng.randrange(1, 4)} {rng.randrange(24)}:00'"
            return f"({rng.randrange(8)}, {job}, {rng.randrange(100)}, {rng.randrange(9999) / 100}, {at})"

        self.execute(f"INSERT INTO readings VALUES {', '.join(reading() for _ in range(40))}")
        jobs = ", ".join(f"({job}, 'owner {rng.randrange(4)}', {rng.randrange(5)})" for job in rng.sample(range(12), 4))
        put = f"INSERT INTO jobs VALUES {jobs}"
        self.execute(put, f"{put} ON CONFLICT (job) DO UPDATE SET owner = excluded.owner, weight = excluded.weight")
        self.execute(f"DELETE FROM jobs WHERE job = {rng.randrange(12)}")

    def compare(self):
        with self.cluster.connect() as ours:
            for name in self.views:
                expected = run(self.theirs, f"SELECT * FROM {name}")
                assert isinstance(expected, Answer)
                assert run(ours, f"SELECT * FROM {name}") == expected, name


def test_chains_agree_with_postgresql_through_plans_losses_and_a_restart(tmp_path):
    flags = ["--routers", 2, "--no-restart", "--shuffle-plans-ms", 300]
    with Cluster(tmp_path, *flags, workers=5) as cluster, Postgres() as postgres:
        both, names = Both(cluster, postgres), list(VIEWS)

        def change_and_compare(times):
            for _ in range(times):
                both.change()
                both.compare()

        both.create(names[:7])
        both.compare()
        change_and_compare(3)
        both.create(names[7:])
        change_and_compare(4)
        for victim in ["worker-1", "router-0"]:
            both.change()
            cluster.kill(victim)
            both.compare()
            change_and_compare(2)
        # Shuffling soon pushes a resync out of `skewproof.migrations`.
        assert "resyncing" in (tmp_path / "output" / "coordinator-0.log").read_text()
        cluster.crash()
        cluster.start()
        both.compare()
        change_and_compare(2)


def test_a_transaction_never_sees_a_view_and_its_source_disagree(shuffling_cluster):
    cluster = shuffling_cluster
    cluster.sql("CREATE STREAM clicks (page INT, visitor INT)")
    cluster.sql("CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) AS n FROM clicks GROUP BY page")
    cluster.sql("CREATE MATERIALIZED VIEW site AS SELECT count(*) AS pages, sum(n) AS n, max(n) AS most FROM pages")

    def click():
        for step in range(40):
            cluster.sql(f"INSERT INTO clicks VALUES ({step % 7}, 1), ({step}, 2)", gateway=1)

    with ThreadPoolExecutor(1) as pool, cluster.connect() as connection:
        clicking, is_last = pool.submit(click), False
        while not is_last:
            is_last = clicking.done()
            connection.execute("BEGIN READ ONLY")
            below = connection.execute("SELECT * FROM site").fetchall()
            assert below == connection.execute("SELECT count(*), sum(n), max(n) FROM pages").fetchall()
            connection.execute("COMMIT")
        clicking.result()
    assert below == [(40, 80, 7)]


def test_an_error_reaches_the_views_below_for_as_long_as_its_group_has_it(cluster):
    cluster.sql("CREATE STREAM votes (k INT)")
    cluster.sql("CREATE MATERIALIZED VIEW ratios AS SELECT k, 12 / (count(*) - 2) AS ratio FROM votes GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW keys AS SELECT k FROM ratios")
    cluster.sql("CREATE MATERIALIZED VIEW number AS SELECT count(*) AS n FROM keys")

    def assert_fails(query):
        with pytest.raises(psycopg.errors.DivisionByZero, match=r"group \(k = 1\) in view ratios"):
            cluster.sql(query)

    cluster.sql("INSERT INTO votes VALUES (1), (1), (2), (3), (4), (5)")
    for query in ["SELECT * FROM number", *(f"SELECT * FROM keys WHERE k = {k}" for k in range(2, 6))]:
        assert_fails(query)
    assert cluster.sql("SELECT count FROM skewproof.errors WHERE view = 'keys'") == [(1,)]

    for view in ["keys", "ratios"]:
        cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (on_error = 'skip')")
        assert cluster.sql("SELECT * FROM number") == [(4,)]
        cluster.sql(f"ALTER MATERIALIZED VIEW {view} SET (on_error = 'fail')")
        assert_fails("SELECT * FROM number")

    cluster.sql("INSERT INTO votes VALUES (1)")
    assert cluster.sql("SELECT * FROM number") == [(5,)]


def test_a_column_that_is_not_read_costs_the_view_below_nothing(cluster):
    cluster.sql("CREATE STREAM loads (k INT, cpu INT)")
    cluster.sql("CREATE MATERIALIZED VIEW tops AS SELECT k, max(cpu) AS top, count(*) AS n FROM loads GROUP BY k")
    cluster.sql("CREATE MATERIALIZED VIEW highest AS SELECT k % 2 AS half, max(top) AS top FROM tops GROUP BY 1")
    cluster.sql("CREATE MATERIALIZED VIEW most AS SELECT k % 2 AS half, max(n) AS n FROM tops GROUP BY 1")

    def received(view):
        return cluster.sql(f"SELECT sum(records_received) FROM skewproof.workers WHERE view = '{view}'")[0][0]

    for cpu in range(20, 0, -1):
        cluster.sql(f"INSERT INTO loads VALUES (0, {cpu}), (1, {cpu})")
    eventually(lambda: received("most") >= 40)
    assert received("highest") <= 4

    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        cluster.sql("DROP MATERIALIZED VIEW tops")
    cluster.sql("DROP MATERIALIZED VIEW tops CASCADE")
    assert not cluster.sql("SELECT 1 FROM skewproof.views WHERE view IN ('highest', 'most')")
