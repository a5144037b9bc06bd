# A review of the manual's caveats, and of changed tests

A model that wrote none of the changes since 36e11a6 did both.

## Caveats

The warnings and limits in the README, the changelog and `docs/` were read for a loss or a wrong answer under default settings. The plausible ones were forced on real processes, and SQL was compared with PostgreSQL 15.

| What was tried | What happened |
|---|---|
| -0 in a table's key, and in an expression of two relations | Both read as 0, and the second changed a count. [Fixed](bug-negative-zero.md). |
| `TRUNCATE` and a reload in one transaction, with a version column | The commit succeeded, and rows with unchanged versions were gone. It is now refused. |
| The tutorial | Its replies lacked `duplicates`, so its test failed. Fixed. |
| Dropping a view that is the only record of its input: through a plain view, as dbt swaps one, through a table, and in a transaction | Each asks for `FORCE`. |
| Replacing such a view, or one that it reads | Refused. |
| `RESUME`, `ALTER` and `REFRESH` of a live view with `history = 'retained'` | Its rows stay. |
| Starting `up` once without its `--checkpoints`, after trimming | Views wait. With the flag back they are exact, and have what was written meanwhile. |
| 6,000 drawn patterns in `substring`, for a leftmost match that is not the longest | No answer differed. |
| Dates that are not year first, and zones outside 1970 to 2099 | Refused. |

## What remains

These remained after the review. All have since been fixed.

- **`'a '::varchar = 'a'::char(3)` is false**, and true in PostgreSQL. The binder cannot even refuse it, because a `VARCHAR` has no type of its own.
- **A view's own rows [have 0 for -0](bug-negative-zero.md#views).**
- **A `USING` column [can have other trailing zeros](bug-small-differences.md#using).**

## Changed tests

The authors' lists were not relied on. Python was compared line by line. Rust's tests had moved between crates, so each function and constant in test code was matched by its name and then compared.
No existing fault scenario has another limit, workload or seed. The changes are of these kinds:

- **The test asserted the fault**, such as a write that outlives `ROLLBACK`, a view that cannot be resumed, or a decimal whose meaning depends on its neighbours. Each has a successor that asserts the rows.
- **Its mechanism is gone**: replaying definitions under older rules, counting lost workers, and format 25's bytes.
- **A topic's messages now need an option.** Those tests declare it, and others check the reject.
- **It is scheduled otherwise.** Seeds run on several threads, modules wait for spare cores, and two more tests run apart. Their limits are the same.

One test had become weaker. That of deep statements had held the compiler to a stack of 4 MiB, which it overflowed once the crates were split. The compiler then moved to a stack of its own, of 24 MiB,
though on a node it is sure of only 12. A second test now holds it to those 12. The threefold margin is no longer tested.

The test of power loss now leaves out the replies that came after the cut. To see that it is still sharp, the writer was changed to acknowledge each group before its fsync, which then came with the next group.
The test failed on a lost entry. Removing the fsync altogether proves less, since the log then does not even open.
