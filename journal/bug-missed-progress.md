# A subscriber to `skewproof.producers` missed changes

## How it showed

A producer with dozens of gaps filled a little of each. At some versions a subscriber had other ranges than a `SELECT`.

## The cause

`==` on imbl 6.1's `OrdMap` can miss a difference between maps that share nodes.

## The fix

The duplicate filter, which is the only user of imbl, compares its maps entry by entry.

## The test

`test_a_subscriber_sees_every_change_among_many_gaps` in [`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py).

## The cost

Comparing a producer that has changed takes time in proportion to its gaps.
