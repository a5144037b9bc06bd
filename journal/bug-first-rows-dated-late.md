# A new sink's first rows could be dated a version late

**Who found it.** The simulator, in seed 6 of `altering`, once [fences](fences.md) had changed that seed's timing.

**How it showed.** A sink that began at version 132 announced its view's one row at 133. No row was lost, but its changes did not add up to the view at 132.

**The cause.** The view moved into a new shared view just then, whose cells began at 133. Versions that no cell has are retraced, but that is skipped if nothing can have changed in them, since the next cursor begins with all the rows.
That is right only for a sink which has those rows already.

**The fix.** Those rows are dated from the first version that was skipped. Retracing it instead would cost a stand-in, which can fail and leave a gap.

**The test.** That seed, in `views_sinks_and_reads_of_streams_are_exact_while_columns_come_and_go`. It was seen to fail without the fix.

**A wrong guess:** that the sink had waited for a rename's fence.
