# COPY drops what follows a binary file's end

**How it showed.** Of two binary files that were sent as one `COPY`, only the first was saved, without an error. PostgreSQL gives 22P04. In the text format, a line that ends in an escaped carriage return loses it.

**The cause.** [The reader](../crates/front/postgres/src/wire/copy_rows.rs) ignores data after the end marker in every format, and strips a line's ending without looking for a backslash before it.

**The fix.** None has been tried.

**The test.** `test_copy_drops_none_of_its_data` in [`test_known_issues_ingest.py`](../tests/test_known_issues_ingest.py), expected to fail.
