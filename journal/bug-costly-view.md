# A costly view froze the others, and could not be dropped

**How it showed.** A three-way inequality join on a side stream froze every view, and `DROP` freed nothing. A cross join left `peaks` 26 to 36 s stale.

**The cause and the fix.** All views applied each version together, in work that could not be interrupted. Each now has its own queue and runs in slices: see [keeping views apart](views-apart.md).

**The test.** `test_an_endless_view_lags_alone_and_stops_when_it_is_dropped` in [`test_isolation.py`](../tests/isolation/test_isolation.py), and the simulator's `isolation` scenario.

**Checked again.** On a busy host, `peaks` was at most 1.9 s stale in the first case and 1.5 s in the second.
