"""Views that differ only in constants are read from one shared view, and no answer shows it."""

import itertools
import threading
from collections import Counter
from random import Random

import duckdb
import psycopg
import pytest

from support.harness import Cluster, eventually, ndjson

OWNERS = ["search", "mail", "video", "billing"]
JOIN = "FROM jobs j JOIN usage u USING (job)"
TEMPLATES = {
    "peak": f"SELECT machine, MAX(cpu) AS peak, COUNT(*) AS n {JOIN} WHERE owner = '{{owner}}' GROUP BY machine",
    "total": f"SELECT COUNT(*) AS n, SUM(cpu), COUNT(DISTINCT machine) AS machines {JOIN} WHERE '{{owner}}' = owner",
    "busy": f"SELECT job, SUM(cpu) {JOIN} WHERE owner = '{{owner}}' AND kind = {{kind}} GROUP BY job HAVING COUNT(*) > 2",
    "machines": f"SELECT DISTINCT machine {JOIN} WHERE job = {{job}} AND cpu > 50",
}


class Fleet:
    """Two streams, with a copy in DuckDB."""

    def __init__(self, cluster, options=""):
        self.cluster, self.random, self.copy, self.sent = cluster, Random(7), duckdb.connect(), Counter()
        self.views = {}
        for name, columns in [("jobs", "job INT, owner TEXT, kind INT"), ("usage", "job INT, machine INT, cpu INT")]:
            cluster.sql(f"DROP STREAM IF EXISTS {name} CASCADE; CREATE STREAM {name} ({columns}) {options}")
            self.copy.execute(f"CREATE TABLE {name} ({columns})")

    def send(self, stream, records):
        path = f"/v1/streams/{stream}/records?producer=p&sequence={self.sent[stream]}&wait=visible"
        headers = {"Content-Type": "application/x-ndjson"}
        eventually(lambda: self.cluster.request("POST", path, ndjson(records), headers)[0] == 200)
        self.sent[stream] += len(records)
        self.copy.executemany(f"INSERT INTO {stream} VALUES (?, ?, ?)", [list(it.values()) for it in records])

    def feed(self):
        draw = self.random.randrange
        owners = [*OWNERS, None]
        self.send("jobs", [{"job": draw(12), "owner": owners[draw(5)], "kind": draw(2)} for _ in range(3)])
        self.send("usage", [{"job": draw(12), "machine": draw(8), "cpu": draw(100)} for _ in range(20)])

    def create(self, name, query, options=""):
        self.cluster.sql(f"CREATE MATERIALIZED VIEW {name} {options} AS {query}")
        self.views[name] = query

    def drop(self, name):
        self.cluster.sql(f"DROP MATERIALIZED VIEW {name}")
        del self.views[name]

    def expected(self, read):
        views = ", ".join(f"{name} AS ({query})" for name, query in self.views.items())
        return Counter(self.copy.execute(f"WITH {views} {read}").fetchall())

    def check(self):
        for name in self.views:
            read = f"SELECT * FROM {name}"
            assert Counter(self.cluster.sql(read)) == self.expected(read), self.views[name]

    def is_shared(self, name):
        return self.cluster.sql(f"EXPLAIN {name}")[0][0].startswith("shared:")

    def deployed(self):
        return {view for (view,) in self.cluster.sql("SELECT DISTINCT view FROM skewproof.workers")}


class Subscriber:
    def __init__(self, cluster, read):
        self.cluster, self.read, self.latest, self.error = cluster, read, (0, None), None
        self.versions = []
        threading.Thread(target=self.follow, daemon=True).start()
        eventually(lambda: self.versions)

    def follow(self):
        rows = Counter()
        try:
            with self.cluster.connect(1) as db, db.cursor().copy(f"COPY (SUBSCRIBE ({self.read})) TO STDOUT") as copy:
                for version, diff, *row in copy.rows():
                    if diff == "0":
                        self.latest = (int(version), {row: copies for row, copies in rows.items() if copies})
                        self.versions.append(int(version))
                    else:
                        rows[tuple(row)] += int(diff)
        except psycopg.Error as error:
            self.error = error

    def check(self, fleet):
        ((now,),) = self.cluster.sql("SELECT current_version()")
        eventually(lambda: self.error or self.latest[0] >= now)
        assert not self.error
        assert all(earlier < later for earlier, later in itertools.pairwise(self.versions))
        as_text = lambda row: tuple(None if value is None else str(value) for value in row)
        assert self.latest[1] == {as_text(row): copies for row, copies in fleet.expected(self.read).items()}


