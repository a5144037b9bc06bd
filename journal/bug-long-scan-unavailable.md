# An aggregate that took over a minute failed as "unavailable"

**Found by** a tester (a model).

**How it showed.** An aggregate over a live, frozen view got `57P03` after 60 s, even with `statement_timeout = '10min'`. Every retry did the same.

**Cause.** A page ended only when it had enough to send. With few groups, one call read the whole cell, and a call has 60 s.

**Fix.** A page also ends after a million rows. One that holds many buckets in the hope of dropping them goes on, since it would otherwise send them all. Rows were chosen over time because no answer's path depends on a clock.

**Test.** `a_long_scan_for_few_buckets_is_divided_among_many_calls` in [`lookups.rs`](../crates/engine/serve/tests/reads/lookups.rs). It fails without the new end.

**Cost.** A round trip for each million rows of a cell.
