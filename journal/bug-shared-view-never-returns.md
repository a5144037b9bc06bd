# One suspension of a shared view cost its views for good

**Found by** a tester (a model).

**How it showed.** A hundred team views were read from one shared view, which fitted. After a burst, or a worker's pause of 20 s, 99 or 100 were unreadable a minute after all input had stopped. Workers of 64 MiB reached 1 GiB.

**Cause.** Any suspension parted a shared view. Each of its views was then built at once, with its own copy of the input that has no condition, and was never shared again. So a passing shortage left a load that was a hundred times higher.
A shared view was also the first to be suspended, because "newest" went by ids, and theirs start at 2^48.

**Fix.** A new change, `SuspendTogether`, keeps the views with their shared view, which is tried again like any other. [`unsharing.rs`](../crates/cluster/coordinator/src/remedies/unsharing.rs) chooses it unless parting them is cheap.
A shared view whose retry has failed is narrowed, in case rows that nobody selects are the cause. A wide one is as new as the view that called for it.

| Option | Why not |
|---|---|
| Never part them | One view that selects a huge key would keep all the others suspended, even where parting copies nothing. |
| Part them a few at a time | It ends with the same hundred copies. |
| A flag in `Rules` that changes what `Suspend` means | The leader must still be able to part a stuck view, or one that is over a quota. A new variant does both, and old logs replay as they did by construction. |

**A first try** parted at most four views that copy an input, however small that was. A tester (a model) showed that one team's large view then kept five others suspended for good, beside a copied stream of 100 records.
The rule now weighs the copied records, and parts up to 16 views of any size once a retry has failed.

**Result.** In both reproductions all 100 views came back, still shared and exact. Workers peaked at 174 and 191 MiB, under their ceiling of 387.

**Tests.** `unsharing.rs`, and the last two in [`sharing_tests.rs`](../crates/cluster/control/src/sharing_tests.rs). They fail if every suspension parts the views, and with the old order of ids.

**Cost.** A variant and a field in format 28. While such a view is suspended, all its views are, and a new copy joins it there. If more than 16 copy a large input and one is at fault, they all stay suspended until enough of them are dropped or given a `memory_limit`.
