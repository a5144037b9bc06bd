# Sick brokers

**The problem.** Every append waits for every replica that is in sync, and Kafka trusts a broker again as soon as it is heard. A broker with 50 ms of delay each way kept dashboards 3.4 s stale for as long as that lasted, and a flapping one cost 6.2 s.

**The design.** Guards time round trips to each other. A broker stands aside if two others both find it slow, lossy or flapping, and find each other sound. Its probation doubles.

**Measured,** in one run each on a busy host, with the median still taken over 4 s: the delayed broker cost 3.5 s and was dropped after five seconds, the flapping one cost 4.2 s and then stayed dropped, and 5% loss cost 2.3 s.
The first two runs' final answers were not checked. So the stall ends, but its peak is hardly lower: a flap is only known at its second outage.
