# Repeated loads filled a worker without bound

**Found by** a tester (a model), and by a reading of the code (a model). It is very likely the 40 GB of [everything together](everything-together.md).

**How it showed.** Sixty views were built at once on a worker of 32 MiB. It gained 18 MB a second, past 1 GiB, while `state_bytes` stayed under 90 MiB and no input came.

**Cause.** A source sends a load again every 1 to 4 s until it is confirmed. The cell queued every copy, up to 2,048 of 4 MiB, and counted none. The slower it was, the more it held.

**Fix.** [`Loads`](../crates/cluster/worker/src/loads.rs) keeps one copy of each load. A repeat only changes who is answered, so the answer also goes to the call that is still waiting. The limit of 2,048 is gone.

**Result.** The worker stayed at 319 MiB, under its ceiling of 353, for the 70 s of the reproduction. Those sixty views are still all built at once, and slowly.

**Test.** `a_repeated_load_is_held_once_and_its_last_sender_is_answered` in `loads.rs`. It fails if `add` always appends.

**Cost.** A search through the waiting loads at each arrival. A source still sends each repeat, and one waiting load of each source is not counted.
