# `ALTER TABLE` lost a whole fetch of a followed table

**How it showed.** A tester (a model) set an option while tables copied a backlog. About one table in 25 then lacked up to 8,192 rows, and was `live` with no lag. A gateway that was frozen across the `ALTER` did it every time.

**The cause.** A new reading of the topic closes the old one by taking all its numbers. That was done only for the table's own records. A late save of the old copier lost its rows, but its origins and its notes of how far it had read were kept.
The new reading took those messages for applied, found no rows, and concluded that statements had deleted them.

**The fix.** A message's record, its origin and the note that it was met are now kept together or not at all.

- The closing entry takes the old reading's numbers in the origins too, and every save covers the same numbers in both.
- The duplicate filter [drops a note about a span](../crates/storage/input/src/topic_note.rs) once its reading is closed.

| Option | Outcome |
|---|---|
| Head each entry with its reading, and drop it whole | Rejected. A gateway packs many requests into one entry, so each partition's save would need an entry of its own. It also needs a new kind of note. |
| Work out what was met from the numbers that were kept | Impossible. Closing takes every number. |
| Check the catalog again before each save | It only narrows the race. |

The notes that are now dropped have no records, so a stored log replays to the same rows. Rows that an earlier release lost in this way do not come back: make such a table again.

**The tests.** `a_save_that_lands_after_its_reading_has_been_closed_loses_no_row` in [`altered.rs`](../crates/front/connectors/src/settling/tests/altered.rs), and [the model](../crates/front/connectors/src/settling/tests/model.rs), whose saves land however late.

**The cost.** Two more empty runs for each partition in a table's entry.
