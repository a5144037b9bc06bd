# Checking the fixes for the known losses

Two independent testers (models) ran the outside reproductions and tried the new mechanisms. Most runs were on their authors' builds, and none on the final one.

## The reproductions

On e491e1f2, 201 of the 215 cases about losses and wrong answers held. Ten of the eleven broken ones held once their fixes had landed. The eleventh is a column that is added to a table which follows Debezium.
Three gave no verdict. One has a set-up that a new notice in the rejects disturbs. In two the script was at fault.

Four scripts were adapted: those two, which interrupt Python twice and damage a broker's file of epochs, and two whose set-up had failed, about `VARCHAR` beside `CHAR` and about `latest` behind an open transaction.
A tester who had not adapted them found the copies as strict as the originals.

## What the testers found

| Find | Cause | Outcome |
|---|---|---|
| A Python producer with two gateways stopped for good after one slowly rejected batch. | A hedge that had been answered still counted as unanswered. | Fixed in a324826a. |
| Three more kinds of view kept a skipped record. | See [its page](bug-skipped-record-stays.md). | Fixed. |
| Debezium repeated a half-sent swap of ordinary keys, and a deleted row stayed. | The check for deferrable keys took the repeat for a second row with that key. | See [Debezium's stand-ins](bug-debezium-stand-ins.md). |
| With real Debezium and kills, a table with a deferrable key had seven wrong rows. | Not the key. A killed Connect took [a second snapshot](bug-debezium-stand-ins.md#a-second-snapshot), and never sent those deletions. That was traced in a rerun. | A known issue, which the rejects report. |
| The simulator's fresh seeds had been replaced by fixed ones. | A wish for a suite that never refuses an innocent change. | Undone in c012b3bf. |

## What held

Transactions that write first, `TRUNCATE` and reloads, against a model. Sinks' late changes across takeovers and a restore. Standby routers, handovers and hedges, which counted nothing twice.
Misread checkpoints, suspended range views, and the expiry of frozen rows against DuckDB. Upgrades from fed8c1fc after a stop, a kill and a restore. Each had one to five runs.
