# Sharing found on compiled plans, and under a retention

## The problem

A view's template was found by binding its text again. So `'a' = owner` beside another order of conditions, or a select list in another order, made another family. And any retention turned sharing off,
because the only way out of a shared view was a replay of the log. A real feed needs a retention, so in practice nothing was shared.

## Templates

[Lifting](../crates/language/query/src/template.rs) now edits the compiled view: a conjunct leaves an alias's filter, and its column becomes a variable and a key. The rest of the filter is put in one spelling and one order.

The select list, `HAVING` and the aggregates raised the question of errors. A shared view that had one member's `SUM` would list its overflow for members that have no such sum, and under `on_error = 'skip'` would drop their rows.
Keeping errors apart by aggregate would have touched every reader. Instead a template is *open* only if nothing computed from its groups can fail, and aggregates that can overflow must match.
That covers alerts on one stream's counts and extremes, and any order of columns. It leaves out `HAVING` on a join's count.

A member's columns are mapped at each read by comparing the two compiled views. Storing the map was rejected, since a view has up to three providers at a time.

## Leaving without the log

| way | why it was or was not chosen |
|---|---|
| Export the shared view's cells through the member's filter | The usual reason to leave is that the shared view was suspended, and then it has no cells. |
| Make the member a dependent of the shared view | Its life would still depend on the others. |
| Share only views whose ranges lie within the retention | [One record from the future](bug-shared-ranges.md) breaks that, and most of the benchmark's templates join a stream without a range. |
| Let the member inherit the shared view's checkpoints | Chosen. A replaced view already inherits in this way, with a filter over saved keys. |

Inheritance refused any view with an expression that can fail, and `to_timestamp(ts / 1e6)` in a range can. A shared view already counts its failed records under their lifted values, so the heir now takes those that have its constants.

## What was not done

- `IN` lists and thresholds in `WHERE` are not lifted. That needs groups to be merged at each read. Such views keep their own cells, and [the routers' sieve](strides.md) makes their filters cheap.
- No view is answered from a finer one.
- Views with no differing constant are not shared.
- A family that first becomes large enough after its input has been trimmed is not shared.
- Each member that leaves reads the whole of the shared view's checkpoint.
