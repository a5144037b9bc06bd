# A resync that subscriptions never heard of

A resync's rows now count as a change of the new grid's first version. They used to be sealed into the version before it,
which a subscription might already have read. That subscription then kept the old rows until their groups changed again.

## The problem

A test of overflows sometimes read 2 for two minutes where the answer was 9. It changed a source's `on_error` to `'skip'` and back,
and read a view below. A loop of that failed in about one run in four, on crowded cores. Only a kept read was wrong, and another gateway was right.

An ordinary subscriber, added to the loop, was wrong too. It got 2 at version 118, and no change at 119, where the cells had 9.
No version was missing. So the whole resync had run between two cuts:

1. The subscription reads version V. Each cell remembers that it has reported up to V.
2. The `ALTER` interrupts the view. A resync starts and ends before the next cut, so its grid answers from V + 1.
3. To apply V + 1, a cell inserts the resync's difference and seals V again. Every new grid did that, to give the views below a baseline.
4. The subscription asks what has changed since V. By the new seal, nothing has.

A longer resync hid the fault, because the subscription's version was then older than the baseline. With one cut a second,
the first `ALTER` showed it in both of two runs.

## Whom it reached

- Subscribers and kept reads of a view that reads the altered one directly. A view further down is resynced from version V + 1 or later, so its baseline is a version that it never answered for.
- By the same reasoning, which we did not force on processes, no resync after a lost worker: the source must first have a new version.
- 36e11a6 seals in the same way, but gave no wrong answer with four kinds of error, under both settings of the view below. There `on_error` changed only
  the errors that are passed on, and cells report those afresh for each request. Since [an overflow spoils only one value](large-numbers.md), the setting can change rows too.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Drop the cell's caches of its subscriptions at a resync | Every search scans the view again | It hides the rewriting from one kind of reader, and leaves it for the next. |
| Start a resync only after another cut | Up to 200 ms more without answers | A right answer would depend on the coordinator's schedule. |
| Do not seal the version before again | None | Chosen. What a cell has answered for a version stays true. |

Nothing needs a resynced cell's baseline. The views below are interrupted with it, and take their snapshot from a version of the new grid.

## Wrong guesses

We thought that it needed a kept read, and two resyncs within 100 ms. It needed neither: the quick second `ALTER` only came just after a cut.
We also suspected the undo records of a pinned version, a round that only some cells answered, and the gateway's kept rows. Reading found no fault in them.

## Checks

`a_resync_leaves_the_version_before_it_as_subscriptions_saw_it` forces the order in one cell. `test_subscribers_hear_of_a_resync_that_fits_between_two_versions`
does so on processes, with a chain of two views. Both fail without the fix.
The loop that had failed in one run of four was right in 24 runs of 60 rounds, three at a time on two cores.
