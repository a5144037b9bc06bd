# Tables

**Decision.** A table is a stream of puts and deletions, with a view of the same name that keeps each key's greatest record. Taking the greatest does not depend on
order, so tables needed no code of their own for migration, recovery or checkpoints. A table in which the last record wins keeps to one input partition,
and ranks a record by its position there. A cell forgets a deleted key by the cut's time, except while its table is being built.

## What "last" means

Cells get a key's records in any order: from several routers, and during a build the old ones after the new. So each record must carry its rank, and a replay of the log must find the same one.

| Rank | Why not |
|---|---|
| The version that first holds the record, and then its place | A replay would need every cut since its checkpoint, but the control log is trimmed to a snapshot. |
| The gateway's clock | A write that was sent after another became visible must win, and clocks differ. |
| The record's position, with the whole table in one partition | Chosen. It follows from the log alone, since duplicates are not counted. One router then reads the whole table, which limits its rate. |
| A version column | Offered too. Such a table uses every partition. |

The position also gives a table without a key its hidden key. `UPDATE` and `DELETE` name a row by the position of the record that inserted it.

## Storing rows

A new aggregate, `Latest`, compares a tuple of columns and keeps the greatest. A row is therefore one word for each column in the join's own paged tables, and the routers' combiner
reduces a hot key to one row a version. In the test, 100,000 records of one key reach the workers as fewer than 100 rows.

## Forgetting

The time of a deletion is one more column of the row, so it moves and is saved with it. Each cell has a heap of its deleted rows, which it rebuilds as rows are loaded.

A deletion must be remembered for a moment even when the last record wins. A new cell gets the versions after its birth at once, and its history later, so it may see a deletion before the put that this outranks.
Pausing only the new cells is not enough: the old cells would forget a key that the new ones remember, a late put would show in one and not the other, and the views that read the table would be told of no change at the hand-over.
So the cut lists the tables that are being built, and no cell of those forgets.

A replay gives a deletion the time of the replay, which is later than its own. That keeps the promise, which is a minimum. But a late put that had revived a forgotten key can lose to the deletion again after a recovery.

## SQL writes

`UPDATE` and `DELETE` are a query at the newest version, whose rows become records. Locks would have needed an owner for each key that survives faults, and a round trip to it for every
posted record as well. So concurrent updates of one row can be lost, and the documentation says so.

## Checking

The simulator draws each of its three inputs as a stream with or without a retention, or as one of the three kinds of table. Its oracle folds the records in the log's order. The history checker gives each key one writer,
which resends old requests and outdated puts, and reads both tables and their join in one transaction. The outside reference finds a table's rows with a query of DataFusion's.

A wrong guess: the first test of trimming sent 1.2 million records whose names compressed to 456 KB, and waited in vain, because the embedded log is deleted in files of 32 MB.

## At full rate: a miss

`bench --feed lifecycle --tables --range 1m --workers 200 --rate 2000000`, with a development build, on a 32-core host whose load average from other work was 135 to 170:

| Run | Answers | p99 staleness | Workers' cores | Log, peaks by third | Resident memory, peaks by third |
|---|---|---|---|---|---|
| 60 s | exact, with all 2.0 million rows compared | 38 s | 10.3 | 4.5, 4.5, 4.0 GB | 23, 27, 29 GB |
| 45 s, asking for 16 versions of changes at once | exact, on 208,000 rows | 20 s | 10.4 | 4.0, 4.8, 4.3 GB | 25, 26, 28 GB |

The target is 250 ms. The cluster fell behind the feed and refused input for seconds at a time. Load was even (imbalance 1.14), and no router's or gateway's thread was near full.
The first guess was that routers ask for too few versions of the tables' changes at once. Sixteen instead of four did not let the cluster keep up, and was taken back. Both runs got the same 10 cores,
so the host's other work is the likelier limit, but that was not shown. The view took about 3.3 µs of a worker for each row it received, and the table about 2.7 µs. Memory cannot be called flat from runs
that were this short and this far behind. This must be measured again with a release build on a quiet host. [It has been since](ten-machines.md#tables), and keeps up.

At half the rate, with a range of 24 s, answers were exact, the median was 627 ms and p99 was 10 s. Workers still used 8.2 cores, so much of their cost probably goes with versions and steps, and not with rows:
each version takes a call to every cell of three tables. The 10 s came from one spell in which versions went on but held little input. That points at the routers' credit, which shrinks after a late version. Neither lead was followed up.
