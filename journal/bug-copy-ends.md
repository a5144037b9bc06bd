# COPY drops what follows a binary file's end

**How it showed.** Of two binary files that were sent as one `COPY`, only the first was saved, without an error. PostgreSQL gives 22P04. In the text format, a line that ends in an escaped carriage return loses it.

**The cause.** [The reader](../crates/front/postgres/src/wire/copy_rows.rs) ignores data after the end marker in every format, and strips a line's ending without looking for a backslash before it.

**The fix.** Data after a binary file's end is an error, and an escaped carriage return is kept.

**The test.** `test_copy_drops_none_of_its_data` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** None.
