# Declare what a topic cannot show, and stop what it proves wrong

**The problem.** A tester (a model) made a table differ from its source in six ways under Debezium's defaults, while every read succeeded: a truncation, a second snapshot, a NaN, a key that came back with a lower version, a deferrable key, and a key that moved between producers whose clocks disagree.
This journal had called each unfixable. It had shown only that the right rows are out of reach, and not that the wrong ones must be served.

**The decision.** A fact that no message shows [must be declared](../crates/language/query/src/undeclared.rs) at `CREATE`. A change that [proves](../crates/front/connectors/src/proofs.rs) the table wrong [stops its reads](../crates/cluster/control/src/distrust.rs), and those of all views above it, until `RESUME`.
Suspicion stops nothing, because people read these tables during incidents.

| Case | Choice | Why not the other |
|---|---|---|
| Truncation | Declare that it is sent or never happens. The event stops the table if an older row is there: at once if that came from its partition, and otherwise once the others have caught up. An older put that comes later is passed over. | Applying it needs an order among partitions, and numbers for deletions that no message stands for. |
| Second snapshot | [Stop](../crates/front/connectors/src/snapshots.rs) if a row is older than the first row of a snapshot that has ended, and that a later change has followed. | Deleting that row is wrong after a partial snapshot. Stopping at every snapshot punishes the manual's own remedies. Nothing is proved once events have named two source tables, since each shard's leaves out the others' rows. |
| NaN | Declare. Stop if Debezium spells one out, since no option could have it applied. | Rejecting every NULL leaves healthy tables stale. |
| A version that starts again | Declare. | Debezium's repeats look the same once a copier has restarted. |
| Deferrable key | Declare. Stop if a deletion shows the newer row's values, and not an older one's. | Equal rows, as in a shift of keys, would stop healthy tables if only the table's row were compared. |
| Moved key | Declare. Stop if `'fixed'` proves false and only producers' clocks decide. | Stopping at each move hits healthy backlogs. |
| A partition that was visibly rewritten | Stop. | Either guess at what is new can be wrong. But deleted messages that come back with old timestamps only get a notice: stopping there failed a test of a plain crash of the brokers. |
| Changes dropped before they were copied | Stop a table, unless its topic is compacted. That includes an added partition, if one copier has them all. | A stream's loss is bounded by the offsets that the rejects name, and stopping its views would blind people after every long outage. |
| A hole in a compacted topic, after a wait longer than `delete.retention.ms` | [Search the topic](bug-dropped-deletions.md), and stop if a row's key has no message left. | Most such holes are harmless. |

**Details.**

- A proof is logged before the fetch that has it is saved, so no read sees a later row beside the wrong ones. Each has an id, so a copier that finds it again after `RESUME` changes nothing.
- The stop is in the control state, by the stream's id. In the catalog it would have been lost whenever an `ADD COLUMN` that had begun earlier took over.
- The declarations depend only on the definition. Looking at the topic's settings would have saved some users an option, but `skewproof.streams` could not then list what an older table lacks.
- Declaring reads nothing again, so the upgrade's step cannot overwrite what SQL wrote.

**Healthy tables that the first version stopped.** A tester (a model) found them, three with a real Debezium. Each was a guess that stood in for a proof, and all but the last have their cases in [`proofs.rs`](../crates/front/connectors/src/settling/tests/proofs.rs).

| The history | The guess | Now |
|---|---|---|
| A blocking snapshot of two tables, under steady deletions | That earlier deletions come within 5 s of a table's last row. They wait for all tables. | The check waits for a change that was made after the snapshot began. |
| A second shard joins one that had begun empty | That each source table has a snapshot. | Every event's table is counted. |
| A row is deleted in SQL, as the remedy says, and another snapshot comes | That a large table still has a row whose origin is old. | All its keys are read. |
| `DELETE` and then `TRUNCATE`, in three partitions: 6 rounds of 20 | That all earlier deletions are in the truncation's fetch. | It is checked later. The same tester saw an insertion come after its truncation and stay, so the latest truncation is kept among the origins. |
| Shards that an earlier release copied, of which one takes a snapshot | That every source table has been noted. | The omitted row's own message is read, if the topic has it. |

