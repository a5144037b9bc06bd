"""The Nexmark queries in nexmark.sql, as views, give PostgreSQL's answers over a small auction site."""

import random
import re
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from support.differential.compare import run, run_when_live
from support.harness import patiently
from support.postgres import Postgres

STATEMENTS = re.findall(r"^-- (schema|q\d+(?=:)).*\n([^;]*);", (Path(__file__).parent / "nexmark.sql").read_text(), re.MULTILINE)
QUERIES = {name: sql for name, sql in STATEMENTS if name != "schema"}
EVENTS = 4000
FIRST_ID = 1000
START = datetime(2026, 1, 1, 23, 59, 30)
WINDOWS = r"TABLE\((?:TUMBLE|HOP)\(TABLE (\w+), DESCRIPTOR\((\w+)\), (?:(INTERVAL \S+ SECOND), )?(INTERVAL \S+ SECOND)\)\)"


def for_postgresql(sql):
    """PostgreSQL has no windows of time, so they are listed and joined."""

    def windows(found):
        table, time, slide, size = found.groups()
        starts = f"generate_series(TIMESTAMP '{START}' - {size}, '{START + timedelta(minutes=2)}', {slide or size}) AS window_start"
        return f"(SELECT *, window_start + {size} AS window_end FROM {table}, {starts} WHERE {time} >= window_start AND {time} < window_start + {size})"

    return re.sub(WINDOWS, windows, sql)


def events(rng):
    """One person, three auctions and 46 bids in every 50 events. Half of the bids are for one hot auction.

    No two bids have the same price or time, so PostgreSQL has no ties to break.
    """
    people = auctions = FIRST_ID
    prices = set()
    for number in range(EVENTS):
        time, extra = START + timedelta(milliseconds=15 * number), "".join(rng.choices("abc", k=6))
        if number % 50 == 0:
            people += 1
            state = rng.choice(["AZ", "CA", "ID", "OR", "WA", "WY"])
            yield "person", (people, f"name {people}", f"{people}@example.com", "1234 5678", rng.choice(["Bend", "Kent"]), state, time, extra)
        elif number % 50 <= 3:
            auctions += 1
            expires, seller = time + timedelta(seconds=rng.randint(1, 20)), rng.randint(people - 5, people)
            yield "auction", (auctions, f"item {auctions}", "as new", 100, 200, time, expires, seller, rng.randint(10, 14), extra)
        else:
            auction = auctions // 25 * 25 if rng.random() < 0.5 else rng.randint(auctions - 30, auctions)
            price = round(10 ** rng.uniform(2, 8))
            while price in prices:
                price += 1
            prices.add(price)
            channel = rng.choice(["Google", "Apple", "Baidu", f"channel-{rng.randrange(5)}"])
            url = f"https://example.com/{extra[:2]}/{extra[2:4]}/{extra[4:]}/item.htm?query=1" + rng.choice(["", f"&channel_id={number}"])
            yield "bid", (auction, rng.randint(people - 8, people), price, channel, url, time, extra)


def copy_rows(connection, table, rows):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)


@pytest.fixture(scope="module")
def engines(cluster):
    """Both systems, loaded. The views are created when half of the events have come."""
    happened = list(events(random.Random(1)))
    with Postgres() as postgres, postgres.connect() as theirs, cluster.connect() as ours:

        def load(part):
            for connection in (ours, theirs):
                for table in dict(part):
                    patiently(lambda: copy_rows(connection, table, [row for name, row in part if name == table]))

        for sql in (sql for name, sql in STATEMENTS if name == "schema"):
            ours.execute(sql)
            theirs.execute(sql.replace("CREATE STREAM", "CREATE TABLE"))
        load(happened[: EVENTS // 2] + [("side_input", (key, str(key))) for key in range(FIRST_ID, FIRST_ID + 200)])
        for name, sql in QUERIES.items():
            ours.execute(f"CREATE MATERIALIZED VIEW {name} AS {sql}")
        load(happened[EVENTS // 2 :])
        yield ours, theirs


@pytest.mark.parametrize("name", QUERIES)
def test_a_view_equals_the_answer_of_postgresql(engines, name):
    ours, theirs = engines
    expected = run(theirs, for_postgresql(QUERIES[name]))
    assert expected.rows
    assert run_when_live(ours, f"SELECT * FROM {name}") == expected
