# Splitting the compiler

`skewproof-query` had 27,000 lines and took 200 s to compile for a release. Eighteen crates waited for it.

It is now [`expr`](../crates/language/expr), [`query`](../crates/language/query) and [`sql`](../crates/language/sql). The middle one keeps the name and exports the first, so most imports stayed as they were.

`sqlparser` compiles its whole walk again for each type of visitor, and there were about thirty. [One adapter](../crates/language/sql/src/walk.rs) leaves two.
In one build at `opt-level = 1` on a busy host, the three crates took 7, 6 and 50 s. That cannot be compared with the 200 s, and the adapter's own gain was not measured.

After the split, the deepest set operation overflowed a test's stack of 4 MiB at that level of optimisation. Only callers of `Catalog::apply` had grown the stack, and the test did not. It now does so itself.
