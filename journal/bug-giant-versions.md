# A version of gigabytes stopped the cluster for good

**How it showed.** 3 GB of log lines queued while the coordinator was paused, and the router was killed for memory at every replay: 332,800
acknowledged records were never counted. With no fault at all, 93 kB of compressed Arrow from one producer made a frame of 1.4 GB, which the worker refused
for ever. Every view stopped, and a restart did not help, because a logged cut cannot be withdrawn.

**The cause.** A router bounded what it read ahead by records and by *packed* bytes, and text can pack a thousandfold. Replays and deferred views
bounded their steps by records alone. And every view adds its own copy of the rows to a frame, so 54 views of one request of 20 MiB also passed the 1 GiB that a worker accepts.

**The fix.**

- An entry's headers already give the length of each column, so its decoded size is known without decoding it.
- A router stops reading ahead once the records that wait, in all its partitions, would decode to 64 MiB. A cut names only what has been read.
- A step of a replay, and a batch of a deferred view, end at 8 MiB. Large deliveries of deferred rows go two at a time, and are given longer to be confirmed.
- Once a version's frames hold 128 MiB, the views that add to them are deferred, and get their rows in messages of their own.

**The test.** [`test_wide_records.py`](../tests/ingest/test_wide_records.py). Before, 640 MiB took 2 versions, a replay of 1,000 MiB took the router to 1,226 MiB, and the 54 views never answered.
Both first cases now end with every record counted.

**The cost.** No format or protocol changed. A router parses an entry's column headers once or twice more. A backlog takes more versions, as
the bound is now for a router and not for a partition. The effect on throughput was not measured.

**What remains.** Deferred views are routed side by side, so a router briefly holds a copy of a version for each: 2.5 GB for those 54 views. The bound does not
see what a view's expressions add to a record. Nothing divides the rows of one view, should they pass 1 GiB for one worker in one version; that case has not been tried.
