# A view that could not be renewed went on answering

**Found** by a tester (a model), with rates that 0.2.0 had compiled.

**How it showed.** After an upgrade, two kinds of view kept a plan with known mistakes, and were only listed in `skewproof.outdated_views`: one whose text is now refused, and one whose replacement met trimmed input only while it was built.

**The cause.** [The stop](bug-outdated-views.md#why-no-fix-is-possible-for-the-rest) predicted whether a renewal could ever work, by asking whether the *old* plan could be built again. A rate's new plan reaches 9 s further back.

**The fix.** The prediction is deleted. A view whose renewal has failed three times is [stopped](../crates/cluster/gateway/src/renewing.rs), and its readers are told why that failed. An outage no longer counts as an attempt.
The compiler comes to refuse a text because it gave wrong answers, so a refusal counts as a mistake. These do not:

- A plan that only lacks [a refinement](../crates/language/sql/src/refinements.rs), under `on_error = 'fail'`. Under `'skip'` that changes rows, and such a view used to go on too.
- A text whose names mean nothing since an earlier release's `ALTER`, or that is past a limit. Neither says anything of the plan.

Gateways had also tried to renew inner views by themselves, which always failed. The first form of this fix stopped them for that, and the tests of format 25 caught it.

Another tester (a model) then had one refused view stop its sound neighbours. A replacement compiles all readers again, so that view kept its window of samples from being widened, and every rate over all of that was refused in turn.
A reader that was refused already is now [carried over as it is](../crates/language/sql/src/catalog/replace.rs), if its sources look the same to it. The tests' cluster has such readers, and they were seen to fail without that.

**The cost.** A view whose replacement only lacks memory is stopped too, though its old rows may be right. `RESUME` brings it back at once, and a gateway's next start tries again.

**The test.** `test_a_rate_that_cannot_be_renewed_is_stopped` in [`test_released_metrics.py`](../tests/upgrades/test_released_metrics.py) was seen to fail without the fix. The wait through an outage has no test.
