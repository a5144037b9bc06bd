# The join inside a cell

**Decision.** A view is compiled to a tree that sums variables out, and the factors at its top are multiplied only when they are
read. A job event therefore writes one row instead of up to 150,000. This design was chosen by argument. On one core of a loaded
host it took in 4.02M events a second for `peaks` at 144 bytes a task, and 2.87M for `task_peaks` at 184.

All figures are from `cargo run --release -p skewproof-join --example one_core -- VIEW`, on one
thread of a virtual machine with 32 Xeon cores. **The host was shared, with a load average of 45 to
115.** Times are the thread's CPU time, which still moved by up to a third from run to run. Options
were run at the same time as each other. No run on a quiet host has been made yet.

## The problem

`peaks` joins four streams, and its matches grow as the product of four counts. A plan of pairwise
joins stores them. Even a maintained `COUNT(*)` for each group is too slow: one job event changes
every group of its job, up to 150,000. The code may know nothing of this query.

## What was built

- **A tree that sums variables out** (`plan/tree.rs`), so state follows distinct keys.
- **Factors multiplied on read.** `peaks` compiles to one node (task events and usage, with the task
  summed out) and two sides (machines and jobs). A job event writes one row.
- **A cycle is one node** with no stored intermediate. Each tuple extends through whichever table
  has the fewest matches (`plan/order.rs`). That is worst-case optimal for binary relations. For
  wider ones it is only a greedy rule.
- **One word for every value.** The first sketch had widths by type, with NULL flags. Setting aside
  2^32 words for NULL and for boxed values removed all of that from the hot loops.
- **Undo records, chained by a stamp in the row**, in place of a copy or a hash table for each
  version. The same list says what changed. A pin keeps at most one copy of each row.
- **A failure is a measure**, the least error text. The first idea was to spoil the view when a
  condition across streams fails. That is not repeatable: a node sees partial combinations, and
  which ones meet in a cell depends on the plan. As a measure, it reaches only groups that exist.

These were chosen by argument, not by building the alternatives. What follows was measured.

## Where it stands

At 04e1b79, with a load average of about 45. Times are nanoseconds an event.

| view | events | project | encode | decode | insert | project + insert | bytes a row |
|---|---|---|---|---|---|---|---|
| `peaks` | 30M | 50 | 32 | 23 | 198 | 4.02M/s | 144 |
| `task_peaks` | 30M | 48 | 28 | 20 | 300 | 2.87M/s | 184 |
| `peaks --cells 200 --routers 8` | 30M | 53 | 46 | 67 | 250 | 3.26M/s | 195 |
| `q3` | 7.7M | 46 | 6 | 5 | 84 | 7.74M/s | 145 |
| `q5` | 7.7M | 83 | 49 | 28 | 486 | 1.76M/s | 109 |
| `triangles --feed triangles --seconds 1` | 2M | 300 | 140 | 124 | 8,300 | 0.12M/s | 204 |

That was the best run of `peaks`. With a load near 100, nearly the same code gave 2.9 to 3.7M/s.
Bytes are all of a cell's state over the rows of its largest alias, which for the first three are
tasks. Q3 and Q5 used made-up tables of TPC-H's sizes; they are now run only by `benchmarks/peers`.

With warm caches, a call on 1 row and on 15 took 150 and 570 ns to encode, 300 and 810 ns to decode,
and 260 and 1,040 ns to insert. A seal with its `retain` took 110 ns.

## Inserts wait for memory

Two runs of each on `peaks --seconds 10`, at 5fa584c with one line changed:

| option | insert, ns | bytes a task |
|---|---|---|
| as shipped: prefetch in strides of 128, shared rows | 271, 281 | 135 |
| no prefetch | 419, 435 | 135 |
| strides of 32 | 256, 290 | 134 |
| task events and usage in tables of their own | 299, 356 | 164 |

Prefetching and sharing both pay. The stride makes no difference that this host can show.

Indexes are up to three quarters full, and I guessed that mispredicted probes cost much. Keeping
small ones half empty (1128f86) gave 253 and 335 ns against 310 and 356 on 200 cells. But routing,
which had not changed, fell by nearly as much in the same runs, and memory rose from 186 to 213
bytes a task. Removed.

Loading 150,000 one-key rows in a new cell took 19 ms, mostly in growing the index. Sizing it once
made that 6 ms. The first load in a process took 40 ms; fresh pages are dear on this machine. The
kernel's clearing of them was 8% of the profile of `peaks` and 33% of Q5's.

## `task_peaks` needed 229 bytes a task

The limit is 200. Three changes in c9c4f8a brought it to 184, and `peaks` from 177 to 144: chains
know their length only where a choice needs it; undo records are in pages, not in a vector that was
compacted when half dead; and indexes grow by a half and a third in turn instead of doubling.

## Ranking cost more than the join

The first standing top-N (9f97950) rounded each side's count up to a band, and revisited a side's
entries only when it left the band. I expected that to be enough. On `peaks` by `matches` it cost
316 ns an event, against 257 for the insert. Young counts leave their band at almost every event,
and each changed group was probed in both sides only to be rejected.

Bounding a score from the spine's row alone, with the greatest count in each side, and prefetching
rows, made it 59 ns for the top 10 (c9c4f8a) and about 110 for the top 50. That was still for each
query. One pass shared by all of a cell's queries (`read/observe.rs`) then replaced it, and keeps
both bounds.

## Triangles are slow at hubs

Two million edges with 16 hubs cost 16,300 ns each. In a profile of a smaller graph, 45% of the time
was in following a hub's chain, one cache miss after another. Listing long chains side by side
(5fa584c) made it 7,400.

The rest was the algorithm: an edge between two hubs intersected their neighbours again each time
it was repeated. [join-speed.md](join-speed.md) has the cure, and later work on inserts.

## How it is checked

`tests/model` draws 3,000 views (`SEEDS=20000` also passed, at 9f97950) with NULLs, NaN, wide
decimals and failing expressions. It compares every retained and pinned version, slices, changes,
standing searches and restored checkpoints with nested loops. It found no fault in the join. The
test of damaged bytes did find one: a word that no value has, such as a boolean of 2, was accepted
and showed as a repeated key. The decoder now checks each column's range.

Four bugs were then planted: a pin that keeps nothing, a band that is never left, a page that is
never marked changed, and a hub's list that stops growing. The last survived, because no test had
two long chains meeting. A denser cycle was added, and now all four are caught.
