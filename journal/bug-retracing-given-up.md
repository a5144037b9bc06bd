# Sinks gave up versions that could have been retraced

**Found** by a tester (a model) in a record of clients' requests. The third row was in [a trial of everything together](everything-together.md).

| How it showed | Cause | Fix |
|---|---|---|
| After a worker's outage, with a slow router, a row that came and went was lost. The log called versions of a few seconds' age "too long ago". | The gateway passed over quiet versions without the stand-in, and reported them as saved. The trail then dropped footsteps that the stand-in still had to walk. | Cursors stay with the stand-in. If one fails after making progress, another is opened. |
| A view was suspended for 2 s and then replaced, and a row from those seconds was lost. | A deployment that was not active was never retraced. | It is tried like any other. The router's limits on memory and time still apply, and it contains panics. |
| With no fault, sinks of lagging views had gaps. | A stand-in was given up 120 s after it began, however well it was going. | The limit counts from its last answer. |

The first two fixes are special cases removed. The rule that is left: a version is given up only if a stand-in that began there has failed.

## What remains

A sink that stays five minutes behind falls off the trail, and announces a gap. If a cluster can work out versions only more slowly than it makes them, some must be left out, or else input must be kept without bound.
The trial with lagging views was not run again.

**Cost.** Later changes can wait for a slow retracing for longer than two minutes.

The tests are in [`test_takeovers.py`](../tests/sinks/test_takeovers.py). The limit of 120 s has no test.
