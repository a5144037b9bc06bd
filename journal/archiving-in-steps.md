# Archiving on a full disk

## The problem

On one host the log and the checkpoint store share a disk. A burst filled 1 GiB with two streams, one kept for a minute and one for ever. Before the log could be trimmed, about 300 MB of the second had to be archived, and the store could take 64.
The archiving was tried again every 2 s for ever, and was never planned anew, even after both streams were dropped.

## The options

| option | why or why not |
|---|---|
| Give up a failed archiving, and plan it again | Needed, since that makes garbage of what it wrote. Alone it heals only after a `DROP`. |
| Move to the nearest trim point, and not the furthest | The burst took 24 s, which is two checkpoints, so one point can be too far. |
| Have the log reserve room for the archive | The log does not know what must be kept, and it could be half the disk. |
| Let the origin stop between checkpoints | Chosen. The archiver already works out the duplicate filter entry by entry, so it can save one anywhere. |

Steps are used only after a failure, because a step reads its part of the log twice and decodes all of it. The first copies 16 MiB of each partition. The size halves with each failure, down to 1 MiB, and doubles with each success.

A step is measured in bytes of the log, and not in bytes written. Two routers then stop at the same entry, so the leader cannot combine one's end with the other's archive.
The end of a step takes the version of the checkpoint that it leads to. With an earlier one, a checkpoint in between would seem to be still within the log.

An idle cluster used to take its second checkpoint only if it had tables. A cluster whose input is refused is idle, and trims only up to the older of two checkpoints, so now any retention calls for the second.

## The result

In the reproduction, input was accepted again at the first try after the minute had passed, with 105 MB archived so far. The test is [`test_full_disk.py`](../tests/storage/test_full_disk.py).

A disk that is mostly records which must be kept does not heal, since copying them would free less than it writes.
