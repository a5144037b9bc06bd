# Debezium sent one value for another

**How it showed.** A tester of the connectors ran Debezium 3.7 against PostgreSQL 15, with its default settings. Rows vanished, or got NULLs and times in 1970, and the rejects were mostly empty.

**The cause.** The reader was written from Debezium's tables of types, and trusted each event by itself. But the real one, and Kafka's converter, write stand-ins that are valid values, and split an update of a key in two.

**The rule.** A value is doubted for what its schema or its source says, and never for how it looks. Its reject names the setting that cures it, and the option by which the table vouches for it.

| At the source | The table held | Now |
|---|---|---|
| NULL under `DEFAULT now()` | 1970-01-01 | A value that equals its nullable field's default needs `defaults = 'exact'`. |
| A `TEXT[][]` | Addresses of Java's objects | An array of texts needs `arrays = 'flat'`. |
| A `DATE` or a `TIMESTAMP(3)` without a schema, under `epoch = 'us'` | January 1970 | One unit for all columns does not serve a whole event. Each column must be named. |
| Infinity, in nanoseconds | The year 2262 | The two extreme integers are rejected. |
| A `TIME`, for a `TEXT` | Nothing, with no remedy | It is written as PostgreSQL does. |
| A large unchanged domain over `INT[]`, or `VARBIT` | NULL | Every null that would replace an array or long bits is doubted. A schema does not show a domain. |
| A column is renamed | NULL at each update | An event that lacks a field for a value in its row is rejected. |
| A key changes in a row with a large text | No row | [Both halves](../crates/front/connectors/src/changes/key_updates.rs) are rejected, by their common LSN. A fetch waits up to 500 ms for the second. |
| `SET id = id + 1` under a deferrable key | One row of ten | A row that leaves a key spares one that has other values, or that [shares the key](#rows-that-share-a-key) with it. |
| `fields = 'changed = __source_ts_ms'` beside `epoch` | January 1970 | The unit goes by the field's name. |

The tests are [`test_debezium_stand_ins.py`](../tests/topics/test_debezium_stand_ins.py) and [the unit tests](../crates/front/connectors/src/changes/tests/stand_ins.rs). Their events are written by hand, after the real ones.

**The cost.** Sound sources with defaults, arrays of texts or one `epoch` have rows rejected until their tables say more. An update of a key reads its rows, as does every event of a table with a column that its source lacks.

## Not chosen

- Rejecting times in early 1970, or texts that start with `[Ljava`. That needs no new option, but refuses true values for good, and misses milliseconds that have become microseconds.
- Filling a placeholder from the row that the table holds. After one rejected update that row is out of date, and its value would be passed on as if the source had sent it.
- Comparing only the old row under a deferrable key. It deletes a newcomer that equals its neighbour.
- Sparing a row that has arrived on top of any other in the same transaction and fetch. That saves a newcomer which equals its neighbour. But an independent tester (a model) found that it keeps a deleted row under an ordinary key, when Debezium repeats a transaction and an insertion finds its own row. Only [a record of where each row came from](origins-of-rows.md) tells the two apart.
- Sparing every row that arrived earlier in the transaction. That leaves a row behind when two keys are swapped through a third, which is far more common.

## Rows that share a key

At first only an update of a key was compared with its row, and rows that looked alike were told apart only within one fetch. So inserting a row and then deleting the one that had its key deleted both, with no word.
Comparing every deletion would read a row for each, and keep a deleted row whenever one of its updates had been rejected.

Now [a key's origin counts](../crates/front/connectors/src/origins/sharing.rs) the rows that arrive on top of its row in one transaction, and so many deletions in that transaction are rejected. It keeps the last LSN too, so that a repeat is not counted twice.
The source's time alone was tried first. It took a second row for a repeat whenever one transaction had made both, and forgot a spared deletion when Debezium repeated it.
A test in `origins/tests.rs` repeats nine stories from every point, with and without restarts, and reads each again.

Two cases cannot be mended:

- **The newcomer leaves first.** The topic then says: insert A, insert B, delete B. So does that of a source which was truncated between the insertions, and has no row where this one has A. The deletion is rejected, and its reject asks for the row to be compared.
- **The topic is compacted.** The older row's tombstone is the key's last message, so Kafka drops the newcomer. What is left is what any deleted row leaves. A table that has seen the key shared keeps its row, and its reject says that the topic will lose it.

## Rows that cannot be counted

The count needs an origin for the first row, and each change's transaction and LSN. Three kinds of table lacked one of those, and lost the newcomer with no word.
[The same stories](../crates/front/connectors/src/origins/tests/shared_keys.rs) now run on each.

| The table | Now |
|---|---|
| has a row that an earlier release copied | An insertion looks its key up, and a row that it finds counts as one. If the upgrade falls between the insertion and the deletion, the last messages are read back, and the deletion is compared with the row. |
| gets flattened rows with `__op`, `__source_ts_ms` and `__lsn` | They are counted as whole events are. |
| gets other flattened rows, or events of another database that has such keys | A put that may be an insertion, and finds a row, marks the key. Its deletion is applied, and the rejects say so if the row had other values or was inserted twice. |
| has a version column of its source's own | A newcomer with a higher version always stayed. Any other is now reported. |

A table of an earlier release, or with such a version column, now reads a row for each insertion. That was not timed.
A marked row was at first spared if its deletion had other values. A tester (a model) then kept deleted rows under an ordinary key, after compaction had dropped their last update or a statement had changed them.
Sparing only after two known insertions failed in the same way, once Debezium had repeated one.

Two cases cannot be mended:

- **Flattened rows without the source's position.** *Insert A, insert B, delete A* is also what an ordinary key leaves after compaction has dropped a deletion and an update, and that source has no row. If the rows are equal, a repeat is enough.
  The rejects report it, unless the rows are equal and have no `__op`. Those are the messages of any row that is updated and then deleted.
- **A newcomer with no higher version.** The table's definition says that the highest version wins in any order, and gateways copy its partitions on that word. Applying the newcomer would also apply every late record that the column is there to stop.
  The same loss needs no deferrable key: a key that is deleted and inserted again with its counter back at 1 met it too, in silence. So each such insertion is reported. A copier remembers the last 131,072, so as not to report Debezium's repeats.

## A second snapshot

An independent tester (a model) killed Connect and gateways under real Debezium. One table of four, the one with a deferrable key, ended with 7 wrong rows. The key was blamed first, and then compaction, since a run without it was right.
It was neither. In a rerun with 8, every wrong row was an extra one, and for the four that were traced, the topic itself ended with a put. The run that was right shows three snapshots: Connect saves offsets once a minute, had saved none when it was killed, and began anew.
It then skips all that it had not yet sent. On a busy host it was behind, and that table's statements came last before each kill.

Deleting the rows that a new snapshot lacks was not chosen. A snapshot under `snapshot.select.statement.overrides`, or a blocking one with a condition, has the same events, and its source still has the other rows.
So the rejects report a snapshot's row that follows an earlier state of its key, or other changes in its partition.

## What cannot be fixed

In each case two sources give the same bytes in the topic, and a table sees nothing else. Refusing them would refuse every source of that kind. [The manual](../docs/using/change-capture.md#what-a-topic-does-not-say) has the settings that make them differ.

- **`TRUNCATE`.** By default Debezium writes nothing for it, so a source that is truncated equals one that is idle. So `CREATE TABLE` warns of it, and the rejects report the only trace that it can leave: an insertion of a key that has a row, and is later than that row, so that it is no repeat. A row in the rejects of every such table was not chosen, since empty rejects are what users check.
- **NaN and the infinities** of a `NUMERIC` are null, as NULL is. The first such null is applied, and the rejects say what it may be.
- **A time's unit changes, without schemas.** Naming the column vouches for its type, and no event says when that stops being true. Flattened rows have no mark of their source, so one unit for all still serves them.
