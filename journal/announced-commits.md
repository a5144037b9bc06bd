# One path for commits, and one rule for their outcome

## The problem

Testers (models) showed eleven ways in which a commit was lost, doubled or landed late. All came from two facts.

- A commit could take effect in three ways: by its own input entry, by the end of its stage, or by a control entry. Only the last could be refused, and even that did not look at the catalog.
- Nobody could tell when a commit was over. The manual said to wait for 10 s of rising versions, except for four kinds of commit. Gateways also went on trying after the client had had its answer, or had hung up.

## The design

1. **Stage** every relation's records, and wait for a cut that holds them. Up to here every error is a clean one.
2. **Announce** the commit in the control log, with the relations that it writes or alters, and read that back.
3. **Check** that the statement is still running, and ask the kernel whether its client has hung up.
4. **Decide** it by one control entry. That counts only while the announcement is open, and while each table has its name and its columns.

After its marker, a reader waits for the announcements that concern it, and closes one that is 2 s old. It then waits for a version that has the decided records.
An `08007` or a hang-up comes either before step 3, so that nothing is decided, or after step 2, so that the client's next read meets the announcement. No clock is involved.

Definitions take steps 2 to 4 as well. Every statement waits for those, since any name may be concerned. A producer waits only for one that drops, renames or alters its own relation.

## Choices

| question | choice | why not the other |
|---|---|---|
| What does a commit name of the catalog? | Its own tables: name, id and number of slots. | With the catalog's epoch, a stream of unrelated definitions could starve writes, which would then need the gateways' turns. |
| An entry for each commit, or batches? | One announcement and one decision for all that wait on a gateway. A commit that cannot count is left out beforehand. | Every coordinator, router and gateway applies each entry. |
| When is a batch of definitions announced? | After it is compiled. A statement that has gone is left out, with those compiled after it. | Announcing first would need no leaving out, but readers would wait for the compiler. |
| What does a commit do when it has been made void? | It is announced again, and fails with `57P03` the third time. | Its client is still there, so `40001` at once would only move the retry. Without a bound, one gateway with a slow link would stall all readers again and again. |
| Must a commit of one stage hold its partition back? | No. It *ends alone*, and the leader only notes the cut that has it. | Each `INSERT` would delay that partition's producers, and one stalled partition would stop all SQL writes. |
| What does a snapshot wait for, which may read anything? | All commits, but for 5 s at most, and once for each that is stuck. It then refuses only their relations. | Waiting without limit would let one stuck commit fail every transaction. |
| Can a lone commit skip the first cut? | Not built. It would save one cut. | Routers take a committed stage that they do not have for one that has ended, and a commit would be decided behind a backlog, which its readers would then wait for. |

The first form had the reader log the void itself. Reads of streams run on threads without sockets, so they panicked there. One task of the gateway now does it for all.

## Cost

Medians of 60 statements, and rates over 4 s, on two workers with the embedded log. These are single runs on a shared host, so differences under a third are noise.

| | 7deaab8c | now |
|---|---|---|
| `INSERT` into a stream | 21 ms | 43 ms |
| `INSERT` into a table with a key | 52 ms | 44 ms |
| `UPDATE` | 47 ms | 44 ms |
| a commit to two relations | 65 ms | 78 ms |
| `CREATE VIEW` | 2.7 ms | 5.8 ms |
| `INSERT`s into a stream from 64 sessions | 1,596 a second | 750 a second |
| a read of a table that four sessions keep writing | 1.7 ms | 15 ms |
| a read of another table meanwhile | 3.3 ms | 4.8 ms |

A producer's records take no further entry or trip, and pay one look at the list of announcements in place of one at the abandoned commits.
We later measured them, with [fences](fences.md) and every other change since 7deaab8c. Sixteen numbered producers sent 100,000 records a second to `peaks` on two workers, while a probe posted a record and read it from a small view.
These are three runs of each in turn, for 15 s, with development builds on a host that had three times as many running threads as cores.

| | 7deaab8c | then |
|---|---|---|
| gateway, µs of CPU time for each record | 2.78, 2.89, 2.80 | 2.67, 2.79, 2.96 |
| log, router and coordinator | 5.29, 5.38, 5.22 | 5.60, 5.72, 6.04 |
| workers | 0.90, 1.07, 0.87 | 1.05, 1.00, 0.98 |
| from posting to reading, median ms | 44, 38, 39 | 33, 31, 32 |
| the same, 90th percentile | 56, 52, 50 | 46, 43, 42 |

So records are fresher, and cost a gateway the same. All nodes together took 2 to 12% more CPU time, and we have not found what for.

Three paths became one. The source gained about 1,100 lines and lost about 700. The stored format is 28: there are three new commands, one new change, and defaulted fields that logs of format 27 never set.
A client that closes its connection without waiting for the answer, even by half, now commits nothing.

One test changed. `test_a_commit_whose_client_hung_up_keeps_its_turn` required such a commit to be saved. It now leaves its connection open, as a pooler would, and asserts the same.

## What remains

- If a pooler or a cut link hides the hang-up, the commit goes on, and no waiting time makes a look safe. The gateway cannot tell that client from a patient one, and a paused gateway may not even have read the `COMMIT` yet. The manual gives a way for the client to fence its own attempts. The 10 s that 7deaab8c promised did not hold there either: with a paused gateway, both programs showed no row after 12 s, and the row once it woke.
- A long pipeline hid it too, until commits [sounded their clients](bug-hang-up-behind-a-pipeline.md).
- A view that is being built, and a change of a table's columns, take effect long after they are decided. Other sessions do not wait for them.
- [Commits that build views](commits-that-build-views.md) still have steps.
