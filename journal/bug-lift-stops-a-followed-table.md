# After a lifted halt, a followed table stopped for good

**Who found it.** A tester (a model).

**How it showed.** The lost control entries had an `ALTER` of a table that follows a topic. After the lift the table copied nothing more, and said that its gateway had not heard of an `ALTER`.

**The cause.** The `ALTER` had begun a second reading of the topic, which closed the first in the input log. The catalog was back at the first.

**The fix.** A lift looks for closed readings among the input's strays, and moves the table to the next.

**The test.** `test_a_table_goes_on_following_although_a_lost_alter_closed_its_reading`, in [`test_lost_definitions.py`](../tests/recovery/test_lost_definitions.py). It was seen to fail without the fix.
