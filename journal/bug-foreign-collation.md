# postgres_fdw could miss rows of a join on texts

**How it showed.** A tester of the clients imported our tables into a database with an English collation. Filters, `min` and sorts followed the bytes there, against the columns' declared collation, and a merge join found none of 5,000 rows.

**The cause.** The catalog gave text columns the collation `default`, and a `CHAR` none. postgres_fdw takes that for its own database's, and so trusted our order to be English.

**The fix.** [The catalog](../crates/front/postgres/src/pg_catalog/tables.rs) names the collation `C`, so an import declares it. PostgreSQL then compares those columns by their bytes too, and keeps a comparison under another collation to itself.
The types have the same collation, so `\d` and other tools show nothing new.

**The test.** The second of postgres_fdw in [`test_tools.py`](../tests/test_tools.py).

**The cost.** Foreign tables that were imported earlier must be imported again. A server cannot change what they declare.
