# Connections, held versions and owners

**Decision.** Any gateway lists and signals the connections of all. Pinned versions have a budget on each worker, and the oldest go first. Strangers have
an allowance of their own, from which the oldest is expelled. A user's right to a definition is judged by the change that it makes to the catalog.

## Signals are sent for the rows of the result

`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE ...` is how operators end connections. The obvious way is an ordinary function with a side effect.
But the binder folds calls with constant arguments, and it binds a statement again when it has had to fetch the catalog, and also to describe it. So a
mere Describe would have ended a connection. Whether the executor calls a function before or after a `LIMIT` was never specified either.

The two functions are therefore allowed only as whole columns. The query runs with the numbers in their place, and the signals follow for exactly the rows returned.
The price is that `count(pg_terminate_backend(pid))` is refused.

## The budget for held versions

Each pinned version keeps its own copy of every row that has changed since. So 38 idle transactions made the state ten times larger, and the memory limit then stopped all input.

Chaining the copies, so that each pin keeps only what changed before the next pin, would not help: the same hot rows change in every interval. A timeout
would end harmless transactions on a quiet cluster, and come too late on a busy one. So the limit is in bytes. It is twice the live state plus 64 MiB, since one
pin can cost a copy of the rows and also keep a replaced grid alive.

The worker names the newest version that it cannot afford, and the cut carries that to everyone. The first design had it report only by how much it was over. The coordinator
would then have had to guess how many pins to drop, and wait to see the effect. A version is the same answer however often it is reported.

Pinned bytes do not count towards a view's `memory_limit`. Otherwise a reader could have somebody else's view suspended.

The gateway's limit of 256 pinned versions used to fail every *new* read, which punished the wrong people. It now gives up the oldest pin too.

## Strangers

The listener allowed 4,096 handshakes at once and then stopped accepting, so 4,500 silent connections blocked the port. Expelling the oldest at once would fix that, but 20,000
dashboards that reconnect together would expel each other. So a stranger is safe for half a second. A flood can then delay a real client by about that long for each
4,096 connections ahead of it in the kernel's queue, and no more.

## Owners

A list of the statements that an owner may run would have to be kept in step with every new option and every cascade. Instead the statement is applied to a copy of the catalog,
and the difference is checked: no stream changes, only the user's own views change, and none of them is critical. The check runs again when the statement is read from the log, so
that two gateways cannot both fill the last place of a quota.
