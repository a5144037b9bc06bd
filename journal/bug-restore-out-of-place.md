# A restore wrote entries where they did not belong

**Found by** an independent tester (a model).

**How it showed.**

- A restore onto Kafka stalled, and a second one finished the job. When the first woke, it appended the rest of the backup to the live log, and old rows replaced 5,000 of 5,200 acknowledged updates.
- A restore into files filled the disk. Small entries were written after a large one had been refused, so no later run could carry on.
- A backup on a read-only mount could not be opened.

**Cause.** A restore read each partition's end once, and never looked at where its entries landed. Opening any folder set its permissions.

**Fix.** `Log::append_all` takes the offset of its first entry. The file log refuses an entry that would get another. On Kafka the writer checks each offset that it is given,
and reads the end again if its last confirmation is over 2 s old. A read-only folder is left as it is.

**That left a gap.** Kafka has no conditional append. A process that was stopped between the check and the send could still add one entry to each partition.
So two restores now never run on one log. The first holds a file lock named after the log's first entry, and a later one must take that lock, which shows that the first has ended.
On another machine nothing can show that, so it is refused, and needs a new prefix. A transactional producer would fence across machines, but its markers take offsets, and a restored entry must keep its own.

**Tests.** [`sole_writer.rs`](../crates/storage/log/tests/sole_writer.rs), and a paused restore in [`test_backups.py`](../tests/operations/test_backups.py). The read-only mount was checked only with the tester's script.

**Cost.** One more request for each 4 MiB that is restored.
