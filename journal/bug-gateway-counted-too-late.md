# A gateway passed its limit by distinct values and by samples

A tester (a model) found both.

| How it showed | The cause | The fix |
|---|---|---|
| A `count(DISTINCT)` over millions of a view's groups took over twice the limit before it failed. | A set's first value counted as one item, but allocates a node of eleven. [The executor's sets](bug-uncounted-sets.md) had been mended, and a view's aggregates take another path. | The node is counted. |
| Sixteen requests of samples took a gateway with a limit of 256 MiB far past it. | Samples were counted once all had been decoded, eight requests at a time. | They are counted a megabyte at a time, and each batch gives back its builders' spare room. |

**The tests.** The last two of [`test_gateway_limit.py`](../tests/isolation/test_gateway_limit.py). Without the fixes the gateway reached 684 MiB under a limit of 256, and 203 MiB under one of 16.

**The cost.** Such an aggregate is refused sooner, and its pages have fewer groups.
