"""A prepared write whose RETURNING has gained a column is refused before it commits, since drivers run it again."""

import asyncio

import asyncpg
import pytest

from support.harness import Cluster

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
