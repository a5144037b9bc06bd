# Two shared team views counted too little

**Who found it.** The benchmark's check, in [a run at full size](limits-at-full-size.md) of affd8ffb, with no fault:

    skewproof bench --sample-above 0 --check-rows 1000 --shift-every 30 --feed lifecycle --view peaks \
        --workers 4 --worker-threads 6 --routers 4 --team-views 400 --seconds 60 --seed 456571

**How it showed.** Twenty team views were compared with the reference after the feed had ended, and two differed. Both join `task_usage` with `machine_events`, select one platform, and group by job, so they probably read one shared view.
The first groups to differ had the right maximum, and counts of 156,132 for 158,710 and of 246 for 248. The views' subscribers had the same rows as a plain read, so the state is the likelier culprit than the read. `peaks` was exact.

**What the leader's log shows.** The host stalled in the first seconds, and most shared views lagged for over a minute. No node was evicted.
`shared#31`, which is probably theirs, moved from 4 cells to 24 in 21 s while it lagged. Two others were detached and built again, and four narrower ones were being built.

With that seed and 60 views compared, two more runs of that build were exact, and so was one of 4063d60d.

**The cause** was found by reading, after wrong guesses at the migration. A router that is short of time or room *owes* a view its stride, and pays several views at once later. A payment stops at 12 MiB for one worker, or 48 without a critical view, and the views that are left are owed again.
But the payment's message still named them, so their cells applied the version without those rows, and ignored them as repeats when they came. 0.2.0 has the same fault.
Payments are not logged, so it is not proved that this is what that run met. Each such loss would be about 0.3% of its records.

**The fix.** A payment names only the views that it has routed. A stride that is owed again goes before the view's later ones, and counts once towards the limit on what is kept.

**The test.** [`test_owed_strides.py`](../tests/views/test_owed_strides.py) gives four views 13 MB each beside a critical one. Without the fix two of them have no rows at all, on 7deaab8c too. The run at full size has not been repeated with the fix.
