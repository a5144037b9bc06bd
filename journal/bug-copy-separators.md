# COPY wrote output that could not be read back

**How it showed.** With `DELIMITER 'n'`, the letter n in a value was written as `\n`, which reads as a newline. Digits, a backslash, a newline and CSV's quote were accepted too, and so was a NULL that held the delimiter.

**The cause.** [The options](../crates/front/postgres/src/command.rs) were only checked for a delimiter of one byte.

**The fix.** What PostgreSQL refuses is refused, with 22023.

**The test.** [`test_separators_and_encodings.py`](../tests/ingest/test_separators_and_encodings.py).

**The cost.** `COPY FROM` refuses them too, as in PostgreSQL.
