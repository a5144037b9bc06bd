# Two transactions that created one table both committed

**Who found it.** A tester (a model).

**How it showed.** Two open transactions began with `CREATE TABLE IF NOT EXISTS`, and went on to reload the table, or to count in it. Both committed. The table had parts of both loads, or a count of 1, even under `SERIALIZABLE`.

**The cause.** A table that a transaction has created has no stored rows, so what it reads there gets no guard. At the second commit, `IF NOT EXISTS` found the first one's table, and the unguarded records went there.

**The fix.** Reading a table that the transaction has created marks the definition that creates it. If that definition then finds another session's table, [`check_targets`](../crates/cluster/gateway/src/transaction/draft.rs) fails with `40001`. It runs wherever a held definition is compiled again, and so under the catalog that decides the commit.

Failing every such definition would be simpler. But programs that start side by side with `CREATE TABLE IF NOT EXISTS ...; INSERT` read nothing, are right in either order, and would have begun to fail.

**The tests.** `test_of_two_transactions_that_create_and_read_one_table_only_the_first_commits` in [`test_exact_conflicts.py`](../tests/tables/test_exact_conflicts.py), which fails on 7deaab8c, and the test after it.

**The cost.** The second transaction must be run again.