@pytest.mark.parametrize("template", TEMPLATES)
def test_views_change_to_a_shared_view_and_back_unseen_while_plans_change(shuffling_cluster, template):
    fleet = Fleet(shuffling_cluster)
    query = lambda n: TEMPLATES[template].format(owner=(*OWNERS, "nobody")[n % 5], kind=n // 4 % 2, job=n)
    fleet.create("v0", query(0))
    fleet.feed()
    reads = ["SELECT * FROM v0", "SELECT * FROM v0 ORDER BY 1 DESC LIMIT 2"]
    subscribers = [Subscriber(shuffling_cluster, read) for read in reads]

    def carry_on():
        fleet.feed()
        fleet.check()
        for subscriber in subscribers:
            subscriber.check(fleet)

    with shuffling_cluster.connect() as holding:
        holding.execute("BEGIN READ ONLY")
        held = Counter(holding.execute(reads[0]).fetchall())
        for n in range(1, 9):
            fleet.create(f"v{n}", query(n))
            carry_on()
        eventually(lambda: all(map(fleet.is_shared, fleet.views)))
        assert Counter(holding.execute(reads[0]).fetchall()) == held
    eventually(lambda: len(fleet.deployed()) == 1)

    dropped = Subscriber(shuffling_cluster, "SELECT * FROM v5")
    fleet.drop("v5")
    assert isinstance(eventually(lambda: dropped.error), psycopg.errors.UndefinedTable)
    shuffling_cluster.sql("ALTER MATERIALIZED VIEW v0 SET (on_error = 'skip')")
    carry_on()
    assert fleet.is_shared("v0")
    shuffling_cluster.sql("ALTER MATERIALIZED VIEW v0 SET (priority = 'critical')")
    eventually(lambda: not fleet.is_shared("v0"))
    carry_on()
    for name in list(fleet.views)[1:]:
        fleet.drop(name)
    eventually(lambda: fleet.deployed() == {"v0"})
    carry_on()


def test_one_more_view_needs_no_log_and_survives_a_restart(tmp_path):
    """The views keep a range that never lets a record go."""
    recent = "to_timestamp({}.job) > now() - INTERVAL '36500 days'"
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200) as cluster:
        fleet = Fleet(cluster)
        template = TEMPLATES["peak"].replace("WHERE", f"WHERE {recent.format('j')} AND {recent.format('u')} AND")
        for owner in OWNERS[:3]:
            fleet.create(owner, template.format(owner=owner))
        fleet.feed()
        eventually(lambda: all(map(fleet.is_shared, fleet.views)) and len(fleet.deployed()) == 1)
        builds = "SELECT count(*) FROM skewproof.migrations WHERE view = 'billing'"
        fleet.create("billing", template.format(owner="billing"))
        assert fleet.is_shared("billing") and len(fleet.deployed()) == 1 and cluster.sql(builds) == [(0,)]
        fleet.feed()
        fleet.check()
        cluster.crash()
        cluster.start()
        fleet.feed()
        fleet.check()


def test_views_whose_input_is_trimmed_are_shared_can_leave_and_survive_a_restart(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200) as cluster:
        fleet = Fleet(cluster, "WITH (retention = '1 second')")
        for owner in OWNERS[:3]:
            fleet.create(owner, TEMPLATES["peak"].format(owner=owner))
        fleet.feed()

        def is_trimmed():
            # A new view holds back trimming, so one is tried only after some more checkpoints.
            saved = set()
            while len(saved) <= 6:
                fleet.feed()
                saved.update(cluster.sql("SELECT min(version) FROM skewproof.checkpoints"))
            try:
                cluster.sql("CREATE MATERIALIZED VIEW probe AS SELECT COUNT(*) FROM usage; DROP MATERIALIZED VIEW probe FORCE")
            except psycopg.errors.ObjectNotInPrerequisiteState:
                return True

        eventually(is_trimmed)
        assert all(map(fleet.is_shared, fleet.views))
        fleet.create("billing", TEMPLATES["peak"].format(owner="billing"))
        cluster.sql("ALTER MATERIALIZED VIEW mail SET (memory_limit = '1 GB')")
        fleet.create("above", "SELECT MAX(peak), SUM(n) FROM billing")
        eventually(lambda: not fleet.is_shared("mail") and not fleet.is_shared("billing"))
        fleet.feed()
        fleet.check()
        cluster.crash()
        cluster.start()
        fleet.feed()
        fleet.check()


def test_a_failing_group_of_one_view_does_not_touch_the_others(cluster):
    fleet = Fleet(cluster)
    for owner in OWNERS[:3]:
        fleet.create(owner, f"SELECT job, SUM(100 / (cpu + kind)) {JOIN} WHERE owner = '{owner}' GROUP BY job")
    fleet.send("jobs", [{"job": job, "owner": owner, "kind": 0} for job, owner in enumerate(OWNERS)])
    fleet.send("usage", [{"job": job, "machine": 0, "cpu": job} for job in range(3)])
    eventually(lambda: fleet.is_shared("search"))
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.sql("SELECT * FROM search")
    assert (cluster.sql("SELECT * FROM mail"), cluster.sql("SELECT * FROM video")) == ([(1, 100)], [(2, 50)])
    assert cluster.sql("SELECT view, count FROM skewproof.errors") == [("search", 1)]
    eventually(lambda: b'skewproof_view_errors{view="search"} 1' in cluster.request("GET", "/metrics")[1])
    cluster.sql("ALTER MATERIALIZED VIEW search SET (on_error = 'skip')")
    assert cluster.sql("SELECT * FROM search") == []


