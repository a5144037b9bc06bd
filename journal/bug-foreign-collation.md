# postgres_fdw compared texts by another collation than it declared

**How it showed.** A tester of the clients imported our tables into a database with an English collation. Filters, `min` and sorts followed the bytes there, against the columns' declared collation. So `name < 'b'` counted other rows than in a local copy of the table.

**The cause.** The catalog gave text columns the collation `default`, and a `CHAR` none. postgres_fdw takes that for its own database's, and so trusted our order to be English.

**The fix.** [The catalog](../crates/front/postgres/src/pg_catalog/tables.rs) names the collation `C`, so an import declares it. PostgreSQL then compares those columns by their bytes too, and keeps a comparison under another collation to itself.
The tester's queries still follow the bytes, which is now right for those columns, and `COLLATE "default"` gives the English answers. No declared collation would keep every comparison local.
The types have the same collation, so `\d` and other tools show nothing new.

**The test.** The second of postgres_fdw in [`test_tools.py`](../tests/clients/test_tools.py).

**The cost.** Foreign tables that were imported earlier must be imported again. A server cannot change what they declare.
