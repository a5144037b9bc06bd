# Saving only the rows that were written

**Decision.** A checkpoint saves a changed page as a *patch* of the rows that have been written, and copies those out before the cell goes on. A large pack gets up to eight data shards.

All figures are single runs of debug builds on a busy host. The load is one worker of 600 MiB, which has the input of five production workers:

    bench --feed lifecycle --view both --critical --rate 50000 --shrink 40 --head-start 12m --panel-limit 100 ...

## The problem

A model-run study found that the store was sent 122 bytes for each event, while 4.7 froze. It proposed to write each segment once, and hot pages once a minute.

**Segments were written once already.** A trial build compared each saved page with the same page in the checkpoint before. This is one checkpoint of both views, after 750,000 events:

| | Rows | MB |
|---|---|---|
| The changed pages, as they were saved | 2.4 million | 45 |
| Only their changed rows, packed as segments are | 0.5 million | 9 |
| The whole pages, packed as segments are | 2.4 million | 45 |

Tasks live for very different times, and new rows take the free slots among old ones. So nearly every page has a row that changes. Parity then added two thirds.
[An earlier entry](checkpoints.md) had rejected saving rows, since nearly every live task changes between two checkpoints. That is true, but most hot rows are not live tasks.

## The options

| Option | Verdict |
|---|---|
| Checkpoint once a minute | It would save about as much. But every recovery would replay four times the input, and routers would hold that too. |
| Pack pages as segments are | It gains nothing, as the table shows. Sorting the rows first gains about a fifth. |
| Keep a hash of each saved row, and compare | The join need not know. But it takes 8 bytes a row, and the cell would still copy each page while it waits to be compared. |
| One patch, with all that has changed since the page | It is simpler to read. On paper, it writes twice as much when a fifth of a page changes each time. |
| **A bit for each written row, and a stack of patches** | Chosen. |

The bits are set where a writer already takes its pages back from a snapshot. A debug build asserts at each write that the bit is set, since a missed one would be a lost update.

A patch lists the slots that it replaces. Packs are read newest first, so a reader always knows which rows of an older layer are out of date, and holds no layer back. Nothing that has been saved is ever changed.

After an attempt that fails, the bits cover too short a time, so the changed pages are saved whole. A page with over half its slots written is saved whole too.

## What it gains

| In each 30 s | Before | Patches | And gradual emptying |
|---|---|---|---|
| Bytes sent to the store for each event: mean | 133 | 42 | **37** |
| The same: least and most | 99 to 211 | 21 to 139 | 27 to 58 |
| The worker's resident peak, MiB | 895 to 981 | 778 to 1,113 | 844 to 915 |
| Minutes measured | 4.5 | 4.5 | 11 |

Those leave out the 30 s in which the head start ends. A checkpoint's hot pages fell from 45 MB to 12.

**Patches alone only put the cost off.** Old packs now stayed in use, until half of all was garbage. Then every sparse pack was emptied in one checkpoint, which saved nearly all busy pages whole and had the cell copy them.
So a process now empties only its emptiest packs, until it has 1.75 times what it needs. Segments have packs of their own, since they were written again with the moved pages beside them. Those two changes were not measured apart.

The packs of this load are too small to get more shards. That change takes the parity of a shared pack from two thirds to a third at 20 MiB, and to a quarter from 28 MiB up. It costs up to twice the requests for each pack.

## What it costs

A recovery reads a busy page and its patches, which is up to four times the page. They lie in up to 24 packs. The store holds all that: the last run ended with 900 to 1,050 MB in about 350 objects, and the first, at a lower age, had 500 to 800 MB in about 110. Recoveries were not timed.

## What remains

- A shadow's pages are all saved whole when it takes over. With steps 150 s apart, two workers of 300 MiB sent the store 37 to 161 bytes an event in each minute.
- A view whose busy rows do not fit freezes them again and again, and each time they go to the store. Two workers of 40 or 128 MiB sent it 60 to 140 bytes an event.
- A changed cell's manifest is written whole. By estimate that adds 15 bytes an event for a production worker with a day of frozen rows.
