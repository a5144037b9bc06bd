"""Many subscriptions on one connection, and subscriptions that keep to a pace."""

import contextlib
import http.client
import json
import random
import time
from collections import Counter
from urllib.parse import quote, urlsplit

import psycopg
import pytest

from support.harness import PATIENCE


@pytest.fixture(scope="module", autouse=True)
def loads(cluster):
    cluster.sql("CREATE TABLE tasks (id INT PRIMARY KEY, job INT, cpu INT)")
    cluster.sql("CREATE MATERIALIZED VIEW loads AS SELECT job, sum(cpu) AS cpu FROM tasks GROUP BY job")
    cluster.sql("INSERT INTO tasks SELECT n, n % 10, n FROM generate_series(0, 29) n")


@contextlib.contextmanager
def events_of(cluster, method, path, body=None):
    connection = http.client.HTTPConnection(urlsplit(cluster.http_urls[0]).netloc, timeout=PATIENCE)
    with contextlib.closing(connection):
        connection.request(method, path, body and json.dumps(body))
        answer = connection.getresponse()
        assert answer.status == 200, answer.read()
        yield (json.loads(line[6:]) for line in answer if line.startswith(b"data: "))


class Follower:
    """Adds up the events of several queries."""

    def __init__(self, events, count):
        self.events, self.versions = events, [0] * count
        self.running, self.rows = [Counter() for _ in range(count)], [None] * count

    def read_to(self, version):
        while min(self.versions) < version:
            event = next(self.events)
            query = event["query"]
            assert event["version"] > self.versions[query]
            if event["diff"]:
                self.running[query][tuple(event["row"].values())] += event["diff"]
            else:
                assert not -self.running[query]
                self.versions[query], self.rows[query] = event["version"], +self.running[query]


@pytest.mark.parametrize("pace", [{}, {"every_ms": 100}, {"every_ms": 500}])
def test_each_query_of_a_connection_adds_up_to_its_answer(cluster, pace):
    queries = [
        *(f"SELECT job FROM loads WHERE cpu {sign} {bound}" for sign in [">", "<="] for bound in range(20, 90, 5)),
        *(f"SELECT cpu FROM loads WHERE job = 3 AND cpu >= {bound}" for bound in range(20, 90, 10)),
        *(f"SELECT * FROM tasks WHERE job = {job}" for job in [1, 1, 2, 99]),
        "SELECT * FROM loads ORDER BY cpu DESC, job LIMIT 3",
    ]
    dice = random.Random(1)
    with events_of(cluster, "POST", "/v1/subscribe", {"queries": queries, **pace}) as events, cluster.connect() as db:
        follower = Follower(events, len(queries))
        for _ in range(6):
            db.execute(f"UPDATE tasks SET cpu = (cpu * 7 + {dice.randrange(30)}) % 31 WHERE id % 4 = {dice.randrange(4)}")
            follower.read_to(db.execute("SELECT current_version()").fetchone()[0])
            assert follower.rows == [Counter(db.execute(query).fetchall()) for query in queries]


def assert_keeps_to_a_second(cluster, versions):
    """A busy host can only make the versions later."""
    started = time.monotonic()
    for _ in range(5):
        next(versions)
        cluster.sql("UPDATE tasks SET cpu = cpu + 1 WHERE id = 0")
    assert time.monotonic() - started > 2


def test_a_pace_spaces_the_versions_over_http(cluster):
    with events_of(cluster, "GET", f"/v1/subscribe?every_ms=1000&sql={quote('SELECT * FROM loads')}") as events:
        assert_keeps_to_a_second(cluster, (event for event in events if event["diff"] == 0))


def test_a_pace_spaces_the_versions_in_sql(cluster):
    statement = "COPY (SUBSCRIBE (SELECT * FROM loads) WITH (every = '1 second')) TO STDOUT"
    with cluster.connect() as db, pytest.raises(psycopg.errors.QueryCanceled), db.cursor().copy(statement) as copy:
        versions = (row for row in copy.rows() if row[1] == "0")
        assert_keeps_to_a_second(cluster, versions)
        db.cancel()
        list(versions)


def test_a_query_that_fails_ends_alone(cluster):
    cluster.sql("CREATE MATERIALIZED VIEW doomed AS SELECT count(*) FROM tasks")
    body = {"queries": ["SELECT id FROM tasks WHERE id = 77", "SELECT * FROM doomed"]}
    with events_of(cluster, "POST", "/v1/subscribe", body) as events:
        Follower(events, 2).read_to(1)
        cluster.sql("DROP MATERIALIZED VIEW doomed")
        failure = next(event for event in events if "error" in event)
        assert (failure["query"], failure["code"]) == (1, "42P01")
        cluster.sql("INSERT INTO tasks VALUES (77, 0, 0)")
        assert {"id": 77} in (event.get("row") for event in events)


@pytest.mark.parametrize(
    ("body", "complaint"),
    [
        ({"queries": ["SELECT * FROM loads", "SELECT nothing FROM loads"]}, "query 1"),
        ({"queries": []}, "1 to 10000"),
        ({"queries": ["SELECT * FROM loads"] * 10_001}, "1 to 10000"),
        ({"queries": ["SELECT * FROM loads"], "every": 5}, "every_ms"),
        ({"queries": ["SELECT * FROM loads"], "every_ms": -1}, "every_ms"),
        ({"queries": ["SELECT * FROM loads"], "every_ms": 2**63}, "hour"),
    ],
)
def test_a_bad_request_is_refused_whole(cluster, body, complaint):
    status, answer = cluster.request("POST", "/v1/subscribe", json.dumps(body))
    assert status == 400 and complaint in json.loads(answer)["error"]


@pytest.mark.parametrize("options", ["every = 'soon'", "every = '-1 s'", "every = '1 month'", "often = '1 s'"])
def test_a_bad_pace_is_refused_in_sql(cluster, options):
    statement = f"COPY (SUBSCRIBE (SELECT * FROM loads) WITH ({options})) TO STDOUT"
    with cluster.connect() as db, pytest.raises(psycopg.DatabaseError) as refusal, db.cursor().copy(statement):
        pytest.fail("it was accepted")
    assert refusal.value.sqlstate[:2] in {"22", "42", "0A"}
