# A definition took effect after its client had looked

**Found by** a tester (a model).

**How it showed.** After `08007` for a `DROP`, its session found the table and wrote to it, and the `DROP` landed afterwards. A late `DROP; CREATE; INSERT` took a confirmed put with it.

**Cause.** Nothing could make a definition void while its entry was on its way.

**Fix.** Definitions are [announced](announced-commits.md). Any statement, and any producer of a relation that they drop or alter, waits for the decision or makes it void.

**Test.** `test_a_look_after_an_unknown_outcome_is_final` and `test_a_late_reload_spares_a_producers_put` in `tests/tables/test_commit_outcomes.py`. Both were seen to fail on 7deaab8c.

**Cost.** A definition takes two trips to the log, and statements that come between them wait for the second. If its gateway fails just then, they wait for 2 s.
