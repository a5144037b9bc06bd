# A suspension that loses nothing

## The problem

A suspended view held its input for its shortest retention or an hour, counted from its last checkpoint. A lagging view gets no checkpoint, so that time could be over before the suspension began.
Two reproductions with default settings and no fault lost a view for good. In one, a burst of 22 s put a join 60 s behind. In the other, an overload suspended the README's own view.

Since a suspension could destroy a view, the leader had to judge whether it was deserved. It tracked lost workers in the control state, crowded cells, shrunken plans and other views' attempts, and gave a longer hold if any was at fault.
The verdict was written into the reason's English, and every node parsed it back out.

## Where the input is kept

| option | what it costs | |
|---|---|---|
| Stop trimming while any view is suspended | Streams share partitions. A view of a stream with a record a minute would keep the whole feed, 200 GB an hour, and refusing its own stream would not stop that. | rejected |
| Archive every held stream at once | It copies the whole feed to the store if the suspended view is the main one. | rejected |
| Treat held records as not yet expired | The rule that was there decides: they are archived if that frees at least as much, and otherwise the log waits. | chosen |

A build must then start from a checkpoint that lies in the middle of an archive. Small segments are merged, so a checkpoint need not fall between two.
Giving each segment its first record's number would have changed a stored format. But the saved states at the checkpoint and at the origin both count each stream's records, and an archive ends at the origin without a gap.
So the difference is the number of records to take from its end. Cells do not mind the order, so the archive is read backwards until that many have been found. If it runs out first, the build fails, and cannot be wrong.

A view may be suspended while a move of the origin is waiting for it. That is usual for a new view on a busy cluster, so such a move is given up and planned again.

## Which views hold

A view holds nothing if every input is within a range shorter than its retention. That alone was not safe, because a trimmed record from the future refuses the rebuild. Two things close the gap.

- Such records are kept in the partition's state, and the high-water marks take them as dated when they were logged. Keeping them in archives would have made every trim read all the log that it frees, and routers already look at each record's times as it arrives.
  Room is for each column, because a column such as `expires_at` is always ahead, and would crowd out the one bad reading.
- Past that room, each router says with its checkpoint which views the marks would still refuse a retention later. Those views hold input like any other.

## What counts against the limit

All the bytes of the view's streams since its newest checkpoint. Counting only those past their retention would spare a stream with a retention of a day, but the trim points that could measure it are forgotten once another stream moves the origin.
The plain count also bounds what a return has to replay.

## Trying again

- To its readers a view stays suspended until an attempt has kept up for a second. Otherwise each attempt would turn quick errors into waits, clear the alert, and let a view over its `memory_limit` answer for a moment.
- An attempt goes first when memory is short. By the usual rule, newest first, an old culprit would have had a newer view suspended at every attempt.
- An attempt has 4 and then 16 times the usual patience. In the first reproduction the view had about 110 s of work to make up, against a limit of 60 s, and a version may wait behind much of that.
  Patience without a bound was rejected, because nothing is trimmed during a replay.
- At first a view was saved during an attempt. A test at the limit then saw input accepted again: a small view was built and saved in the moment before its `memory_limit` was noticed. Now it is saved only once it is back.

Doing without suspensions for lag was considered, since the schedule already keeps other views fresh. An endless view would then hold back all trimming, and `--suspend-after-ms` is documented.

## Views that start late

Until a view with `history = 'retained'` has a checkpoint, a lost cell must be rebuilt from exactly the records that the others have. So the state notes the origin that the view started from, and only that one may be read with gaps.
A view and its inner views let go together, since an outer join loses rows if its padding starts later than it does.
Letting go is a suspension, and not the existing failed state, because a failure also takes the checkpoints of the views below.

## What went, and what did not

The lost workers, `shortage.rs`, the three parsers of reasons, and the suspension that every node derived from a cut are gone. So is the leader's trial of each decision to find such suspensions.

The guess that nearly all blame could go was wrong. A suspension still ends subscriptions, and the manual promises that outages, large statements and slow sources cause none. Those rules stay, but a mistake in one now costs only time.

## What remains

- Nothing is trimmed while an attempt replays, which for an endless view is up to 16 minutes at a time.
- A view that stays a few seconds behind kept every stream in the log. It is [now saved from time to time](bug-lagging-view-stops-trimming.md).
- The limit is for each view, so views of different streams can together hold more.
- A future time that is stored as a number is not recognised. It refuses new views as before, though it loses none.

The tests are [`test_suspended_views.py`](../tests/isolation/test_suspended_views.py) and [`test_future_records.py`](../tests/storage/test_future_records.py).
