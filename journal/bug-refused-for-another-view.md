# An ordinary view had a critical view's input refused

**Found by** a tester (a model). Another (a model) saw the same for the hidden view of a polled read.

**How it showed.** A critical view rested at a third of the limit, and an ordinary view of another stream grew past it. The critical view's stream got 429 for 44 s of 80, in answers that blamed the critical view.

**Cause.** A full worker refuses the input of its large views that cannot be suspended. It did so also while it was only waiting to drop one that can.

**Fix.** [`refusals.rs`](../crates/cluster/worker/src/refusals.rs). If those views fit by themselves, and the others are worth suspending, only the sources of those others are refused. That keeps a table's bulk load from outrunning a view of it that is freezing.

**A first try** spared them only while a view had been chosen to go. That left one refusal in 75 s, at a retry: the limit for refusals counts undo records, and is passed a moment sooner.

**Test.** `an_ordinary_view_has_only_its_own_sources_refused`, in that file. It fails without the exception.

**Cost.** A critical view that grows has the ordinary views beside it suspended before it is slowed. A table that a large ordinary view reads is still refused for it.
