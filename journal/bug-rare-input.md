# Three rare forms of input were misread, and one still is

**How they showed.** `COPY ... CSV HEADER CSV` forgot the header, and loaded it as a row. A double of `1e-400` that was sent over HTTP was stored as 0. PostgreSQL refuses both.

**The cause and the fix.** A repeated option replaced the earlier one, and only a double that was too large was looked for. Both are now refused, at no other cost.

**The tests.** The last two in [`test_misread_input.py`](../tests/test_misread_input.py).

**Still open.** A Debezium event without a schema gives a `DECIMAL(10, 2)` in base 64. A plain `NUMERIC` column rejects most such values, but takes one that happens to be all digits for a number, so -26588.24 becomes 1234.
The same event is what Debezium sends for 1234 when it writes decimals as strings. Nothing in it tells the two apart, and rejecting it would reject sound events. Give the column [the source's scale](../docs/tables.md#following-a-database), or send schemas.
[`test_known_issues_input.py`](../tests/test_known_issues_input.py) shows it, and is expected to fail.
