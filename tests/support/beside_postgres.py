"""Running the same statements here and on PostgreSQL."""

import random

import psycopg

from support.differential.compare import Answer, run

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


def outcome(connection, statement):
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate
