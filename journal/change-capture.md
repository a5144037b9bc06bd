# Following a database

**Decision.** A table reads a Kafka topic through the copier that streams already use. Each message is first rewritten as one flat JSON object of the table's columns,
and is then decoded like any record. A partition is a producer and an offset is a sequence number, so exactly-once needed nothing new. The test runs PostgreSQL 15
and Debezium's own engine, kills and restarts both, and compares tables and a view with PostgreSQL's answers. Throughput was not measured.

## Order

A stream's copier could save its batches in any order. A table cannot, if the last record wins. So one fetch from a partition is saved as one entry of the log, and the next waits for it.

## Types

Kafka Connect writes a timestamp as an integer and a decimal in base 64. Only the schema envelope says whether the integer counts milliseconds or microseconds, and where the decimal's point is.

| Option | Outcome |
|---|---|
| Require the envelope | Rejected. Many deployments turn it off, since it is larger than the row. |
| Guess the unit from the number's size | Rejected. It is wrong for dates near 1970, and silently. |
| Use the schema if there is one, and otherwise Debezium's defaults for PostgreSQL with the column's own scale | Chosen. |

## What Debezium repeats

Debezium delivers at least once. After a crash it writes some events again at new offsets, and no reader can tell them from new ones by their offsets. Applied in order they end at the
same rows, but a row can go back for a moment. A column `__source_lsn` as the version column was once recommended against that, but [it lost changes](bug-lsn-order.md).

## What is refused

A truncation has no key, and an update may carry a placeholder for a large value that did not change. Storing the placeholder would be silently wrong, so both become rejected records that say what to do.
