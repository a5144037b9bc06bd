# Attacking what is new

Someone who had written none of it attacked what has been added since commit 8b66c61, as a reader, a producer, an owner of views and a stranger. All traffic was on loopback,
and a cluster was killed when a node passed 2.5 GB. Beside each statement, another connection timed an `INSERT` on a second gateway.

## What is new

| Kind | Additions |
|---|---|
| Ports | None. Nodes now connect to a checkpoint store. |
| HTTP routes | None. Ingest takes tables, `wait=visible` and requests without numbers, and `Host` and `Origin` are checked. |
| Definitions | `CREATE` and `DROP` of a `TABLE` or a plain `VIEW`, `OR REPLACE`, `ALTER ... SET`, `RESUME` and `RENAME`, `REFRESH`, `FORCE`. In views: other views, outer joins, subqueries, `WITH`, set operations, grouping sets, windows and first rows. |
| Writes | `INSERT ... SELECT`, `UPDATE`, `DELETE`, `TRUNCATE`, `COPY FROM`. |
| Sessions | Cursors, `SET LOCAL`, `DISCARD`, `pg_cancel_backend`, `pg_terminate_backend`, and the tables of connections, kept reads and errors. |
| Settings | `keep_reads` and the two idle timeouts. A view's `on_error`, `priority`, `replicas` and `memory_limit`. A table's `version_column`, `remember_deletions` and `format`. |
| Flags | `--allowed-hosts`, `--checkpoints` with its `-settings` and `-durable`, `--lift-halt`, `--max-connections`, `--suspend-after-ms`. For users, `--create-views`, `--max-views` and `--max-view-memory-mib`. |

## What broke

1. [One `LIKE` stopped the cluster](bug-endless-call.md), also for a reader.
2. [One `EXPLAIN` ended a gateway, and definitions stalled every node](bug-costly-compilation.md). A shorter delay remains.
3. [Writes filled a gateway's memory](bug-unbounded-writes.md).
4. [An owner could supply another's inner view](bug-planted-inner-view.md).
5. [A password in an S3 endpoint was logged](bug-password-in-endpoint.md).
6. [Prepared statements add up over connections](bug-parsed-statements.md). Requests that are running were [bounded later](bug-held-memory.md).
7. [Two of the fixes made others wait](bug-waits-behind-others.md).

## What held

- **Roles.** A producer could not read, through a subquery in `VALUES`, a cursor, `COPY TO`, `EXPLAIN`, `UPDATE` or `SET session_authorization`. Nobody wrote to another table through an alias,
  a `WITH`, a list after `TRUNCATE`, or a name in another case, in SQL or over HTTP. A reader could not define, write or drain.
- **Owners** could not replace, rename, alter or drop another's view or a table, directly or by `CASCADE`, nor replace their own materialized view under another's. Inner views count towards the quota,
  and a replacement cannot be critical.
- **Other users' statements** are hidden in `pg_stat_activity` and `skewproof.kept_reads`, and a kept read's text is not in the status or the metrics. Signals to their connections are refused,
  and HTTP sends none.
- **Costly SQL.** Some forty shapes were tried as a view, under `EXPLAIN` and as a read: joins of 64, nested and repeated subqueries, unions, cubes, windows, ranges, and extreme limits.
  All but those above ended within three seconds. A connection's cursors are limited, and bodies of empty records for a wide stream get 413.
- **S3's secret key and token** were in no log, status or metric while the store answered 403.
- **`--lift-halt`** is read only from a coordinator's command line or environment. This is from the code.

## A second look

Someone else then attacked those fixes, and what had been left out. All of this held.

- **The limit on compiling.** Some thirty large statements of ordinary kinds had the same outcome with it as without: tables of 1,500 columns, 50 unions, 40 `WITH` queries, 1,400 sums, a list of 50,000.
  So had 2,217 queries from the tests of two other databases.
- **Long calls.** Patterns of `LIKE` of some 300 characters, a trim and a long `regexp_replace` gave the expected rows in views.
- **The memory of writes** came back after each of 24 `COPY`s of 200 MiB that ended in a bad row, a failure, a hang-up or a termination.
- **Topics.** 36 hostile messages were read as records and as change events: nesting 200,000 deep, bad UTF-8, NUL, numbers of megabytes, extreme exponents and scales, 20 MB of spaces.
  No node ended, the gateway stayed under 400 MiB, and the message after them arrived within 3 s. An owner of views could not name a broker.
- **Shared views.** One user's view was shared with eight of another's. The other's failing record, `ALTER`, `DROP` and excess over a memory quota left it live and exact.
  The shared view could not be read, altered or dropped by its name.
- **Ports and TLS.** Each of a secured cluster's seven ports got 60 malformed greetings, and then held 100 unfinished ones while users wrote and read. The nodes' ports demand TLS 1.3 and a certificate. HTTPS refuses TLS 1.1.
- **Local accounts.** No file of that cluster or of its credentials was open to another account, and no token was in a file or a command line.

## What was not attacked

Kafka's guards. Kafka's credentials were only compared with what `test_kafka_security.py` tries. Nothing was run as another local account.
For `Host`, files, cancel keys and Arrow, see [the attack before](second-attack.md).
