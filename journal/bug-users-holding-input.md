# A user's view could have everybody's input refused

## How it showed

Two independent testers (models) had a stream refused with 429 for the sake of a suspended view that belonged to an ordinary user.
One view had a range on a time that was stored as a number. The other was created before an administrator shortened the retention, or gave the first.

## The cause

The rule was checked only for a user's own statements, and only against the length of the range. But only timestamps and dates in the future are kept
beyond the retention, so a range on any other time may hold input too.

## The fix

One check (`define/src/holders.rs`) compares the catalogs and owners before and after every statement. It refuses one that leaves a user with such a view, and names the view.
Letting a user's view go at the limit was rejected, since that would lose a view whose history is `'complete'`.

A view also held input whenever its stream's retention had lately been made longer. It now does so only while its range reaches back to what the shorter retention gave up.

## What remains

- A user's range on a timestamp still holds input once the stream has more records from the future than can be kept. That depends on the input, so no check of a definition can find it.
- The same tester found that those kept records are given up by the time of day. After a few seconds with the clocks a day ahead, new views that need them are refused.
  Stamping entries with the time less the jumps in doubt was considered and not tried: every long stop of the cluster is such a jump, and would make all new records look like future ones.

## The test

`tests/isolation/test_users_holding_input.py`, and for what remains `tests/known_issues/test_known_issues_future_records.py`.

## The cost

A user's range on a numeric time now needs `history = 'retained'`. Before shortening a retention, an administrator may have to change users' views.
