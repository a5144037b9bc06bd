"""A prepared write whose RETURNING has gained a column is refused before it commits, since drivers run it again."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pytest
from psycopg import errors

from support.harness import Cluster, eventually

WRITES = {
    "insert": "INSERT INTO {0} (k, n) SELECT max(k) + $1, 1 FROM {0} RETURNING *",
    "update": "UPDATE {0} SET n = n + 1 WHERE k = $1 RETURNING *",
}


@pytest.mark.parametrize("kind", WRITES)
def test_a_write_that_asyncpg_prepares_again_counts_once(cluster: Cluster, kind: str) -> None:
    table = f"counted_{kind}"
    cluster.sql(f"CREATE TABLE {table} (k INT PRIMARY KEY, n INT); INSERT INTO {table} VALUES (1, 0)")

    async def write_twice() -> None:
        session = await asyncpg.connect(cluster.sql_urls[0])
        await session.fetch(WRITES[kind].format(table), 1)
        cluster.sql(f"ALTER TABLE {table} ADD COLUMN note TEXT")
        [row] = await session.fetch(WRITES[kind].format(table), 1)
        assert list(row.keys()) == ["k", "n", "note"]
        await session.close()

    asyncio.run(write_twice())
    assert cluster.sql(f"SELECT sum(n) FROM {table}") == [(2,)]


def test_a_cancelled_statement_leaves_no_expectation_behind(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE after_cancel (k INT PRIMARY KEY); INSERT INTO after_cancel SELECT generate_series(1, 3000)")
    endless = "SELECT count(*) FROM after_cancel a, after_cancel b, after_cancel c WHERE a.k + b.k + c.k = %s"
    with cluster.connect() as session, ThreadPoolExecutor() as pool:
        running = pool.submit(session.execute, endless, [7])

        def cancel() -> bool:
            session.cancel()
            return running.done()

        eventually(cancel)
        assert isinstance(running.exception(), errors.QueryCanceled)
        assert session.execute("INSERT INTO after_cancel VALUES (0) RETURNING k").fetchall() == [(0,)]
        assert session.execute("INSERT INTO after_cancel VALUES (0) RETURNING k AS other").fetchall() == [(0,)]
