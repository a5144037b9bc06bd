"""Set operations, grouping sets and plain views give PostgreSQL's answers, through changes of plan and failures."""

import psycopg
import pytest

from support.beside_postgres import Both
from support.differential.compare import Answer, Failure, run
from support.harness import Cluster, eventually
from support.postgres import Postgres

PLAIN = {
    "paid (machine, job)": "SELECT machine, job, price FROM readings WHERE price > 20",
    "income": "SELECT job, sum(price) AS total FROM paid GROUP BY job",
    "staff": "WITH income AS (SELECT job, owner FROM jobs) SELECT * FROM income",
}

# In order of creation. Those after `nested` are created once there is data.
VIEWS = {
    "ids": "SELECT machine AS id, 'machine' AS kind FROM readings UNION ALL SELECT job, NULL FROM readings WHERE cpu > 50",
    "spend": "SELECT id, count(*) AS n, sum(x) AS total, max(x) AS most FROM"
    " (SELECT machine, price FROM readings UNION ALL SELECT job, cpu * 2 FROM readings) u (id, x) GROUP BY id",
    "mixed": "SELECT owner, count(*) AS n, min(u.x) AS least FROM jobs JOIN"
    " (SELECT job, cpu AS x FROM readings UNION ALL SELECT job, weight FROM jobs UNION ALL SELECT id, n FROM spend) u"
    " USING (job) GROUP BY owner",
    "either": "SELECT job, machine FROM readings WHERE cpu > 80 UNION SELECT job, weight FROM jobs",
    "unowned": "SELECT job FROM readings EXCEPT SELECT job FROM jobs",
    "surplus": "SELECT machine, NULL AS z FROM readings WHERE cpu < 20 EXCEPT ALL SELECT weight, NULL::int FROM jobs",
    "rolled": "SELECT owner, r.machine, grouping(owner, machine) AS level, count(*) AS n, avg(cpu) AS mean"
    " FROM readings r JOIN jobs USING (job) GROUP BY ROLLUP (owner, machine) HAVING count(*) <> 2",
    "nested": "SELECT x + 1 AS y FROM ((SELECT cpu FROM readings UNION ALL SELECT job FROM readings)"
    " UNION ALL (SELECT machine FROM readings ORDER BY 1)) u (x) WHERE x < 9 ORDER BY 1",
    "common": "SELECT machine FROM readings INTERSECT ALL SELECT a.weight FROM jobs a JOIN jobs b USING (owner)",
    "chained": "(SELECT job FROM jobs INTERSECT SELECT machine FROM readings) UNION ALL SELECT count(*) FROM unowned"
    " EXCEPT ALL SELECT machine FROM surplus ORDER BY job",
    "cubed": "SELECT weight % 2 AS odd, upper(owner), sum(job) FROM jobs GROUP BY CUBE (odd, owner), job > 5",
    "best": "SELECT owner, total FROM income JOIN staff USING (job), (SELECT max(total) AS best FROM income) b WHERE total = best",
}


class Patient(Both):
    """There are some thirty views, so on a busy machine one may be lagging. Its reader is told to try again."""

    def compare(self):
        with self.cluster.connect() as ours:

            def read(query):
                outcome = run(ours, query)
                return None if isinstance(outcome, Failure) and outcome.code == "53000" else outcome

            for query in (f"SELECT * FROM {name}" for name in self.views):
                assert eventually(lambda: read(query)) == run(self.theirs, query), query


def test_views_agree_with_postgresql_through_plans_losses_and_a_restart(tmp_path):
    flags = ["--routers", 2, "--no-restart", "--shuffle-plans-ms", 1500]
    with Cluster(tmp_path, *flags, workers=3) as cluster, Postgres() as postgres:
        both, names = Patient(cluster, postgres, VIEWS), list(VIEWS)

        def change_and_compare(times):
            for _ in range(times):
                both.change()
                both.compare()

        for name, query in PLAIN.items():
            both.execute(f"CREATE VIEW {name} AS {query}")
        both.create(names[:8])
        both.compare()
        change_and_compare(2)
        both.create(names[8:])
        change_and_compare(2)
        both.change()
        cluster.kill("worker-1")
        change_and_compare(2)
        cluster.crash()
        cluster.start()
        change_and_compare(2)


