# Making the join faster, and racing it

**Decision.** We kept the changes that save searches and cache misses. The main ones are links between the rows of a star join,
a cache of intersections at a graph's hubs, and prefetches in loops of their own. By the medians on a loaded host, the join then
did 8.2 times the work of differential-dataflow for a CPU-second on `peaks`, and 8.6 times on `task_peaks`, against a target of
8. On TPC-H Q5 it was barely ahead. Rolling prefetches were tried and failed twice.

[Another page](races.md) has the results. This is how they came about. The
host was a virtual machine with 32 Xeon cores, **shared, at first with a load average of 75 to 285**.

## First, a way to measure

Thread CPU time was not enough. Three copies of one binary, run twice at the same moment, took from
173 to 290 ns for an insert. Pinning all the variants to **one** core, so that they take turns on
it, brought them within a few percent: a step that none of them changed then costs about the same
in each. Later the load was 10 to 95, and four copies of one binary on one core mostly agreed within 3%.
The pairs of figures below are two such cores, running `examples/one_core`, in nanoseconds
an event. Compare them only within one table or sentence.

## The race was unfair three times

- **Warm pages.** The hand-written program did 6.3, 8.8 and 10.7M events a second in three rounds
  of one process. The likely cause is that later rounds reuse pages that the allocator has not yet
  given back: the kernel's clearing of fresh ones is 8 to 25% of the join's profiles. Freed memory
  is now returned before each run.
- **A weak peer.** The target of 8 times differential-dataflow came from a run of it at 0.46M events
  a second. With MAX by `reduce` it does 0.17M on our feed, and the target is easy. But an append-only
  maximum is a semigroup and can ride in the differences, and then it does 0.6 to 0.9M. Both are
  reported. Against the better one, the target is missed.
- **A different question.** The first triangle run disagreed with ours. `differential-dogs3`
  validates an edge without multiplying by its count, so it treats edges as a set. Built from the
  library's `count` and `propose`, it agrees.

## Inserts: a flat profile

The first race had the join at 0.33 and 0.32 of the hand-written program. In `peaks`, finding rows
was 32% of the profile, and nothing else passed 9%.

| tried on `peaks` | insert before | after | kept |
|---|---|---|---|
| buckets of eight hashes searched by SIMD, key loops unrolled, products an operand at a time (04a2be5) | 290, 293 | 258, 251 | yes |
| prefetch into the second cache instead of the first | 258, 251 | 251, 252 | no |
| prefetch 8 keys ahead of each update, not a stride at once (bb0bdad) | 166, 168 | 186, 195 | no |
| the same, 16 ahead | 166, 168 | 191, 194 | no |
| strides of 64 | 175, 195 | 171, 195 | no |
| strides of 256 | 175, 195 | 174, 196 | no |

The three changes in the first row were not timed apart.

I expected the rolling prefetch to gain most, since it lets memory and the processor work at once.
It lost over 10%. The hand-written program is the other way round: bursts of 128 made it 3 to 17%
slower, so it keeps its rolling prefetch. I do not know why they differ. The machine exposes no
hardware counters.

Filtering by bitmap and copying a key's first row whole (0a6bdf9) took the projection from 77 and 40
to 71 and 37, while the insert went from 280 and 158 to 291 and 161. That is no gain for `peaks`. It
was kept for Q5, where the two together fell by 2 to 3%.

Everything together, for project plus insert:

| view | before | after |
|---|---|---|
| `task_peaks` | 394, 445 | 328, 382 |
| `peaks --cells 200 --routers 8` | 447, 433 | 388, 377 |
| `q5` | 566, 817 | 524, 745 |
| `triangles` (one pair) | 6,096 | 2,119 |

Telling the allocator never to give memory back (`MIMALLOC_PURGE_DELAY=-1`) took an insert from 186
and 195 to 169 and 171. It is not the default: a worker that drops a cell should shrink.

## Triangles: hubs meet again and again

An edge between two hubs intersects two lists of some 12,000 neighbours, and the feed repeats nearly
all 256 such edges in every version. The lists have only about 150 vertices in common.

The earlier plan was to keep the intersection's *sum* for heavy pairs, as IVM^ε does. A sum is not enough
when the view groups by the third vertex, as this one does for one of its three edges. It also
needs upkeep whenever a payload changes.

