# Sharing loses small views once their input is trimmed

**How it showed.** Eight views of three rows differed only in `k = 0` to `k = 7`, so they were shared. Their stream's input was trimmed. Then came
two million records with other values of `k`. The shared view passed the workers' memory limit and was suspended, and all eight views
were lost for good. With seven views, which are not shared, nothing happened.

In the same state, `ALTER` to `priority = 'critical'`, to `replicas = 2` or to a `memory_limit` succeeded and changed nothing: the "critical" view was lost with
the others. A new view on one of the eight was refused with 55000.

**The cause.** A shared view keeps the groups of every constant, and the views' own cells are dropped. The only way back to those is a replay of the log.

**The fix.** None yet. Views should not be shared unless they can always be built again, or a view should be filled from its shared view's rows.

**The test.** The three tests that use the fixture `trimmed` in `tests/test_known_issues_checked.py`.
