# Data of an earlier build was overwritten, or taken for damaged

## How it showed
This build was started on what commit 8b66c61 had stored. A node's note counted as absent, and was overwritten. The embedded log was called damaged.
On Kafka, every entry was called damaged, and the nodes waited for a good copy for ever. By reading, they also appended markers to that log before reading it,
which the earlier build cannot read.

## The cause
Only damage was expected of bytes that did not decode, and a follower appended its marker before its first read.

## The fix
Each is refused by name, and left as it is: an intact note of another format, the embedded log's earlier label, and Kafka topics beside which there is
the earlier `PREFIX-checkpoints`. That build kept its checkpoints in the log, so they are refused with it. A follower reads an entry before it appends one,
and a trimmed log of another format is no longer reported as shortened.

## The test
`crates/cluster/follower/tests/earlier_format.rs`, and the three tests of an earlier build in `tests/recovery/test_identity.py`. By hand, the earlier build read its
records again after this one had refused them, on both logs.

## The cost
One more request for metadata when a node opens Kafka, and a node's first marker waits for one read. Nothing converts the earlier data.