def test_a_failing_record_reaches_only_the_views_that_select_it(cluster):
    fleet = Fleet(cluster)
    join = "FROM jobs j JOIN usage u ON u.job = j.job AND u.machine = 1 / j.kind"
    for owner in OWNERS[:3]:
        fleet.create(owner, f"SELECT u.job, MAX(cpu) {join} WHERE owner = '{owner}' GROUP BY 1")
    fleet.send("jobs", [{"job": job, "owner": owner, "kind": 1} for job, owner in enumerate(OWNERS)])
    fleet.send("usage", [{"job": job, "machine": 1, "cpu": 7} for job in range(3)])
    eventually(lambda: fleet.is_shared("search"))
    failing, unharmed = Subscriber(cluster, "SELECT * FROM search"), Subscriber(cluster, "SELECT * FROM mail")
    fleet.send("jobs", [{"job": 9, "owner": owner, "kind": 0} for owner in ("search", "billing", None)])
    assert isinstance(eventually(lambda: failing.error), psycopg.errors.DivisionByZero)
    for read in ["SELECT * FROM search", "SELECT COUNT(*) FROM search"]:
        with pytest.raises(psycopg.errors.DivisionByZero):
            cluster.sql(read)
    unharmed.check(fleet)
    assert cluster.sql("SELECT COUNT(*) FROM video") == [(1,)]
    assert cluster.sql("SELECT view, count FROM skewproof.errors") == [("search", 1)]


def test_a_view_of_a_range_leaves_with_its_own_rows_and_errors_alone(tmp_path):
    with Cluster(tmp_path, "--checkpoint-interval-ms", 200, workers=2) as cluster:
        cluster.sql("CREATE STREAM timed (k INT, at FLOAT8) WITH (retention = '2 seconds')")
        for k in range(8):
            query = f"SELECT count(*) FROM timed WHERE k = {k} AND to_timestamp(at) > now() - INTERVAL '1 second'"
            cluster.sql(f"CREATE MATERIALIZED VIEW timed{k} WITH (on_error = 'skip') AS {query}")
        shared = "SELECT count(shared_view) FROM skewproof.views"
        cluster.await_rows(shared, [(8,)])
        cluster.sql("INSERT INTO timed VALUES (0, 1e10), (1, 1e10), (1, 1e10), (1, 1e300), (2, 1e300)")
        saved = set()
        while len(saved) <= 12:
            cluster.sql("INSERT INTO timed VALUES (9, 0)")
            saved.update(cluster.sql("SELECT min(version) FROM skewproof.checkpoints"))
        errors = cluster.sql("SELECT view FROM skewproof.errors ORDER BY 1")
        assert errors == [("timed1",), ("timed2",)]
        for k in 0, 1:
            cluster.sql(f"ALTER MATERIALIZED VIEW timed{k} SET (priority = 'critical')")
        cluster.await_rows(shared, [(6,)])
        assert [cluster.sql(f"SELECT * FROM timed{k}") for k in range(3)] == [[(1,)], [(2,)], [(0,)]]
        assert cluster.sql("SELECT view FROM skewproof.errors ORDER BY 1") == errors


def test_spelling_thresholds_and_a_choice_of_aggregates_do_not_keep_views_apart(cluster):
    fleet = Fleet(cluster)
    fleet.feed()
    spellings = [
        "SELECT machine, MAX(cpu), MIN(cpu), COUNT(*) FROM usage WHERE job = {n} AND cpu > 10 GROUP BY machine",
        "SELECT COUNT(*) AS n, u.machine FROM usage u WHERE 10 < u.cpu AND u.job IN ({n}) GROUP BY 2 HAVING MAX(cpu) > {n}0",
        "SELECT MIN(cpu) > 30 AS is_busy FROM usage WHERE NOT cpu <= 10 AND {n} = job GROUP BY machine",
    ]
    for n in range(10):
        fleet.create(f"spelled_{n}", spellings[n % 3].format(n=n))
    for name in fleet.views:
        eventually(lambda name=name: fleet.is_shared(name))
    for _ in range(5):
        fleet.feed()
    for name, query in fleet.views.items():
        assert sorted(cluster.sql(f"SELECT * FROM {name}")) == sorted(fleet.copy.sql(query).fetchall()), query
    top = "SELECT machine, n FROM {} v WHERE n > 0 ORDER BY n DESC, machine LIMIT 2"
    assert cluster.sql(top.format("spelled_4")) == fleet.copy.sql(top.format(f"({fleet.views['spelled_4']})")).fetchall()