What was built (4c6a434, `delta/meeting.rs`) remembers only *which rows* meet, and how much of each
list has been tried. Cells never delete, so a repeat tries just the rows that are new, and then
joins the few that met in the ordinary way. Payloads play no part, so it serves any aggregate or
condition. It is a cache of about 8 bytes a stored row, emptied when full, and it applies wherever
a node's choices all bind the same variables. A longer cycle's inner steps gain nothing.

The insert fell from 5,932 to 1,987 ns, which includes the general changes above. I had hoped for
1,000. The profile is now flat: each edge is stored for three aliases with three indexes each, and
linking rows into chains is the largest part, at 20%.

A test compares triangles at hubs with a matrix product. It caught both bugs that were planted: a
value new to two lists counted twice, and a list resumed one row late.

## Searching less: stars

The profile was flat because each event made the same searches as the last one for its task. In
`task_peaks` a reading found its task, then the task's placements through a second index, then the
group through a third. None of those answers ever changes, since rows keep their numbers.

Most nodes of an acyclic query are *stars*: one table has all the variables. Its rows now hold the
numbers of the rows that they join and of the row that they add to (cdb4629, `delta/star.rs`). The
other tables hold the heads of the chains that lead back, so an index goes away. An event that is
not its task's first makes one search. The price is a word a row.

The old code (7b2c86c) and the new (6dca5b6) took turns on one core, at a load average of 80. These
are million events per CPU-second, with every change in the rest of this entry:

| view | old | new | MB, old and new |
|---|---|---|---|
| `peaks` | 3.86, 5.28, 5.34 | 4.73, 6.55, 6.84 | 277, 307 |
| `task_peaks` | 2.11, 2.71, 3.69 | 3.35, 3.19, 4.82 | 351, 368 |
| `q3` | 9.03, 9.29, 8.89 | 10.95, 11.85, 10.63 | 120, 128 |
| `q5` | 1.94, 1.82, 2.18 | 2.97, 2.68, 2.73 | 657, 554 |
| `triangles` | 0.34, 0.34, 0.36 | 0.43, 0.41, 0.40 | 405, 448 |

I had expected twice the speed, and got a quarter to a third more. What is left is memory. Each
row or bucket that an event touches stalls its prefetch for 10 to 15 ns, and there are three or four. A
loop in C that does nothing but touch random lines of 512 MB takes 12 to 16 ns for each. The kernel's
clearing of fresh pages cost from 0.15 to 1.1 ns a byte from one try to the next, which is probably
much of why rounds differ so.

| tried against that | before | after | kept |
|---|---|---|---|
| a rolling prefetch again, now with no branch and fused with the additions (eef30a6); `peaks`, M/s | 4.69, 3.51, 4.87 | 4.61, 3.48, 4.83 | no |
| the same on `task_peaks` | 5.45, 4.23, 4.55 | 5.54, 3.95, 4.45 | no |
| prefetch into the first cache, not the second; insert, ns | 182, 202 | 189, 203 | no |
| that, with strides of 128 and not 256 | 189, 203 | 189, 207 | no |
| fewer branches and checks in the loops of an insert (6e9b545) | 188, 201 | 182, 202 | yes |
| the allocator gives back only whole huge pages; `peaks`, M/s | 4.35, 4.91, 6.52 | 4.41, 4.94, 6.59 | no |

In the C loop a rolling prefetch hid nearly all of the wait, and in the join none of it. I still do
not know why. I suspected that the host forbids loads to pass stores, and a test showed that it does not.

The projection is not bound by memory, and did gain: copying runs of new keys at once took it from 50
and 44 ns to 39 and 36.

## Inside workers

A worker got a small frame from each partition for each alias, and inserted them one at a time. Ten
rows cannot overlap their misses, and pay every fixed cost. It now decodes an alias's frames into
one batch (d8f95a8). Decoding kept its state in a closure's captured variables; as a plain loop, with
the frames prefetched, it went from 54 to 30 ns an event on 200 cells (d2834b8).

