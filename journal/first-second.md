# A view's first plan

**Decision.** A new view starts on a guessed plan. When the planner first has a full sample of its records, it fits a plan to
them, and the view is backfilled again from the routers. No input waits. With 200 workers at 2M events/s, the first second's p99 is
174 to 327 ms, where holding all input gave 159 to 855 ms. From the second second on they do not differ.

## Why the earlier design went

Six mechanisms had grown around one problem: routers previewed records before they were cut, reported them early, the coordinator
held every view's input while it planned, a new view waited for a sample, planning skipped its wait for calm, and a young view's moves
were priced apart. The hold is what mattered: creating any view could stall all the others for 0.7 s, or 2 s on 1,000 workers.

The measurements further down show what made a late first plan slow. It was not the swamped worker, but the move: 160 cells each sent a few
rows to 200 others, over 31,000 new connections. Routers already keep the rows that they have routed since the last checkpoint, for
recovery, and already have a connection to every worker. So the option that we had dismissed, rebuilding a young view through the
routers, needed no new code for moving rows. The move now takes 110 to 180 ms, and carries 4 to 18 MB.

`skewproof bench --workers 200 --view task_peaks --seconds 30 --shift-every 9`, on a quiet 32-core host, old and new in turn, a new seed each run:

| | first second's p99, ms | the next four, worst | events per CPU-second |
|---|---|---|---|
| six mechanisms (8b66c61) | 855 · 159 · 192 · 184 | 188 · 96 · 99 · 99 | 168k · 179k · 175k · 167k |
| one (2832ef7) | 265 · 285 · 174 · 327 | 107 · 98 · 102 · 106 | 167k · 163k · 163k · 155k |

So the median first second is about 90 ms worse. Routers report every 250 ms, and the hot worker takes 30% of the feed until then.
We have not repeated this on slow links, where that worker's queue will matter more.

**Wrong guesses.**

- The same commit stopped one-off reads from sharing packets with subscriptions, since the one earlier measurement of that was not clean.
  We expected no difference on one host. It cost the 5% in the last column: a hundred polls a second, half of them to 200 workers,
  are 20,000 more packets. The sharing came back as plain batching in the transport, where a message that is not urgent lingers on a busy connection.
- We first called a view small enough for a free move if no worker stored a million of its rows. A planner test with costly rows failed.
  The bound is now the one that the planner already had: no cell takes over a second to rebuild.
- We kept 40,000 fingerprints as the least sample for any grid. One router's first report holds between 20,000 and 43,000, so a small cluster
  sometimes waited for three reports, and the simulator's `first-plan` scenario missed its one second in 4 seeds of 300. The least is now 20,000, which
  changes nothing from 100 workers up.

## The earlier design: look at the first records before cutting them

**The problem.** Across 200 VMs, no move of the hot job showed in the tail of staleness, yet p99 missed its target by up to
three times. The per-second figures put all of it in the feed's first two to six seconds. In a run of 120 s, anything
longer than 1.2 s is the p99. Users meet the same thing whenever they create a view, or switch on a feed.

We had tuned the router's window for this ([saturation](saturation.md#a-feeds-first-second)), and won little. The trouble was
earlier. A view's first plan was a guess, the first records swamped one worker under it, and the plan that replaced it had
to move a few rows from every cell to nearly every other.

### Options

| option | verdict |
|---|---|
| A wider window at the start | Built earlier. Good on one host; on a 20 Mbit/s link it queues seconds for the hot worker. |
| Rebuild a young view from the log, through the routers | Not built. It opens no connections between workers, but the hot worker is still swamped meanwhile, and each router needs a new Kafka consumer. |
| A first plan hedged against any skew | Not built. Every group would span cells for good, in views that never needed it. |
| **Look at the first records before cutting them** | Built. There is then nothing to move. |

Routers *preview* a view's first 48,000 records: they sample them on reading, and report before they report positions. The
leader leaves them uncut while reports keep coming, plans once the sample is full, and builds the new cells, which have no history.
A view that is created while input flows gets its very first plan from the same sample, so its backfill is spread too.

The price is a wait: 50 ms for a lone first record, and at most 0.7 s for each view; on 1,000 workers, 140 ms and 2 s. It is paid by every view in the cluster,
since versions are shared, and a restarted coordinator may ask it again. A feed that ramps up slowly gets nothing from this, and moves as before.

### What it took

`task_peaks` at 2M events/s, on 13 VMs with 39 cores: three Kafka brokers, and 98 workers on 14 cores, which magnifies
every cost that a worker has. Each figure is the p99 of the records due in the first second, in one run.

| step | first second, ms | the first migration |
|---|---|---|
| before (e921ffd) | 3,535, and over 1,200 for three more | 2.3 s |
| hold input once 1,000 rows have been seen | 2,415 | 0.7 s |
| make Kafka's producers when the gateway starts | 1,727 · 1,703 · 1,535 · 1,239 | 0.5 to 0.8 s |
| hold from the first row; look up names on two threads | 783 · 807 | 0.06 s, and 0 bytes |
| no huge pages in the gateway | 675 · 671 | |
| none in the load generator, and not the gateway | 655 · 619 | |
| **none in either** | **579 · 591** | |

On one 32-core host with 200 workers the first second went from between 381 and 1,735 ms to 176.

**Wrong guesses.**

- We thought that a thousand rows could slip through for free, and held input only after them, to spare a hand-typed `INSERT`.
  Moving those 40 to 60 kB took 450 ms or more. Nearly every row opened a connection, and each connection started a thread to look up a name.
- We had put the whole start down to the plan. Some 0.7 s of it was a Kafka producer that was made at the first append, and
  then had to be given its id.
- A profile of the gateway's first second was mostly the kernel clearing huge pages. These VMs take 4 ms to supply 2 MB of
  memory, whatever the size of page, and each of a gateway's threads touched a little of many. Workers use the whole of a page, and
  were worse off without them (1,207 and 583 ms, then 807 and 979 in the next second, against 647 and 603, then 337 and 289).
