# A producer's INSERT or COPY filled a gateway's memory

## How it showed

Each of these took a gateway past 2 GB within seconds: an `INSERT` or a `COPY` of many rows that named one of 1,600 columns, a line of 45 million tabs, and ten copies of 240 MB that were never ended.

## The cause

The limit of 256 MiB was checked once a statement's records, or a whole message's, had been made. A line was split before its fields were counted. Nothing limited the sum over connections.

## The fix

An `INSERT` is refused from its number of rows, if even NULLs would be too much. A `COPY` checks after each batch, and stops splitting a line that has too many fields.
All of a gateway's [writers](../crates/cluster/client/src/writer.rs) share a pool of 1 GiB.

## The test

`test_the_columns_that_a_write_leaves_out_do_not_fill_the_memory`, `test_a_line_of_delimiters_does_not_fill_the_memory` and `test_unfinished_copies_share_one_limit`, in
[`test_hostile_statements.py`](../tests/test_hostile_statements.py).

## The cost

A fifth statement of the largest size on one gateway fails with `53200`, and saves nothing. A user who leaves copies unfinished can have others' statements of over 4 MiB refused on that gateway,
until an administrator closes its connections.

## What is still open

The memory is not divided among users, and a `COPY` has no time limit. So one producer's unfinished ones can have everybody's writes of over 4 MiB refused on that gateway, until its connections are ended.
No fix has been tried. The test is in [`test_known_issues_sessions.py`](../tests/test_known_issues_sessions.py), and is expected to fail.
