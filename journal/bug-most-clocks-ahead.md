# Open: data expires early if most clocks stay ahead

**How it shows.** Most hosts' clocks are a day ahead for over 10 s, or when the whole cluster starts. One machine is one host. A view of the last hour empties,
retained input is trimmed, and neither returns when the clocks are put right.

**What was tried.** [One wrong clock and brief jumps](bug-one-clock.md) are outvoted or waited out, also by a coordinator that starts during the jump.

**Why the rest has no fix.** Take two histories. In one, the cluster is down for a day and starts with true clocks. In the other, it starts at once with clocks a day ahead.
Its logs, its disks and every time of day are the same in both, and a steady clock does not outlive a reboot. Yet the first must expire a day's records.
Likewise, a clock that jumps ahead and stays there reads exactly as a slow one that has been corrected. Waiting longer only moves the limit, and makes versions late by as much after every real outage.

**The test.** `tests/known_issues/test_known_issues_clocks.py`, expected to fail.
