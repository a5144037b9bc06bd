# Restructuring the code for a new reader

**Decision.** The crates are grouped in six layers, and `cluster`, which had grown to 13,000 lines, is split into nine crates of 177 to
about 2,750 lines. One file holds 79 of the cluster's timing constants. Stored formats are numbered apart from messages, and a view's
lifecycle is one state machine. These were decided by argument. We measured neither build times nor speed for them, except for the change
to [a view's first plan](first-second.md), which came in the same commit as the lifecycle.

## The problem

A reviewer who knew the field could follow the layering, but needed a dictionary for our words. One crate held four roles, the control log, the
transport, state transfer and checkpoints. Top-N was divided between `join` and `serve`. Timeouts that only work in a certain order were
declared in different files, and nothing checked that order.

## Crates, or modules in one crate

| option | for | against |
|---|---|---|
| Keep one crate, and group its modules in folders | Shared items stay `pub(crate)`, and there is one manifest. | Nothing stops one module from using another, so the arrows would hold only by care. |
| **A crate for each role, and for each thing that roles share** | Cargo refuses a cycle, and a manifest shows all that a role can reach. A worker, for example, does not depend on the log's crate. | Whatever two crates share must be `pub`. The workspace went from 20 crates to 28. |

Only the second was built (084b9bf, "Split the cluster into crates, group all crates by layer, and number stored formats apart from
messages"). The folders `language`, `engine`, `storage`, `cluster`, `front` and `testing` make the top of the tree show the design.
[The architecture](../docs/changing/architecture.md#the-crates) has the map. The layers are not perfect: `front/security` is used by the log and by the
transport below it, and `engine/hash` by `query`.

Ranking, score bounds and the pass over a cell's changes moved from `join` to `serve` (1564d0d, "Give top-N one home in serve, and use the
field's words in the engine"). `join` now only offers its factors' rows at a version.

## One timing policy

[`timing.rs`](../crates/cluster/control/src/timing.rs) holds the timeouts, intervals and pauses of the cluster's crates, each with its purpose
(c20327a, "Keep the cluster's timing constants in one documented policy"). The orders that matter are asserted when it is compiled: for example,
a worker is suspected before it is evicted, and evicted before the wait for it has input refused. The price is that a constant is no longer beside the code
that uses it. What an operator can set stays in the coordinator's `Policy`, and a few short waits are still written where they are used.

## Stored formats apart from messages

One format number used to cover messages, control entries and checkpoints. So adding a message made every existing log unreadable. Now messages
have one number and control entries another, and checkpoint objects have [their own](checkpoint-store.md). A changed message only requires that all
nodes run the same build. Each number is still raised by hand, and a build still reads only its own.

## One lifecycle for a view

[`Lifecycle`](../crates/cluster/control/src/lifecycle.rs) is an enum in the control state: created, backfilling, live, migrating, recovering or
failed (2832ef7, "Give a view one lifecycle, and one way to its first plan that holds up no input"). A build is held inside the state that it belongs to,
so a view cannot have two. One controller for each view chooses the next event. That commit also replaced six mechanisms for the first plan with one,
and moved the tests' shuffling of plans out of the coordinator.

**A wrong guess.** It also removed the sharing of packets between wide reads and subscriptions, which we expected to make no difference. That
[cost 5% of CPU efficiency](first-second.md), and the sharing came back as plain batching in the transport.

## Words

Private words gave way to the field's (ef04b26, "Use the field's words in the cluster's code", and 1564d0d). [The glossary](../docs/changing/glossary.md) defines
those that remain ours, and [the journal's index](README.md#older-words) maps the old ones to the new.

## What it cost

**Lines.** The aim was fewer lines of code, comments and tests aside. The commits of the restructuring together add about 100 to some 39,000. One way to a first plan
removed 74, the split into crates 48, and a search for twins and dead code 63. Longer names, which the formatter wraps, added about 180, and batching in the transport 55.
The fixes for wrong answers and lost data that were made at the same time added about 13,000 more.

**Speed.** We timed 8b66c61 against c120603 in turn on a 32-core host, with `skewproof bench --workers 200 --view task_peaks --seconds 35 --shift-every 10`
and a new seed for each run. All were exact. c120603 also has those fixes, checkpoints in object storage and the worker's new scheduler, so this does not isolate the restructuring.

| | 8b66c61 | c120603 |
|---|---|---|
| the worst p99 of the first five seconds, ms | 971 · 217 · 139 | 325 · 303 · 385 |
| the median p99 of the later seconds, ms | 99 · 95 · 93 | 114 · 98 · 114 |
| thousands of events per CPU-second | 164 · 169 · 175 | 150 · 161 · 143 |

So the later code was worse, by 11% in events per CPU-second. Two of its runs waited far longer for their host's processors than any of the earlier code's. One pair of
builds with assertions, on a quiet host, gave 161 against 159. A profile of that pair put the whole difference in the checkpoint store's threads, which used half a core, much of it
in clearing new pages. Workers' own threads used the same as before.

## A first reader

After the restructuring, a reader who knew the field but not the project started at the README, and followed a record, a migration and a
recovery through the code (at bf42eff). **63 things stopped or misled that reader. 50 are mended, and 13 are only explained.**

- **Missing steps.** The architecture linked to the leaves of each path, but not to the event loops or the messages between them. It did not say how
  workers learn of a build, that empty frames are what completes a version, or what happens to cuts and readers while a worker is dead. Its migration
  described a whole new grid, and only then said that a hot key is handled otherwise. It now follows the hot key, and has those steps.
- **Untrue sentences.** "Workers never talk to each other" forgot history. The sender was said to number pieces, and numbers loads. The timing policy
  claimed to hold every timeout. The link for reads that survive a recovery led to the reads that do not.
- **Words.** The glossary had nothing on the cluster, and claimed that each word has one sense. The failure detector had nine judgements and no overview.
  About twenty comments were too compressed to follow, and were rewritten.

The 13 that remain are words with two senses, such as *node*, *entry*, *source*, *span*, *seal*, *split* and *load*. Most arose because the engine and the
cluster chose their words apart. Renaming them crosses crates that were still being changed, so the glossary
[lists both senses](../docs/changing/glossary.md#words-with-more-than-one-sense) instead. `Endpoint::seal`, `Split` and the `Load` message misled the most, and should be
renamed first. The same reader made the repairs.

## A second reader

Another reader then followed the same three paths, with the glossary open and without the journal or the history. **Four things stopped or misled that
reader, and all four are mended. Of 14 lesser blemishes, 6 are mended, and the other 8 are names.** The first reader's 63 were not divided into
these two kinds, so the counts cannot be compared directly.

- **The one stop** was the join tree, of which there was no example. The reader had to run the tree's builder by hand to learn what happens to a record.
  The architecture now [follows a row through the README's view](../docs/changing/engine.md#the-join-inside-a-cell). That example was worked out from the code, and no test checks it.
- **Three things misled.** "The view's keys" seemed to mean only its `GROUP BY` keys. The architecture linked the inserting of history to the code that
  paces its sending. And a comment said that a row's preferred sender is the old cell on the same worker, whereas for a hot key it is the one at the same index.

The reader ran nothing, and did not go into the join's storage, the cells' side of top-N, or the planner's forecast.
