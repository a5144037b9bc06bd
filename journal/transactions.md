# Holding a transaction's changes

**Decision.** A gateway holds a transaction's records and definitions until it commits. Reads of tables merge them in, and reads that only workers could answer are refused.
`executemany` of an `INSERT` went from 47 rows a second to 37,000.

## The problem

`BEGIN; DELETE FROM t; ROLLBACK` succeeded and left the table empty. There was a warning, which most drivers hide. Each statement also waited for its own version.

## Options

| for definitions | why not |
|---|---|
| Apply them at once, and refuse `DROP` in a transaction | pandas replaces a table, and dbt a view, by `DROP` and `CREATE` in one transaction. |
| Create at once, and hold only drops | The new table needs the name of the old one, and tables cannot be renamed. Undoing a creation could drop records that others have been told are saved. |
| One atomic entry for the whole commit | Definitions and records are in different logs, and records in different partitions. |
| **Hold all, and try each on a private catalog** | Chosen. A rollback has nothing to undo. The price is that a new materialized view cannot be read before the commit. |

Only the last was built. Refusing every read of a written table was ruled out too, since an ORM flushes before each query.

## Numbers

Rows a second, in three alternating runs each, on two workers and the embedded log. The host was busy. 36e11a6 was a release build, and the new one an optimised development build.

| | 36e11a6 | held |
|---|---|---|
| `executemany` of `INSERT`, psycopg 3 | 47 | 37,169 to 37,861 |
| the same, psycopg2 | 47 | 11,048 to 13,692 |
| `executemany` of `UPDATE` by key | 47 | 178 to 200 |
| one `INSERT` at a time, with autocommit | 46 to 47 | 47 |

Only a transaction's first write to a relation waits for a marker in the control log. What that gains by itself was not measured. Each `UPDATE` still reads the newest version.

## Wrong guesses

- A table with a version column seemed impossible to merge, because no read shows a remembered deletion. The first version refused, and an existing test of `INSERT; DELETE` failed.
  The connectors already looked such deletions up by key, so that code is now shared. Only a tie of versions is refused.
- Committing before every trailing read of a string would have been simpler, but `INSERT ...; SELECT 1 / 0` would have kept its row. The commit now comes only before a read that would be refused.
- The check of system tables first relied on the private catalog, which a query of `skewproof.producers` never asks for. A test caught that.
- A commit of one step first skipped its checks, so a lone held `DROP` could remove a stream that had taken the name since.

## A full table

Input is refused while a table fills a worker, and deletions are input. Records that only delete now pass that one refusal. Counting deletions against puts was rejected, since a deletion of a key that has no row frees nothing.
