# A few mixtures of types gave other answers than PostgreSQL

**How they showed.** A tester of the clients saw these while comparing parameters, and another reproduced them with constants.

| expression | what was wrong | the cause | now |
|---|---|---|---|
| `d IN (0.1::real, 0.2::real)`, for a decimal or an integer | It matched rows that PostgreSQL does not | The sought value was rounded to a `REAL` too | Refused by name |
| `nullif(c, x)`, for a `CHAR` and a text | It kept its padding | PostgreSQL's result is a text | Refused by name |
| `nullif('q', c)` | It was padded | PostgreSQL's result is a `CHAR` without a length, which we lack | Refused by name |
| `CASE WHEN ... THEN x ELSE c END` | It lost its padding | The same, since `ELSE` decides the type | Refused by name |

A bare `$1` in a `UNION` is also described as a text. A driver that believes that gives an error, and a cast cures it.

The first form of this fix gave that `nullif` PostgreSQL's meaning in new views only. Another tester saw that nodes compile a view again to check it, some under the old rules and some under the new.
Such a view, or an old one that is now refused, would have had them discard the cluster's decisions. So the new rules now only refuse, and that check always uses the old ones.

**The tests.** In [`test_rare_answers.py`](../tests/test_rare_answers.py), and for old views in [`old_definitions.rs`](../crates/cluster/control/tests/old_definitions.rs).

**The cost.** The refused forms need a cast. A materialized view that an earlier build defined with one of these keeps its old meaning, but a view above it cannot be replaced. A plain one can no longer be read.

**What remains.** `nullif(c, $1)` keeps its padding if the parameter is declared as a text. [`test_known_issues_answers.py`](../tests/test_known_issues_answers.py) shows it, and is expected to fail.
