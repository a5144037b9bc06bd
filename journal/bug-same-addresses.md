# A copy of the log that advertised its original's addresses stalled the original

## How it showed
A cluster was started on a copy of the log, beside the original, and its coordinator was given the original's `--advertise`. The original's next view was never built.

## The cause
Workers know their coordinators by address. The copy's log lists the original's workers, so its leader sent them its layouts, and they took them.

## The fix
A leader sends a layout only to workers whose heartbeats it has heard. The original's workers send none to the copy. No version is cut until they have been evicted, so they get no new frames either.

The copy itself still needs addresses of its own, since what is sent to its nodes reaches the original's.

## The test
`tests/recovery/test_same_addresses.py`.

## The cost
A member that a leader has not heard yet gets the layout in answer to a later heartbeat.