READS = [
    "SELECT a, b, sum(c), grouping(b, a) FROM sales GROUP BY ROLLUP (a, b) ORDER BY grouping(a), sum(c) DESC, 1, b",
    "SELECT s.a + 1, count(*) FROM sales s GROUP BY CUBE ((A + 1), b)",
    "SELECT a, b, count(*) FROM sales GROUP BY GROUPING SETS (ROLLUP (a, b), (b), (), ())",
    "SELECT a, b, count(*) FROM sales GROUP BY a, ROLLUP ((a, b), c)",
    "SELECT DISTINCT a FROM sales GROUP BY CUBE (1, b)",
    "SELECT a, rank() OVER (PARTITION BY grouping(a) ORDER BY sum(c)) FROM sales GROUP BY ROLLUP (a)",
    "SELECT a, count(*), max(b) FROM sales WHERE false GROUP BY ROLLUP (a)",
    "SELECT 1 FROM sales GROUP BY ()",
    "SELECT a, grouping(a) FROM sales GROUP BY a HAVING a IS NULL",
    "SELECT a, (SELECT max(n) FROM (SELECT count(*) FROM sales i WHERE i.a = o.a GROUP BY ROLLUP (b)) t (n)) FROM sales o",
    "SELECT c FROM sales GROUP BY ROLLUP (a)",
    "SELECT grouping(c) FROM sales GROUP BY ROLLUP (a)",
    "SELECT * FROM totals WHERE n > 1",
    "WITH sales AS (SELECT 1) SELECT t.k FROM public.totals t",
]


def test_reads_agree_with_postgresql(cluster):
    with cluster.connect() as ours, Postgres() as postgres, postgres.connect() as theirs:
        for connection in (ours, theirs):
            connection.execute("CREATE TABLE sales (a INT, b TEXT, c INT)")
            connection.execute("INSERT INTO sales VALUES (1, 'x', 1), (1, 'y', 2), (2, NULL, 4), (NULL, 'x', 8), (1, 'x', 16)")
            connection.execute("CREATE VIEW totals (k) AS SELECT a, count(*) AS n FROM sales GROUP BY a")
        for query in READS:
            answer, expected = run(ours, query), run(theirs, query)
            assert answer == expected if isinstance(expected, Answer) else answer.code == expected.code == "42803", query
        listed = "SELECT viewname FROM pg_views WHERE schemaname = 'public'"
        assert ours.execute(listed).fetchall() == [("totals",)]


def test_an_error_in_one_operand_fails_the_view_until_its_row_leaves(cluster):
    cluster.sql("CREATE TABLE parts (k INT PRIMARY KEY, n INT)")
    cluster.sql("CREATE STREAM lots (n INT)")
    for name, source in [("of_parts", "parts"), ("of_lots", "lots")]:
        union = f"SELECT 12 / n AS x FROM {source} UNION ALL SELECT n FROM {source}"
        cluster.sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT x, count(*) FROM ({union}) u GROUP BY x")
    cluster.sql("INSERT INTO parts VALUES (1, 0), (2, 3)")
    cluster.sql("INSERT INTO lots VALUES (0), (3)")
    for name in ["of_parts", "of_lots"]:
        with pytest.raises(psycopg.errors.DivisionByZero, match=r"\(n = 0\)"):
            cluster.sql(f"SELECT * FROM {name} WHERE x = 3")
    cluster.sql("DELETE FROM parts WHERE k = 1")
    assert cluster.sql("SELECT x FROM of_parts ORDER BY x") == [(3,), (4,)]
    cluster.sql("ALTER MATERIALIZED VIEW of_lots SET (on_error = 'skip')")
    assert cluster.sql("SELECT x FROM of_lots ORDER BY x") == [(0,), (3,), (4,)]
    assert not cluster.sql("SELECT 1 FROM skewproof.views WHERE view LIKE 'of_%#%'")


@pytest.mark.parametrize("shape", ["chain", "star"])
def test_a_join_of_forty_inputs(cluster, shape):
    cluster.sql(f"CREATE TABLE {shape} (k INT PRIMARY KEY, next INT)")
    joins = " ".join(f"JOIN {shape} t{n} ON t{n}.k = t{n - 1 if shape == 'chain' else 0}.next" for n in range(1, 40))
    query = f"SELECT t0.k, sum(t39.next) AS last FROM {shape} t0 {joins} GROUP BY 1"
    cluster.sql(f"CREATE MATERIALIZED VIEW long_{shape} AS {query}")
    for change in [f"INSERT INTO {shape} SELECT k, (k * 3 + 1) % 10 FROM generate_series(0, 9) k", f"DELETE FROM {shape} WHERE k = 1"]:
        cluster.sql(change)
        assert cluster.sql(f"SELECT * FROM long_{shape} ORDER BY k") == cluster.sql(f"{query} ORDER BY k") != []
