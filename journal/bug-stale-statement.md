# A prepared statement misread a replaced view

## How it showed

A view was made again with two columns swapped, and asyncpg's cached statement read memory as `cpu`. A driver that had described only its first
portal read a double's bits as an integer.

## The cause

Only the numbers of the types were compared, and only if the statement itself had been described.

## The fix

A statement and its portals share the names and types that the client last learnt (`wire/expected.rs`). Other columns are refused with `0A000`,
as in PostgreSQL, and with the field by which drivers know to prepare again.
A client that describes only portals learns the new columns each time, and is not refused.

## The test

`test_a_prepared_statement_is_refused_once_its_columns_are_swapped` and the two tests after it, in [`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py).

## The cost

The names are copied and compared once for each execution.
