# Subscribers that stopped reading exhausted a gateway's memory

**How it showed.** 400 subscribers to a view of 50,000 rows stopped reading, as on closed laptops. The gateway grew from 224 MB to 2.5 GB in 7 s, and was killed at that limit with all its sessions.

**The cause.** Each reader's [inbox](../crates/engine/serve/src/gateway/subscription.rs) merges the updates that it has not taken into a copy of its own, of up to twice the result. Nothing bounded the sum of those
copies. A subscriber over HTTP also took a copy of each update that it was sent, the first and largest included.

**The fix.** A gateway [counts the backlogs](../crates/engine/serve/src/gateway/backlogs.rs), with the update that each reader has half written out. Leaving out the largest, those of readers that have taken nothing
for five versions may take 64 MiB, and all together 1 GiB. Past either, the subscriptions with the largest are ended with `53200`, and their memory is freed at once. Subscribers over HTTP share their updates, and readers that have missed the same few share their sum.

**Checked again.** That limit also ended healthy subscribers: two of three that read a first version of 400,000 rows, at 25,000 a second. A full socket takes nothing for a third of a second
at that rate, which is many versions. So a reader whose backlog is mostly the update that it is writing out counts as stopped only after 30 s.

**The test.** [`test_slow_readers.py`](../tests/reads/test_slow_readers.py), for both protocols. It also checks that a few readers that stop are not ended, nor those that pause in a large first version, and that every version which any is sent is exact.

**Checked a third time.** With default settings, 80 stalled readers still grew a gateway by 164 to 279 MiB, where the test allows 256. There were two causes.

- A gateway kept freed memory for a minute, so even one subscriber seemed to take 199 MiB. It now [gives it back](../crates/skewproof/src/allocator/mod.rs) every 50 ms while its subscribers' backlogs and latest update take over 8 MiB.
- Each reader that fell behind merged a copy of its own, and until it counted as stopped only the limit of 1 GiB applied. Readers that have missed the same versions now [share one sum](../crates/engine/serve/src/gateway/missed.rs),
  though each is still charged for all of it. A sum copies only the rows that do not cancel, and a reader that has one keeps no unmerged updates.

On 16 cores at a load of over 200, the gateway then grew by 124 to 183 MiB in 15 runs, and by 68 to 105 for subscribers over HTTP. [`missed.rs`](../crates/engine/serve/tests/reads/missed.rs) checks that the sum is shared and exact.

**The cost.** A subscriber that is far behind, among many, may have to subscribe again. So may one of a few that each miss over 64 MiB of changes, though it reads on slowly. The error can come in the middle of a version, which is then never closed.
While a gateway gives memory back, it must fault its buffers in again. A backlog may hold about a third more rows than its net change, and each changed row is copied several times as its sums are added together.
