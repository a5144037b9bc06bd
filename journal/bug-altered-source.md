# A view answered under the `on_error` that its source used to have

## How it showed
`test_an_error_reaches_the_views_below_for_as_long_as_its_group_has_it` failed now and then on a loaded machine. Just after `ALTER ... SET (on_error = ...)`
had returned, a view below still failed, or still gave rows when it should have failed.

## The cause
The change interrupts the views below, and their workers then refuse reads until they have resynced. But a gateway learns of it from the log, and a
worker only later, from a coordinator. In between, the gateway asked and the worker answered.

## The fix
A one-off read does not ask a grid that the gateway knows to be interrupted, and tries again as after a worker's refusal. Subscriptions did so already.

## The test
`tests/views/test_altered_sources.py`, which pauses the coordinator.

## The cost
None. The workers would have refused the same reads a moment later.
