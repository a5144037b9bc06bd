# Attaching a lost cell

**Decision.** A cell with frozen rows saves its results as well as its inputs. A recovery puts all its hot rows back without joining them, and leaves its segments in the store.

## The problem

A checkpoint held only inputs, each row once. A recovery read every segment, joined its rows again and froze them again, so its time grew with the state.

## What is saved

| design | for | against |
|---|---|---|
| Attach the segments of keys that have no hot row, and join the other keys' rows again | No hot result is saved. | One late record makes a job of 20 million tasks "hot". A view that groups by owner has every input under a hot result. |
| Save the cell's memory as it lies | Nothing is hashed again. | Pages are six times a checkpoint's size, and every change of a row's layout would be a change of format. |
| Freeze every row at each checkpoint | One mechanism. | Every live task would thaw again each 15 s. |
| **Save hot inputs as before, and hot results beside them** | Inputs stay the truth, for any plan and any heir. Results are only a shortcut, so a build that cannot read them joins the inputs instead. | A checkpoint of such a cell writes its changed results too. |

A cell without frozen rows saves no results. Putting a row back costs the same hashing as joining it, so that would write more and gain little.

Three things are not in rows:

- **A heavy key's pending change.** Settling all heavy keys at each checkpoint would have been a stall. The key's base and its pending part are saved instead. The new cell takes the key back to its base, and joins the rest.
- **The terms of a maximum that can fall.** They are not copied on write, so a snapshot copies them.
- **A factor's greatest count,** which bounds top-N searches. It is raised as rows are written, and frozen rows are never written in the new cell. It was found by reading, and is saved with each frozen page.

## When the plan has changed

Hot keys move every minute or two, and checkpoints are 15 s apart. So joining again whenever the plan has changed would have hit one recovery in five or so.
The cell is attached under the saved plan, and then sheds the moved keys as in a split in place. Other sources send it only rows that it did not hold. They open the saved cells' segments, and read the pages that may have a moved key.

The rule for the other sources does not depend on whether attaching works. If it does not, the cell's own source sends the same rows in the ordinary way.

## Moving a cell

A lost machine that returns is given cells again, and an export would have joined and frozen all their rows once more. So such a move is a recovery whose old cell still serves: it attaches the last checkpoint, and replays the input since.
It ends only when the segments are on the new worker's disk. Otherwise a view that had lost no worker could be lost with the store.

## Reading from the store

A block that the disk lacks is read from the store in chunks of 16 KiB, with no check but its own. Any failure leads to a read of the whole segment, with parity.
A search that meets absent bytes has to start again, so a scan of n absent blocks would start n times. The worker's thread therefore waits for up to 100 ms, unless that has lately been in vain.

A full disk uses the same path. Before, its segments stayed in memory until the view was suspended.

## What still grows with state

- A cell that has frozen nothing is joined again. One of 160 MB, as each of 200 has at 30 GB, took about 1.3 s of its worker's CPU time, with that worker's live work, in one profile on a busy host. The largest part was hashing.
- A changed cell's manifest has an entry for each 4,096 frozen rows, and is written whole.
- A view that reads a table or another view takes all those rows again from their source.

## What went wrong

- **A recovered process would have written all its segments again.** It needs only a part of each pack that it inherits, so the rest looked like garbage. It now counts only the part that it has taken on.
- **An unchanged cell kept a manifest that named an old plan.** That was harmless while the plan only chose owners. It now also says what attached cells held, so a new plan makes a new manifest.
