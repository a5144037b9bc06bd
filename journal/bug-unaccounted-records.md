# Trimmed records that nothing accounted for were left out of new views

## How it showed

Independent testers (models) found three ways to have a view with `history = 'complete'` accepted without some of its records.
`CREATE OR REPLACE` then destroyed their only record.

- A stream of 36e11a6 got its first retention after the upgrade. A replaced view went from 1,007 records to 7.
- A retention was shortened and taken back while a router was paused. A replaced view went from 1,107 records to 107.
- A step of archiving began at the version of a checkpoint. A stream without a retention lost 4 of its 60 records.

They also found the opposite: a time column that was NULL in all trimmed records had every range on it refused.

## The cause

"No high-water marks" meant both that no record was gone and that nobody had noted any. An archive was taken to have no gap, and nothing checked that.
The leader chose which streams to copy under one catalog, and the router expired segments under a later one. The leader's choice also rested on counts,
to which it added the reports of a step. A NULL mark meant both "no value" and "unknown".

Reading the code showed a fourth way. All segments of one move had the marks from before its first. The last could be reopened, outlive the others, and say that nothing was gone.

## The fix

- The duplicate filter's count decides whether a stream has records before the origin (`PartitionState::marks_of`). Without marks, no range is known to have left them.
- An archive's index says at which record each stream's segments end. Every reader compares that with the origin, and gives up segments that fall short.
- The router copies every stream that is unexpired under the catalog by which it expires segments, whatever the leader planned. So a retention that is taken back in time loses nothing.
- A checkpoint counts only the reports of partitions.
- A NULL mark of a type that is always marked means that there was no value.
- An index of an earlier release is adopted: segments that claim to be a whole stream are counted, and marks that may be too low are raised.

An earlier draft compared counts only while a build replayed the archive. That left the check before `DROP` open, and found no later gap.

## What remains

A gap that 22415ca5 has left cannot be found if older segments of that stream have expired too, since it did not record how many records those had.
It affects only views whose range begins after those expired records.

## The test

`crates/cluster/router/src/archiver_tests.rs` draws changes of retention, miscounts and indexes of the earlier format, and compares what each accepted view is offered with what was sent. It also forces each case.

## The cost

The index grows by a few bytes for each stream. The first trim after the upgrade reads once the archive of each stream that has lost nothing. Until then, so does each `DROP` or build that needs it.
Each archiving reads one more partition state.
