# Making the join faster, and racing it

[benchmarks/README.md](../benchmarks/README.md) has the results. This is how they came about. The
host was a virtual machine with 32 Xeon cores, **shared, with a load average of 75 to 285**.

## First, a way to measure

Thread CPU time was not enough. Three copies of one binary, run twice at the same moment, took from
173 to 290 ns for an insert. Pinning all the variants to **one** core, so that they take turns on
it, brought them within a few percent: a step that none of them changed then costs about the same
in each. The pairs of figures below are two such cores, running `examples/one_core`, in nanoseconds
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

## Q5 is still slower than differential-dataflow

Its cycle is one node, which stores all six million line items at about 109 bytes each and links
them by order and by supplier, although few of them ever join. Clearing fresh pages is a quarter
of the profile and linking is 17%. The peer sorts the items by order alone, in which they arrive,
because a person chose its join order. Listing only the chains that are walked, and a sum
narrower than 32 bytes, are the next things to try. Neither has been built.

## Flink

Pushing aggregates down by hand made Flink *slower* here: 24 to 33 thousand events per CPU-second
against 40 to 48. In five seconds of the feed a task has only about five events, so aggregating
first probably saves few matches, and it turns inserts into retractions. Without mini-batches it
did 32 and 37. On 2M events the same jobs did only 14 to 29, so short runs are unfair to a JVM.
