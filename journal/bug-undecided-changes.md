# Three changes that a followed table judged too early

A tester (a model) found each, the first two with a real Debezium.

| How it showed | The cause | The fix |
|---|---|---|
| An update of a key lost the row if the new one did not fit, as a key beyond `INT` does not. | The two halves were paired before their values were decoded, so the insertion still looked good. | Halves are decoded first, in [`settling.rs`](../crates/front/connectors/src/settling.rs). |
| A large array became NULL if its column was added later, or the topic had dropped the insertion. | An update's unclear null was believed unless the row held an array. A missing row or column shows nothing. | It is rejected there too, by the column's name. |
| A deletion with the timestamp 2⁶³ − 1 stopped its table for good, with no error. | A note of that time plus one was past the greatest sequence number, and the save was retried for ever. | The note is capped. A save that has failed for 10 s now shows in `source_error`, unless the cluster is only overloaded. |

**What remains.** A flattened row without `__op` that finds no row is taken for an insertion. Doubting it too rejected every snapshot row with a NULL document.

**The tests.** The last three in [`altered.rs`](../crates/front/connectors/src/settling/tests/altered.rs). No test makes a save fail for 10 s.

**The cost.** Halves are decoded twice. A topic of Debezium's that starts with updates needs `nulls = 'exact'` or `replica_identity = 'full'` before its real NULLs in arrays are accepted.
