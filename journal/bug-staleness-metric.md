# The staleness metric left out the subscribers

**Found** by a model-run study of the main job over 53 minutes. Once rows froze, dashboards were 4.4 s stale while the metric showed 1.0 to 1.4 s.

**Cause.** The metric ended where workers apply a version. A subscription's round comes after that, and can take far longer: it reads frozen rows, or it has many rows to send.

**Fix.** Each lane of subscriptions notes the time of the version that it published last. Its gateway's heartbeat has the age of that for its 64 stalest views, so every gateway reports the whole cluster.
The cluster's figure takes in the views that it already counted: critical ones, and those that have not been left behind.

| Option | Why not |
|---|---|
| Time each round, and report the last one's length | A round that never ends would never show. |
| Let each gateway report only its own subscribers | Prometheus is told to scrape two gateways of many, and a console is served by one. |
| Count only the shared lane | The study's stale dashboards were the costly ones, which move to lanes apart. |

The first version counted a lane only once it had published. The test then hung in one run of two: its subscription had just moved to a lane apart, whose first round was the slow one. A lane now counts from the version that it first asks about.

**Left out:** paced subscriptions and kept reads, which lag by design, the time that a client takes to read its updates, and a selection that skips versions while it is scanned again.

The test is [`test_staleness_metric.py`](../tests/operations/test_staleness_metric.py).
