# Subscribers that stopped reading exhausted a gateway's memory

**How it showed.** 400 subscribers to a view of 50,000 rows stopped reading, as on closed laptops. The gateway grew from 224 MB to 2.5 GB in 7 s, and was killed at that limit with all its sessions.

**The cause.** Each reader's [inbox](../crates/engine/serve/src/gateway/subscription.rs) merges the updates that it has not taken into a copy of its own, of up to twice the result. Nothing bounded the sum of those
copies. A subscriber over HTTP also took a copy of each update that it was sent, the first and largest included.

**The fix.** A gateway [counts the backlogs](../crates/engine/serve/src/gateway/backlogs.rs), with the update that each reader has half written out. Leaving out the largest, those of readers that have taken nothing
for five versions may take 64 MiB, and all together 1 GiB. Past either, the subscriptions with the largest are ended with `53200`, and their memory is freed at once. Subscribers over HTTP share their updates, and readers that have missed the same few share their sum.

**Checked again.** That limit also ended healthy subscribers: two of three that read a first version of 400,000 rows, at 25,000 a second. A full socket takes nothing for a third of a second
at that rate, which is many versions. So a reader whose backlog is mostly the update that it is writing out counts as stopped only after 30 s.

**The test.** [`test_slow_readers.py`](../tests/test_slow_readers.py), for both protocols. It also checks that a few readers that stop are not ended, nor those that pause in a large first version, and that every version which any is sent is exact.
Its gateway gives freed memory back at once. With the usual delay of a minute, one subscriber alone seemed to take 199 MiB of the 256 allowed, and 80 took from 164 to 279. Without it they take from 113 to 188, and up to 205 on crowded cores, so those tests run alone.

**The cost.** A subscriber that is far behind, among many, may have to subscribe again. So may one of a few that each miss over 64 MiB of changes, though it reads on slowly. The error can come in the middle of a version, which is then never closed.
