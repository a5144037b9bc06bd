# VARCHAR beside CHAR: a wrong deletion, and two refusals

**How it showed.** An independent tester (a model) found that `DELETE ... WHERE code <> ALL($1)` deleted CHAR keys that had been sent back in a `varchar[]`. Also, `nullif(v, c)` and `c = ANY(ARRAY[v])` worked in 36e11a6 and were refused afterwards, even in stored plain views.

**The cause.** The parameter was taken for a `text[]`, whose trailing spaces count. The two forms had been refused because PostgreSQL gives them a type that we lack.

**The fix.** The parameter keeps its type. The items of a constant or listed array lose their trailing spaces.

**Failed attempts.** `nullif` is still refused. Returning its first argument was wrong for `=`, `length` and `||`. Returning it trimmed was wrong for `LIKE`, `octet_length` and `concat`.
An independent tester (a model) found each. It needs a CHAR without a length.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py) and [`test_declared_types.py`](../tests/sql/test_declared_types.py). The second expected the two refusals, and now compares those forms with PostgreSQL.

**The cost.** That result is described as `text`. Any other computed array of VARCHAR is still refused beside a CHAR.
