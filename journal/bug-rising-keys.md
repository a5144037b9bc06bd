# Rising keys kept four bytes for each frozen row

**Found by** a tester (a model).

**How it showed.** A view with one key that only rises filled a worker of 32 MiB at 9 million rows, and its input was refused for good.

**Cause.** A segment knew only each block's first key, so a key above them all was sought in its last block. Those searches in vain had every segment's listing entered in the directory.

**Fix.** A segment knows its last key in each order, and a table the last of those. A key beyond it needs no lookup at all. The stored format is the same: a segment from a checkpoint learns its last key when its last block is first searched.

**Test.** `keys_that_only_rise_read_no_block_and_keep_under_a_byte_for_each_frozen_row`, in the join's `model/frozen.rs`. It was seen to fail without the fix. The tester's script now gets all its 14 million rows in.

**Cost.** One comparison for each key that is not hot.
