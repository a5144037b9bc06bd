# A Python subscriber moved without a snapshot

**Who found it.** A tester (a model).

**How it showed.** After a pause of the coordinator, a subscriber was told to remove rows that it had never had, and its rows stayed wrong. Its table had gained a column, or its view's name had been swapped, any time before.

**The cause.** While no version came, it also subscribed on another gateway. That snapshot had the version last shown, so it was taken for no news. But the same text was bound anew there, and meant other rows.

**The fix.** [A move](../python/skewproof/subscription.py) always gives a snapshot. One that has the version last shown is held, and given with the next version's changes applied. Giving it at once would repeat a version, which a program may well pass over. Not moving would leave the subscriber on a dead gateway for longer.

**The test.** [`test_python_moves.py`](../tests/clients/test_python_moves.py), which fails with the client of 7deaab8c.

**The cost.** A whole result after a stall of the cluster, where there was none.
