# A review of tables that follow topics

A model that had written none of it read the code for [declarations](declared-spellings.md) and for [merging partitions](merging-partitions.md). It then forced its suspicions on three brokers and a running cluster.

## Found and mended

| What was done | What happened | Cure |
|---|---|---|
| A new table on 3.6 million small messages, compressed, in 18 partitions | It had copied nothing after 70 s, four times in four. | Paused partitions give a consumer no lead. All was then copied within 40 s, three times in three. |
| A key moved while a transaction held its old partition, and 20,000 messages followed it | The older change won, with no reject. | The merge passes an open transaction only by what it remembers. |
| 500 keys moved, and a backfill of other keys followed them with old timestamps | All 500 kept their old values, with no reject. | Only a message that stands out is hurried. |
| A source's `NUMERIC(10, 2)` without a schema, into a `DECIMAL(20, 4)` | 12.50 became 0.1250. | Base 64 always needs a schema or `decimals`. |
| `epoch = 'us'`, as the upgrade step says, and a column `__source_ts_ms TIMESTAMP` | May 2024 became January 1970. | Such a column's name gives its unit. |
| An audit log's rows with `op`, `before`, `after` and one field that the table leaves out | They were taken for Debezium's events. Row 1 became row 77, and row 2 deleted itself. | It is rejected as unclear if `op` is a column and the key is beside it. |
| `ALTER TABLE` corrected a wrong option | A key's old spelling stayed as a second row. With a version column, the year 56302 beat 2024. | Such a change is refused. A first declaration is still taken. |

## The merge that stopped

Two consumers read each topic, and one that is 524,288 messages ahead is not read until the other catches up. The merge pauses a partition that has filled its room.
One fetch of compressed messages can hold more than both limits. So a consumer was far ahead in paused partitions, where the other could never catch up, while the merge waited for it to read another partition. Each limit was sound alone.

## Open transactions

| Option | Outcome |
|---|---|
| Make each round wait for the partitions' true ends | Rejected. A producer that always has a transaction open would delay the table by one more, and one slow producer would stop a quiet table at once. |
| Forget no key while a transaction is open | Rejected. The memory has no bound, and a restart would lose it. |
| Let each partition go only its remembered 8,192 offsets beyond where it ended before the transaction began | Chosen. It costs one more connection, and one more question in each round. |

The copier learns those ends by asking, five times a second while a transaction is open. One that has just started knows none, so it waits for the transactions that it finds.

A wrong guess: the limit was first made the partition's end in the round, so the others went on past it. The rows were right, but a second reading of 470,000 messages rejected 47,354 older changes that it had itself overtaken. Now the whole round stops there.

## Timestamps out of order

A message used to be ranked no later than the middle and the last of those behind it. That suits one that is dated too late, but it let a run that is dated too early hurry everything before it.
Without any such rule, early dates are harmless, and one late date holds its partition back for a whole backlog. So a message is now hurried only if its neighbours are in order without it, or if it is ahead of the gateway's clock.
A wrong guess: the first try had one change before the backfill, and gave the right rows. The old partition needs a backlog too.

## Decimals

The earlier documents did say that the scales must be equal, so the reject breaks tables that were right. But such a table needed the option anyway, at the first value that looks like digits. It now learns so at its first row, from a message that names the condition.

## What remains

`ALTER TABLE` could bring back the older row of a moved key, and a change that was over 8,192 offsets late could win. [Both have since been mended](forgotten-changes.md).

With an LSN as the version column, a second reading raises each partition's versions by itself, so a moved key's older change can win even if nothing was dropped. That one is rejected by name.
One counter for all partitions would cure it, but two gateways that copy at once could then give different versions.

## Tried or read, with no find

Forced: a table without a key is refused. Infinite dates and times are rejected by name. SQL Server's seven digits of a second are rounded, and a decimal with a schema fills a `BIGINT`.

Three runs each wrote about 500,000 changes in transactions, of which a fifth were aborted. Meanwhile partitions were added twice, gateways were killed, and the table was altered, also while a gateway was paused.
Each time the rows equalled the source's, with no reject.

Only read: empty and leaderless partitions, the size of a merged entry, and a stream's messages with several records.
No MySQL or SQL Server was run, so their events are known only from Debezium's documents.
