# Sinks

**Not released.** Sinks can [miss a short alert](#what-remains), so their code, tests and page are on the branch `sinks`.

**Design.** Two gateways subscribe to a sink's view. They number its changes in a journal, which is an ordinary table, and deliver only what the journal has.

## The problem

Nothing could page anybody. A client that subscribed missed every alert that came and went while it was reconnecting.

## Where the backlog lives

| option | against |
|---|---|
| In the view's cells, as undo records that a derived stream reads | A receiver that is down would hold back the view's memory, and a lost cell loses its changes for good. |
| In the control state | Every node and every snapshot would hold every backlog. |
| In the checkpoint store | Gateways do not open it, it has no compare-and-swap, and backups and the janitor would need to learn of it. |
| **In a table** | It shows in the catalog, and a sink waits while all input is refused. |

A table is already saved, recovered and backed up. The duplicate filter gives a compare-and-swap for nothing: a record's number is its sequence number, so the first writer wins, and the loser is told.

Writing facts, such as "this row has two copies at version 9", would need no such agreement. But two gateways see different subsets of the versions, so they would send different differences, and a receiver could not tell a repeat.

At the limit nothing is discarded, since the sender cannot know how much the receiver has. It stops adding to the journal, and later adds the net change.

## What failed

At first the standby acted only once the coordinator had dropped the sender. A killed gateway was restarted sooner than that, was the sender again, and had missed an alert that the standby had seen.
The standby now saves whatever the journal lacks after a second, and a gateway that has just started lets it go first. That is a matter of timing. If the standby is slower, the receiver still gets the net change.

A gateway first kept only 4 MiB of unsaved changes. A burst then caused a gap long before the journal's 16 MiB were used, because records are saved one at a time.

## What remains

A sink is a subscriber, so it can skip versions. In one test run, an alert came and went in the 200 ms after a worker was killed. Reads of its key saw it, but the view was recovering a cell, and the sink never did.
That test fails about one run in three. To miss nothing, a sink would have to get every version from the cells, as a view on a view does.

## Cost

These are from one run of a debug build on a busy machine, with two gateways and a light feed.
A change reached the webhook 24 ms after its record at the median, and 59 ms at the worst of 100.
1,000 quiet sinks added 0.57 of a core while versions kept coming, nearly all of it on the gateways, which wake each subscription at every version.
