# A critical shared view had input refused for rows that nobody selected

## How it showed

A tester of operations made eight critical views that each select one small team. The eighth made them shared, so the cluster kept the rows of every team.
Once those filled a worker, the stream's input was refused for good, in the name of `shared#9`, which no statement can alter or drop. Seven such views took 16 kB each.

## The cause

Views leave a shared view when it is suspended. A critical one is never suspended, and has its input refused instead.

## The fix

When a shared view has input refused for memory, the coordinator logs `LagChange::Unshare`. [Each of its views](../crates/cluster/control/src/sharing.rs) is then built by itself from the log, and is not shared again.
The shared view answers until they are ready. Logs without that entry replay as before.

## The test

[`test_critical_sharing.py`](../tests/test_critical_sharing.py).

## The cost

Input is still refused until the views are built. Meanwhile a worker holds both them and the shared view.
The log has a new kind of decision, which earlier builds cannot read, so the format of messages is now 20 and the two builds do not run together.

## What remains

Views that each keep some input whole stay shared. A copy of that input for each could be many times the shared view, and nothing would drop those copies, since they are critical.
So leaving was not tried for them. Giving each a `memory_limit` takes it out of the shared view.
The test is in [`test_known_issues_small.py`](../tests/test_known_issues_small.py).
