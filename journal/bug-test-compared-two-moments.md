# A test compared a rate at two moments

**Who found it.** CI, in [`test_metrics_agents.py`](../tests/clients/test_metrics_agents.py). A rate in a query was one scrape ahead of the same rate in a view, in one transaction.

**The cause.** The test was wrong. A view's interval goes by its version's time, and a query's by `now()`. A scrape can come of age between the two.
In 1,230 such transactions, the two differed in exactly those 91 in which one did.

**The fix.** The test begins its transaction again until both clocks give the same samples. Its comparisons and tolerances are the same.
