# A retention for each stream

**Decision.** Streams go on sharing the log's partitions. Before the log is trimmed, routers copy the records that must be kept for longer into an
archive in the checkpoint store. They do so if that is under four million values, or no more than the trimming frees. So the log is at most about twice what
the retentions require, and a record is copied once. This was decided by reasoning, and the cost of archiving was not measured.

## The problem

A partition can be trimmed only from its front, so the longest retention held for every stream. One small stream without a retention kept all input for ever.
Tables made that worse, since a table of a million rows can take half a million records a second, none of which is needed once a checkpoint has it.

## The options

| Option | Why not |
|---|---|
| Partitions for each stream, or for each class of retention | A cut names every partition, and a gateway's one append for all streams would become several. Kafka's topics would have to be created by `CREATE STREAM`, with rights that nodes need not have today. |
| A hidden view that holds a long-lived stream's records | They would sit in the workers' memory for ever. |
| Archiving at every checkpoint | It copies records that may never be in the way. A cluster whose streams all keep everything would write its input twice. |
| Archiving in the coordinator | It would need to read the input and drop duplicates, which routers already do, and in parallel. |
| Archiving in the routers, when the origin is about to move | Chosen. |

An archive holds records after duplicates have been dropped, so a backfill reads it and then the log from the origin, with the duplicate filter that was saved there.
The origin and the archives change in one decision. An attempt that is given up leaves only garbage, which the janitor deletes.

## What it does not do

A large stream that is kept for ever still holds back a small one with a short retention, because copying it would free little. Retention is a promise
to keep, and not a promise to erase. `skewproof reference` reads no archives, so it refuses a trimmed log as before. For that reason tables alone
trim nothing until their records have four million values, and a small cluster can still be checked.
