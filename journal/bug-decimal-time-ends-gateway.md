# A decimal for a time column ended the gateway

Found by an independent tester (a model).

**How it showed.** One Arrow row with 1.234 in a `decimal128(2, 3)` aborted the gateway.

**Cause.** Arrow's formatter trusts the precision that the sender chose.

**Fix.** The digits and the exponent are written directly.

**Test.** `test_unfaithful_values.py`. The tester's script fails no longer on real processes.

**Cost.** None is known.
