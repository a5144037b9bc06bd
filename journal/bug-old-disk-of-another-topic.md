# One old disk can lose messages of a topic that a stream reads

This is open.

## How it shows

The sequence is that of [entries committed in a later epoch](bug-committed-in-a-later-epoch.md), on a topic that is not one of Skewproof's own.
A broker's disk is put back to the moment when it was deposed with messages that nobody had copied, and there is an outage before the
partition's next append. That broker is elected, and messages that were committed after it are cut off. Those that a stream had
already copied stay in the stream. The others are lost.

## The cause

Only the leaders of Skewproof's topics note where their epochs began, so the copies of any other are ranked by their last batch.

## What was considered

Notes for every topic. A note is matched by the batch at its last offset, which compaction may remove. And every guard sends all its notes
twice a second, which suits a few dozen partitions and not the thousands that other topics may have. It was not built.

## The test

`tests/test_known_issues_disks.py` forces it, and is expected to fail.
