# Comparing definitions by what they mean

**The problem.** Testers (models) found seven bugs with one root. `ALTER` rewrote stored texts by searching them for words, nothing checked the result, and `apply` compared texts.

| Bug | What happened |
|---|---|
| An option emptied a view | After `ADD COLUMN`, a file with `*` looked edited. Adding `history = 'retained'` then became a replacement, which starts again. |
| `apply` was stuck | For the same reason, or for `COALESCE` in capitals, it wanted to replace a plain view that was in use. |
| Grouping by a key broke | The subquery that pins a table's columns had no primary key, so the stored text no longer compiled. |
| `public.t.column` broke | `RENAME TO` left such names as they were. |
| An unused column could not be dropped | Any `*` in a plain view counted as a use. |
| A stream of metrics replaced an unrelated view | `apply` took its two halves for two statements. |
| A dump left out a user's `NAME_rejected` | Companions were known by name, and are now known by id. |

**The design.** A text's [meaning](../crates/language/sql/src/catalog/meaning.rs) is its columns and a [fingerprint](../crates/language/sql/src/catalog/fingerprint.rs) of its bound plan.
An `ALTER` leaves a text alone if it has the same meaning and compiles to the same plans afterwards. Otherwise it pins it, and is refused unless that restores the meaning.
`apply` takes a file for [unedited](../crates/language/sql/src/catalog/unedited.rs) if it passes the same test against the stored text, either as it stands or pinned to the columns that the stored text lists.

| Option | Verdict |
|---|---|
| Keep the text as it was written | It is wrong after a rename, and stored catalogs lack it. |
| Compare only compiled plans | Many plain views cannot be compiled. And a pin could be refused for merely compiling differently. |
| Compare only fingerprints | This was the first attempt. But an inner view keeps columns that nothing reads, and can fail on them. Removing one would never have been deployed, and an untouched `*` would have compiled to a wider inner view. |
| Try the file against every earlier width of its sources | Editing `SELECT a` to `SELECT *` to get a new column would look like no edit. |
| **Both, and the width from the pin** | Chosen. |

A file that only respells a view is not deployed, [unless that frees a source](bug-apply-across-folders.md).
The randomized test found that `RENAME TO` gave the relation inside a pin an alias, after which it was no longer known for a pin, and the next `ALTER` pinned it again.

A first version told the clock's functions apart by having their stand-ins return their names. A read folds those, so a plain view with `now() - INTERVAL '1 hour'` could no longer be created, as a tester (a model) found.
They return NULL again, and `apply` compares by its text a plain view that can only be bound as a read.

**The tests.** [`test_drawn_alterations.py`](../tests/views/test_drawn_alterations.py) draws `ALTER`s beside PostgreSQL, and rebuilds a second cluster from the dump. [`test_unedited_files.py`](../tests/views/test_unedited_files.py) has small real edits.

**The cost.** An `ALTER` binds and compiles each reader two to four times. A dump's pin that is edited back to a bare `*` cannot be told from the untouched file, so it is not deployed.
