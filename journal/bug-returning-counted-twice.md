# A prepared write counted twice after ADD COLUMN

**Found by** an independent tester (a model).

**How it showed.** With asyncpg's defaults, the first `UPDATE t SET n = n + 1 ... RETURNING *` after a column was added raised `n` by two, with no error.

**Cause.** The gateway committed the write, and only then saw that its result had other columns than the client had learnt. It answered `0A000`, on which drivers prepare the statement and run it again.

**Fix.** The columns are compared as the write ends, before any commit.

**Failed attempt.** At first the expected columns were forgotten when the statement ended, which a cancelled one never does. A second tester (a model) then had later writes refused.

**Test.** [`test_changed_results.py`](../tests/clients/test_changed_results.py).

**Cost.** One more comparison of column names for each such write.
