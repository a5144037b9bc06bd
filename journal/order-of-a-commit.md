# The order of a commit's steps

## The problem

A commit saves each relation, and logs each definition, as a step of its own. If it stopped between two steps, it could have deleted rows whose copy it had not yet saved.
[A review](review-of-answers.md) forced that twice on real processes. Each relation had one place, chosen from its own statements alone, and both rules that we tried (the first write, and the last destructive one) lose rows for some script.

## Options

| option | what it takes | why not |
|---|---|---|
| One entry for all relations | About 100 lines. | A table without a version column is ordered by one input partition, and two tables seldom share one. We first read `is_ordered` the other way round, and designed this in full before we saw that. |
| Two-phase commit: pieces in each partition, and a decision in the control log | Routers must finish or abandon another node's commit, and checkpoints, archives and backups must carry undecided pieces. | It still leaves out `DROP TABLE`, which is the commonest way to remove an original. |
| Save a relation in several steps, in the statements' order | Small. Every partial outcome is a prefix of the transaction. | It breaks the promise that a relation's changes enter one version together. |
| Order the steps by where rows came from | 140 lines, in the gateway alone. | Some transactions have no safe order. |

## The choice

The last. Each writing statement notes what it read, down through views. The step that saves it precedes every later overwrite, deletion or drop of those relations, and otherwise steps keep their old order.
A cycle is refused with `0A000` before anything is saved.

The first form refused the usual way of rewriting a table: copy it to a staging table, truncate it, copy back, and truncate the staging table. A table that ends with none of the rows that it was given holds no copy,
so it now hands its sources on to whatever was filled from it. The tests also found two more orders that lost rows on the old build: through a new table that is emptied afterwards, and into an old table that is updated after the original is dropped.

Rows that a client reads and then sends back as values are not seen as a copy. That client still has them when it gets `08007`. Counting every earlier `SELECT` as a source would refuse ordinary ORM transactions.

Most commits now have [one commit point](one-commit-point.md). This order remains for those that build a view.
