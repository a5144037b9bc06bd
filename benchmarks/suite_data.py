"""The queries and the input of Nexmark and TPC-H, for suites.py."""

import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow as pa

QUERIES = Path(__file__).parents[1] / "tests/sql"
WINDOWS = r"TABLE\((?:TUMBLE|HOP)\(TABLE (\w+), DESCRIPTOR\((\w+)\), (?:INTERVAL '(\d+)' SECOND, )?INTERVAL '(\d+)' SECOND\)\)"
# A view breaks ties by its select list. DuckDB has to be told to.
TIES = {"ORDER BY b.price DESC)": "b.date_time", "ORDER BY price DESC)": "bidder, channel, url, date_time"}

# Nexmark's model: of every 50 events one is a person, three are auctions and the rest are bids, at 10,000 a second.
# Half of the bids are for a hot auction, and three quarters of the bids and auctions come from a hot person.
NEXMARK_MACROS = """
    CREATE MACRO draw(n, what, below) AS (hash(n, what, getvariable('seed')) % below::UBIGINT)::BIGINT;
    CREATE MACRO letters(n, what, length) AS
        array_to_string([chr(97 + draw(n, what || i, 26)::INT) FOR i IN range(length * 4 // 5 + draw(n, what, length * 2 // 5 + 1))], '');
    CREATE MACRO pick(n, what, choices) AS choices[1 + draw(n, what, len(choices))];
    CREATE MACRO price(n, what) AS round(100 * pow(10, draw(n, what, 6000000) / 1e6))::BIGINT;
    CREATE MACRO moment(n) AS TIMESTAMP '2015-07-15' + to_microseconds(100 * n);
    CREATE MACRO someone(n, hot) AS 1000 + if(draw(n, 'hot', 4) > 0, n // 5000 * 100 + hot, greatest(n // 50 - draw(n, 'who', 1000), 0));
"""
NEXMARK_TABLES = {
    "person": """SELECT 1000 + n // 50 AS id, letters(n, 'a', 12) AS name, letters(n, 'b', 10) || '.com' AS email_address,
        letters(n, 'c', 19) AS credit_card, pick(n, 'd', ['Phoenix', 'Boise', 'Portland', 'Bend', 'Seattle', 'Kent']) AS city,
        pick(n, 'e', ['AZ', 'CA', 'ID', 'OR', 'WA', 'WY']) AS state, moment(n) AS date_time, letters(n, 'f', 135) AS extra
        FROM events WHERE n % 50 = 0""",
    "auction": """SELECT 999 + n // 50 * 3 + n % 50 AS id, letters(n, 'a', 11) AS item_name, letters(n, 'b', 50) AS description,
        price(n, 'c') AS initial_bid, price(n, 'c') + price(n, 'd') AS reserve, moment(n) AS date_time,
        moment(n + 10 + draw(n, 'e', 3330)) AS expires, someone(n, 0) AS seller, 10 + draw(n, 'f', 5) AS category,
        letters(n, 'g', 390) AS extra FROM events WHERE n % 50 BETWEEN 1 AND 3""",
    "bid": """SELECT 1000 + if(draw(n, 'a', 2) = 0, newest // 100 * 100, greatest(newest + 10 - draw(n, 'b', 111), 0)) AS auction,
        someone(n, 1) AS bidder, price(n, 'c') AS price, channel, url, moment(n) AS date_time, letters(n, 'd', 68) AS extra
        FROM (SELECT n, n // 50 * 3 + 2 AS newest, if(draw(n, 'e', 2) = 0, draw(n, 'f', 4), 4 + draw(n, 'f', 10000)) AS c FROM events)
        JOIN (SELECT c, coalesce(['Google', 'Facebook', 'Baidu', 'Apple'][c + 1], 'channel-' || c) AS channel,
            concat_ws('/', 'https://www.example.com', letters(c, 'x', 4), letters(c, 'y', 4), letters(c, 'z', 4), 'item.htm?query=1')
            || if(c >= 4 AND c % 10 > 0, '&channel_id=' || draw(c, 'id', 2000000000), '') AS url FROM range(10004) r (c)) USING (c)
        WHERE n % 50 > 3""",
}


@dataclass
class Suite:
    """`setup` runs in both systems, once there is a stream or a table for each of `tables`."""

    tables: dict[str, pa.Table]
    setup: list[str]
    queries: dict[str, str]


def nexmark(events: int, seed: int) -> Suite:
    with duckdb.connect() as database:
        database.execute(f"SET VARIABLE seed = {seed}; {NEXMARK_MACROS} CREATE VIEW events AS FROM range({events}) r (n)")
        tables = {name: database.sql(f"{query} ORDER BY n").to_arrow_table() for name, query in NEXMARK_TABLES.items()}
    setup = [
        "CREATE TABLE side_input (key BIGINT PRIMARY KEY, value TEXT)",
        "INSERT INTO side_input SELECT n, n::text FROM generate_series(0, 9999) s (n)",
    ]
    return Suite(tables, setup, dict(re.findall(r"(?m)^-- (q\d+):.*\n([^;]*);", (QUERIES / "nexmark.sql").read_text())))


def tpch(rows: int) -> Suite:
    """About `rows` in all eight tables. The generator takes no seed."""
    with tempfile.TemporaryDirectory() as folder:
        generator = Path(sys.executable).with_name("tpchgen-cli")
        subprocess.run([generator, "parquet", "-s", f"{rows / 8.66e6:.2g}", "--output-dir", folder], check=True)
        tables = {path.stem: duckdb.read_parquet(str(path)).to_arrow_table() for path in Path(folder).glob("*.parquet")}
    revenue, *queries = (QUERIES / "tpch.sql").read_text().strip("\n;").split(";")
    return Suite(tables, [revenue], {f"h{number}": query for number, query in enumerate(queries, 1)})


def for_duckdb(query: str) -> str:
    def windows(found: re.Match[str]) -> str:
        table, time, slide, size = found.groups()
        start = f"time_bucket(to_seconds({slide or size}), {time}) - to_seconds(back)"
        columns = f"{table}.*, {start} AS window_start, {start} + to_seconds({size}) AS window_end"
        return f"(SELECT {columns} FROM {table}, range(0, {size}, {slide or size}) r (back))"

    for order, more in TIES.items():
        query = query.replace(order, f"{order[:-1]}, {more})")
    return re.sub(WINDOWS, windows, query)
