# Why a commit that builds a view is still not atomic

A commit takes a step of its own for each view that it builds, and for each table whose columns it changes. Others see the state between steps, and a failure leaves it, with `08007`.
[The order of the steps](order-of-a-commit.md) keeps that from losing rows. `test_a_commit_whose_view_cannot_be_built_leaves_nothing` is the expected failure.

| option | what it gives | why it is not enough |
|---|---|---|
| One entry for everything, with the builds afterwards | Nobody sees a part, and no lost gateway leaves one. | A build can fail after the commit. A swap would have dropped the old view by then, and its readers would wait for the whole build. A commit that now fails cleanly at its first view would fail in part. |
| Take the steps back after a failure | A clean error, while the gateway lives. | Others have seen the steps, and may have written to the new tables. A `DROP` cannot be taken back. |
| Build under hidden names, then rename in one entry | Atomic, for views over stored relations. | The commit's own tables and rows must be hidden too, and somebody must drop what a lost gateway leaves. |
| Hold the commit's whole catalog change as one pending replacement | Atomic. Replacements already build unseen, and take over at a cut. | See below. |

The last can work, so this is not a case of "no fix is possible". It lacks three things:

- A replacement can hold only successors of existing views. It would have to hold new views, streams and plain views, and drops and renames, and be checked again whenever the catalog changes.
- Routers take a stream that is in no catalog for a dropped one, and staged rows reach no view. So a view over a table that the commit fills would be proved buildable only while that table is empty.
- The leader ends a replacement by itself. Here the gateway must decide, after an [announcement](announced-commits.md), and the pending change must lapse with it.
