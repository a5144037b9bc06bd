# A parameter within an inserted expression was taken for text

**How it showed.** A tester of the clients found that every `INSERT` of SQLAlchemy's asyncpg dialect failed, since it writes `$1::INTEGER`, and we described `$1` as `TEXT`.
A binary integer that was sent without a type, and whose four bytes were all digits, was stored as another number.

**The cause.** An `INSERT` of `VALUES` has no query to bind, so only a parameter that was a whole value got a type.

**The fix.** The values that are computed from parameters [are bound as a query](../crates/front/postgres/src/parameter.rs). As in PostgreSQL, a column types only a parameter that has no type yet.

**The test.** [`test_inserted_parameters.py`](../tests/sql/test_inserted_parameters.py).

**The cost.** Preparing such a statement binds it once more. A driver that sent a string for `$1::int` must now send a number, as it must to PostgreSQL.
