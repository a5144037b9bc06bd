# Open: three rare forms of input are misread

**How they show.**

- A Debezium event without a schema gives a `DECIMAL(10, 2)` in base 64. A plain `NUMERIC` column takes that for a number if it happens to be all digits, so -26588.24 becomes 1234. [Tables](../docs/tables.md#following-a-database) asks for the source's scale.
- `COPY ... CSV HEADER CSV` forgets the header, and loads it as a row. PostgreSQL refuses the repeated option.
- A double of `1e-400` that is sent over HTTP is stored as 0. PostgreSQL says that it is out of range.

**The fix.** None has been tried. Each should be refused.

**The tests.** [`test_known_issues_input.py`](../tests/test_known_issues_input.py), expected to fail.
