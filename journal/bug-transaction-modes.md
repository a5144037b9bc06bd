# A transaction's time and mode, and two settings, differ from PostgreSQL's

**How it showed.**

- `now()` moves from statement to statement after a plain `BEGIN`.
- `SET TRANSACTION READ ONLY; DELETE FROM t` deletes, if there is no `BEGIN`.
- After its first read, a transaction can be made `READ WRITE` or `READ COMMITTED`. It then reads newer versions. PostgreSQL refuses that with 25001.
- `SET client_encoding = 'LATIN1'` and `SET quote_all_identifiers = on` are accepted, and ignored.

**The cause.** [The session](../crates/front/postgres/src/session/transaction.rs) keeps a transaction's start only with its version, drops a mode when no transaction is open, and adopts any other.
The two settings are not among [those that change answers](../crates/front/postgres/src/settings.rs).

**The fix.** Every statement of a transaction has its start for `now()`. A change of mode that would let go of a version fails with 25001, and `SET TRANSACTION` of a stricter mode without `BEGIN` with 25P01.
The two settings are refused. An encoding that is asked for in the greeting is still answered with UTF8, which clients then use.
An encoding's punctuation is ignored, as in PostgreSQL, since PgBouncer passes on the quotes that asyncpg sends ([test](../tests/ingest/test_separators_and_encodings.py)).

**The test.** `test_now_is_the_start_of_the_transaction`, `test_a_transaction_keeps_to_its_mode`, `test_a_setting_that_changes_answers_is_obeyed_or_refused` in [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py).

**The cost.** PostgreSQL only warns of a `SET TRANSACTION` that comes alone.
