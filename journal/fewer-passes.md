# Fewer passes over a record

**Decision.** Entries stay packed until their cut, routers decode only the columns in use and work a column at a time, and words
are packed with vector instructions. Gateways, routers and the log together went from 388 to 451 ns an event down to 279 to 334.
That is 26 to 28% less, where we had aimed for half.

At saturation the cluster took about 780 ns an event, against a target of 455. Gateways, routers and the log had about
450 of them, and we aimed to halve that. [The first attempt](ingest-cost.md) had mostly helped small requests.

The 32-core host was shared, at a load average of 30 to 150. A function took about twice as long in a running cluster
as in a loop, and whole runs differ by a fifth. "Before" is a43579d. Both were incremental release builds.

## The result

**The three roles take 26 to 28% less, not half.** These runs took turns, at loads of 24 to 58. CPU time was read from `/proc` for
seconds 8 to 18, and the gateways' includes 16 dashboards. "After" is 06a794f, whose workers and serving had gains of their own.

    skewproof up --dir d --workers 16 --gateways 2 --routers 4
    skewproof bench --cluster d/one.json --rate 10000000 --send-every-ms MS --give-up --dashboards 16

| ns an event | MS | gateways | routers | log | the three | workers |
|---|---|---|---|---|---|---|
| before | 100 | 217, 204 | 175, 153 | 59, 57 | 451, 414 | 274, 253 |
| after | 100 | 158, 146 | 106, 99 | **70, 59** | 334, 304 | 240, 217 |
| before | 300 | 176 | 156 | 56 | 388 | 267 |
| after | 300 | 131 | 105 | 43 | 279 | 241 |

With 300 ms, requests are as large as at 30M events/s. The cluster was not saturated in any of these. Many runs at loads of 90 to 240
are left out, since old or new or both fell behind the feed in them.

## The router

A router decoded every column of an entry on arrival, and kept the arrays until the cut. It then built a row for each
record, put it in a hash table, read the rows again for fingerprints, and turned them back into columns for each cell.

**Entries now stay packed until their cut**, and only the columns that some view reads are decoded. For `peaks` that
leaves out the time and half of a task event. A damaged column is found at the cut and not on arrival; either stops the router.

**A wrong guess: the cache.** A version's rows are some megabytes, so we expected much from working in portions that fit
a core's cache. With late decoding that took a running router from 191 to 160 ns, but each function's share stayed
about the same. The loops were bound by their instructions, not by memory. So the next two steps removed instructions.

These are nanoseconds a record for `peaks` on 16 cells, in entries of 50,000, best of 40 passes in a loop:

| | decode | project | fingerprints | route | encode | all |
|---|---|---|---|---|---|---|
| rows, with a small combiner (8efc456), a whole entry at once | 6.1 | 11.0 | 4.2 | 6.0 | 11.6 | 38.9 |
| the same in portions of 4,096 | 5.7 | 11.7 | 2.7 | 6.4 | 10.4 | 37.0 |
| the same, with the join and the loop compiled for x86-64-v3 | 6.5 | 13.1 | 2.6 | 7.1 | 10.6 | 39.9 |
| columns, encoded a cell at a time | 5.6 | 6.4 | 1.4 | 6.4 | 13.8 | 33.6 |
| **columns, encoded a column at a time** (b76c2c0) | 6.0 | 6.4 | 1.4 | 6.3 | 8.4 | **28.6** |

*Combining hardly pays on this feed, and cannot be dropped.* It removes under one row in a hundred, yet it is all that
flattens a hot key that no plan can split. A cell takes repeated keys anyway, so the exact table became one slot for each
hash, which remembers its last key. A hot key nearly always finds itself there. Portions cost 0.901 rows a record
instead of 0.894. A view with tens of thousands of equally busy groups will combine less than it did; we have not measured one.

*Columns first made encoding slower.* Each of 16 cells took a word or so from every cache line of every column. Going
through all the cells for one column, while it is in the first cache, mended that.

An entry's CRC-32 was computed four times in a router. Now it is twice: the running checksum is combined from the entry's.

## The gateway

Packing was a quarter of a gateway. Words are now dealt to eight lanes that shift alike, so one loop serves every width in
vectors, with AVX2 where the processor has it. That replaced 128 functions compiled for each width.

| ns a record, in entries of 12,500 | write | read | bytes |
|---|---|---|---|
| before | 41 | 12 | 24.04 |
| lanes | 29 | 11 | 24.04 |
| and the dictionary looks up 256 words before it enters any | **24** | 10 | 24.05 |

Entries of 1,172 records, as at 2M events/s, gained nothing that we could see: 53 to 64 ns against 61 to 66. They are mostly
names, manifests and short columns.

## The log

Over 80% of the log is the kernel, and most of that is for each entry and not each byte: an fsync, and by our count seven wake-ups
of other threads, which are dear in a virtual machine. So a busy partition now gathers for longer, a millisecond more for each
64 KiB of its last entry, up to 20 ms instead of 5. **The gain is not shown:** the log went from 52 to 43 ns in an early pair and from 56
to 43 in the last, but rose in the two between, all of it in the kernel. By that rule a
partition at 2M events/s gathers for about 7 ms, and at 10M a record waits about 7 ms longer on average. Entries are split into
sections of some 12,000 rows, so that larger ones still pack in cache.

## Page faults

A router keeps the rows that it has routed until the next checkpoint, and then frees them all. The allocator gave them to
the kernel a second later, and the next ten seconds faulted them in again: 2.4 faults for 1,000 events, and 29 ns in the kernel
against 18 with purging off. Routers, gateways and the log now keep freed memory for a minute. Workers do not, since their memory is the limit.

## Not done

- **Fewer bytes.** Of a usage record's 29, 21.5 are random. Nothing cheap is left, and the log's 24 a record are as before.
- **Producers that send packed columns** would halve the bytes on a gateway's link. But it would move the cost of packing to a
  process that the benchmark does not count, and make the log's format a public one.
- **Reading the log's tail from memory.** It already comes from the page cache by `sendfile`, which hardly shows in the profile.
- A gateway still copies a request three times before packing it: from the kernel, from hyper's buffer, and into one column.
  Each costs 7 or 8 ns a record, as the memory is cold. hyper cannot read a body into a buffer that we choose.
