# The evidence for each promise

The independent checks went through [the list of promises](../docs/changing/promises.md), and wrote down for each what would show that it holds.
For the main promises that is a *record*: all that ordinary clients sent and got back while nodes were killed, paused, cut off or given bad disks.
The others need a sequence of events to be forced. These notes were a column of that list, where they got in the way of a reader who wanted only the promise and its test.

| Promise | What the record must show |
|---|---|
| B1 | Every record that got a 200 is in the last version. |
| B2 | Counts are exact although requests are repeated. |
| B3 | Every answer equals a reference over the records that `skewproof.producers` names. |
| B4 | R3 and S2. |
| B5 | Every gateway and every subscriber reaches a complete and exact version. |
| B6 | The time from a record's making until each subscriber has it. |
| B7 | Refusals are 429s, and B1 holds. |
| B8 | The cost of a record does not grow with the history. |
| B9 | Migrations follow a moving hot key, and B3 holds across them. |
| B10 | B6 at that size. |
| B11 | O13, A8 and A9. |
| I1 | No 200 while two brokers, or the embedded log, are down. |
| I2 | Split, overlapping and late retries change nothing, and new records do. |
| I3 | No version holds a record that was only refused, or never sent. |
| I4 | It gets 200, 429, 503 or no answer. |
| I5 | Statuses, headers and bodies. |
| I6 | Its `beyond` is always empty. |
| I7 | The records past a gap are fresh and exact. |
| I8 | The next read on any gateway has its rows, and one that was refused leaves none. |
| I9 | NULLs, empty and odd texts, decimals and times come back unchanged. |
| I10 | Its records stay fresh while one gateway works. |
| I11 | Every later transaction holds them. |
| I11a | The rows that each of many overlapping requests has left. |
| I11b | No batch is acknowledged while the log is stopped. One that fails saves nothing, and affects no other. |
| I12 | B3, whichever format each retry uses. |
| I13 | The count of each such request's records. |
| I14 | Equal instants come back equal. |
| I15 | `skewproof.streams` and `skewproof.producers`. |
| I16 | Exact counts after it is killed and run again. |
| I17 | B2 and S1 through that client. |
| K1 | Its rows equal the reference's, through retries, deletions and faults. |
| K2 | The same, with several producers and late records. |
| K3 | B3 for views that join tables. |
| K4 | A late, older record stays out. A row that was read is still there after a recovery. |
| K5 | The same statements on both. |
| K6 | No reader sees a part of it. |
| K6a | The same rows and names as before. Reads agree with those of a table that commits each write. |
| K6b | `TRUNCATE`, and then an `INSERT`. |
| K7 | Equal rows are kept, updated and deleted as in PostgreSQL. |
| K8 | It equals the source database, across restarts of both. |
| K9 | They level off under churn. |
| R1 | Its rows are exact at one version between its start and its end. |
| R2 | All who see a version agree on it, and each version holds the one before. |
| R3 | Versions, against the times at which reads started and ended. |
| R4 | All its reads are exact at its first version. |
| R5 | Transactions of over a minute succeed. |
| R6 | Each error's code and time. |
| R7 | The versions within each. |
| R8 | It gets an error, and no work goes on after it. |
| R9 | Its pieces add up to one exact answer. |
| R10 | The same session on both. |
| R11 | `pg_stat_activity`, and each victim's error. |
| R12 | No 429 beside idle transactions. |
| R13 | Its rows, while the view changes and workers die. |
| R14 | The same text, planned afresh. |
| R15 | It equals a view of all the records. |
| P1 | R1, R3 and R4 with `keep_reads = 1`. |
| P2 | Polls are exact while their view is dropped and made again. |
| P3 | `skewproof.kept_reads`. |
| S1 | The rows so far equal the reference. |
| S2 | Each line's version and diff. |
| S3 | S1 and S2. |
| S4 | It is exact, and the others are fresh. |
| S5 | 42P01. |
| S6 | 55000, with the reason. |
| S7 | S1 and S2 for each query. |
| S8 | Sequence numbers rise by one, a repeat is the same, and no short-lived row is missing. |
| S9 | What a real Alertmanager tells a pager, while gateways die and it restarts. |
| S10 | A real Prometheus's samples equal the rows. |
| S11 | Behind a proxy that drops answers, the view equals Prometheus's own samples. |
| V1 | The next read on another gateway is exact. |
| V2 | The next read on another gateway gets 42P01. |
| V3 | The same statement on both. |
| V4 | B3 for each kind. |
| V5 | 0A000. |
| V6 | It is equal to the last bit. |
| V7 | Both agree. |
| V8 | The other groups can still be read. |
| V9 | B3 for `LEFT` and `FULL` joins, `NOT EXISTS`, `NOT IN` and a correlated scalar, while rows change. |
| V10 | B3 for `EXCEPT ALL` and `ROLLUP`. |
| V11 | B3 for a bounded rank, while leaders leave. |
| V12 | Both agree with the reference while rows leave. |
| V13 | Both are exact in one transaction, through faults. |
| V14 | It is accepted, and exact. |
| V15 | B3 without the failing records. |
| V16 | They are exact afterwards, also across a restart. |
| V17 | A view and its reader show the same definition in each transaction. |
| V18 | Refusals without them. |
| V19 | Its readers get the query's answer. |
| V20 | B3 while rows come and go. |
| V21 | The view's other columns can be read, and `COUNT(*)::numeric` is exact. |
| H1 | B3 and S1 while siblings are created and dropped. |
| H2 | It is exact after its input has been trimmed. |
| H3 | They can be read again. |
| H4 | After `ALTER`, the view has left the others. |
| A1 | B6 and no 429, beside the culprit. |
| A2 | `skewproof.views`. |
| A3 | It stays readable at any limit. |
| A4 | It is exact after `RESUME`. |
| A5 | The other views are fresh again. |
| A6 | Each 429 names the view, and other streams get none. |
| A7 | The view is built again, or suspended. |
| A8 | It is exact after its retention has passed, with no `RESUME`. |
| A9 | A 429 that names the view, and none for other streams. |
| A10 | B3 and R3 with `--stride-ms`. |
| C1 | B3 and S1 while `replicas` is altered and workers fail. |
| C2 | Its reads go on, and its transactions keep their versions. |
| C3 | The places of the cells. |
| G1 | The reference, cut at `current_version_time()`. |
| G2 | The times in the order of versions. Every version is exact at its own time. |
| G3 | B2 and B3 after trimming and faults. |
| G4 | It is exact or refused. One well inside the retention is accepted. |
| G5 | G4's refusals begin, and the disks level off. |
| G6 | A new view of the longer one is exact after the shorter has been trimmed. |
| D1 | B5 after the damage and the loss of a worker. |
| D2 | B3 through faults, with the only copy of older input in it. |
| D3 | `skewproof.checkpoints`, and B5 afterwards. |
| D4 | No 55000 without the flag. |
| D5 | Checkpoints go on. |
| D6 | B2 and B5 after the store is emptied and every router restarted. |
| D7 | Each copy's views after the other has run. |
| D8 | The store shrinks again. |
| T1 | B3 over the topic as it is read back. |
| T2 | The view of rejects lists exactly those. |
| T3 | T1 across each change. |
| T4 | The errors of `CREATE`, and `source_state`. |
| T5 | The rows that other projects' serializers wrote. |
| F1 | B1 to B5, and no other node ends. |
| F2 | Views change meanwhile. |
| F3 | F1. |
| F4 | F1. |
| F5 | R2, and an error that says why. |
| F6 | B1. |
| F7a | Late records, reads by key, top-Ns and a crash, at several times the limit. |
| F7 | 429s, and bounded memory. |
| F8 | B1 and B3, and `skewproof.log_damage`. |
| F9 | Dashboards move again after workers are lost. |
| F10 | Appends go on meanwhile. |
| F11 | An error that names the cause. |
| F12 | F1 with `--worker-threads`. |
| X1 | It refuses other addresses, hosts and origins. |
| X2 | 401 and 28P01. Plain text fails. |
| X3 | 403 and 42501, and no other effect. |
| X4 | They close within about a second. |
| X5 | Refusals. |
| X6 | Another account's attempts fail. |
| X7 | Refusals for that user alone. |
| X8 | B6 beside such keys. |
| O1 | Its status, against what reads and writes get. |
| O2 | No process is left, and B1 holds. |
| O3 | It becomes `drained`, and F1 holds. |
| O4 | `/metrics` during a fault. |
| O5 | An error, and never a misreading. |
| O6 | Their own statements succeed. |
| O7 | Their answers are PostgreSQL's. |
| O8 | Its numbers are PostgreSQL's. |
| O9 | The page during a fault. |
| O10 | The units, and its errors. |
| O11 | Their output. |
| O12 | A failing exit code. |
| O13 | Files that the release wrote give DuckDB's answers, before and after retries and new input. |
| O14 | The restored counts lie between those of the versions around the backup's, and retries count once. |
| O15 | Every version holds a prefix while nodes are killed, and edited views equal ones built from all the input. |
| O16 | B3 while each is restarted with another version of the messages. |
| O17 | The installed program starts. |
