# `count(DISTINCT)` by very many groups took a gateway past its limit

**Found by** a tester (a model).

**How it showed.** A gateway of 1,024 MiB reached 2,300 before the read got its `53200`.

**Cause.** Each value of a group's set is counted, but not the least that the set allocates. The general executor and a view's own aggregates both make that mistake.

**Fix, in part.** The executor charges a set, and an ordered aggregate's list, when the group is made. A gateway of 256 MiB then peaked at 193 MiB, where it had reached 334.
That was taken for the tester's case, which turned out to take the other path, and [is still open](open-faults-of-full-workers.md).

**Test.** `test_the_sets_of_many_small_groups_count_against_the_limit` in [`test_gateway_limit.py`](../tests/isolation/test_gateway_limit.py). It fails on 7deaab8c.

**Cost.** Such a read is refused at about half as many groups.
