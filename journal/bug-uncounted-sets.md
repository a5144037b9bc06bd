# `count(DISTINCT)` by millions of groups took a gateway to twice its limit

**Found by** a tester (a model).

**How it showed.** A gateway of 1,024 MiB reached 2,300 before the read got its `53200`.

**Cause.** Each row of a group's set was counted, but not the set: its box, and the least table that it allocates. The list of an ordered aggregate has a least size too.

**Fix.** Both are charged when the group is made.

**Test.** `test_the_sets_of_many_small_groups_count_against_the_limit` in [`test_gateway_limit.py`](../tests/isolation/test_gateway_limit.py). It fails on 7deaab8c.

**Cost.** Such a read is refused at about half as many groups.
