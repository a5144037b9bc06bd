# Subscribers that stop reading can exhaust a gateway's memory

**This is not fixed, and no fix has been tried.**

**How it shows.** 400 subscribers to a view of 50,000 rows stopped reading, as on closed laptops. The gateway grew from 224 MB to 2.5 GB in 7 s, and was killed at that limit with all its sessions.

**The cause.** Each reader's [inbox](../crates/engine/serve/src/gateway/subscription.rs) merges the updates that it has not taken into a copy of its own, of up to twice the result. Nothing bounds the sum of those
copies. A fix would give them one budget, and end the subscriptions that are furthest behind.

**The test.** `test_subscribers_that_stop_reading_take_little_of_a_gateways_memory` in [`test_known_issues_stalls.py`](../tests/test_known_issues_stalls.py), which is expected to fail.

**Until then,** [limit each user's connections](../docs/security.md#limits-on-connections).
