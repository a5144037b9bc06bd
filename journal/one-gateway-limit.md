# One limit on a gateway's memory

## The problem

A gateway had nine separate limits, which added up to about 16 GiB, and `--memory-limit-mib` changed only two of them. Exports were under none: forty whose clients had stopped reading took 2 GB under a limit of 128 MiB.
An operator could not say how much memory a gateway needs.

## The options

| Option | Verdict |
|---|---|
| Measure the resident memory, and end a request when it is too high | It covers everything, but it cannot say whose the memory is. The allocator also keeps freed memory, so ending one request need not lower the figure. Not built. |
| Scale each kind's limit by the total | Simple, but a gateway that only serves exports could use a ninth of its memory. Not built. |
| Keep all kinds' books under one lock, with a limit on their sum | Chosen. |

## The design

Every kind is now a `FairPool` of one [`MemoryLimit`](../crates/engine/serve/src/gateway/fair_pool/limit.rs). That deleted the two counters that reads and ad hoc queries had.
A claim that would pass the limit fails the largest account of the user who holds the most, counting what is asked for. Judging by accounts alone would let one user's ten thousand small subscriptions refuse another's first megabyte.

- An export claims its round trip's pages, and waits for its client or for its eviction. Its pages wait in pieces of 256 KiB, since five whole ones would have left 40 MB behind.
- Slow subscribers' backlogs, and sinks, each have one claim. When it is refused they choose who gives way, by the rules that they had.
- Subscriptions that begin together on a large `COUNT(DISTINCT)` with `GROUP BY` [are opened in turns](../crates/engine/serve/src/gateway/standing/openings.rs): eight, and then as many as those turned out to allow.
  An earlier attempt guessed from the view's size, and stalled ordinary dashboards. Now 400 small ones take three versions.

[`test_gateway_limit.py`](../tests/isolation/test_gateway_limit.py) has the two former known issues, and [the pool's tests](../crates/engine/serve/src/gateway/fair_pool/tests.rs) have the rule.

## What is left

- Sizes are estimates. Connections, the control state, a batch that is being decoded, and the first megabyte of each read are not counted.
- A finished result cannot be evicted, so clients that never take theirs can keep large requests out. Small ones still have an eighth of the limit.
- If the first subscriptions of a wave are small and later ones large, the later ones pass the limit for one round.
- Different subscriptions still [keep their own copies of distinct values](bug-distinct-watch.md), within the limit.
