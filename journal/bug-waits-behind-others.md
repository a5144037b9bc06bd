# Two bounds on hostile users made others wait

## How it showed

- While the log was down, eight definitions by owners of views failed one after another. The last took 120 s, where each should fail in 15.
- After two views had met [endless searches](bug-endless-call.md) and been dropped, another view lagged at a text of 500 kB that it could have searched in a millisecond.

## The cause

Owners [take turns](bug-costly-compilation.md), and each waited out the log's deadline in its own turn. A `DROP` also kept its turn while it waited up to 30 s for a router.

A node ran two long searches at once, whatever their sizes, and a search cannot be stopped.

## The fix

An owner who waits for its turn asks the log meanwhile, and fails if that does not answer. A `DROP` gives up its turn while it asks the routers.

Searches are in three classes by their worst cost, each with two places, so a search waits only for others of its class.

## The test

[`test_hostile_waits.py`](../tests/security/test_hostile_waits.py). No test covers the turn of a `DROP`.

## The cost

The owner who is next in turn can still wait out two deadlines. Abandoned searches can take six cores instead of two. The highest class has no upper end, so a search whose worst case is over about half a minute could still wait for endless ones, until [a later fix](bug-largest-searches.md).
