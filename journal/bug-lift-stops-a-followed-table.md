# After a lifted halt, a followed table stopped for good

**Who found it.** A tester (a model).

**How it showed.** The lost control entries had an `ALTER` of a table that follows a topic. After the lift the table copied nothing more, and said that its gateway had not heard of an `ALTER`.

**The cause.** The `ALTER` had begun a second reading of the topic, which closed the first in the input log. The catalog was back at the first.

**The fix.** A lift looks for closed readings among the input's strays, and moves the table to the next.
A second tester (a model) showed that this alone made things worse: after a lost `DROP COLUMN`, the column was back, and NULL in the rows that had been copied meanwhile. So the lift also stops the table by name, until its owner resumes it.

## What remains

A proof that a table is wrong lives only in the control log. If it is among the lost entries, the table can be read again. Stopping every followed table at a lift would stop healthy ones too. Keeping proofs in the input would cure it, and has not been tried.

**The tests.** The lost proof is an expected failure beside `test_a_table_that_was_copied_under_a_lost_alter_is_stopped_and_goes_on_following`, in [`test_lost_definitions.py`](../tests/recovery/test_lost_definitions.py). That was seen to fail without the fix.
