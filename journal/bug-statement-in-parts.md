# A large statement is seen in parts

**How it showed.** [Tables](../docs/tables.md#writing-in-sql) says that a statement's records enter one version, up to about 200 MB. During
an `INSERT` of 400,000 rows and 80 MB, another session counted 53,318, 159,954 and 266,590 rows. `UPDATE` and `COPY` were seen half done too.
A table of four integers is cut after 157,287 rows.

**The cause.** `Batches` ends a batch at 12 MiB, and `Writer::save` appends each batch as an entry of its own, so a cut can fall between
them. The 200 MB is only how much `COPY` keeps before it starts to save. A gateway that dies between two entries leaves the first saved.

**The fix.** None yet. Either a statement's entries must enter together, or a statement that needs several must be refused.

**The test.** `test_a_statement_of_60_megabytes_enters_one_version` in `tests/test_known_issues_checked.py`.
