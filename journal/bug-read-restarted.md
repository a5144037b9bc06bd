# A slow read restarted for a minute on a nearly full worker

An independent tester (a model) found this.

**How it showed.** With a worker over 80% full, slow reads ended with `57P03`, exports with `40001`, and new subscriptions never began.

**The cause.** Old versions had no memory at all there, and the gateway took their loss for a fault.

**The fix.** Old versions may take half of what is free. An export whose version is given up fails with `72000`, and so does a read after three. The first scan of a subscription still retries without end if that room is too little.

**The test.** `a_nearly_full_worker_keeps_old_versions_in_half_of_what_is_free`, and `test_an_export_whose_version_is_given_up_says_so`. The tester's script holds.

**The cost.** Old versions may take a worker nearer to its limit.
