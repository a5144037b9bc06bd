# Writes went to columns and tables that an ALTER had changed

**Found by** an independent tester (a model).

**How it showed.** An `UPDATE` beside `DROP old, ADD new` shifted values between columns. A late gateway saved records under a name's old meaning. A held `DROP COLUMN` took a newer column. A user's view could hide `pg_stat_activity`, and a replaced plain view lost its owner.

**Cause.** Each statement guarded the catalog in its own way: a write bound its table and its query under two catalogs, names were confirmed after the append, and held definitions were tied only to the relations that they dropped.

**Fix.** A write starts again if its table changed while it read. Requests and channels wait for their marker before the append. `difference.rs` finds what a definition alters, which a commit compares by id and slot, and checks reserved names and owners.

**Test.** `tests/tables/test_writes_beside_definitions.py`. The names and the owner have no test of their own.

**Cost.** A request's marker and append now follow each other, and a channel needs markers as batches come, not once for each answer; not measured. Only an administrator may begin a view's name with `pg_`.
