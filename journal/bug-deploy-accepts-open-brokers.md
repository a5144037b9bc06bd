# `deploy` wrote units whose nodes refused their brokers

**Who found it.** A tester (a model) suspected it, and a developer (a model) reproduced it.

**How it showed.** A cluster's file had nodes on loopback, brokers elsewhere, and no credentials. `deploy` wrote its units, although nodes refuse such brokers.

**The cause.** `deploy` checked only the addresses on which a node listens. That covered every cluster on several machines, since those need credentials or the waiver anyway.

**The fix.** `deploy` has [the node's own rule](../crates/skewproof/src/credentials.rs) judge the brokers too, if the file names neither credentials nor settings for Kafka.
It does not read those settings, which are on the nodes' machines. So only a node finds out that they leave the brokers without a secure protocol.

**The test.** `test_brokers_beyond_loopback_need_authentication` in [`test_deployment.py`](../tests/operations/test_deployment.py), which was seen to fail without the fix.
