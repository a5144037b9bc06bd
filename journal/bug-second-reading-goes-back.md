# A second reading left rows in older states

Found by an independent tester (a model). A developer (a model) found the cases of the second fix by reading the first.

All three fixes have since been replaced by [stored origins](origins-of-rows.md), which also ended what remained.

**How it showed.** After `ALTER TABLE SET`, rows stayed in earlier states if retention overtook the reading, if timestamps fell within a partition, if another ALTER came first, or if a table versioned by LSN had moved keys. Deleted rows came back if the key's schema had changed. A transactional topic had its rejected changes passed over.

**Cause.** The reading replayed every change over live rows, and counted on reaching their successors. It assumed that a key always has the same bytes, and that every missing offset was a message.

**The first fix.** The scan before a reading notes each key's last change, and the reading passes over the earlier ones. A change of a key's schema counts as a move. On a topic that is not compacted, a single missing offset is a marker. Applying only rejected changes was considered and not built: a changed option must also reach rows that were applied.

**The second fix.** The first left these cases:

| Case | Now |
|---|---|
| The last change had to be compared with its row, so the earlier ones were replayed. | The scan keeps an outline of that row, and makes the comparison itself. |
| The last change was bad under the new options, and its message had no key. | Its key is read from its value. |
| The partition had lost a tail that the table had copied. | Nothing from before the end of that tail is applied again. |
| A key's last changes in two partitions had one timestamp, or Debezium's times disagreed with Kafka's. | In a tie neither is applied. Debezium's times decide where both have one. |
| A deletion event was passed over for its tombstone, and the tombstone as a repeat of that event. | The event is the last change. |
| A topic was compacted once, and no longer is. | Any gap of two offsets makes every gap count as dropped messages. |

**The third fix.** A second independent tester (a model) tried the first fix on real processes, and found these too. 22415ca5 had neither of the first two.

| Case | Now |
|---|---|
| A last message that had always been bad hid its key's good change. | It does not count if the view of the rejects lists it once for each earlier reading. Without that proof it still does. |
| A moved key's timestamps fell in its new partition. | Each partition's last and greatest timestamps must both be the later. |
| The old copier saved changes during the scan. | A reading closes the earlier ones, and only then scans. |
| A column that 22415ca5 had renamed turned NULL, since its former name was not noted. | A change that was applied before is rejected if it now lacks a field for a value in its row. |

Kafka's client does not show markers, so a gap of one may have been a tombstone. Before such a gap, a put that may have been applied is rejected if its row is gone and its key may have moved. A message with no key, whose schema the registry has lost, counts as a lost tail.

**What remains.** If such a put had always been rejected, it is applied, and brings its deleted row back. That takes a topic that was once compacted, and whose gaps are all of one offset. It was not forced. An aborted transaction counts as dropped messages, which only lists changes in the rejects.

**Test.** `scan/tests.rs` grows, compacts, trims and cuts a model topic between readings, and has each case above but the ties and the old copier. The latter is in `test_altered_tables.py`. `test_altered_tables.py` counts the records of a reading, and `test_compaction_meanwhile.py` drops a tombstone during one.

`test_changes_before_a_hole...` failed after the first fix, and its topic was then made compacted, on a guess. The cause was a race in the test. It needs the abort's marker before its next message, and in 16 of 20 tries on a busy host the marker came after it, which left a gap of one. The test now waits for the marker, and runs on both kinds of topic.

**Cost.** Every reading now scans first, even with one partition, and again after a restart. The gateway holds about 100 bytes and a tree's overhead for each key until its copier restarts. A scan first reads up to a million rejects, and a change that lacks a field has its row looked up.
