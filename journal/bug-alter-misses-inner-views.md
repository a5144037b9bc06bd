# ALTER does not reach inner views

**How it showed.** A view with a `LEFT JOIN` was suspended for its `memory_limit`. After the limit was lifted, `RESUME` still failed, naming an
inner view that the user had never defined. `ALTER ... SET (replicas = 2)` doubled only the outermost view's cells, so the loss of a worker
would still stop it.

**The cause.** Inner views copy their view's options when they are created, and are separate views from then on. They hold most of the state of
an outer join, a subquery or a ranking. [SQL](../docs/sql.md#subqueries-and-with) says so, but the pages on limits and on second copies make no exception.

**The fix.** None yet. `ALTER` and `RESUME` should apply to a view's inner views as well. Until then, each can be altered by its own name.

**The test.** `test_a_view_with_an_outer_join_resumes_once_its_memory_limit_is_lifted` in `tests/test_known_issues_checked.py`.
