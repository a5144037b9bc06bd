"""Every kind of reader takes its names and its rows from one version."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg import errors

from support.harness import Cluster

ROWS = 12_000
COMMITS = 10
Reader = Callable[[psycopg.Connection, str], int]


def counting(session: psycopg.Connection, name: str) -> int:
    return session.execute(f"SELECT count(*) FROM {name}").fetchall()[0][0]


def joining(session: psycopg.Connection, name: str) -> int:
    return session.execute(f"SELECT count(*) FROM {name} a JOIN {name} b ON a.k = b.k").fetchall()[0][0]


def polling(session: psycopg.Connection, name: str) -> int:
    """This read is costly enough to be kept."""
    return sum(v for (v,) in session.execute(f"SELECT v FROM {name} ORDER BY v DESC LIMIT 1"))


def subscribing(session: psycopg.Connection, name: str) -> int:
    query, found = f"COPY (SUBSCRIBE (SELECT v FROM {name} ORDER BY v DESC LIMIT 1)) TO STDOUT", 0
    with (
        psycopg.connect(session.info.dsn, autocommit=True) as own,
        suppress(errors.QueryCanceled),
        own.cursor().copy(query) as copy,
    ):
        for _, diff, v in copy.rows():
            if diff == "0":
                raise Snapshot(found)
            found += int(v)
    raise AssertionError("the subscription has ended without an error")


class Snapshot(Exception):
    """Leaves a subscription with what its first version held."""


SWITCHES = {
    "view": "INSERT INTO @_{new} {rows}; CREATE OR REPLACE VIEW @ AS SELECT * FROM @_{new}; TRUNCATE @_{old}",
    "rename": "ALTER TABLE @ RENAME TO @_{new}; CREATE TABLE @ (k INT PRIMARY KEY, v INT); INSERT INTO @ {rows}; DROP TABLE @_{new}",
}


@pytest.mark.parametrize("switch", SWITCHES)
@pytest.mark.parametrize("read", [counting, joining, polling, subscribing])
def test_a_name_that_always_has_rows_is_never_found_empty(cluster: Cluster, read: Reader, switch: str) -> None:
    name, rows = f"{read.__name__}_{switch}", f"SELECT i, i FROM generate_series(1, {ROWS}) i"
    first = f"{name}_blue" if switch == "view" else name
    cluster.sql(f"CREATE TABLE {first} (k INT PRIMARY KEY, v INT); INSERT INTO {first} {rows}")
    if switch == "view":
        cluster.sql(f"CREATE TABLE {name}_green (k INT PRIMARY KEY, v INT); CREATE VIEW {name} AS SELECT * FROM {first}")

    def load() -> None:
        for number in range(COMMITS):
            new, old = ["green", "blue", "green"][number % 2 :][:2]
            cluster.sql(SWITCHES[switch].replace("@", name).format(new=new, old=old, rows=rows))

    def watch(gateway: int) -> set[int]:
        answers = set()
        with cluster.connect(gateway) as session:
            while not loading.done():
                try:
                    answers.add(read(session, name))
                except Snapshot as snapshot:
                    answers.add(snapshot.args[0])
                except (errors.SerializationFailure, errors.UndefinedTable):
                    assert read is subscribing
        return answers

    with ThreadPoolExecutor(5) as pool:
        loading = pool.submit(load)
        answers = set().union(*pool.map(watch, [0, 1, 0, 1]))
        loading.result()
    assert answers == {ROWS}
