# Two last leaders waited for each other, and the way out could lose records

## How it showed

After an outage, broker 1 had been the last to lead one partition, and broker 2 another. Each had less of its own partition than the other
had: one because its disk was old, and one because the other held a tail that was never committed. Neither started. The documents said to
run `recover`, which let both lead with what they had, so the old disk would have erased the good copy.

## The cause

A last leader that is behind must have the furthest copy elected before it starts, and only a running broker can be elected. Neither
guard can tell whether the other's longer tail was committed, so both tails must be kept.

## The fix

The guards work out which last leaders can never start. The one with the lowest number fetches the furthest copy of each of its partitions
from the other's guard, and sets its own aside (`Handover.java`). It is then as far on as any, and starts. An epoch with no batch does not
count in that choice, since one line of one file is all that shows it. `recover` no longer lets a last leader start while it is behind.

## The test

`tests/kafka_log/test_kafka_two_last_leaders.py`. Without the fix the brokers never start.

## The cost

In that case alone, a whole partition is copied, and takes its space twice until the folder in `set-aside` is deleted. The disk that has it
may be sound. Guards have two more requests, `/batches` and `/copy`, so both nodes need the new guard to end such a wait.

## The other limits that concern one disk

- **A second vote** by a controller with an old disk [is ruled out](bug-forgetful-controller.md), as it hears both others' epochs first. After
  `recover` it cannot hear the missing node's, but that takes a lost disk and an old one.
- **`recover` with an old survivor** likewise takes two bad disks, now that nothing else calls for `recover` while all three nodes are there.
- **Other topics on the same brokers** were compared only by where they end, and their leaders made no notes. [That is mended](bug-old-disk-of-another-topic.md).
