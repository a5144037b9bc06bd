# Faults of full workers and gateways that are still open

Testers (models) found each on real processes. No cure has been tried but where that is said. The scripts are in [`reproductions`](../tests/known_issues/reproductions/cases.txt), and the causes are from reading.

| Script | Cause | Cure to try |
|---|---|---|
| `recoveries_kill_each_other` | A worker that restores cells holds 300 to 400 MiB beyond its `state_bytes`. Each kill moves cells to the others, and restarts a resync. [Repeated loads](bug-repeated-loads.md) were only a part. | [A gate](restarting-full-workers.md#the-gate) has narrowed it. In the latest run one worker was killed, at 590 MiB against 588, and the views healed by themselves. Workers had reached 518 MiB before any fault. Count a build's buffers. |
| `behind_once_rows_freeze` | [Dependents no longer pay](bug-dependents-paid-for-freezing.md), but freezing itself is a quarter of a worker's time, at about a microsecond a row. | Pack each further order from the first copy, and spare the comparison when rows enter. |
| `two_copies_wait_for_a_table` | A table has one copy, and its lost cell interrupts both copies of its reader. | Let sources inherit `replicas`, as they do priority. |
