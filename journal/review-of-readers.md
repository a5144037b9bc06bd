# A review of remembered plans, exports and alerts

**Result.** A model that had written none of this code read it for wrong answers, and tried its suspicions on real processes. It found none.

| Suspicion | What was done | Outcome |
|---|---|---|
| A remembered plan gives a new constant the old one's type, or keeps the old time zone | 2,240 reads, each also with a comment, which has it planned afresh. They covered 13 types, 28 constants, five forms and two zones. | The same rows, column types and errors. |
| A remembered plan keeps `now()` or a setting, directly or through a plain view | Each was read twice. | They change as they should. |
| An export that has flowed leaves an empty result, which an equal read then shares | Read. | Only reads with a limit, and aggregates, share answers. An export has neither. Nothing else prevents it. |
| An alert that rides on a looser one misses rows when its host comes, goes or grows large | Six subscribers changed their thresholds every few seconds for 45 s. Plans changed 19 times, rows froze constantly, and the view took versions in strides. | 387 versions were compared, and all were right. |
| A slow export repeats or skips rows that freeze or move meanwhile | Two clients paused in the middle of their exports, in the same run. | All 20 were of one version, and whole. |
| A read without a marker goes backward | Read. | The gateway reads up to an end that it asked for after the read began. |

**Not covered:** margins for near-ties beyond a reading of the gateway's half, a split in place under a subscription, paces, several queries on one connection, and bound parameters.
