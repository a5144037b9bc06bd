# Two shared team views counted too little

**This bug is open.** Its cause is not known, and it has been seen once.

**Who found it.** The benchmark's check, in [a run at full size](limits-at-full-size.md) of affd8ffb, with no fault:

    skewproof bench --sample-above 0 --check-rows 1000 --shift-every 30 --feed lifecycle --view peaks \
        --workers 4 --worker-threads 6 --routers 4 --team-views 400 --seconds 60 --seed 456571

**How it showed.** Twenty team views were compared with the reference after the feed had ended, and two differed. Both join `task_usage` with `machine_events`, select one platform, and group by job, so they probably read one shared view.
The first groups to differ had the right maximum, and counts of 156,132 for 158,710 and of 246 for 248. The views' subscribers had the same rows as a plain read, so the state is the likelier culprit than the read. `peaks` was exact.

**What the leader's log shows.** The host stalled in the first seconds, and most shared views lagged for over a minute. No node was evicted.
`shared#31`, which is probably theirs, moved from 4 cells to 24 in 21 s while it lagged. Two others were detached and built again, and four narrower ones were being built.

With that seed and 60 views compared, two more runs of that build were exact, and so was one of 4063d60d. So it is not known which builds have it.

**Where to look.** A migration of a view whose rows are deferred, with several routers and several workers in a process. Then the check itself, whose prefix must be that of the version which a lagging view answers for.

**The test.** `test_team_views_are_exact`, in [`test_known_issues_full_size.py`](../tests/known_issues/test_known_issues_full_size.py), runs that command on request. It may pass.
