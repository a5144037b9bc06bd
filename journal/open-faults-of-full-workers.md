# Faults of full workers and gateways that are still open

Testers (models) found each on real processes. No cure has been tried but where that is said. The scripts are in [`reproductions`](../tests/known_issues/reproductions/cases.txt), and the causes are from reading.

| Script | Cause | Cure to try |
|---|---|---|
| `recoveries_kill_each_other` | A worker that restores cells holds 300 to 400 MiB beyond its `state_bytes`. Each kill moves cells to the others, and restarts a resync. [Repeated loads](bug-repeated-loads.md) were only a part. | One gate for all builds, with a budget on each worker. Count a build's buffers. |
| `behind_once_rows_freeze` | [Dependents no longer pay](bug-dependents-paid-for-freezing.md), but freezing itself is a quarter of a worker's time, at about a microsecond a row. | Pack each further order from the first copy, and spare the comparison when rows enter. |
| `second_copy_on_full_disk` | A segment leaves memory only for the disk or a checkpoint, and only first copies are saved. | Drop a second copy whose segments the disk refuses. |
| `laggards_pile_cells_on_one_worker` | A worker that was left behind gets no first copies either, whatever the others' memory. [A stopped worker's cells now wait for it](bug-restart-rebuilds-views.md), which may hide this. | Bar it only while the others have room. |
| `two_copies_wait_for_a_table` | A table has one copy, and its lost cell interrupts both copies of its reader. | Let sources inherit `replicas`, as they do priority. |
