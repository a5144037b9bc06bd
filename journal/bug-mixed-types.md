# A few mixtures of types gave other answers than PostgreSQL

**How they showed.** A tester of the clients saw these while comparing parameters, and another reproduced them with constants.

| expression | what was wrong | the cause | in a new view |
|---|---|---|---|
| `d IN (0.1::real, 0.2::real)`, for a decimal or an integer | It matched rows that PostgreSQL does not | The sought value was rounded to a `REAL` too | Refused by name |
| `nullif(c, x)`, for a `CHAR` and a text | It kept its padding | PostgreSQL's result is a text | Refused by name |
| `nullif('q', c)` | It was padded | PostgreSQL's result is a `CHAR` without a length, which we lack | Refused by name |
| `CASE WHEN ... THEN x ELSE c END` | It lost its padding | The same, since `ELSE` decides the type | Refused by name |

The first form of this fix gave that `nullif` PostgreSQL's meaning in new views only. Another tester saw that nodes compile a view again to check it, some under the old rules and some under the new.
Such a view, or an old one that is now refused, would have had them discard the cluster's decisions. So the new rules now only refuse, and that check always uses the old ones.

**The tests.** In [`test_windows_kept_reads_and_modes.py`](../tests/sql/test_windows_kept_reads_and_modes.py), and for old views in `old_definitions.rs`.

**The cost.** The refused forms need a cast. A materialized view that an earlier build defined with one of these keeps its old meaning, but a view above it cannot be replaced.

**Plain views.** A tester of upgrades found that a plain view with one of these forms could no longer be read, since its text is bound at each use. A read is never logged, so it now gives
PostgreSQL's answer for the first three forms, and only definitions refuse them. Such a view's answers therefore change to the right ones, and its `nullif(c, x)` is a text although the catalog still lists a `CHAR`.
[`test_declared_strings.py`](../tests/sql/test_declared_strings.py) compares those reads with PostgreSQL. [Parameters](bug-string-parameters.md) have their own page.

**What remains.** The `CASE` is refused in reads too, and so is `nullif('', c)` or `nullif(NULL, c)`. A plain view that has one must be created again with a cast. Binding it under the old rules would bring the wrong answer back,
and the right one needs a `CHAR` without a length, whose values have paddings of their own. That was not attempted. [`test_known_issues_answers.py`](../tests/known_issues/test_known_issues_answers.py) shows it, and is expected to fail.
