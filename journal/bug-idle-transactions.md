# Idle transactions stopped all input

**How it showed.** 38 idle read-only transactions grew the state tenfold, and all input was refused.

**The cause and the fix.** Every pinned version was kept at any cost. They now have [a budget](connections.md), and the oldest go first.

**The test.** `test_idle_transactions_fail_oldest_first_and_input_goes_on` in [`test_connections.py`](../tests/clients/test_connections.py).

**Checked again.** With 90 of them open, no write was refused.
