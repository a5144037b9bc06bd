# A large statement is seen in parts

**How it showed.** [Tables](../docs/tables.md#writing-in-sql) says that a statement's records enter one version, up to about 200 MB. During
an `INSERT` of 400,000 rows and 80 MB, another session counted 53,318, 159,954 and 266,590 rows. `UPDATE` and `COPY` were seen half done too.
A table of four integers is cut after 157,287 rows.

**The cause.** `Batches` ends a batch at 12 MiB, and `Writer::save` appends each batch as an entry of its own, so a cut can fall between
them. The 200 MB is only how much `COPY` keeps before it starts to save. A gateway that dies between two entries leaves the first saved.

**What was tried.** A fix was built, and taken out again because it was worse than the bug. It packed a statement as one entry, and appended that in pieces of 4 MiB. The duplicate
filter kept the pieces, and admitted the whole at the last one. Counts were exact on both logs, through killed gateways, killed routers and trimming.

But one version could then hold 200 MB, which passes the routers' limits for a view that copies its text. Such a view was detached, and suspended the second time. Three `COPY`s of 195 MB, 3 s apart,
suspended two of six self-joins, and with a retention those were lost for good. Other views also waited 3 s for such a version.
So routers must first be able to route and deliver one version a section at a time.

**The test.** `test_a_statement_of_60_megabytes_enters_one_version` in `tests/test_known_issues_checked.py`.
