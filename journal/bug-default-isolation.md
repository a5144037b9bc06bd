# The reads of one string ignored `default_transaction_isolation`

**How it showed.** A tester of the clients set the default to `repeatable read`, and sent two reads in one string or pipeline. A quarter of the pairs saw different versions. In PostgreSQL none did.

**The cause.** Outside `BEGIN`, every statement took the newest version.

**The fix.** Under that default, or `serializable`, the reads [share a version](../crates/front/postgres/src/session/transaction.rs) until the string or pipeline ends, or does something other than read.

**The test.** [`test_default_isolation.py`](../tests/clients/test_default_isolation.py).

**The cost.** Under those defaults a lone read is a transaction too, so it gets `40001` in a fault where it used to move on to a later version.
