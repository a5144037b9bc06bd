# Keeping one view from delaying the others

**Decision.** Cuts stay global, and each cell applies versions from a queue of its own. All of a view's work runs on a stack of its own,
so it can be paused or cancelled in the middle of one record. A worker stops counting a slow view when it reports its progress, and a router
leaves a costly view out of its frames and sends the rows later. A view whose backlog outgrows its bound is dropped and built again, and then suspended.

The deciding numbers are the worst staleness of `peaks`, at 150,000 events/s on four workers (400,000 for the backfill), with `peaks` at normal
priority. All figures here come from one run each of a development build, on a 32-core host whose load average was 70 to 200.

| beside `peaks` | before | after |
|---|---|---|
| a cross join with an inequality | 26 to 36 s | 0.5 s |
| a three-way inequality self-join of 20,000 records with one key, then `DROP` | everything stopped, and `DROP` freed nothing | 0.5 s after the `DROP`. The window before it had a 4 s stall, which a second, healthy cluster on the same disk had at the same moment. |
| a backfill of `SELECT *` beyond the workers' memory limit | 86 kills in 90 s, and more after a restart | no kill, and 0.6 s |
| thirty small views with a range | 5.6 s, and 37% of writes refused | 0.5 s, or 0.9 s with a worker killed, and none refused. Sharing had arrived by then, and deserves the credit: see below. |

## Queues for cells, not for views

The frames did not have to change. A worker splits each complete version among its cells, so the main job still gets one frame from each router.
The queue belongs to the cell, because a migration's new cell should not delay the old one that is still answering. What depends on the layout is
settled when a version is queued. Otherwise a cell that is far behind could miss a repartition whose grid has since left the layout.

The old frontier meant two things: that frames need not be kept, and that routers may send more. They are now two numbers, *received* and *applied*.
Splitting them caused the one serious bug of this work. A new partition reader merged entries up to the received version, but still had to close the
cuts back to the applied one, found their checksums missing, and halted the cluster. The simulator found it in one seed of the new scenario.

## Who sets the pace

Credit keeps a backlog in the log, where a new plan can still spread it, so the main job must not lose it. But credit cannot hold back one stream,
because streams share partitions. The options were:

- **Only critical views set the pace.** A cluster without one would then have no flow control.
- **The coordinator logs which views do.** Cuts stop 640 ms after a stall, and a heartbeat, a review and a logged decision would use most of that.
- **Each worker decides, and logs nothing.** It leaves out a view that has waited 250 ms, provided that some other view has not. This was chosen.

The price is that a normal view beside an idle one loses credit's protection under overload, and relies on 429 after 3 s. A critical view keeps it for a second.

## Stacks, not state machines

A join is a recursive search, and one record can keep it busy for hours. Making it resumable by hand would have touched every loop of the hottest
code. A thread for each slow view would need to know beforehand which view is slow, and would not replay in the simulator. With a coroutine, a loop
only counts its rows. Pauses depend on that count and not on a clock, so the simulator prices each step and tests the real scheduling.

A cell cannot be read or measured during a task. So it rests briefly between long tasks when reads are due, and a long task is charged the memory
that the process gains in its slices.

## Routers

Dropping a costly view's rows and rebuilding it would have been simplest, but then one slow version would cost a large view minutes. Deferring keeps
it exact and merely late. Rebuilding remains the fallback when a router is lost with deferred rows, so those need no place in the frontier.

Two first attempts failed:

- **Deferred work earned a third of the router, as builds do.** The views in the frames then never passed the 70% at which more are deferred, so a
  saturated router stayed saturated: 9.7 s stale beside the thirty ranged views. Deferred work now gets only idle time and the shortest slices.
  That case was run again only after such views had become shared, so it does not show this change by itself.
- **New views began in the frames, and every backfill took a step at each turn of the loop.** We created 34 bad views at once, thirty of them ranged
  and too different to share, at 2M events/s on twelve workers and four routers with `peaks` critical. It fell 2.5 s behind for twenty seconds.
  Now a new view is deferred until its cost is known, and backfills take turns. In the same test, `peaks` then had a p99 of 159 ms and a worst
  of 303 ms over 70 s, with 400 dashboards. It was exact, no request was refused, no node died, and all 34 were suspended with reasons.

Those thirty views were all suspended, although the routers had room for a few of them. Equal shares fail together.

## What was not done

- A panic in one view's work still ends the node. Containing it would also hide broken invariants from the simulator.
- The simulator catches a cell that does not wait for deferred rows in 10 seeds of 40. It did not catch a planted bug that lets a slow view set the pace,
  so that patch was removed. Its slow views probably never fall the 32 versions behind at which cuts stop. `tests/isolation/test_isolation.py` has views that do.
- A single call of a function cannot be paused.
- The main job's cost alone was not measured to within 5%, because the host was too busy and offers no instruction counts.

## A definition's constants

An outside check created five views whose filters held constants such as `regexp_replace(repeat('ab', 1000000), ...)`, and another with 300 large regular expressions.
Every view was then 7 to 10 s stale and all input was refused, on a loaded host where the same run without them gave 0.2 s. Every node compiles a definition as it follows the
control log, and a definition's constants had the same budget as a read's, which is a few seconds.

| option | verdict |
|---|---|
| Compile only at the gateway, and log the compiled view | Not built. Nodes index by a view's numbers without checking them, so they compile it again to know that it is genuine. |
| Compile on another thread | Not built. Later entries depend on the catalog, so the node would wait all the same. |
| **A budget 64 times smaller, which also charges for compiling patterns** | Chosen. No view that a person would write comes near it. |

A user who sends cheap definitions without pause still takes some of every node's time, and nothing limits that rate.
