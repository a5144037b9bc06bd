# An `UPDATE` just after `SET` or `RESET` can be undone

**This bug is open.** No fix has been tried.

**Who found it.** CI, once, in [`test_followed_model.py`](../tests/topics/test_followed_model.py), on a table that has no version column.

**How it shows.** `ALTER TABLE RESET` returned, and changes that were sent after it could be read. The manual says that the topic has been read again by then. The test updated a key, and dropped a column. The key then had its source's value again.

**The likely cause**, from reading the code. `SET` and `RESET` change no column, so the earlier reading's copier can save new changes until it learns of them. The new reading starts later, and applies each key's last change again, over the `UPDATE`.
A loop of those steps shows it within seconds, with no later `ALTER`, and on 7deaab8c too.

**What to try.** Have the statement close the earlier reading before it returns, or have a copier confirm its definition after each fetch.

**The tests.** That loop is [`test_known_issues_second_readings.py`](../tests/known_issues/test_known_issues_second_readings.py), which is expected to fail. The model test's `ordered` case often shows it too, so an undone `UPDATE` is marked as expected there. Remove that mark with the fix.
