# Changing columns, and keeping state across a replacement

**Decision.** A column has a slot in the log that never changes. A view that replaces another inherits its checkpoints. A table changes its columns by such a replacement.

## The problem

A stream could never gain a column, so an agent that added a field had its batches refused. Once a retention had trimmed, 11 of 20 natural edits to views were refused, and any edit that touched a subquery was refused anyway.

## Columns

| option | against |
|---|---|
| Change the schema at a cut | A gateway that is behind goes on logging the old shape after the cut, so readers must handle both anyway. |
| Match an entry's columns by name | A rename needs a second, hidden name. The greatest times of trimmed records are stored by position. |
| Keep dropped columns in the list, hidden, as PostgreSQL does | About eighty uses of a stream's columns would each have to skip them. |
| **Slots, named in the Arrow schema** | Two views of one stream may number its columns differently. |

Writers build their batches from the stream's schema already, so none of them changed. One function conforms an entry to a view's copy of the stream.

## Keeping state

| option | against |
|---|---|
| Change a view's outputs in place | It covers only edits above the aggregates, and a version would have two meanings while nodes learn of it. |
| Export from the old view's cells | A build would depend on another view's grids and migrations. The new view would have no checkpoint when the old one went. |
| **Enter the new view in the old one's checkpoints** | It needs the store, and reads all of a checkpoint even to recover one cell, until the view has saved itself. |

The last needs no new protocol. An heir is a view that has lost all its cells, and the rules that keep such a view's input already existed. The one addition is that a move of the origin which waits for the donor must also wait for the heir.

A part inherits all its logged aliases or none. Taking one alias from a checkpoint and another from the origin would need partial checkpoints, and was not built.

## Traps that were found by reading

- **Ties.** Records with equal versions are ranked by their other columns. Without a dropped column, a replay could pick another winner than the one that readers had seen. So the table's view still compares it.
- **A first retention.** Routers noted the greatest times only of streams that had one. After `SET (retention)`, a new view would have taken unnoted records for out of range, and been wrong.
  They now note every new stream's integers, dates and timestamps. Streams of format 25 are marked as unknown instead. Scanning the log at the `ALTER` would serve those too, but races with routers that read ahead.
- **No retention** meant that nothing was ever trimmed, in half a dozen places. So `RESET` stores the longest possible one.
- **Transactions** took a table whose name or view was not in the cluster's catalog for one that they had created, and so for empty. After an `ALTER`, reading it is refused.
- **Texts** are bound again later, when `*`, `NATURAL JOIN` or a bare name could mean something else. Resolving each name in order to rewrite it would need a second binder. Wrapping the relation in a subquery needs none.
