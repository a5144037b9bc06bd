# One LIKE in a view, or in a reader's kept aggregate, stopped the cluster

## How it showed

A view filtered by `repeat(t, k) LIKE '%' || repeat(t, k / 2) || 'b'`. One record with a large `k` held the router for what would have been hours, and no version came.
A reader did the same to a worker by asking for such an aggregate until it was [kept](../docs/using/polling.md), while every `k` was still small.

## The cause

A view's expressions have no limit on their cost, and its work could pause only between calls. `LIKE`, the trims and regular expressions take the product of two lengths in one call.

## The fix

[`long_calls.rs`](../crates/language/expr/src/expr/long_calls.rs). `LIKE` and the trims pause every 65,536 steps, and a pattern of over 256 bytes is no longer given to Arrow's kernel.
A regular expression cannot be paused, so a search that could be long runs on another thread while its view waits. Such a view then lags alone, as any costly one does.

Failing the record would have been simpler. But it would change the answers of views that exist, and most searches are far quicker than their worst case.

## The test

`test_one_endless_call_in_a_view_stalls_no_other` and the two tests after it, in [`test_hostile_statements.py`](../tests/security/test_hostile_statements.py).

## The cost

`LIKE` counts its steps, and a view looks its pattern up once more for each record. Neither has been timed. A search goes on to its end after its view has been dropped. A node runs
two at once of each of [three sizes](bug-waits-behind-others.md), so such searches can take six cores, and [slow down](bug-largest-searches.md) other views' searches of their own size.
