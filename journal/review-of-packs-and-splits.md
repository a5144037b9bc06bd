# A review of splits in place, packs and the workers' disks

**No loss or wrong answer was found.** The reviewer was a model that wrote none of these three, but did write the freezing of rows that they meet.

## Read

Shedding and its survey, the search for a moved value's frozen rows, the saver, the restorer, and the shelf with its disk. The pack writer and the collection of packs were not read.

| Suspicion | Why it holds |
|---|---|
| A row is blanked while a round of freezing has it packed, and then enters the segment. | A row enters only if it is still quiet, and equals its packed copy. |
| A row thaws onto a page that the survey has found clean. | Thawing writes the page, so it is searched again. |
| A kept cell comes to own rows of a page that it does not save again. | Only moved values change owners, and their rows are all written. |
| A shed result freezes under a blank fact row, which is later written. | A fact row with no link pins its result by key. |
| A segment's only address is that of a checkpoint that was given up. | The fetch fails, and the worker is evicted and recovered. That costs time only. |

## Run

The 28 tests of splits in place, inherited state, backups and altered streams pass with `SKEWPROOF_HOT_LIMIT_KIB=16`, under which rows freeze at nearly every version.

## Left open

The rows that a cell would shed are counted among its hot rows only, and the frozen ones all thaw in one version. So splitting a key with millions of frozen rows could take a worker far past its memory limit.
This was found by reading, and not forced.
