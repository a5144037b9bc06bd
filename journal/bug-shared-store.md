# A copy of the log deleted the original's checkpoints

## How it showed
A cluster on a copy of the log was given the original's checkpoint store. Within seconds the original found its objects missing. With trimmed
input, that loses views and tables.

## The cause
Both have one id, and so one folder, where each one's objects are garbage to the other.

## The fix
A blob's id shows which node wrote it. A leader that finds blobs for new versions from nodes that it has never heard deletes none of such nodes' blobs,
until ten minutes have passed without another (`coordinator/src/writers.rs`).

## What remains
A copy whose original is down, and has written nothing since, looks just like a cluster that has been restarted or moved, and that must delete its old
checkpoints. The same holds ten minutes after the original has stopped, or once the copy's leader restarts with later versions than the original's.
Keeping all unknown nodes' blobs for a while after every start was written, and dropped. It only delays the loss, and keeps a store from shrinking after a restart.
The original, for its part, deletes the checkpoints from before the copy was made, which the copy may need. A full cure needs a copy to be declared as one.

## The test
`test_a_copy_that_shares_the_store_keeps_the_checkpoints_that_its_original_has_made_since` in `tests/test_identity.py`, and the unit test in `writers.rs`.
`tests/test_known_issues_identity.py` shows what remains.

## The cost
After a return to a backup of the log alone, the abandoned checkpoints stay for ten minutes. A coordinator remembers eight bytes for each process that it has heard.
