# A table versioned by Debezium's LSN lost changes

**How it showed.** A tester of the connectors followed the documents, and made `__source_lsn` a table's version column. Debezium took its first snapshot while eight clients wrote to PostgreSQL.
Seven rows stayed wrong for good, with nothing in the rejects. A table without a version column, on the same topic, was right.

**The cause.** An LSN says where a change was written, and not when it was committed. A transaction that is open across the snapshot has lower LSNs than the snapshot's rows, so its changes lost to them.
The same can happen to an insertion that waits for its key to be deleted, to changes that share an LSN, and to everything after a source is restored. Debezium's times and transaction ids are no better.

**The fix.** Only the topic has the order of commits, so the version [now follows the topic](../crates/front/connectors/src/lsn.rs). It is the LSN or, if that is greater, one more than the partition's previous version,
which is saved in a note with the records. A topic that is made again goes on above the old one. [Debezium's other fields](../crates/language/query/src/captured.rs) are refused as a version, by the gateway, so old logs still apply.

| Option | Outcome |
|---|---|
| Give a snapshot's rows the lowest version | Rejected. A second snapshot would lose, and streamed changes are out of order too. |
| Rank by `source.sequence`, which has the previous commit's LSN | Rejected. It can be null, flattened events may lack it, and it goes back with a restored source. |
| Compare each event with its row | Not enough. A read does not show the deletions that are remembered. |

**Tables from an earlier build.** One that is versioned by its LSN goes on, under the new rule. Its older rows have no note, so an event whose version is not above all of them is compared with its row, and is rejected by name if it would lose.
That comparison [now sees remembered deletions too](bug-moved-topic-keys.md). Changes that were lost before do not come back.
To be sure of such a table, make it again, without a version column. A table that is versioned by another of Debezium's fields keeps its rows, but is no longer fed, and `skewproof.streams` says why.

**The tests.** [`test_captured_versions.py`](../tests/topics/test_captured_versions.py).

**The cost.** The LSN no longer keeps a repeated event from being applied, so a row could go back for a moment, as in a table without a version column. No one field of an event tells a repeat from a late commit for sure, but [two together do](bug-rows-go-back.md).
The column can hold a greater number than the event's LSN: a snapshot's rows count up from theirs. A copier reads the table's highest version whenever it starts, and until a partition has passed that, each fetch waits for the one before it and reads its rows.
The note is a new kind of producer in the input, which an earlier build cannot read, and the format of messages was raised for it.
If partitions are added to the topic, a key that moves starts from its bare LSN again, which can be below the raised ones. Its changes are then [rejected](bug-moved-topic-keys.md). A key [must stay in one partition](../docs/using/change-capture.md).
