# A view that cannot freeze ended its worker again and again

**Found by** a tester (a model).

**How it showed.** One `CREATE` of a triangle, under a limit of 256 MiB. The worker was killed at the manual's ceiling 13 to 26 times a minute, with a critical view on it. The new view stayed `building`.

**Cause.** A worker that may freeze rows let its state pass the limit by 256 MiB for 10 s, whether or not any of it could freeze. It died before it had reported anything, so the view was built again.

**Fix.** It waits only while the bytes that no freezing would free are under the limit.

**Result.** No kill in the reproduction's 60 s.

**Test.** `a_worker_waits_for_freezing_only_if_that_could_bring_it_under_its_limit` in [`limits.rs`](../crates/cluster/worker/src/limits.rs). It fails without the new condition.

**Cost.** One more sum at each measurement of a cell over 1 MiB. A view that does end its worker, in one step, is still built again.
