# Settings that were ignored, or outlived their transaction

## How it showed

A startup option for `repeatable\ read` was accepted and ignored, and so was `SET transaction_isolation`. `SET LOCAL`, and a `SET` that was rolled back, lasted
for the session. Separately, server-sent events repeated a JSON key when two columns had one name, so clients lost a value.

## The cause

Options were split at every space, an isolation level was never checked, and settings knew nothing of transactions.

## The fix

Options are read as PostgreSQL reads them, and the rest is refused. The first change in a transaction saves what a commit and a rollback would each leave.
`DISCARD ALL` takes effect at once, so that no later error in its pipeline can undo it.
An HTTP subscription with a repeated name gets 400.

## The test

`test_a_setting_lasts_as_long_as_in_postgresql`, `test_startup_options_are_obeyed_or_refused` and `test_events_never_repeat_a_key`, in [`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py).

## The cost

Clients that sent unknown options, or subscribed to repeated names, are now refused.
