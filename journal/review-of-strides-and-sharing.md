# A review of strides, sharing and the sign of zero

We read templates, the inheritance of a shared view's checkpoints, the control state and the routers' half of [strides](strides.md), and the signs of zeros.
Then we forced each suspicion on real processes, with small inputs. Of the workers' half of strides we read only how a cell receives a version, and we did not read the pins.

## Found

- **`percentile_cont` and `sum(DISTINCT)` in a view gave 0 for -0.** Their values are keys, and a key has one zero. They were written while the signs were being added elsewhere.
  [Both now keep the sign beside the values](../crates/language/sql/src/lower/aggregates.rs). The cases are in [`test_negative_zero.py`](../tests/tables/test_negative_zero.py).
- **A view of a stream with `LIMIT 2`, replaced by one with `LIMIT 20`, had four rows.** It inherited a checkpoint that held only each cell's leaders.
  [Such a donor](../crates/language/query/src/inherit.rs) now serves only a view that ranks alike. The test is in [`test_inherited_state.py`](../tests/views/test_inherited_state.py).

## Tried, and right

| suspicion | how it was forced |
|---|---|
| A member takes another's aggregate from their shared view once columns have moved. | `DROP`, `ADD` and `RENAME` on the stream, and `ADD` on a joined table. |
| A member leaves with wrong rows after the log is trimmed. | By priority, by a replacement with another constant, and by a new dependent. Also with strides and frozen rows. |
| An inherited checkpoint goes with its shared view. | Three members left, the rest were dropped, and at once came a backup and a crash. Both were started again. |
| `HAVING` is now part of a read's filter, so a read can fail on a group that it hides, or miss the empty group. | Divisions by zero in filters, orders and sums. `HAVING count(*) = 0` in reads and subscriptions while rows came and expired. |
| Equal constants that print differently share a view. | `1.0` and `1.00`, 0 and -0, a day and 24 hours. |
| A dependent whose streams are quiet misses a change. | `on_error` changed three levels below it, with no input. |
| A change of the prompt views within a stride loses or repeats rows. | Priorities, policies, `ALTER`, a replacement and killed nodes, under chains, unions, rankings and `lag`. Also with moving plans and frozen rows. |

By reading only: a sieve cannot meet a column of another type, since a slot never changes its type. A cut cannot leave out a stream that has records, since positions and streams come in one report.

## Later: narrowing, convoys and arrears

Another reader went through narrowing, resyncs, convoys, arrears and the tasks of lanes, and found no fault. Surveys and sifting were not read.

One meeting was forced, and was right: a sink's shared view is narrowed, and then every worker is killed with versions that the sink has not read.
That showed that the older test of a sink on a shared view had a filter which cannot be shared. It now waits until its views are. Both are in [`test_every_version.py`](../tests/sinks/test_every_version.py).
