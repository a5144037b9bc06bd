# A parameter that was declared as a text took its neighbour's type

**How it showed.** A tester of the clients found that `nullif(c, $1)` kept the padding of a `CHAR` if `$1` was declared as a text. So did `coalesce($1, c)`, `least`, `CASE`, `UNION` and `VALUES`, also for a `VARCHAR`.
`$1 IN` a list that began with a `CHAR` ignored the trailing spaces of its other items, and `||` read such a parameter as JSON or as an array. A bare `$1` in a `UNION` was described as a text, whatever the other operand was.

**The cause.** A string parameter without trailing spaces was bound as a quoted constant, which has no type. And an output was given its type before the set operation could give it one.

**The fix.** A declared string [keeps its type](../crates/front/postgres/src/string_parameters.rs) in those places. Typing it everywhere would have made `c = $1` compare texts, which cannot be looked up among a `CHAR`'s keys.
A set operation now decides the types of its bare parameters.

**The tests.** [`test_declared_strings.py`](../tests/sql/test_declared_strings.py) sends the same parameters to PostgreSQL.

**The cost.** In those places a declared string is no longer accepted as a number or a date, as it is not in PostgreSQL. One that is joined to a `JSONB` or an array by `||` is refused, as any text is.
So is one that follows a `CHAR` in a `UNION` or a `VALUES`, or that is the `ELSE` of a `CHAR`. A cast cures each.
