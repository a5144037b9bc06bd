# With one node down, the survivor with the slow disk stayed the active controller

## How it showed

`a_broker_with_a_slow_disk_stands_aside_until_the_others_need_it`, in `kafka_outage.rs`, still failed now and then after
[the first fix](bug-slow-controller.md). Broker 3 was not back in sync within a minute of node 2's death, so no append was acknowledged.

## The cause

In both failures that were examined, node 3 had become the active controller. The first fix then kept it in office, and each change of a
leader or an in-sync set queued behind its fsyncs of 300 ms. The controller's commits lagged by up to 12 s.

## The fix

While a controller is silent, an active controller whose disk is far slower than the other's resigns (`SlowController.java`). It waits until
it has committed in its own term, so that the other holds its log and can win. If it wins again, it stays for 15 s.

## The test

That same test, unchanged. It cannot choose who wins the election, so it shows the bug only by chance. Without the fix it failed once in the
suite and once in 8 runs by itself. With the fix it passed 46 runs of 46, 14 to 16 at a time. In 6 of them node 3 won and resigned, and those
took 40 to 44 s, against 29 to 45 s for the others.
