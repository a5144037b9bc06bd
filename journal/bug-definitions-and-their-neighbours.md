# Definitions that harmed what they did not name

Testers (models) found each. The tests are in [`test_neighbouring_definitions.py`](../tests/views/test_neighbouring_definitions.py), [`test_unedited_files.py`](../tests/views/test_unedited_files.py) and [`test_dumped_topics.py`](../tests/topics/test_dumped_topics.py).

| How it showed | The cause | The fix | The cost |
|---|---|---|---|
| After `SET (on_error = 'skip')`, a failing record still counted in `rank()`. | To inherit trimmed rows, the view had been compiled without the parts that only matter when skipping. | That `ALTER` is refused by name if the stored plan is such a one. It is found by compiling again, so views of 0.2.0 are covered, and nothing new is stored. | Such a view needs a guard in its query, or a new start. |
| `dbt run` with two threads failed, half deployed. | A replacement cancelled any other that shared a reader with it. | It waits for that one, unless both name the same view. An administrator does not wait for a user. | The statement takes longer. |
| A cluster made from a dump had NULL in a renamed column. | The dump did not say by which names older messages are read. | It prints `former_names`, which counts only at `CREATE`. | An option. |
| `apply` of files that had missed a `RENAME TO` emptied a view. | It created the old name again, and pointed the view at that. | It refuses to move a view from a stream that no file defines to one that it creates. | To do that on purpose, create the stream first. |
| Editing `sum(price)` to `coalesce(sum(price), 0)` ended subscriptions, and was refused under a plain view. | Scales that were only inferred were compared. | Computed decimals count as one type, as in PostgreSQL. | A subscription that computes with the column still ends. |
| After any `ALTER` of a trimmed stream, one more copy of a shared view was refused. | A template held its streams' texts, and its compiler's edition. | Templates are compared without those. | After `DROP COLUMN` it is still refused, since shared aggregates are known by their columns' places. |

One more was only a lead. Format 25 renamed a plain view without rewriting its readers, so a renewal could have bound one to another view of that name. A view is now renewed only if its text uses the plain views that it did.
[`stale_texts.rs`](../crates/language/sql/tests/stale_texts.rs) tries that on a catalog that is edited to look like that release's. It was not tried with the release itself.
