# After a large truncation had been mended, a snapshot that lacked a row stopped nothing

**Who found it.** A tester (a model).

**How it showed.** A table of 700,000 rows was truncated at its source, and mended as the manual says. Three of four later snapshots that each lacked a row left it `live`, with that row.

**The cause.** The origin of a row that a statement has deleted stays. The check looked for only the first 262,144 old origins among the rows.

**The fix.** If there is any old origin, [all are compared](../crates/front/connectors/src/snapshots.rs) with the table's keys, two million keys at a time.

**What remains.** Those origins keep their room until their keys change again.

**The cost.** Such a check reads the origins once more for each two million rows, and copying waits meanwhile.

**The test.** `an_omitted_row_is_found_among_any_number_that_statements_have_deleted` in [`proofs.rs`](../crates/front/connectors/src/settling/tests/proofs.rs) has passes of two keys, and was seen to fail with only one pass. The tester's script holds now.