**What remains.** [`test_known_issues_capture.py`](../tests/known_issues/test_known_issues_capture.py) shows most of these.

| Case | Why it is still open |
|---|---|
| A second snapshot under the source's own versions | Such a table keeps no origins of its rows, so nothing says which the snapshot left out. |
| A snapshot of one row or none, or with a rejected row | Debezium marks a lone row only as the last. Older connectors date each row by itself, so its time says nothing about where the snapshot began. |
| A snapshot that no change has followed yet | The missing deletions may still be on their way. The rejects warn meanwhile. |
| Flattened rows without `source.snapshot` | An incremental snapshot, which need not be whole, looks the same. |
| A column that events lack, as a generated one | A column that only SQL writes looks the same. |
| Rows go back while Debezium repeats itself | [Not all events](bug-rows-go-back.md) have two orders to confirm each other. Stopping would hit every healthy restart, and nothing can be declared, since any connector may restart. |
| A default of an added column, a time out of range, and what only schemas show | [No event proves these](#what-no-event-proves). |
| A restored topic that has then trimmed all that was copied | It is the same, byte for byte, as a healthy topic after a long outage. The user cannot vouch at `CREATE` that no restore will come. |
| A healthy table is stopped when an aborted transaction is trimmed unread | Had it been committed, the brokers would answer just the same, and the table would lack its changes. It takes an outage, or a transaction that stays open past the retention. A running copier passes aborted messages and markers, and was seen not to stop. |
| A copier restarts between the two changes of a shared key | The replaced row is only in its memory, so the deletion is merely rejected. |

**The tests.** [`proofs.rs`](../crates/front/connectors/src/settling/tests/proofs.rs) has each proof beside the healthy histories that resemble it, and the models assert that they never stop. [`test_wrong_tables.py`](../tests/topics/test_wrong_tables.py) runs on a real cluster. The Rust tests of the shards, the blocking snapshot, the NaN and the order of a truncation were seen to fail without their fixes. For the rest, the tester's scripts failed before and hold now.
[`test_followed_model.py`](../tests/topics/test_followed_model.py) compares a real table with a model, and both its seeds fail on 0.2.0.

**The cost.** Nearly every `CREATE TABLE` that names a topic needs one to four more options. Each snapshot costs one scan of the origins. A partial snapshot stops a healthy table, and so does the truncation of an empty source under its own versions. A table that has met a truncation scans its origins once whenever its copier starts.

## What no event proves

Each of these sources writes the same messages as a healthy one, so the table can be neither mended nor stopped.

| The source | Its healthy twin |
|---|---|
| `ADD COLUMN c INT DEFAULT 5` | `ADD COLUMN c INT`, and then `SET DEFAULT 5`, which leaves the old rows NULL. A schema that says `NOT NULL` is no proof either, since the connector takes that from the source as it is now, perhaps before it has sent the updates that filled the column. |
| A time in nanoseconds that is out of range | A NULL. |
| Without schemas, a NULL that the converter turns into the default | That default itself. |
| Without schemas, a time whose unit changes | Another time. The table has declared the unit, so that declaration has become false. |
| A topic is made again, and filled without some rows. A snapshot of Debezium's in it was seen to stop the table. | A topic is made again after the table has copied all of it, and its producer only goes on. |
| An added column whose row's message the topic has dropped | A source that added the column later, and has NULL there. The rejects say so. |

That leaves refusing them at `CREATE`, by a declaration. It was not done. The first is a statement that somebody may run years later, on another system, and the others need settings that are not Debezium's defaults for PostgreSQL or MySQL.
An option that every table must have, and that its owner cannot check, would be pasted unread, and would weaken the ones that can be checked. This is a judgement, and not a proof that a refusal cannot work.
