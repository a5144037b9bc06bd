# Three rare forms of input were misread

**How they showed.** `COPY ... CSV HEADER CSV` forgot the header, and loaded it as a row. A double of `1e-400` that was sent over HTTP was stored as 0. PostgreSQL refuses both.

**The cause and the fix.** A repeated option replaced the earlier one, and only a double that was too large was looked for. Both are now refused, at no other cost.

**The tests.** The last two in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

The third, a decimal in base 64 that happens to be all digits, was [mended later](bug-unclear-events.md).
