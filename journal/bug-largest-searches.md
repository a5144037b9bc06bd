# The largest searches waited behind another user's endless ones

## How it showed

It was noted when [searches were put in classes](bug-waits-behind-others.md). Two views met searches that take days, and were dropped. Another view then stopped at a text of 12 MB that it could have searched in milliseconds.

## The cause

A node runs two long searches of each class, on threads that cannot be stopped. A class goes by the worst case, and the highest has no upper end.

## The fix

A search waits for a thread only while others of its class keep beginning. After half a second without that, it is made [in steps](../crates/language/expr/src/expr/stepwise.rs) in its view's own turns,
over the automaton that the `regex` crate would use. It then waits for nobody, and ends when its view is dropped.

More classes would not have helped, since anyone can choose the class to fill. Making every long search in steps would have slowed the usual ones.

## The test

`test_endless_searches_do_not_hold_up_a_quick_one_whose_worst_case_is_as_long`, in [`test_hostile_waits.py`](../tests/security/test_hostile_waits.py). A test in `stepwise.rs` compares both ways on drawn patterns and texts.

## The cost

A search in steps looks at every byte, and can take as long as its worst case. So a view can lag more than it would have by waiting, if two honest searches of its class take a few seconds each.
