# The simulator: what it found, and what it cannot see

**Decision.** The real roles run on tokio's paused clock behind two traits, and an oracle that reads the log judges every
answer. 10,000 seeds of faults took 378 s on 8 threads, and checked 4,983,773 reads across 251,019 migrations. Migration and
recovery were exact from the first run. The bugs that it found were in logs that lose data, in nodes that half fail, and in
trusting decoded bytes.

[How to run it](../docs/changing/simulator.md). Wall times are from a shared 32-core Xeon at a load average of
100 to 170, in the dev profile. All other times are virtual. A seed takes another course after any
change to the nodes, so those below describe the code just before their fix.

## Choices

**Real futures on tokio's paused clock.** Each role was already one future behind `Host` and `Log`. A
crash drops it and a pause stops polling it. We did not try a simulation framework: those replace
sockets and the runtime, and two traits were enough.

**Replay.** At first seed 0 gave two different traces. Every `select!` was biased, but tokio's `watch`
parks each waiter on one of eight lists, drawn at random. Seeding that needs `tokio_unstable` for the
whole workspace. We replaced the one `watch` by 39 lines over `Notify` (cb117bb), and the traces matched.

**The oracle reads the log.** `skewproof.producers` would give a version's prefix, but only for versions
that a router still holds, and it is itself under test. So the oracle folds the control log for each
cut's offsets, finds the sequence numbers there, and takes the records from the producers' scripts.
It shares the fold with the nodes; it checks apart from it that versions never branch or shrink.

**Small data, many seeds.** Most seeds have a few hundred records. One in 50 has 12,000, to fill
several pages, and one in 20 runs eight times as long, to outlast the longest timeouts.

## What it found

We expected wrong answers from migration and recovery, and found none: they were exact from the first
run. The bugs were in a log that lost data, in nodes that half fail, and in trusting decoded bytes.

| scenario, seeds | what happened | fix |
|---|---|---|
| shortened-log 31, 46, 67 (10 of the first 198) | An input partition lost its tail and grew past a checkpoint's offset again before the router returned. The router went on from the checkpoint's checksum, so every later cut matched. **Acknowledged records were skipped, with no halt.** | A checkpoint holds its last entry's checksum, and a reader compares that entry first (3c8aecb) |
| shortened-log 290 | A gateway with an empty disk read version 56 after 57, 2 ms after the witness noticed and before its halt landed. | A starting gateway waited 300 ms (d99b5c6), which only narrowed the race. It now [waits for the witnesses](strangers-and-witnesses.md) |
| shortened-log 497 | The log was emptied under running nodes. They read on for ever, buffering, in search of a snapshot, and never said why. | The search stops at the log's end, and the node says that it has halted (e4500eb) |
| loss 5, 12, 19 (24 of 300 failed; all 13 that we read were this) | A router could send but not receive. Its heartbeats and frames looked healthy, so it kept its partitions while its calls went unanswered. | Coordinators answer routers' heartbeats, and a router reports silence (6f42aa2) |
| loss 291 | Recovery from a leader that could not receive took 9.5 s. It took the silence for everybody else's, and so kept the lead for 6 s. | A leader that hears nobody decides nothing (6f42aa2) |
| faults 1379 | 8.2 s to recover, with builds stalled. A source doubled its timeout on quick refusals too, so one lost piece could cost 8 s. | Double only on silence (f6f1ce8) |
| faults 186 | 8.0 s to recover. A read's timeout doubles so that long answers can finish; after a partition a subscription sat out the whole of it. It could reach 32 s. | A caller asks every 500 ms whether its call is still in hand (473f3e6) |
| faults 1840461866 | 11 s to recover, though the cluster was fresh all along. A gateway read the control log again from a snapshot that already held its own `CREATE`. A repeated order has no effect and had no answer, so the statement waited out its 15 s. | The state keeps the last 16 answers, and a repeat gets the first one's. With that alone the seed took 0.7 s |
| fuzz 19, 20, 33 (11 panics in 300 seeds) | A cut whose floor was past its version, a view or plan that indexed out of range, a counter that overflowed. | Decisions, snapshots and layouts are checked whole, and a view must be what its own SQL compiles to (aff8c89) |

Three more came from reading the code beside these, and no seed is known to need them. A worker that
was admitted but never heard so could not be evicted, and would have stopped all cuts. A router stayed
exiled for up to 40 s after it had the log back. A drain that the log repeated took effect twice.

Other failures were the simulator's own, and we changed it without loosening a limit:

- Clients' schedules ran on past the faults and counted as recovery (faults 568, 3084; elastic 26, 32, 37).
- A reader bound its query on a gateway that had not yet seen the view (faults 38).
- Records acknowledged into a shortened partition were looked for in its old history.
- A retry put the one lost entry back, byte for byte, so that no halt was due (shortened-log 223). The
  simulated log now refuses that append. That was a guess until a review ran 5,500 seeds just before
  a529f57: 3027 and 3457 failed, and in both the log had regained its only lost entry.

## What a review added

Two of those changes excused too much. A missing view was excused always, and is now only after its
DROP. After a loss no acknowledgement was judged, and now each must be in the log. Neither hid a bug.

