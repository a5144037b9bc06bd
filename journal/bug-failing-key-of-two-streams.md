# A condition hides the failure of a key that reads two streams

**How it showed.** A view grouped a join by `12 / (t.a - u.a)`, and one combination divided by zero. Reading all of it failed, as it should. A read with `WHERE q > 0` on that key
was answered without the combination, and so was every read of a view that had the same condition in `HAVING`. [SQL](../docs/sql.md#errors) says that a record is never left out silently.

**The cause.** [The fix for failing keys](bug-failing-keys.md) widens a condition only for the keys that [`key_can_fail`](../crates/engine/serve/src/gateway/compile.rs) knows. That looks at what routers compute from one
record. A key that cells compute from several streams is also NULL where it fails, and is not found.

**What was tried.** No fix. `key_can_fail` should probably also ask whether the key's own expression can fail.

**The test.** `test_a_condition_on_a_key_of_two_tables_meets_its_failure` in [`tests/test_known_issues_rechecked.py`](../tests/test_known_issues_rechecked.py), which is expected to fail.
