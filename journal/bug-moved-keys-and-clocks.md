# A moved key keeps its older row if its producers' clocks disagree

Found by a reviewer (a model). No fix is possible, and it is no longer silent.

**How it shows.** A topic of plain rows grows, and a producer with a slow clock writes a key's next change to its new partition. A table that reads both changes from a backlog keeps the older.

**Cause.** Partitions are merged by timestamps.

**Why the row cannot be put right.** Letting the key's new partition win was considered. But a producer that has not yet heard of the new partition writes the very same messages, with true timestamps, and there the old partition must win.

**What was done.** Whenever only producers' timestamps order a key's changes in two partitions, the rejects say so, once for each partition and run of the copier. [The row's origin](origins-of-rows.md) shows that however old the first change is.

**Test.** `test_the_rejects_say_whenever_producers_timestamps_order_a_moved_key`. Such a table [must now declare its order](stopping-wrong-tables.md). Until then there was an expected failure in `test_known_issues_topics.py` asks for the right row.

**Cost.** A move in a backlog under clocks that agree causes the same row in the rejects, although the table is right.
