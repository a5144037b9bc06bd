# An owner could supply the inner view of another user's view

## How it showed

A user with `--create-views` could create `"report#1"`, with the text that `skewproof.views` had shown for it. An administrator's next `report` would then read that user's view, which its owner
may suspend with a `memory_limit`, or set to skip errors.

## The cause

A new view takes an existing view for its inner one if the name and the text are the same, which replacing a view needs.

## The fix

A gateway refuses a materialized view with `#` in its name from anyone but an administrator.

## The test

`test_an_owner_cannot_supply_the_inner_view_of_anothers_view` in [`test_hostile_owners.py`](../tests/security/test_hostile_owners.py).

## The cost

Such names get `42501`. Views that have one already are left as they are.
