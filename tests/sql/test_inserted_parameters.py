"""The parameters of an INSERT have the types that their places give them. See journal/bug-inserted-parameters.md."""

import asyncio
import struct

import asyncpg
import pytest


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.sql("CREATE TABLE inserted (k INT PRIMARY KEY, v BIGINT); CREATE MATERIALIZED VIEW of_inserted AS SELECT * FROM inserted")


@pytest.mark.parametrize(
    "values, types, stored",
    [
        ("($1::INTEGER, $2::BIGINT)", ["int4", "int8"], 7),
        ("(($1), $2 * 1000)", ["int4", "int4"], 7000),
        ("($1, coalesce($2, 0))", ["int4", "int4"], 7),
        ("(-1, $2 + 1), ($1, $2)", ["int4", "int4"], 7),
    ],
)
def test_asyncpg_can_send_numbers_into_expressions(cluster, values, types, stored):
    async def insert():
        db = await asyncpg.connect(cluster.sql_urls[0])
        await db.execute("DELETE FROM inserted WHERE true")
        statement = await db.prepare(f"INSERT INTO inserted VALUES {values}")
        assert [it.name for it in statement.get_parameters()] == types
        await statement.fetch(1, 7)
        await db.close()

    asyncio.run(insert())
    assert cluster.sql("SELECT v FROM of_inserted WHERE k = 1") == [(stored,)]


def test_a_binary_number_without_a_type_is_not_read_as_digits(cluster):
    with cluster.connect() as connection:
        connection.pgconn.exec_params(b"INSERT INTO inserted VALUES (2, $1::int)", [b"1234"], [0], [1])
    assert cluster.sql("SELECT v FROM of_inserted WHERE k = 2") == [struct.unpack("!i", b"1234")]
