# An inventory of the store

The janitor keeps an inventory, lists the store at a pace of 100 objects a second, and runs on the store's own thread.

## Millions of objects

An archive has about 2,300 objects for each GB. Every 5 s the leader listed them all, and sorted, copied and parsed the names on the thread that cuts versions.

Two million empty files with the names of shards, in a tmpfs, stood in for an archive. Ten records a second were sent with `wait=visible`, for 45 s. The builds ran alternately, three times
each, on a busy host. The old one was a release build, and the new one a debug build.

| | p99 until visible | the coordinator's CPU time | its peak memory |
|---|---|---|---|
| an empty store, either build, 15 s | 0.03 to 0.04 s | 0.4 to 0.5 s | 55 to 62 MB |
| before | 3.02, 1.11, 0.95 s | 37, 44, 45 s | 402 to 417 MB |
| with the inventory | 0.04, 0.03, 0.06 s | 2.2, 2.4, 2.2 s | 256 to 258 MB |
| the same, with one listing forced | 0.04, 0.03, 0.06 s | 22, 21, 21 s | 256 to 258 MB |

The last row shows that the other thread alone removes the delay. The inventory saves the CPU time, and a bucket's requests. No checkpoint needed these files, so the cost of
walking and reserving that many *needed* blobs was not measured.

- New blobs are looked up by name. If they are more than a 32nd of all blobs, listing is cheaper, and is done instead. Either way the cost follows what is new.
- An emptied, unmounted or old store shows in the marker, which every pass reads.
- A copy's new reservation must be seen before anything is deleted. A folder cannot be listed by a prefix, so a leader rewrites one small object when it has made one, and a change there causes a listing.
- Tracking what each interrupted attempt wrote was rejected: a dead node reports nothing. Such garbage waits for the next listing, and listings speed up while checkpoints fail.

**The price:** a single object that vanishes from a store of a million is found within three hours, and not 5 s. Nothing is verified or deleted while a listing runs.
Each pass still walks all the needed blobs, and each reservation names them all.

## An archiving that waited kept all garbage

The janitor spared every blob from the archiving's version on. The store filled, so the archiving could not end. An archiving writes under exactly one version, and only that one is spared now.

## An interrupted statement went into every checkpoint

Its pieces were dropped after 4,096 more entries, which a quiet partition may never get. Each of up to 32 trim points kept them too.

| option | verdict |
|---|---|
| Expire by the entries' times | The times come from different gateways. The writer cannot know that another's clock has expired its pieces, and would acknowledge a dropped statement. |
| A router logs "give up this statement" | Exact in a replay, but the writer would have to read the partition back before it acknowledges. |
| Save the pieces' offsets, and not their bytes | Small checkpoints, but a new format, and the pieces would hold back trimming for ever instead. |
| **The router appends the 4,096 entries** | The rule and the writer's check stay as they are. It costs 4,096 empty entries, over 20 s, once. |

Padding alone leaves the three or four checkpoints of those 30 s as trim points, for a whole retention. So a trim point also gives way to a later checkpoint whose partition states are 2 MiB smaller.

The first version missed the likeliest interruption, which is a full disk. The log refused the padding, the pieces did not fit in a checkpoint, and nothing had been trimmed after 140 s.
The embedded log now takes entries without records from its reserve, and the same disk of 256 MiB healed in 60 s.

## A server without `DeleteObjects`

`object_store` 0.13 deletes only in bulk. When that fails, each object is deleted through a URL that the library signs. That needs no setting.
