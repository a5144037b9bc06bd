# A commit looked void, and appeared later

**Found by** testers (models). One form was a known issue.

**How it showed.** A client waited for 10 s after `08007`, as the manual said, found nothing, and ran its transaction again. It then counted twice. That took a stopped coordinator, a stalled router, a backlog in one partition, a second attempt with a longer deadline, or a plain `INSERT` into a stream, which had no deadline.

**Cause.** The deadline bounded when a commit was decided, and not when it was seen. Some commits had none.

**Fix.** No rule goes by the clock any more. Reads [wait for an announced or decided commit](announced-commits.md) on their relations, or fail.

**Test.** `tests/tables/test_commit_outcomes.py`, which has the former expected failure. The cases that 7deaab8c can run were seen to fail there.

**Cost.** That of [announced commits](announced-commits.md#cost). While a decided commit is stuck, its relations and their views cannot be read.