Reading the code, and two experiments on a release build with two workers, found these:

| what happened | fix |
|---|---|
| A gateway that could append but not read **acknowledged records into a stream that had been dropped and created again**. With the check off, the first 10 seeds of `redefinition` to finish all fail. | It acknowledges only with a marker under 250 ms old, sent alongside the records. After any DROP, CREATE STREAM waits 275 ms. A marker for every request would need no clock, but would load every node; we did not build it |
| A view of new streams replayed all older input | It starts at the cut before its oldest stream |
| 200 columns of a bag of 4 million copies, from 4,000 records, killed a gateway limited to 12 GB | A result has at most 100 million values |
| Reading 4 million groups took 34 s, and ingest answered 429 meanwhile. Each timeout of 2, 4 or 8 s has the worker start again | A read waits once, for up to 60 s, since inquiries already show a lost message. Not timed again. The worker still stops for one whole answer |

A second reader of `redefinition` and `expiry` found these too lenient. Made stricter, they found no bug.

- In `redefinition` the deaf gateway's last marker was a second old, so the 275 ms that `CREATE STREAM` waits was
  seldom needed. Without it only 3 of 300 seeds failed, none of them CI's; now seeds 1, 2, 4 and 6 do. Nor was the first record's fate checked, without which there is no older input to avoid.
- In `expiry`, one lost view excused *every* view from converging and being fresh, if any checkpoint had been harmed, even with
  all the input kept. Now only that view is excused, and only if input has been trimmed too.

`expiry` still excuses any refusal of a new view once input has been trimmed, without working out whether it was due. And it
takes each version's time from the engine, checking only that it never falls and ends level with the clock.

## Results

At dba36b3, except `elastic`, a few commits later, and `fuzz`, at 917df7e. Recovery runs from the last
fault's end until the start of a round of new records that every subscriber sees within 2 s.

| scenario | seeds passed | recovery: median | p99 | longest |
|---|---|---|---|---|
| faults | 10,000 of 10,000 | 0.09 s | 2.0 s | 3.3 s |
| loss (from the failure) | 1,000 of 1,000 | 1.9 s | 3.8 s | 5.5 s |
| shortened-log (until the halt) | 1,500 of 1,500 | 0.05 s | 6.5 s | 7.4 s |
| calm | 500 of 500 | | | |
| elastic | 100 of 100 | | | |
| fuzz | 5,000 of 5,000 | | | |

The 10,000 took 378 s on 8 threads. They checked 4,983,773 reads across 251,019 migrations, 16,493
recoveries and 11,658 builds given up; 16,088 faults struck during a build. Before calls had
inquiries, and with shorter faults, another 10,000 passed with a p99 of 2.8 s and a longest of 8.0 s.
Fuzzing sent 2,875,823 altered messages and 23,837 altered control entries.

## Planted bugs

Each is a patch in [`planted/`](../crates/testing/simulator/planted). Seeds run from 0 on 8 threads, so the
seed shown is the first to finish failing.

| bug | caught by seed | as |
|---|---|---|
| acknowledged-before-saved | 5 | Saved |
| changed-page-not-saved | 1 | Exact |
| copy-migrated-twice | 7 | Exact |
| frame-ahead-of-layout | 10 | Exact |
| history-applied-twice | 7 | Exact |
| no-deduplication | 3 | Exact |
| no-fencing | 56 | Exact |
| no-witness | 6 | Forward |
| read-without-marker | 37 | Forward |
| shared-pages-not-restored | 14 | Exact |

There were 18 just before 6c22570, and all were caught again, the slowest by seed 45. Two more, in a router's kept rows, fall to seeds 1 and 10.
A third, resending rows that the checkpoint holds, survived 1,500 seeds, and we dropped it: a router forgets those rows at once anyway, so the check that it removed matters only for an instant.
That instant is real, when a router hears of a checkpoint and of a build at once, and would count rows twice. So a unit test in `router/recent.rs` holds the check in place.

Missing fencing is the hardest to find: on an earlier commit it took until seed 879. A stale decision
that carries a cut is refused by the consistency check even so, which leaves only those without one.

## What it cannot see

- **Time and memory.** Work takes no virtual time, so no node is ever overloaded, and a healthy build
  ends in milliseconds. Limits on queues and memory are not reached. The 429 for lag is exercised but
  not judged.
- **Threads.** A gateway's tasks, and every node's heartbeats, run in parallel in a real process.
- **All that is outside `cluster`'s roles:** TCP, Kafka, the embedded log, HTTP and PostgreSQL's protocol.
  The simulated log keeps the `Log` trait's promises. In particular a reader fails when entries that it
  has read are lost; a real log that missed that would go unnoticed.
- **Types.** Its columns are integers. Other types are tested in `join` and `serve`.
- **A shortened control log with no witness running.** Nothing can tell it from a log that was always
  that short. And an input partition that grew back with the same entry just before a checkpoint's
  offset, but others before that, would pass.
- **Forged messages.** Fuzzing shows that nothing panics. A well-formed lie can give a wrong answer,
  and rows that cannot be decoded stop a worker on purpose.
