# A long value that many rows share ends a worker at each checkpoint

**This is open.** An independent tester (a model) found it.

**How it shows.** A table of 4,500 rows that share ten texts of 250 KB takes its worker past 2.5 GB.

**The cause.** A cell keeps such a value once, but a saved page has it for each row.

**A failed attempt.** A new form of column wrote each shared value once in a page or a frame. That passed a unit test on a view's page,
but the tester's script still counted five kills for a table. The reason was not found, and the change was left out.
