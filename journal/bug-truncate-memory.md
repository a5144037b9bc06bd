# TRUNCATE of a large table killed its gateway

**The rows of an `INSERT ... SELECT`, `UPDATE`, `DELETE` or `TRUNCATE` now become records 8 MiB at a time, as they come from the workers.**

## How we knew

A reproduction fills a table until its workers refuse it, with 32 MiB each, and then empties it. Once quiet rows could freeze to disk, nothing
refused it, and it reached 5 million rows of two `BIGINT`s. `TRUNCATE` then took the gateway to 2,507 MB in 18 s, where it was killed.
The project's own test of a full table had been given `--frozen-limit-mib=0` so that it would still fill up, and so it missed this.

The statement gathered every row as values, and then put each key in a tree to drop repeats: about 500 bytes for a record of 16.

## Options

| option | memory | why, or why not |
|---|---|---|
| Convert the rows as they flow | The records, and one part | Chosen. Exports already flow, and it serves all four statements. The same `TRUNCATE` takes 6.1 s (one run, a test build, a busy host). |
| One record that means "empty the table" | None | Not built. A table with a version column must remember each deleted key, and every view above needs each retraction anyway. It would not help `DELETE`. |
| Refuse by the number of rows | Bounded | Not built. A table that can be filled must be able to be emptied. |

Only a plain read of one view flows, so no row comes twice and the parts need no common set of keys. An `UPDATE` of a key still gathers its rows,
since two of them may swap keys. A fault can take the version away midway; nothing has reached the transaction by then, so the statement reads again.

## What remains

Two `INSERT ... SELECT`s of 500,000 rows still took a gateway from 170 to 500 MB. The cause is not known, and the test measures only `TRUNCATE`.

A transaction still writes at most 256 MiB to a table, which is about 16 million such deletions. Past that it is refused, with the advice to delete in parts.
