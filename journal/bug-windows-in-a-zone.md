# TUMBLE and HOP followed the session's zone

**How it showed.** An independent tester (a model) found that a session in Kolkata got other windows from a read than from the view of the same text, and could not create such a view.

**The cause.** The origin was a constant without an offset.

**The fix.** It has the offset of UTC.

**The test.** [`test_one_meaning.py`](../tests/sql/test_one_meaning.py).

**The cost.** Reads in a zone get UTC's windows.
