# One pack for each process

## The problem

Each cell wrote its own blobs, in objects of 512 KiB, and a new manifest even if nothing had changed. By the format alone:

- A cell cost at least 2 writes for each checkpoint, and 4 if it had changed. So 200 cells cost 800 or more, and 4,000 idle views on four workers 32,000.
- The control log got every cell's manifest and every view's plan again, and every worker's frame listed every view.
- A request was tried three times. If a store refuses a third of them, 3.7% still fail, and a view of 200 cells is almost never saved.

## The design

The cells of a process append their pages to one [pack](../crates/storage/checkpoint/src/store/packing.rs), and each adds its manifest to the same pack. A pack is at most five objects.
Every page's address has a checksum, so a recovery reads ranges, and damage is judged page by page. An unchanged cell reports that it is unchanged, and the log lists such views as [runs](../crates/cluster/control/src/bases.rs).
Requests are tried nine times, which leaves one in 20,000.

By the format, ten processes and eight partitions then make about 69 writes in each 15 s. That has not been counted at full size. On two workers, a checkpoint in which 18 views are idle writes only the partitions' 4 objects.

## Options

| question | choices | chosen |
|---|---|---|
| Objects in a pack | One has no parity. Two copies double the bytes. Four and parity add a quarter. Eight and parity add an eighth, but ten processes would make 90 writes. | Four and parity |
| Where manifests go | A second pack keeps them simple, and costs 2 more writes for each process. | In the same pack, which they refer to as "my own" |
| When to empty a pack | By each cell's own share, as before: one idle cell in twenty pins a pack that is 95% garbage. As soon as a pack is half garbage: a second pack at nearly every checkpoint. | When half of the process's packed bytes are garbage |
| Where its pages then go | Beside the changed pages, they would be moved again every few checkpoints. | A pack of their own |
| How long to spread the work | A recovery replays the spread and half a period on average: 10 s for a third of the interval, 12.5 s for half, and 20 s for all of it. | Half |

Cells used to start at different times, so that the store saw no burst. Now each process draws its own finishing time, and its cells encode at an even pace until then.

## Two lost objects

At first a pack had one parity shard, so two lost objects could cost every view with a page in them. Before packs they had cost one view. That was a mistake, and the promise was restored.

| option | writes for ten processes, each 15 s | bytes for parity | |
|---|---|---|---|
| A pack for each view | 50 for each view that has changed, so 20,000 with 400 views | a quarter | It undoes packs. |
| Four and two in every pack | 60, and 19 for the partitions and the leader, which is 5.3 a second | a half | It misses five a second, and a frozen row takes a fifth more of the store. |
| **Three and two in a pack of several views, and four and one otherwise** | 50, as before | two thirds, or a quarter | Chosen. Two lost objects cost nothing if views share them, and else only their own view. |

The [code](../crates/storage/checkpoint/src/parity.rs) is that of RAID 6, in 60 lines. Its first parity shard is the XOR that stored format 25 has, so one mechanism reads both.
A general Reed-Solomon library would have been a second mechanism beside that XOR.

## What it costs

A dropped view's rows stay in the store until their pack is emptied.
