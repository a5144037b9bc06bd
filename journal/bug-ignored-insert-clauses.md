# INSERT ignores some clauses

**How it showed.** `INSERT INTO t (a) PARTITION (b = 5) VALUES (1)` stores NULL in `b`. `INSERT INTO t WITH w AS (DELETE ...) VALUES (1)` succeeds and deletes nothing. PostgreSQL refuses both.

**The cause.** [Neither the partition nor the clauses around plain `VALUES` are looked at](../crates/language/sql/src/write/insert.rs), as once [in `TRUNCATE`](bug-ignored-clauses.md).

**The fix.** `PARTITION` and other dialects' clauses are refused. `VALUES` with a `WITH` or an `ORDER BY` runs as a query, which checks them.

**The test.** `test_an_insert_refuses_a_clause_that_it_would_ignore` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** None.