A profile of 16 real workers at 10M events a second corrected a guess. Inserting was only about a
quarter of their time, and reads nearly all the rest. One part of reading was the join's: it walked
the chain under each changed job or machine alone, one miss after another. Side by side (8a65b39), the
cells' work for 400 dashboards fell from 28.2 to 23.7 ms a version on 16 cells, and from 34.2 to 30.7 on 200.

Another guess was that copying shared pages cost much. But versions use undo records, and only a
checkpoint or a move shares pages. Each page is then copied once. On 200 cells the slowest version of any
cell took 21 ms with a snapshot every five seconds and 5 ms without, and the 99th percentile was 0.30
and 0.25 ms. On 16 cells the slowest took 11 ms either way. So pages were left as they are. **One large
cell does stall**: with 2M tasks, the slowest version took 350 to 430 ms with snapshots, and 23 to 41 without.

An index used to grow all at once. Past 25,000 keys it is now in 32 shards of unequal sizes, which
grow one by one. The stall that this removes was not timed alone.

## Q5 is level with differential-dataflow, and no more

Its cycle is one node, which stores all six million line items and links them by order and by
supplier, although few of them ever join. The peer sorts the items by order alone, in which they
arrive, and stores the small results of a join order that a person chose. The flaws that were general:

- **Work for walks that never came.** Every long chain of a cycle was also kept as a list, and every
  row had a chain's length beside it. A length is now in its chain's head, and a list is made when
  a chain first meets another (2c91766). With the misses of full buckets overlapped, and expressions
  evaluated in slices, Q5 went from 2.11, 2.94, 2.91 to 2.42, 3.64, 3.45M/s.
- **Vectors that grew by a quarter**, and so touched five times their size in fresh pages. Links are now in chunks.
- **A search for each of an order's items.** One for each run of equal keys (bd2c709) gained 5% here,
  and lost 1% on `task_peaks`.
- **Checked 128-bit arithmetic** on decimals that fit 64. Without the checks (6dca5b6) Q5 gained 4% and Q3 11%.
  Sums of 24 bytes, not 32, saved 48 MB in the same commit, and no time.

The largest part left, about a quarter, is the index on all of an item's key, which finds nothing
but keeps state in proportion to keys. Leaving a row out of its other chains until it has a partner
would save about a fifth. It was not built: in a cycle, three rows could each wait for the next.

## Flink

Pushing aggregates down by hand made Flink *slower* here: 24 to 33 thousand events per CPU-second
against 40 to 48. In five seconds of the feed a task has only about five events, so aggregating
first probably saves few matches, and it turns inserts into retractions. Without mini-batches it
did 32 and 37. On 2M events the same jobs did only 14 to 29, so short runs are unfair to a JVM.

## A third round: what a miss costs

The join was 7.8 to 8.6 times differential-dataflow on `peaks` and 6.7 to 7.0 on `task_peaks`, against a
target of 8. And a real worker spent three times as long on an event as the cell did in the race. The host
was the shared Xeon again, **at a load average of 30 to 160**.

**Measuring.** Variants again took turns on one core. That still moved by 5 to 10%, because whichever first
touched a page paid for it. With 550 MB touched and freed beforehand, and `MIMALLOC_PURGE_DELAY=-1`, steps
that no variant changed mostly agreed within 2%. The figures below are such runs of `one_core`, in nanoseconds an
event, and so **leave out page faults**. Compare them only within a row.

**Why rolling prefetches kept failing.** In C, touching 8,192 lines that fit the second cache, each in
another 4 KB of a huge page, took 5 to 6 ns each. So the machine under this VM seems to map small pages, and
every random access is also a page walk. A prefetch probably cannot retire until its walk ends, and then a
long loop body leaves room for few at once. We could not confirm that without counters, but it predicts the
first rows here. I had guessed the opposite, and built the first row to hide the wait behind the additions.

