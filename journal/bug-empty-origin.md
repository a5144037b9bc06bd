# A table was lost with its checkpoints, although the log was whole

## How it showed
A table was saved once before its first row came. When all checkpoints were later lost, it could not be built: "the log has been trimmed, and its new start is unreadable". No entry had been trimmed.

## The cause
The origin had moved to that first checkpoint, at offset 0. The test of whether a stream began before the origin subtracted one from that offset, stopped at 0, and so said yes.
The replay then asked the store for the origin's duplicate filter, which it did not need.

## The fix
The test compares the offsets themselves. A router, too, waits for the store only if its own partition has been trimmed.

## The test
`test_a_table_that_was_saved_while_empty_is_built_from_the_whole_log` in `tests/storage/test_misleading_store.py`.

## The cost
None.
