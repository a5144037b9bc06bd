# An ALTER that had taken effect said that it had failed

**Found by** an independent tester (a model).

**How it showed.** A gateway was cut off during `DROP COLUMN`, while over 64 other replacements ended. The statement then failed with `55000`, though the column was gone.

**Cause.** The control state keeps 64 outcomes, and a missing one was taken for a cancellation.

**Fix.** The gateway notes the latest outcome before it logs a definition. If that one has been forgotten too, the answer is `08007`.

**Test.** In `crates/cluster/control/src/replacing.rs`.

**Cost.** None.
