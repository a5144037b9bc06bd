# One view of long texts stopped all checkpoints

**How it showed.** 20,000 texts of 10 kB in one view silently stopped checkpoints and retention for the whole cluster.

**The cause and the fix.** A page had to fit in one entry of the log. Checkpoints are now [objects in a store](checkpoint-store.md), and each view is saved or fails alone.

**The test.** `test_pages_and_producers_larger_than_any_log_entry_are_saved_and_restored` in [`test_checkpoints.py`](../tests/storage/test_checkpoints.py).

**Checked again.** Ten checkpoints completed in the next minute, on a busy host.
