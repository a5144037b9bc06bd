# A long `IN` list made a healthy cluster seem unavailable

An independent tester (a model) found this.

**How it showed.** A read of 900,000 rows with `machine IN (...)` and 10,000 values failed with `57P03` after a minute. With 4,000 it took 0.1 s.

**The cause.** Past 4,096 values, cells compared each row with every value.

**The fix.** The gateway [rewrites a long list of constants as a binary search](../crates/engine/serve/src/gateway/long_lists.rs), if it is
compared with a column. A page of a scan that takes over a minute for another reason still ends with `57P03`.

**The test.** `a_long_list_becomes_short_ones_that_give_the_same_results`, in that file.

**The cost.** The list is sorted once for each read.
