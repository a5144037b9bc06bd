# A restore wrote entries where they did not belong

**Found by** an independent tester (a model).

**How it showed.**

- A restore onto Kafka stalled, and a second one finished the job. When the first woke, it appended the rest of the backup to the live log, and old rows replaced 5,000 of 5,200 acknowledged updates.
- A restore into files filled the disk. Small entries were written after a large one had been refused, so no later run could carry on.
- A backup on a read-only mount could not be opened.

**Cause.** A restore read each partition's end once, and never looked at where its entries landed. Opening any folder set its permissions.

**Fix.** `Log::append_all` takes the offset of its first entry. The file log refuses an entry that would get another. On Kafka the writer checks each offset that it is given,
and reads the end again if its last confirmation is over 2 s old. A restore also stops if the control log has grown. A read-only folder is left as it is.

**What remains.** Kafka has no conditional append. A process that is stopped between that check and the send can still add one entry to each partition.

**Test.** [`sole_writer.rs`](../crates/storage/log/tests/sole_writer.rs). The read-only mount was checked only with the tester's script.

**Cost.** One more request for each 4 MiB that is restored.
