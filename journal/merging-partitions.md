# Merging a topic's partitions

**Decision.** One gateway copies all the partitions of a table in which the last change wins, and applies them in the order of their timestamps. The table stores nothing new.

## The problem

The documents said to add partitions only while the writer is stopped and the table has caught up. That protected the existing table, but not one made later, which read the old and the new partition side by side.
With 20,000 keys of which 500 had moved, all 500 kept their old values for good, and nothing was rejected. [An earlier fix](bug-moved-topic-keys.md) covered only tables that are versioned by an LSN, and only in part.

## Options

| Option | Outcome |
|---|---|
| Rank a row by its timestamp | Rejected. A deletion must then be remembered until every partition has passed it, which may be days of backlog. Writes in SQL have no such timestamp, and stored tables would need their pages converted. |
| Store each row's partition and timestamp, and have the copier compare | Rejected for the same deletions and pages. It also costs 16 bytes a row, and every fetch would wait for a version and read its rows. |
| Stop a table whose topic has grown | Rejected. Kafka does not say whether it has. |
| Merge in the copier | Chosen. Deletions need no memory, and it works for stored tables as they are. Such a table already goes through one input partition and one router. |

## How it works

An idle partition must not hold the others back, and a slow one must. So the [merge](../crates/front/connectors/src/merge.rs) goes in rounds: it asks where the partitions end, and orders all that lies before those ends.
A partition that is far ahead is paused, so at most about 128 MiB wait. The ends are those of committed messages. With the true ends, a producer that always has a transaction open would delay the table by a whole transaction more.

One entry of the log holds a fetch from all partitions, one partition after another. If a key moved within that fetch, only each key's last change is kept. Interleaving the records instead would have made a run of numbers for nearly every message.

## What a merge cannot see

An older change can be appended, or committed, after the newer one has been copied. One of the old tests did just that, and the merge alone would have failed it. So the copier remembered the keys of each partition's last 8,192 messages, and rejected such a change by name. [Stored origins](origins-of-rows.md) have since replaced that memory, and the limit on open transactions that it needed.
It reads those messages again when it starts, so the outcome does not depend on a restart. A change that is later than that [makes it read further back](forgotten-changes.md).
An open transaction is therefore [never passed by more than that window](review-of-topics.md#open-transactions).

Timestamps are the producers' own. If they run against the true order across two partitions, nothing in the topic shows it. One message that is dated in the future is no such case: it is ranked no later than those behind it.

## The cost

A table waits while any partition has no leader. Its topic is decoded by one thread, however many gateways there are.
