# Sinks that miss no version

**Decision.** A gateway steps each sink through every version of its view. Versions that no cell has any more are *retraced*: a router works them out again from a checkpoint and the log.
The changes are numbered in a journal, which is an ordinary table, and only what the journal has is delivered.

## The problem

Nothing could page anybody. A client that subscribed missed every alert that came and went while it was reconnecting.

The first sinks had the same flaw in a smaller place. They are on the branch `sinks-polling`, at 84f766bd. Two gateways subscribed to each sink's view, and one stood by for the other.
In one run of three, a test's alert came and went while the view was recovering a cell. Reads of its key saw it, and the sink never did. No gap was announced.

The cause is in how recovery works. A new cell adds up all the input since a checkpoint in any order, and answers only from a later version. The versions in between never exist for that cell.

## How to get those versions

| option | what it covers | against |
|---|---|---|
| A subscriber and a standby (built, and lost) | a lost gateway | It misses rows in every recovery, and whenever a round takes longer than a version. |
| Announce a gap whenever a version is skipped | nothing | The receiver learns only that it may have missed a page. |
| Read the view's derived stream, as a view on a view does | slow rounds | A dependent is interrupted by a lost cell too, and resyncs to the net state. Each reader asks the cells by itself, and gets every group of a shared view. |
| Recover version by version, from where the sink is | lost workers | The critical view's recovery would wait for any user's sink. Surviving cells would keep their undo records meanwhile, and dependents could no longer be interrupted. |
| **Retrace beside the recovery** | every way of missing a version | The view must fit in one router. |

Only the first and the last were built. The others were judged by reading the code.

A view at a version is a function of that version's cut. So the control state keeps the cuts that some sink has not saved, the *trail*, and pins a checkpoint before them. A router loads the view into one cell, with one more for each view
that it reads, and passes changes between them by their derived streams. The gateway asks that *stand-in* exactly as it asks a worker. One piece of code therefore turns answers into changes, whether they are live or retraced.

That one fallback made three things unnecessary: the standby, the comparing of two gateways' memories, and the wait of `CREATE SINK` until a gateway had subscribed. A sink begins at the version of its own entry in the control log.

Live versions are read as subscriptions in a lane that never skips, and not from derived streams. Sinks on the members of a shared view then cost one call to each worker in all, and their filters run in the cells.

## Strides

An ordinary view on a busy cluster takes several versions at once, so a row can come and go inside a stride. Views with sinks are therefore made prompt. Each prompt view adds to the work before every frame,
so only the first 32 deployments are. At first the rest delivered only the versions that they took. With 33 sinks, an `INSERT` and another that undid it reached no receiver, and no gap said so.

| option | against |
|---|---|
| Make them all prompt | Frames do not sift, so each view filters the whole feed. Before strides, 150 such views left the critical one 46 s stale. |
| Route them late, but have their cells apply each version | Each costs an apply and a round 50 times a second. From the costs before strides, 1,000 would take several cores. |
| Announce a gap for each stride with input in two versions | On a busy stream that is every stride. |
| **End the stride at each version that may change such a view, and space those versions as strides** | Every view waits for them, the critical one too, for up to 200 ms. |

Only the last was built. A sink on a quiet stream costs nothing by it. It does not let a receiver see shorter rows than a stride of 200 ms would. It does mean that whatever exists in any version is delivered.
A missed page was judged worse than the staleness. Sifting in frames, with cells that report only the versions in which a watched row changed, would lift that price.

These are single runs with 1,000 quiet sinks on one fed stream, on a busy host.

| views | build | more cores than without the sinks | versions a second |
|---|---|---|---|
| unshared | eb9b9139, release, which misses rows | 0.86 | 45 |
| unshared | with this change, debug | 0.61 | **4.9** |
| shared | the same | 0.42 | 47 |

## Files that are set back

A cluster that is started from an older copy of its files used sequence numbers again, so a receiver dropped its new pages as repeats.

| option | against |
|---|---|
| A new id when the log's place has changed | That misses a volume's snapshot, a copy over the old files, and every Kafka log. |
| A new id after each full restart | Every restart would send all rows again, and so page again. |
| Take sequence numbers from the clock | A receiver could no longer see that none is missing. |
| **Each change has the time at which it was numbered** | A receiver must compare two fields. |

Nothing inside such a cluster can know, so only the last works for every kind of copy. It relies on the clocks being later than they were in the lost history.

## Where the backlog lives

| option | against |
|---|---|
| In the view's cells, as undo records | A receiver that is down would hold back the view's memory, and a lost cell loses its changes for good. |
| In the control state | Every node and every snapshot would hold every backlog. |
| In the checkpoint store | Gateways do not open it, it has no compare-and-swap, and backups and the janitor would need to learn of it. |
| **In a table** | It shows in the catalog, and after a failure a sink waits until that table has recovered. |

A table is already saved, recovered and backed up. The duplicate filter gives a compare-and-swap for nothing: a record's number is its sequence number, so the first writer wins, and the loser is told.

At the limit nothing is discarded, since the sender cannot know how much the receiver has. It adds a gap to the journal, stops reading, and later adds the net change.
The journal's records are let in even while other input is refused for overload, since that is when pages matter most.

## What it costs

These are single runs on a busy host, with four workers, two gateways and about 47 versions a second. The target for 1,000 quiet sinks was half a core.

| the views of the 1,000 sinks | more cores, release build | more cores, a later debug build | all caught up after a killed worker |
|---|---|---|---|
| members of one shared view | 0.31 | 0.23 | 1.1 to 1.3 s |
| unshared, with input | **1.24** | 1.86 | 57 s with three stand-ins at once, 10.9 s with eight |
| unshared, without input | not run | 0.94 | 1.2 s |

So unshared views miss the target. Each costs a round for every stride, and 32 of them one for every version. No sink announced a gap. The 57 s were measured under a heavier load, so the gain from eight stand-ins is less than it looks.

A page's delay at the full feed was [measured later](figures-of-one-commit.md), with `skewproof bench --sinks N`.

## What failed

The simulator found a gateway that was relieved of a sink and saved its progress after its successor had. `skewproof.sinks` then showed a backlog for ever. A gateway now compares what is saved with what it knows, every two seconds.

The first form of the fault scenario `lasting` gave each worker 512 KiB for hot rows. Every row of that workload keeps being written, so its views fell behind and were suspended. It now has a view whose rows go quiet.

## What remains

- A view that takes over 2 GiB with those that it reads cannot be retraced, and its sink announces a gap. Retracing only the lost cells, or one range of keys at a time, would lift that.
- Each provider's stand-in reads the log by itself.
