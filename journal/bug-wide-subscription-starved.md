# A subscription to wide rows that kept changing got no version

A tester (a model) found this in [the bound on answers](bug-answers-without-a-bound.md), which had caused it.

**How it showed.** A subscriber of 1,000 rows of 100 KB that changed every 50 ms got one version in 25 s. Its gateway grew by 190 MB a second, past its limit.

**The cause.** Groups that were put off counted as a scan, and a scan holds a version back only for a while. The next version's changes put them off again. The gateway kept every change meanwhile.

**The fix.** A cell's answer says whether it has put off groups, and [the lane](../crates/engine/serve/src/gateway/standing/mod.rs) stays at its version until none has. Scans get their share of the time after that.

**The test.** `a_subscription_gets_every_version_although_each_fills_many_answers` in [`wide.rs`](../crates/engine/serve/tests/reads/wide.rs) was seen to fail without the fix.

**The cost.** The lane's other subscriptions wait for those rounds, as they once did for one large answer. Those rounds do not count towards moving a selection to another lane.
