# The journal

Each entry is about one decision: the problem, the options tried with their numbers, what failed, and
the wrong guesses. For how things stand now, read the [architecture](../docs/architecture.md).

## Skew

- [Spreading a hot value](spreading.md): why a hot value lends its axis, and the schemes that lost.
- [Detecting hot values](detecting-hot-values.md): a sample of whole rows, instead of a sketch for each variable.
- [When to change the plan](when-to-replan.md): quick for a hot job, and still for noise or a flapping key.
- [When the workers are the bottleneck](saturation.md): pricing a move by its work, needing fewer moves, and keeping workers fed.
- [A feed's first second](first-second.md): planning from the first records, before any is delivered.
- [Migration](migration.md): moving state to a new plan while input flows.
- [Amendments](amendments.md): changing a plan without rebuilding every cell.

## Joins and reads

- [The join inside a cell](join.md): its layout, and what it costs in time and memory.
- [Making the join faster](join-speed.md): the profiles, and the races against other engines.
- [Serving](serving.md): merging a group's parts on read, and making that cheap for many dashboards.
- [Groups that span cells](serving-spanning-groups.md): why `task_peaks` grew staler, what it costs the workers, and its second round trip.
- [Recent ranges](ranges.md): expiry in cells that never delete, and trimming the log.
- [Compiling SQL](compiling-sql.md): our own binder and evaluator, with PostgreSQL as the oracle.
- [SQL sessions](sql-sessions.md): PostgreSQL's protocol, transactions, and two paths for a SELECT.

## The log, and failures

- [Versions, fencing and flow control](control-log.md): one meaning for each version, with no consensus of our own.
- [Recovery](recovery.md): how a lost node's state comes back.
- [Losing a machine](losing-a-machine.md): several workers at once, and a recovery that reads only its own share.
- [Checkpoints](checkpoints.md): what writing one costs a worker and its link.
- [Whom to believe](strangers-and-witnesses.md): other clusters on the same ports, unheard gateways, and witnesses that start late.
- [The input log's format](input-format.md): bit-packed columns, instead of Arrow IPC with zstd.
- [From a request to a frame](ingest-cost.md): what gateways, routers and the log cost, and which gateway a producer uses.
- [Kafka](kafka.md): the client, and the guard that holds back a broker with a bad disk.
- [The embedded log](embedded-log.md): torn tails, shortened logs and full disks.

## Checking and measuring

- [The simulator](simulator.md): what it found, and what it cannot see.
- [Checking the promises](checking.md): what clients saw while real nodes failed under load.
- [The benchmark](benchmark.md): measuring staleness, and checking a billion events.
- [The baseline](baseline.md): the whole cluster's figures on one host.
- [Separate machines](separate-machines.md): the cluster across a real network.

## Running it

- [Many nodes on one host](processes.md): ports, discovery, and starting 1,000 workers.
- [Feeding and deploying](feeding-and-deploying.md): topics as streams, producers, and generated units.
- [Fewer passes over a record](fewer-passes.md): late decoding, routing in columns, and larger entries.
- [Security](security.md): closing every port, and what that costs.
- [The console and the metrics](console.md): one page for any view.
