# Views in git

## The problem

`dbt run` passed without deploying an edited model, since it sends only `REFRESH` for a materialized view that exists. `--full-refresh` dropped the view, and other teams' views with it.
The engine could already replace a view with no gap. Nothing worked out when to.

## Where the comparison lives

| Place | Why, or why not |
|---|---|
| `CREATE OR REPLACE` skips an unchanged view | Replacing a view with its own text is how an upgrade compiles it again. |
| The command line compares texts | It cannot see a sink's secrets or options that `ALTER` has changed, and dbt would need a second copy in Jinja. |
| **The gateway, as `EXPLAIN DEFINITIONS`** | Chosen. It is a pure function of the catalog and the script, and tries each statement on a copy, so the dry run is the real compiler. Both clients only run what it prints. |

At first the order came only from trying failed statements again. A tester (a model) showed that a new reader with `*` then went first, and held its source to the old columns for good.
So sources now go first. The retries remain, for a view that loses a column together with its readers.

`apply` drops nothing. A folder cannot say whether a view that it lacks was deleted or is another team's, and a dropped view may be the only record of trimmed input.

At first a reader could have a guess at a sink's whole URL and headers confirmed, since the right guess needs no statement. Only its owner or an administrator may now name a sink in a script.

`dbt run --empty`, which dbt offers as a dry run, wraps each source in `LIMIT 0`. A tester (a model) showed that the macros took that for an edit, and replaced the live view with an empty one.
Once its input had been trimmed, no later run could bring the rows back. The macros now refuse to replace a model under `--empty` or `--sample`.

## What remains

- dbt needs one file of macros. Without it, the gateway never sees the edited text.
- Two views that must change together, as when a column is renamed in both, take two rounds.
