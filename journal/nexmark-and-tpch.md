# Nexmark and TPC-H

## The problem

Outside the main job, Skewproof took in 0.7 times as many Nexmark events for each CPU-second as Flink 2.3, against a target of 1.25. Profiles of all 45 queries showed no single cause.
The worst list their rows, and spent 8 to 17 µs on an event, of which the gateway and the log take 1.3.

## Method

Each query ran on a new cluster of three workers with a subscriber to all its rows, on 5 million events. The cost is the CPU time of all nodes. Flink had a parallelism of three, no log, no checkpoints and no sink, and its second run counts.
Each system had four cores of a quiet 32-core EPYC host, and eight queries ran side by side. The old build (e07e7846) and the new one alternated three times, and Flink ran once.

These runs used another generator and harness than [`benchmarks/suites.py`](../benchmarks/suites.py), with the same model, and other forms of q11. One run of the new build was compared with DuckDB, and 44 of the 45 answers were equal.
That generator gives q6 ties, which SQL leaves open. It was equal, on 2 million events, once DuckDB was told to break them as a view does.

## Results

Thousands of events for each CPU-second, as the median of three runs:

| query | old | new | Flink | what it gained from |
|---|---|---|---|---|
| q0, q1 | 121, 108 | 178, 151 | 423, 384 | listing |
| q2, q3, q4 | 619, 608, 450 | 615, 553, 462 | 714, 582, 145 | nothing: nearly all is ingest |
| q5, q7, q12 | 204, 282, 379 | 307, 316, 480 | 259, 132, 413 | time by columns |
| q6, q8, q11 | 258, 549, 247 | 274, 510, 230 | 146, 616, 288 | nothing |
| q9, q18 | 112, 126 | 210, 264 | 108, 230 | first rows, packing |
| q10, q14, q17 | 71, 143, 200 | 131, 310, 440 | 313, 551, 351 | `to_char`, text and decimals by columns |
| q13, q20 | 183, 106 | 225, 157 | 284, 163 | listing |
| q15, q16 | 128, 58 | 223, 132 | 203, 41 | `to_char`, distinct counts |
| q19 | 74 | 117 | 195 | trailing records, packing |
| q21, q22 | 99, 84 | 204, 135 | 253, 281 | text by columns, shared calls |
| geometric mean of each run | 154, 180, 178 | 254, 260, 260 | 259 | |
| the same on 500,000 events, once | 166 | 250 | | |

So the mean equals Flink's, and **misses the target of 1.25 by a fifth**. The least ratio is q1's 0.39, which meets the target of a third.

TPC-H's mean did not move: 433, 503 and 500 before, and 528, 474 and 467 after. Q21 rose from 189 to 299. **Q17, at 117 to 157, misses the target of 200**, and Q13, at 184 to 232, missed it in one run.
On 500,000 rows Q17 had 280 and Q13 had 180.

## The changes

They were timed together. Where one query gains from only one change, that is given.

- **Text, time and decimals by columns.** These functions made a `Value`, and so an allocation, for each row. A text function now borrows its argument and its result, with the code that a single row uses.
  `to_char` keeps its last text while the time stays within the format's finest field. That alone made q17 2.2 times as fast, and the time functions made q5 1.5 times.
- **Shared calls.** A filter and an output often repeat a call, and a key that can fail was always computed twice. One batch now computes each call once.
- **Listing.** A subscription to everything needs no hash of any key, where a cell took three of each text. A row that is its key is sent and held once, and encoded from where the cell keeps it.
  A large update stays in those bytes until each line is written. A bag's copies add up, so the gateway no longer merges its parts. Together these made q0 1.5 times as fast.
- **First rows.** `WHERE place = 1` kept every row twice, in an inner view and in a copy of it. The inner view now is the view. In a join, a combination that loses on its first field is not packed.
- **Trailing records.** If a ranked view's records never leave, a router drops those that trail within their own batch. Half of Nexmark's bids are for one auction.
- **Distinct counts** use hash maps, and a subscription keeps a group from 16 entries, and not 256, instead of gathering it again.
- **`EXISTS` with one inequality** is an `ANY`, which needs only each key's extremes. It used to join the subquery with every distinct outer row. That alone made TPC-H Q21 1.6 times as fast.

## Wrong guesses

The first round cut instructions, and q0 and q19 hardly moved on a loaded host. Between 40% and 55% of their time was in the kernel, mostly clearing fresh pages.
The second round therefore cut bytes: updates that stay packed, and rows that are stored once. The peak memory of q0 fell from 4.7 to 2.9 GiB.

## Not built

- **A cheaper way in.** A bid has about 200 bytes, and the gateway and the log spend 1.3 µs on it. That is a third of the mean.
- **A bag that only appends** could skip its cell's dictionary and index, and the gateway's table. It would be a second kind of cell, with its own migration and checkpoints.
- **A ranked view** still keeps a leader in its cell, in a router and in the view that reads it.
- **Narrowing a subquery by the outer filter** (TPC-H Q17). Each part's mean is derived at every change, though one part in a thousand is wanted. Joining the subquery with the outer keys would spare that, at the price of one more inner view
  wherever the filter is not selective.