| tried | `peaks` | `task_peaks` | kept |
|---|---|---|---|
| check keys, add, and prefetch the next table's row in one loop; undo copies without a branch (fcfff3a) | 124 to 113 | 198 to 187 | in part |
| that prefetch in a loop that does nothing else | 108 to 103 | 145 to 139 | yes |
| the same for a star's other prefetches (83a8092) | 105 to 100 | 134 to 123 | yes |
| and for buckets and guessed rows | 100 to 102 | 123 to 125 | no |
| no prefetch of a row's second line | 108 to 123 | 145 to 187 | no |
| rows of seven words padded to a whole line | 105 to 105 | 128 to 127 | no |
| strides of 128 | 114 to 117 | 126 to 129 | no |
| strides of 512 | 108 to 109 | 145 to 145 | no |
| one codegen unit | 114 to 115 | 126 to 125 | no |
| lone counts multiplied while filtering; new keys appended together (d084cee) | 111 to 108 | 104 to 102 | yes |
| undo pages used again | 108 to 108 | 102 to 101 | yes |
| new rows linked into lookups 256 at a time, not some 25 (c82e1fc) | 102 to 99 | 117 to 113 | yes |
| a spoke's first children paired in one pass (256879b) | | 113 to 111 | yes |
| a spoke's row holds its only child's count and target, which saves a miss (b7f2428) | | 156 to 154 | no |

Fault noise is in the first row, and decoding in the last three. I expected the last to gain 6%; keeping the
shortcut true cost nearly what it saved, and it took 8 bytes a task. Sorting a batch by address was tried
only in C. It saved 3 ns of 10 a miss, less than sorting would cost.

All together, a43579d against 4d27ec1, twice. The projection's gain is the routers' work on columns, not this.

| | project | decode and insert |
|---|---|---|
| `peaks` | 26, 30 to 15, 18 | 111, 123 to 85, 93 |
| `task_peaks` | 25, 26 to 13, 13 | 134, 134 to 105, 103 |
| `peaks`, 16 cells, 4M events/s | 25, 26 to 15, 15 | 115, 112 to 93, 88 |
| `task_peaks`, 200 cells | 27, 25 to 15, 14 | 220, 221 to 198, 200 |

In [the race](races.md) the medians went from 7.1 to 8.2 times on `peaks`, and from 6.2 to 8.6 on `task_peaks`. I aimed
at 10. Three rounds a few commits earlier gave 10.1, 10.1 and 7.7, and 8.1, 10.0 and 5.1.

**Fresh pages now decide a round of the race.** A run of `task_peaks` touches about 480 MB for its 372 MB of
state, and the kernel's clearing of that took 107 ms in one round and 665 in another: 5 to 33 ns an event.
I blamed the surplus on indexes that grow, but with 1,024 small shards the peak was 509 MB against 503. It is
probably the allocator's 4 MB page for each size of block. The stall of one large cell after a snapshot is the same thing:
its slowest version took 160 ms on fresh pages and 27 ms on used ones, though the second run was shorter. **That stall remains.**

### Where a worker's time went

Sixteen real workers at 8M events/s spent 379 ns on an event. By the profile, inserting was about 150, decoding 35 and
standing queries about 100; the rest was the kernel, checkpoints and messages. So there was no one hidden cost. Inserts
are slower than in the race because each version finds every cache cold.

- Decoding wrote a whole version's rows to cold memory, which it had first cleared, and the insert read them back.
  It now fills one block of 1,024 rows, which is inserted at once (b355793). Small frames share a block, and
  must be prefetched together: without that, 200 cells took 220 ns against the old decoder's 210.
- An undo record cost a call to `memcpy`, a mispredicted branch and a write to a new page. The first reuse of pages kept
  only those just dropped. Real workers went on clearing new ones, probably because holds move by steps, so spares now stay (b2c3800).
- A pin reads every undo record that is dropped, which was up to 6% of a worker under the benchmark's checks. Asking a table of
  row numbers first, in place of the record's stamp, gave 115 ns against 114. The copying is the cost. Not kept.

Afterwards a run at the same rate took 234 ns, with some of the readers' gains in it. Two later runs, new and old in turn, gave
301 and 377, on a host so busy that neither took all of its input. **Neither pair is a fair comparison.**

### Q5 again

It gained a tenth to a fifth from the above. Prefetching sums only where they are added, and its chains' rows in a loop of their own,
changed nothing (3.7, 4.0, 4.3, 5.8M/s against 3.5, 3.9, 4.6, 5.8). Its time is still in storing six million items under three indexes.

### Tests

A search now trusts a hash until the loop that adds, and mends the rare wrong guess afterwards. No test was sure to have two
keys with one hash. One now has some twenty pairs, and it failed with either check of the key removed.
