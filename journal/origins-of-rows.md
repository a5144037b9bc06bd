# A table records which message each row came from

## The problem

A table that follows a topic had to know two things that nobody had recorded: whether a change is older than its key's row, when keys move between partitions, and whether a second reading may apply a message again.
It inferred both from what the topic still showed. It guessed the partitioner from 32 keys, tombstones from gaps in the offsets, and a key's spellings from the messages that were left, and it read back up to 2 million offsets.
Compaction removes the very messages that would contradict such a guess. [Second readings](bug-second-reading-goes-back.md) took [four rounds](bug-inferred-topic-history.md) of fixes, and could still bring back a deleted row.
For the same reason `ADD COLUMN` did not dare to read the topic again, so a column that the source had gained first stayed NULL. Independent testers (models) found both.

## The options

Only the last was built. The others failed on a case that the tests already had.

| Option | Why not |
|---|---|
| Reload into a new table, and swap. | It loses the rows that retention has dropped, and revives those whose tombstones were spelled otherwise and compacted. |
| Keep only the raw messages that were rejected. | It cannot fill an added column, or mend rows that were read in the wrong unit. |
| Keep every key's last raw message. | A Debezium event with schemas is some kilobytes, for a row of tens of bytes. It is the only option that fills a column after retention has dropped its messages. |
| Hidden columns in the table itself. | A statement's `DELETE` or `TRUNCATE` would erase the fact, a rejected change has no row to carry it, and every way of writing and reading a table would have to know of them. |
| Keep every tombstone's origin for ever. | A source that is used as a queue would fill the workers. |
| **A second table, with an origin for each live or rejected key.** | |

## The design

The table `t#origins` is an ordinary table with a version column, so it is checkpointed, frozen, moved and backed up with no new code. Its records go in the same entry as the rows, under the same numbers, so the log keeps both or neither.
An origin is a partition, an epoch and an offset, with the greatest times that the key has had. [One rule](../crates/front/connectors/src/origins/ledger.rs) compares each change with it.

- **A rejected change records its key too.** So a key with no origin has been deleted, and a second reading needs no tombstone. Deletions are remembered only for `remember_deletions`, for the sake of late changes.
- **An origin's version is its partition's position**, counted on from the key's last move. A count of changes was the first idea. But two gateways can copy at once, and the slower would count the other's changes twice.
- **Times are the greatest so far, and not the last.** Otherwise a slow clock in a key's new partition lets a second reading go back to the old one.
- **`ADD COLUMN` reads the topic again**, and applies only the last changes that have a value for it.
- **Tables with a version column of their source's own** look nothing up while they copy. They record only rejected changes, and clear those at a deletion.
- **The merge by timestamps stays.** Order no longer depends on it, but an update that lacks a large value needs the row before it, and a backlog would otherwise list every overtaken change as rejected.
- **Producers' clocks are doubted only where they decide.** At first every move caused a notice, which a tester's script took for a fault. One that is written after its row was fetched needs none.

## What a tester found

An independent tester (a model) tried it before it landed, and found four faults. Each has a test.

| Fault | Fix |
|---|---|
| After an upgrade, a late change replaced a newer one that the earlier release had copied. | Such a table still reads its last messages back when it starts, and they stand in for origins. |
| `ADD COLUMN` filled a column that had taken a dropped one's name with the old values. | A message that is older than that column is passed over, and the rejects say so. |
| One message without a key let a second reading revive the rows before it, in a table with a version column. | Each such message has a record of its own. At first there was only an offset for each partition. |
| The deletion of a row that left a deferrable key was compacted away, and its tombstone then deleted the newcomer. | The origin records that its row was spared. |

The same tester found a fault that only origins could mend. When Debezium repeated an update of a key, its insertion found its own row, which was taken for a second row under a deferrable key. The key's next deletion was then rejected. Now [the origin counts such rows](bug-debezium-stand-ins.md#rows-that-share-a-key), and knows a repeat.

## Statements during a second reading

A second independent tester (a model) deleted rows in SQL while `ADD COLUMN` read the topic again, and 10 of 460 came back. The copier looked for a row and then appended a plain put, and a deletion could come between the two.
The filling also replaced any row that a statement had updated before.

| Option | Verdict |
|---|---|
| Refuse statements during a second reading | A statement that was bound before the `ALTER` can still land during it. |
| Guard the put by the table's count of records | Steady statements would starve the copier. |
| Claim the whole table for one fetch | Built first. `INSERT` waits for no claim, so ten a second, of any key, kept the copier from ever finishing. |
| **[Claim the fetch's keys](../crates/cluster/gateway/src/transaction/hold.rs)** | Chosen. Updates and deletions wait their turn. The entry enters only if the claim is intact, so a paused copier can undo nothing. |

The guard covers the whole entry, because the offsets and origins must not enter without their rows. A change that only fills added columns is now passed over if its row differs from it in any other.

## What it cannot know

Each of these puts a row in the rejects.

- Which of two changes of plain rows in two partitions is the later, if both wait in a backlog and [their producers' clocks disagree](bug-moved-keys-and-clocks.md).
- Whether a change that is later than `remember_deletions` had a deletion in another partition. It is applied, since a backfill looks the same.
- Whether the key of a message whose key could not be read was deleted, once a deletion has been forgotten. It is not applied.
- The values of a new column, for a row whose last message retention has dropped.
- The origins of what an earlier release copied. Reading the topic to make them up would be the old inference again, so a second reading leaves those rows alone.

## The tests

[`origins/tests.rs`](../crates/front/connectors/src/origins/tests.rs) moves keys, drops any copied message, forgets deletions, and interrupts readings. After every step, each row must be the last change that any reading could read.
`test_change_capture.py` compares a table with PostgreSQL under real Debezium, through kills, compaction, added partitions, and added and renamed columns.

## The cost

A backlog of 500,000 new keys was copied into a table of three columns, on two workers. Each figure is one run of a development build on a busy host, so only their sizes mean much.

| | fed8c1fc | With origins |
|---|---|---|
| One partition | 6.6 s | 11.9 s |
| Four partitions | 8.7 s | 13.9 s |
| State | 79 MB | 203 MB |

An origin took 250 bytes, since each of its 13 numbers is an aggregate of its own. It has since gained two more, and was not measured again. Packing them into one value, and making no lookups in a topic of one partition, have not been tried.
A table takes no new change while it reads its topic again, which `ADD COLUMN` now causes too.

The change deleted 1,500 lines of source and added as many, so it is no smaller. Gone are the scan, the outlines of rows, the guess at the partitioner, the window of recent keys and the limit on open transactions.
