# A critical shared view had input refused for rows that nobody selected

## How it showed

A tester of operations made eight critical views that each select one small team. The eighth made them shared, so the cluster kept the rows of every team.
Once those filled a worker, the stream's input was refused for good, in the name of `shared#9`, which no statement can alter or drop. Seven such views took 16 kB each.

## The cause

Views leave a shared view when it is suspended. A critical one is never suspended, and has its input refused instead.

## The fix

When a shared view has input refused for memory, the coordinator logs `LagChange::Unshare`. [Each of its views](../crates/cluster/control/src/sharing.rs) is then built by itself from the log, and is not shared again.
The shared view answers until they are ready. Logs without that entry replay as before.

A tester broke the first form. Joins with the same condition on one side, and views with equal constants, each got a copy of the same rows, so that input stayed refused even with more workers.
Now only views of one relation leave, and only if no two have the same constants.

## The test

[`test_critical_sharing.py`](../tests/views/test_critical_sharing.py).

## The cost

Input is still refused until the views are built. Meanwhile a worker holds both them and the shared view.
The log has a new kind of decision, which earlier builds cannot read, so the format of messages is now 20 and the two builds do not run together.

## What replaced it

Joins, and views with equal constants, stayed shared and were still refused. A copy of the common rows for each could be many times the shared view, and nothing would drop those copies, since they are critical.
[Narrow shared views](narrow-shared-views.md) cover them too, so `Unshare` is gone.
