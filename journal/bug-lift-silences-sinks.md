# After a lifted halt, a sink skipped versions without a gap

**Who found it.** A tester (a model).

**How it showed.** The control log lost 600 versions, and the halt was lifted. Ten rows that then came and went were never sent, and a lasting one took 104 s. The sink was `live`, with no gap.

**The cause.** A sink's journal is in the input log, which had not been set back. The sink waited for the version after its journal's last, although the lower numbers now meant new versions.

**The fix.** A sink whose journal is ahead of the cluster announces a gap, and goes on from the present rows.

**What remains.** If no gateway runs until the lost numbers have been used again, the sink cannot tell. It then skips those versions, which hold only what was in the input before any gateway returned.

**The test.** `test_a_sink_that_is_ahead_of_the_versions_announces_a_gap_and_goes_on`, in [`test_lost_definitions.py`](../tests/recovery/test_lost_definitions.py). It was seen to fail without the fix.
