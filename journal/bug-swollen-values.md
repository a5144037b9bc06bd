# One short statement made values without bound

## How it showed

A `concat` of 150 texts of 15 MB each, in a read's filter, filled the memory of every worker, and did so again after its user had left. In an `INSERT` it filled a
gateway's. So did a Bind of one large parameter that the statement used thousands of times.

## The cause

Each function limited what it built, but nothing limited their sum, or the copies of a parameter.

## The fix

It was cured by [the limit on the cost of one expression](second-attack.md#the-cost-of-one-expression), in commit 044a9f4. Evaluation counts every value that an
operator is given (`query/src/expr/cost.rs`), and fails with `54001` past 128 MiB for a row, or less on a worker. A statement's parameters may take 32 MiB, counting each use.

## The test

In [`tests/isolation/test_costly_sql.py`](../tests/isolation/test_costly_sql.py): `test_a_costly_statement_is_refused`, above all its cases "many arguments", "doubling on a worker" and
"LIKE in an INSERT", and `test_each_use_of_a_parameter_counts`.

## The cost

Such statements, which PostgreSQL may answer, are refused. A view's own expressions are not limited in this way.
