# What 22415ca5 stored did not open

**Found by** an independent tester (a model), before any release had the fault.

**How it showed.** After 22415ca5 was stopped, or its backup restored, the next build discarded every checkpoint as "beyond repair". Views and tables whose input
had been trimmed gave `55000`. If 22415ca5 had stopped sharing a view, no node started at all: "unknown variant `Unshare`".

**Cause.** Format 26 had been treated as unreleased, and three stored types had changed under it:

- A manifest, which is positional, gained a last field with no default.
- The reference to a frozen page gained three fields in its middle, and its first encoding was refused.
- `LagChange::Unshare` was removed.

The messages between nodes had changed too, under the same version.

**Fix.** The manifest's last field may be absent. References of the first encoding are read: their blocks are the same, and only attaching needs the footer that they lack.
`Unshare` is applied as before. The messages have a version of their own, so that the two releases drop each other's instead of misreading them.
Every stored type's definition was then compared between the two commits.

**Test.** [`test_released_formats.py`](../tests/upgrades/test_released_formats.py), on fixtures that 22415ca5 wrote. None of them holds an `Unshare`.

**Cost.** The upgrade from 22415ca5 stops the whole cluster, where its manual promised a rolling one. The first recovery joins frozen rows again instead of attaching them.

Its control log also [replayed to another state](bug-replay-of-released-logs.md).
