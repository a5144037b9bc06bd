# SELECT from a stream

**Decision.** Routers search the log, backwards in stretches, in the time between their frames. The read is planned like one of a view that lists every record.

## The problem

During an incident, an engineer had to create a view in order to see ten records. That reads all that is retained, and keeps the result on the workers.

## The options

None but the last was built.

| option | against |
|---|---|
| A hidden view that is built and dropped | It cannot stop at a `LIMIT`, and it takes workers' memory and several changes of the layout. |
| The gateway reads the log | It needs a duplicate filter to start from, and the archives. Both are in the checkpoint store, which gateways do not open. |
| Read the log's tail without a filter | A record that was sent twice would show twice. |
| **Routers search** | They have one thread, which the frames need too. So a search runs in slices of 1 ms, in turn with backfills. |

A search can begin only where a filter is known. The first build used checkpoints and trim points. On an idle cluster both checkpoints lay at the end of the log, so `ORDER BY ts DESC NULLS LAST LIMIT 20` read all of it.
Routers now also [remember 16 filters](../crates/cluster/router/src/landmarks.rs) for each partition, further apart with age.

Each saved filter comes with the greatest time before it. A search with a lower bound on a time stops there.

## Lost records

Once the loss of the store had been accepted, a read left out the archived records without a word. It now fails if it reaches a damaged archive, unless the greatest values of what is gone are below its bounds.
Failing for as long as the archive is marked as damaged would have been for ever. So the archive also keeps the time of the loss, and reads work again once the lost records would have expired.

## Cost

These are single runs of that first build on an overloaded host. The log had 17.5 million records in small requests, of which 12 million were of the stream that was read.

| read | router's CPU-seconds |
|---|---|
| `LIMIT 20` | 0.03 |
| a filter, over the last second | 0.19 |
| a filter that matches nothing | 1.3 to 2.4 |
| the top 20 by a column | 1.5 to 2.3 |
| `count(*)` | 2.5, and 2.8 on the gateway |

Aggregates are not given to the routers, so they fetch every record.
