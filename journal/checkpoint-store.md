# Checkpoints in object storage

**Decision.** Checkpoints are immutable objects in S3 or a folder. Workers write and read their own, and the control log
holds only the addresses of manifests. Each blob carries XOR parity, one shard to at most eight. That stored 1.16 times
the data on 8 workers and 1.38 times on 64, where two copies store 2.0 times, and it needed fewer objects too. With the
input trimmed, 60 random damaged bytes cost nothing. Each view's checkpoint succeeds or fails alone.

## The problem

Checkpoints were entries of a third topic, which workers sent through routers. Three faults were reproduced from outside.

| fault | cause | before | now |
|---|---|---|---|
| One bit flips in a one-row view's page, with the input trimmed | Damage discarded a whole checkpoint, and both checkpoints shared the page. | The unrelated view `peaks` was lost for good. | The page is repaired, and no view is lost. |
| 20,000 texts of 10 kB | A page of 4,096 rows was one log entry, which has at most 32 MiB. Its writer retried in silence. | No checkpoint completed, for any view. | 13 checkpoints in 60 s, at an interval of 3 s |
| 600,000 producer names of 252 bytes | A partition's duplicate filter was one entry too. | Checkpoints stopped, through a restart. | They go on: the newest was 253 versions old. |

## Redundancy

Successive checkpoints share the pages that have not changed, so the older checkpoint is no second copy.

| option | bytes stored | what is wrong with it |
|---|---|---|
| Two copies of each blob | 2.0 times | Twice the bytes on a worker's link and in the store. |
| Parity across the blobs of a checkpoint | about 1.1 times | A stripe keeps its dead blobs alive, or must be rewritten when one dies. |
| Two checkpoints that share nothing | 1.0 times each | A view that has only one checkpoint has no protection, and rewriting cannot be skipped for long. |
| **Parity within each blob** | 1.125 to 2.0 times | It survives only one loss in a stripe. |

The last one contains the first: the parity of a single shard is a copy of it. So manifests and small views are stored twice,
large blobs pay an eighth, and there is one mechanism. Splitting into shards is also what removes every limit on size.
Reed-Solomon codes would survive two losses in a stripe, for one more object to each blob. We did not build them, because a loss is repaired
when it is found, and a store that loses much at once needs replication and not more parity.

The table is `task_peaks` after 50 s at 500,000 events/s, with two checkpoints kept. We measured the folder. The figures for two copies are computed
from the same shards, since that layout is this one with stripes one shard wide.

| workers | data | stored with parity | objects | stored as two copies | objects |
|---|---|---|---|---|---|
| 8 | 146 MB | 169 MB | 403 | 292 MB | 660 |
| 64 | 142 MB | 197 MB | 772 | 284 MB | 984 |

In the same run on 8 workers, the old topic held 198 MB, with no redundancy. Blobs used to be as small as 32 kB, so that one could not hold up a
worker's answers on its link to a router. They are now up to 4 MB, because each object costs a request and an fsync, and the store has connections of its own.
We have not measured what that does to staleness on a capped link.

## Deleting

The old rule kept everything after the oldest entry that a checkpoint referred to, and rewrote every page each ninth round so that this moved on.
Now the leader reads the kept manifests, lists the store, and deletes the rest. A worker rewrites a blob only once half its pages are dead.
The header of `coordinator/janitor.rs` argues why this needs no fencing. Listing, and not remembering what was written, is what catches the objects of
abandoned rounds and of writers that wake late.

The regular rewrite had a hidden use: it healed damage. So the same pass now repairs missing objects, and rereads 8 MB of the store every 5 s.

## What we got wrong at first

- **"Not found" is not a loss.** An unmounted disk and a mistyped bucket say the same, and believing them would discard checkpoints, give up
  views, and then delete their data. So a cluster keeps a marker in its store, and without the marker nothing counts as damaged.
- **Reading back is not enough.** A worker whose folder is not the shared one reads back its own files happily. So input is trimmed only after the
  coordinator has listed them too, and a verified checkpoint is never displaced by newer ones that are not.
- **A bad sector gives an error, and not wrong bytes.** The first version took any error for an outage, and would have waited for ever beside good parity.
- **A full folder could have stopped its own cleaning.** It may share a disk with the embedded log, and nothing is deleted until a decision has been logged.
  So the folder leaves half of the log's reserve free.
- **`object_store` 0.14 can fsync, but we use 0.13**, which the project had already, and sync the file and its folders ourselves.

## Recovery

Each new cell's worker reads the pages for that cell, four blobs at a time, so they no longer pass through a router. One worker of eight was killed in the
run above, with 20 dashboards subscribed. The 32-core host was badly overloaded by other work, so these times compare only within a row.

| load average | checkpoints in the log | in a folder |
|---|---|---|
| about 190, side by side | 9.2 s | 8.4 s, of which the checkpoint took 3.2 s |
| 70 to 90, separate runs (the second killed at 30 s) | 0.26 s | 0.72 s |

Four other runs with the folder, at loads of 130 to 150, took 15 to 37 s, and we first suspected the store. But the routers' replay was just as slow in
those that we traced, and a profile showed the workers mostly in subscriptions' passes. Recovery still competes with reads on a busy worker. We did raise the restorer's loads from 192 kB to 4 MB,
because each round trip waits behind a version. Before that its source ended last in the one run that we traced, and afterwards it ended first in all three.

Still to do: a lost cell is rebuilt on one survivor, and a recovery that is given up keeps nothing of what it had loaded.

## Trimming beside Kafka

With Kafka, an acknowledged record is on two machines. Trimming it in favour of a checkpoint on one disk would quietly break that promise.
We cannot tell whether a folder is on a replicated file system, or whether an S3 endpoint is one server, so the operator must say so with `--checkpoints-durable`.
Beside the embedded log, which is one machine too, a folder is enough.
