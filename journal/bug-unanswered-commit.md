# A commit went on after its client had hung up

**Found by** a tester (a model).

**How it showed.** A client gave up on a slow statement or a paused gateway, and wrote again elsewhere. The first commit then replaced that confirmed write, or counted twice. A commit of two definitions that had got `08007` was even compiled again, and undid a later `ALTER`.

**Cause.** Only reads watched the socket, and the task that decided a commit outlived its statement and kept trying.

**Fix.** Between [a commit's announcement](announced-commits.md) and its decision, the gateway checks that the statement is running, and asks the kernel whether the client has closed. Only the statement itself tries again.

**Test.** `test_nothing_is_decided_after_its_client_has_hung_up` in `tests/tables/test_commit_outcomes.py`. All seven cases were seen to fail on 7deaab8c.

**Cost.** A client must keep its connection open until it has the answer.
