# `SHOW` ended with the tag of a `SELECT`

**How it showed.** Someone who reviewed our changed tests saw that the comparison with PostgreSQL's messages masked this difference.

**The cause.** A setting was sent like any other rows.

**The fix.** It has [an outcome of its own](../crates/front/postgres/src/wire/connection.rs).

**The test.** [`test_wire.py`](../tests/clients/test_wire.py), which no longer masks anything.

**The cost.** None.
