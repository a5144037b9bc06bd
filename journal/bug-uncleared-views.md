# Suspended views were given up before anything had shown that they could be rebuilt

## How it showed

An independent tester (a model) lost suspended views for good, with all their records:

- The stream of a view `WHERE expires_at > now()` was given its first retention.
- A view was replaced by one with a shorter range, which was suspended too before the next checkpoint.
- Somebody tried to create the eighth view of its template, while the store was away for 3 s.
- The eighth view was created while the clocks were a day ahead. After the fall, the seven older ones had no records.

The same tester found four smaller faults. `RESUME` could not accept the gap of a shared view. Input that had been trimmed long ago counted as held, so a stream was refused.
The log was trimmed while the store was down. And `history_from` was NULL for a view that lacked the records of a lost archive.

## The cause

A view with a short range held nothing unless the newest checkpoint listed it. That list was made under the old retention, or before the view existed.

Sharing had a rule of its own: a view without cells changed over to a new shared view at once. The check that the shared view could be built passed for any view without a deployment.

## The fix

The list is turned round (`clearances.rs`). A view with a range holds its input until a checkpoint that began under its present retentions has cleared it.
Trimming, pruning and sharing all ask `holds_input`. A view leaves its own deployment only for a shared view that has been built, and that can be taken back as far at a fall of the clocks.
No shared view is made whose input is known to be trimmed.

A draft cleared a view at the first checkpoint after the `ALTER`. But a checkpoint shows only that the records leave the range within one retention, and old records are trimmed at once.
So a view that has not been saved since holds for one length of its range after the next checkpoint, in which the routers list it if any record would stay longer.

A view that is resumed leaves a shared view that has a gap, and accepts the gap alone. Held input counts from when the view was last cleared.
The origin stands still while the leader cannot check the store. After a lost archive, `history_from` is the time of the origin.

Entries of 22415ca5 are applied as before (`Rules::holds_in_doubt`).

## What a second tester found

Another independent tester (a model) read the first fix, and broke it in four ways.

| Find | Cause | Fix |
|---|---|---|
| A view was lost whose trimmed records had less than a retention left in its range. | Another stream's short retention moved the origin past its checkpoint, which was then pruned. | A cleared view keeps a checkpoint for one retention. The input since is archived for that long anyway. |
| On an idle cluster, a shorter retention still lost a view. | The leader counted the range from the `ALTER`, and the routers from their checkpoint. | Both count from the checkpoint. |
| One object that could not be deleted stopped all trimming. | That counted as a failure to check the store. | It is only shown. |
| After `RESET (retention)`, every new view held input. | The rule for longer retentions ignored the view's range. | It compares the range. |

## What remains

By the code, the first of those is still possible for a view that has never been saved, or that also reads a stream with a shorter retention. Both were later shown, and [pins](pins.md) have replaced this fix.

## The test

`crates/cluster/control/src/holding_tests.rs` draws suspensions, retentions, heirs and shared views around checkpoints, and checks after each step that every view could be rebuilt. It also forces single cases.
The same draws lose views under the earlier rules. `tests/recovery/test_clock_jumps.py` shares views while the clocks are ahead.

## The cost

After a shorter retention, a suspended view delays the freeing of space by one length of its range and a checkpoint. The log grows while the store cannot be read.
A suspended view with a range keeps its checkpoints for one retention. The control state has one more id for each view with a range.
