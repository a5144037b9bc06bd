# A commit counted twice, or was saved although it got 40001

**Found by** a tester (a model).

**How it showed.** A gateway lost its link to the log for 12 s just after it had logged a commit, while others made over 4,096. Its client got success and the rows were there twice, or got "nothing was saved" for a transfer that had been made.

**Cause.** The gateway started again from a snapshot, and so never read its answer. It appended the command again, the state had forgotten its id, and the refusal of that repeat was taken for "had no effect".

**Fix.** If the follower has caught up again since a command was sent, any refusal of it becomes `08007`. That covers definitions and drains too.

**Test.** `crates/cluster/follower/tests/missed_answer.rs`. The tester's script holds now.

**Cost.** A true refusal also becomes `08007` if the gateway had to read the log again meanwhile.
