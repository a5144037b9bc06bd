# Acknowledged records that ended every router

**Found by** an independent tester (a model).

**How it showed.** After `DROP COLUMN`, one record dated ahead ended the routers at every start, and archiving failed. So did `CREATE TABLE IF NOT EXISTS; INSERT` beside another session's `CREATE` and `ALTER`. A column named `""` read as NULL. A column added to `NAME_rejects` ended gateways.

**Cause.** A dropped slot could be decoded but not encoded, and was told by its empty name alone. Nothing compared a batch's slots with its stream's. The copier filled rejects by position.

**Fix.** `Stream::fits` checks every batch in `submit_together`. An absent slot has neither name nor type, and can be packed again. A logged entry whose `_deleted` is misplaced is read by its column names. Rejects are filled by slot, and cannot gain or lose columns. Not done: misplaced values already logged for a stream that is no table stay NULL, and an entry that is unreadable for another reason still ends its router.

**Test.** `crates/cluster/router/tests/altered_records.rs`, and `tests/tables/test_writes_beside_definitions.py`. The rejects have no test of their own. By hand, 22415ca5 was stopped in each of the three ways, and this code then started the same cluster with every record.

**Cost.** One pass over the columns of each request; not measured.
