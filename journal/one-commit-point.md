# One commit point

Every commit has since come to be [decided in the control log](announced-commits.md), which settles all that remained here but the steps and `SERIALIZABLE`.

## The problem

A commit was a series of steps, each one entry of some log, and only its gateway knew how far it had got. Independent testers (models) showed four results:

- About a third of reads saw half of a transfer between two tables.
- `DROP TABLE t; CREATE TABLE t; INSERT` could stop after the `DROP`.
- A put could fail a commit's second table after its first was saved.
- A commit that had been given up could land later, over a write through another gateway.

## The design

1. **Stage.** Each relation's records go to their partition in one entry, which readers keep in the partition's state, unseen. Its guard is judged there, and guarded commits of its keys then wait.
2. **Decide.** For one table, the gateway appends the stage's end. For more, one control entry names the stages and carries the definitions. Past the stages' deadline that entry is refused, and routers discard them.
3. **Enter.** After the next cut, routers append the ends. The leader moves none of those partitions until routers have read all the ends, so one version has everything. Other partitions go on.

A stage takes effect *as of its place in the log*: it enters without the keys that were put meanwhile. That one rule is the fence for late commits, and it lets puts pass a commit that can no longer fail.
What enters still follows from a partition's entries alone, so replays, archives and backups are unchanged. A producer's records pay one check of an empty list, and have their keys decoded only while their table has a stage.

## Options that were not built

| option | why not |
|---|---|
| The cut itself reveals the stages | Every replay would need old cuts, which are forgotten. |
| A term for each writer | The later writer does not know that there is an earlier one to fence. Terms for each table would make gateways refuse each other all the time. |
| Guard every `INSERT`, and retry it if its key was put | It starves on a key that a producer keeps putting, and a joint commit cannot retry one table. |
| Give a stage the positions of its place, so that cells let later puts win | An ordered table forgets deletions at once, so a late put would bring a row back. |
| Decide every commit in the control log | Every node would apply an entry for each `INSERT`. |
| Reserve the ids of new tables first | Routers take an id that has been given out, and is in no catalog, for a dropped stream, and forget its counts. So a commit guesses the id, and after losing guesses further ahead. |
| One entry even for commits that build views | A swap would drop the old view before the new one is known to be buildable. |

## Details that matter

- A commit is decided only once a cut holds its stages. Otherwise a backup could have the `DROP` and lack the rows.
- Ends are appended only after a cut that follows the decision. Commands do not invalidate a leader's decision, so a leader that had not seen the commit could cut between two ends.
- The news of an end moves no position. At first it did, and the simulator found a wrong view: only a report of positions says which streams a version feeds, so a view missed a change of its table.
- A router reads on to a stage's end even without credit. Otherwise a backlog in one partition would wait for a cut that waits for it.
- A new table's birth is a cut from before its stage, since replays start there with an empty state.
- For the same reason, a stage for an id that has not been given out holds no other commit back. The first form did, so a replay of the table that got the id could have judged a commit differently. It was found by reading, and at the same time by an independent tester (a model), who lost a confirmed row with it.
- The catalog changes a version or two before the rows enter, so reads of those tables wait that long. The simulator showed that a second commit can come during that wait, so a version that is still behind its catalog refuses them. Subscriptions do not, and may see a new table empty first.

An independent tester (a model) found that a transaction's read of a stream lacked that last check, and saw a rebuilt stream empty in one read of a hundred. Both kinds of read now share it, and it covers the views beneath a view too.

## `SERIALIZABLE`

It used to be `REPEATABLE READ` under another name, so two engineers could each see the other on call, and both go off.
Now each such commit is decided in the control log, and names its version and the streams beneath what it read. The state keeps, for each stream, the version at which the last such commit entered it.
A commit that missed one is refused. Commits enter in the log's order, so every version is a prefix of one serial order, and transactions that only read need no check.

As in PostgreSQL, only `SERIALIZABLE` writers count. Counting producers would fail every transaction that reads a live view.
Refusing writes at that level was the simpler option, but it breaks programs that set it by habit. Guards in the partitions would check by key, but a stream has many partitions, and a predicate has no keys.

An independent tester (a model) got write skew by defining a view before the write. The reads were checked only with the first group, which had no records. Checking them with a later group would leave half a commit whenever they failed, so such a commit is now refused before its first step.

Another tester (a model) got it with `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE` after a first read, which had left no trace. A change of level is now refused then, as in PostgreSQL.

The same tester paused the only coordinator during a commit. A read 15 s later lacked the row, which appeared after the pause, although the manual said that 10 s settle the outcome. The commit had been saved in time, and no version had been cut.
Failing such reads would blank every dashboard in an outage, and we built nothing else in its place. So the promise stands, and this is a known issue.

## What remains

- A commit that builds a view still has [steps](order-of-a-commit.md), so `order.rs` stays.
- Records for one stream, or one table without a key or with a version column, are still one entry with no deadline. Landing late, they replace nothing.
- A gateway that has not noticed its client's hang-up goes on with the commit, as PostgreSQL does. If it stages only after a later write through another gateway, it counts as the later one.
- `SERIALIZABLE` checks whole relations, so it fails some transactions that PostgreSQL would not.
