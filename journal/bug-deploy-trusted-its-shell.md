# `skewproof deploy` wrote units that depended on its own shell

An independent tester (a model) found this.

**How it showed.** With `SKEWPROOF_CREDENTIALS` exported, it wrote units without credentials, which it refuses to do from a clean shell.

**The cause.** It checked each unit's command with its own environment.

**The fix.** That check now reads no variable.

**The test.** `test_the_variables_of_the_shell_do_not_stand_in_for_settings` in [`test_deployment.py`](../tests/operations/test_deployment.py).

**The cost.** A setting that a node needs must be in the file.
