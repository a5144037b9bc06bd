# A producer's INSERT or COPY filled a gateway's memory

## How it showed

Each of these took a gateway past 2 GB within seconds: an `INSERT` or a `COPY` of many rows that named one of 1,600 columns, a line of 45 million tabs, and ten copies of 240 MB that were never ended.

## The cause

The limit of 256 MiB was checked once a statement's records, or a whole message's, had been made. A line was split before its fields were counted. Nothing limited the sum over connections.

## The fix

An `INSERT` is refused from its number of rows, if even NULLs would be too much. A `COPY` checks after each batch, and stops splitting a line that has too many fields.
All of a gateway's [writers](../crates/cluster/gateway/src/transaction/writer.rs) share a pool of 1 GiB.
At first one producer's unfinished copies could hold all of it, and everybody's writes of over 4 MiB were refused. Now one user may hold 768 MiB, which leaves room for the largest statement.

## The test

`test_the_columns_that_a_write_leaves_out_do_not_fill_the_memory`, `test_a_line_of_delimiters_does_not_fill_the_memory` and `test_unfinished_copies_share_one_limit`, in
[`test_hostile_statements.py`](../tests/security/test_hostile_statements.py).

[`test_write_shares.py`](../tests/tables/test_write_shares.py) has the shares.

## The cost

A fifth statement of the largest size on one gateway fails with `53200`, and saves nothing. So does one user's fourth.
A `COPY` has no time limit. So a user's unfinished ones can still have its own statements of over 4 MiB refused on that gateway.
Two users' together had everybody's refused, until [a later fix](bug-held-memory.md).
