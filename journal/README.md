# The journal

The journal records why Skewproof is as it is. Pages are not rewritten when the code moves on, so some use [older words](#older-words) and older file names.
For how things stand now, read [the architecture](../docs/changing/architecture.md).

| Kind | What a page says |
|---|---|
| [Decisions](#decisions) | The problem, the options with their numbers, the choice, what failed, and the wrong guesses. |
| [Measurements](#measurements) | What a run of the whole cluster showed, with its commit and commands. |
| [Reviews and checks](#reviews-and-checks) | How a model tried to break the code, and what it found. |
| [Bugs](#bugs) | How one bug showed, its cause, its fix, its test, and what the fix cost. |

## Start here

These twelve explain most of the design. Read them in this order.

1. [Versions, fencing and flow control](control-log.md): how every node agrees on what a version holds.
2. [The join inside a cell](join.md): what one worker stores.
3. [Spreading a hot value](spreading.md): how skew is handled.
4. [Migration](migration.md): how state moves while input flows.
5. [When to change the plan](when-to-replan.md): which moves are worth their cost.
6. [Serving](serving.md): how dashboards read a group that is spread over workers.
7. [Recovery](recovery.md): how a lost worker's state comes back.
8. [Kafka](kafka.md): why the log needs a guard.
9. [Keeping one view from delaying the others](views-apart.md): how many people share a cluster.
10. [Rows that freeze](frozen-rows.md): how state outgrows memory.
11. [The stages of staleness](stages-of-staleness.md): where the time goes.
12. [Checking the promises](checking.md): how we know that the answers are right.

## Decisions

### Skew

- [Spreading a hot value](spreading.md): why a hot value is split along its own axis, and the schemes that lost.
- [Detecting hot values](detecting-hot-values.md): a sample of whole rows, instead of a sketch for each variable.
- [When to change the plan](when-to-replan.md): quick for a hot job, and still for noise or a flapping key.
- [When the workers are the bottleneck](saturation.md): pricing a move by its work, needing fewer moves, and keeping workers fed.
- [A view's first plan](first-second.md): a guess, replaced through the routers, so that no input waits.
- [A burst does not choose a view's shape](bursts.md): what the planner does when a whole fleet announces itself.
- [Migration](migration.md): moving state to a new plan while input flows.
- [In-place repartition](amendments.md): changing a plan without rebuilding every cell.
- [Splitting a hot key in place](splits-in-place.md): a cell sheds one key, and its searches stay open.
- [Cold hot keys](cold-hot-keys.md): why every move rebuilt every cell at full size, and moves that only add splits.
- [Warm values](warm-values.md): a shape that thins jobs that come and go, splitting a job that fans out, and what a cold hot key costs at saturation.

### The join

- [The join inside a cell](join.md): its layout, and what it costs in time and memory.
- [Making the join faster](join-speed.md): the profiles, and the races against other engines.
- [Keys that fan out](heavy-keys.md): applying a heavy key's changes on reading, against spreading it.
- [One inequality under a hot key](inequalities.md): sorted runs with running totals, instead of visiting every pair.
- [Rows that leave](signed-rows.md): replacing terms instead of subtracting changes, freeing rows, and what other views pay for it.
- [Recent ranges](ranges.md): the first way to expire records, which copied the cells, and trimming the log.
- [Expiry inside the cells](expiry.md): panes against retracting each step's rows, and what a range costs.
- [Views on views](derived-streams.md): changes pulled through routers, and a resync instead of a rebuild after a loss.
- [Records that fail](failing-records.md): one state that serves both `on_error` settings, and exact counts under any plan.
- [Counts and sums that outgrow their types](large-numbers.md): weights of 192 bits, overflows that spoil one value, and counts of 38 digits.

### State on disk

- [Rows that freeze](frozen-rows.md): single rows in packed segments, against pages, groups, Parquet and an LSM tree.
- [Frozen rows at scale](frozen-rows-at-scale.md): one directory in place of a filter for each segment, old jobs that turn hot, and steps.
- [Why large runs with frozen rows did not finish](frozen-rows-under-load.md): directories that filled memory, new machines that read every segment, and a deadlock.
- [Taking a range's step ahead of time](steps-ahead-of-time.md): a shadow of the cell, against results in parts and thawing beforehand.
- [A worker's resident memory](resident-memory.md): a measured budget against counting, and views whose busy rows do not fit.
- [Freezing jobs whose tasks have gone](frozen-jobs.md): only the side rows that no reader can need.
- [Attaching a lost cell](attaching.md): a recovery that reads no frozen row, and a disk that is full.

### The cost of the main job

- [The input log's format](input-format.md): bit-packed columns, instead of Arrow IPC with zstd.
- [From a request to a frame](ingest-cost.md): what gateways, routers and the log cost, and which gateway a producer uses.
- [Fewer passes over a record](fewer-passes.md): late decoding, routing in columns, and larger entries.
- [One open request for all of a producer's batches](ingest-channels.md): channels, and why they gained less than their system calls promised.
- [What a version costs](cost-of-a-version.md): huge pages, the time between cuts, and each role beside its roofline.
- [What an event costs](cost-of-an-event.md): plain bodies, what else was tried, and why half the cores was missed.
- [Several workers in one process](workers-in-one-process.md): parcels, shared threads, and what must treat them as failing together.
- [The stages of staleness](stages-of-staleness.md): where a version's time goes, what collapsing memory stalled, and the first runs of an old view.
- [Why an old view is stale](old-views.md): the work that grew with a view's age.
- [Ranking a crowd by its factors](late-multiplication.md): how a top-N by a count or a sum stays cheap among ties that all grow.

### Reads and subscriptions

- [Serving](serving.md): merging a group's parts on read, and making that cheap for many dashboards.
- [Groups that span cells](serving-spanning-groups.md): why `task_peaks` grew staler, what it costs the workers, and its second round trip.
- [Near ties at the top of a large view](near-ties.md): why every subscription stalled, and when a top-N should stream.
- [Reads when rows can leave](reads-when-rows-leave.md): what relied on growth, spare rows, and ceilings that fall lazily.
- [Keeping one subscription from pausing the others](lanes.md): what a tally costs to open, scans across versions, and lanes.
- [When a subscription leaves the shared lane](staying-apart.md): why a young `task_peaks` had become staler, and what a busy machine's panel cost the others.
- [Reminders that wait until they matter](reminder-slack.md): whether the main job had slowed down, where its CPU time goes, and why a top-N by a count grew dearer with age.
- [Slices, lookups and aggregates on the workers](reads-on-workers.md): reads that can be paused and dropped, and aggregates that ship no rows.
- [Keeping the reads that repeat](kept-reads.md): subscriptions for selections, hidden views for aggregates, and groups found among the first rows.
- [Many readers](many-readers.md): subscriptions that rest, alerts that ride, margins for near-ties, reads without markers, and exports.
- [Ten thousand dashboards](ten-thousand-dashboards.md): popular shapes, searches that survive a split, typed slots, and rows read in batches.
- [Ad hoc reads](ad-hoc-reads.md): our own planner and executor in place of DataFusion, and catalogs as ordinary tables.
- [One limit on a gateway's memory](one-gateway-limit.md): all kinds in one set of books, and who fails when it is full.
- [A crowd that reconnects](crowds-that-reconnect.md): a turnstile that idled the gateway, and four lanes for paced subscribers.
- [Aggregating a stream on the routers](aggregating-streams.md): Arrow batches go into the workers' buckets.
- [Approximate percentiles as tallies](percentile-tallies.md): a histogram that the engine takes for a sum.
- [SELECT from a stream](reading-streams.md): routers search the log backwards, between their frames.
- [Scraped views, and sinks that page](alertmanager.md): alerts as a function of a sink's journal.
- [Metrics from Prometheus and OpenTelemetry](metrics-in.md): counting a retry once when nothing is numbered.
- [Views in git](views-in-git.md): one comparison for `apply` and for dbt.
- [Sinks that miss no version](sinks.md): a journal in a table, and lost versions worked out again by a router.

### SQL

- [Compiling SQL](compiling-sql.md): our own binder and evaluator, with PostgreSQL as the oracle.
- [One binder](one-binder.md): lowering views on the typed plan of reads, and how it compared with rewriting their text.
- [One meaning for an expression](scalar-expressions.md): a table of signatures, decimals of any scale, and a test that draws from the table.
- [The types that schemas arrive with](column-types.md): four new types, and no new kind of value.
- [Outer joins and subqueries](outer-joins.md): padding the optional side, so that every join stays an inner one.
- [Set operations](set-operations.md): `UNION ALL` as one alias that several streams feed, and the rest as rewritings to it.
- [The first rows of each group](first-rows.md): rows packed as texts, leaders kept in each cell, and statistics made of other aggregates.
- [The SQL of alerts](alert-sql.md): one ordered operator for `lag`, frames and `ASOF JOIN`; the clock in any comparison; sets of values; lists.
- [Smaller and cheaper ordered partitions](ordered-partitions.md): compressed blocks, marks for running totals, and why one router still orders a hot key.
- [Nexmark and TPC-H](nexmark-and-tpch.md): from 0.7 times Flink to its equal, and what the rest would take.

### Sessions and definitions

- [SQL sessions](sql-sessions.md): PostgreSQL's protocol, transactions, and the first paths for a SELECT.
- [Stock clients](stock-clients.md): what drivers lost when reads moved, and asyncpg's lookup of types.
- [What stock drivers need](drivers.md): what running them showed, and why `CREATE INDEX` makes nothing.
- [Holding a transaction's changes](transactions.md): a private catalog, merged reads of tables, and what is refused.
- [One commit point](one-commit-point.md): records wait unseen in their partitions, and one entry commits them all.
- [The order of a commit's steps](order-of-a-commit.md): a copy is saved before its original can go, without an atomic commit.
- [Logging compiled definitions](compiled-definitions.md): a gateway logs the difference between two catalogs, in batches.
- [Replacing a view](replacing-a-view.md): why the new view has its own id, and takes the name at a cut.
- [Changing columns, and keeping state](altering.md): slots in the log, and checkpoints that a new view inherits.
- [One path for commits, and one rule for their outcome](announced-commits.md)
- [Why a commit that builds a view is still not atomic](commits-that-build-views.md)
- [Comparing definitions by what they mean](meaning-of-definitions.md)

### Input and tables

- [Whose sequence numbers](whose-numbers.md): numbers for each user, records without numbers, and freeing a dropped stream's producers.
- [Waiting for visibility](waiting-for-visibility.md): how `wait=visible` and `INSERT` know that reads will see their records.
- [Counting a request's duplicates](counting-duplicates.md): asking the router, since a producer's total cannot tell requests apart.
- [Reading what a team has](input-formats.md): Parquet in a child process, Avro and Protobuf through JSON, nested fields, and loading a file once.
- [Feeding and deploying](feeding-and-deploying.md): topics as streams, producers, and generated units.
- [Tables](tables.md): a table as a view that keeps each key's greatest record, what "last" means, and when a deletion is forgotten.
- [Following a database](change-capture.md): Debezium's events, their types, and what its restarts repeat.
- [Declaring how a topic is written](declared-spellings.md): why a table no longer learns from earlier messages, what it rejects instead, and how `ALTER TABLE` gets the rejected changes back.
- [The origins of rows](origins-of-rows.md): why a table records the message that each row came from, and what that replaced.
- [Merging a topic's partitions](merging-partitions.md): keys that move between partitions, and why their order is settled in the copier and not in the table.
- [Changes that a copier cannot see](forgotten-changes.md): why `ALTER TABLE` and very late messages no longer bring back the older row of a moved key.
- [Fences](fences.md): appending records before their names are confirmed.
- [Cutting sooner for a commit](cuts-for-commits.md)
- [Declaring, and stopping wrong tables](stopping-wrong-tables.md): what a topic cannot show, and what it can prove.

### Many views and users

- [Keeping one view from delaying the others](views-apart.md): a queue for each cell, slices on their own stacks, and deferral on routers.
- [Keeping the views that read views apart](dependents-apart.md): who pays for a source's changes, trimming while views come and go, and panics.
- [A suspension that loses nothing](suspension-without-loss.md): held input, retries, views that start late, and records from the future.
- [Strides](strides.md): ordinary views take several versions at once, their rows travel apart, and pins are for one view.
- [Sharing](sharing.md): one hidden view for those that differ in constants, when it starts, and whose errors are whose.
- [Sharing by structure](sharing-by-structure.md): one rule for lists, thresholds and ranges, which is not built, and what stalls a critical view beside many others.
- [Sharing found on compiled plans](sharing-compiled-plans.md): open templates, and leaving a shared view whose input has been trimmed.
- [Narrow shared views](narrow-shared-views.md): a shared view drops the rows that none of its views selects.
- [Thousands of views, measured](thousands-of-views.md): shared replays and surveys, threads for routers, and layouts that share pages.
- [A critical view beside ten times too many others](critical-under-overload.md): keeping its share of the workers.
- [Connections, held versions and owners](connections.md): signals without side effects in SQL, and budgets under which the oldest gives way.

### The log

- [Versions, fencing and flow control](control-log.md): one meaning for each version, with no consensus of our own.
- [Kafka](kafka.md): the client, and the guard that holds back a broker with a bad disk.
- [Kafka without the guard](managed-kafka.md): how nodes know the guard, and entries in messages of 1 MiB.
- [The embedded log](embedded-log.md): torn tails, shortened logs and full disks.
- [A damaged log](damaged-log.md): reading round a bad byte, a broker that mends itself, and halts that end.
- [Checked fetches](checked-fetches.md): why a reader cannot tell that a batch is shifted, and why the broker checks instead.
- [Whom to believe](strangers-and-witnesses.md): other clusters on the same ports, unheard gateways, and witnesses that start late.
- [A retention for each stream](retention-by-archive.md): copying the long-lived records out of a shared log.
- [Archiving on a full disk](archiving-in-steps.md): why the start of the log can move in steps.

### Checkpoints and recovery

- [Checkpoints](checkpoints.md): what writing one costs a worker and its link.
- [Checkpoints in object storage](checkpoint-store.md): parity against two copies, deleting without fencing, and when input may be trimmed.
- [Saving only the rows that were written](patches.md): patches of pages, against rarer checkpoints and hashes of rows.
- [One pack for each process](packs.md): fewer requests, nothing written for idle views, and a store that throttles.
- [An inventory of the store](inventory.md): what listing millions of objects cost, and three kinds of garbage that stayed.
- [A second home for the duplicate filter](logged-filters.md): the control log, against the input log and the workers.
- [Every cold start may be a clone](cold-starts.md): which reservations to keep, and for how long.
- [Recovery](recovery.md): how a lost node's state comes back.
- [Losing a machine](losing-a-machine.md): several workers at once, and a recovery that reads only its own share.
- [Recovery under load](recovery-under-load.md): why subscriptions starved a recovery, and how a worker shares its thread.
- [A recovery that keeps its progress](resumable-recovery.md): takeovers, parallel reads of a checkpoint, and a broker with a slow disk.
- [Second copies](replicas.md): how a slow copy is left behind, and one copy against two at full size.
- [Standby routers](standby-routers.md): leaving a sick router or leader behind in half a second, and what that costs.
- [Overload](overload.md): slowing producers by credit, instead of refusing what has already arrived.
- [Sick brokers](sick-brokers.md): dropping one that is slow, lossy or flapping.
- [Slow workers, and busy hosts](slow-workers.md): telling a sick machine from a hot key or an overload.
- [Planned stops](planned-stops.md): handing over on SIGTERM, and health checks for every role.
- [Clients that go around a sick gateway](hedging-clients.md): hedged batches, and subscribers that move.
- [Stated limits of stored state, and why they remain](limits-that-remain.md)
- [Freezing without waiting](freezing-without-waiting.md): reads of the disk that pause, and a steady pace.
- [Restarting full workers](restarting-full-workers.md): why cells wait for their worker.
- [Searches that go on while memory is full](searches-that-go-on.md): precision changes in place, and why the finest tally was the real harm.

### Upgrades and operation

- [Why data of format 24 is refused](format-25.md).
- [A stored format that can change](stored-format.md): fields by name, and replaying an old log with the code that wrote it.
- [Rules in the log](logged-rules.md): how a release adjusts numbers that every node uses in replay.
- [Rolling upgrades](rolling-upgrades.md): one version of the messages for the cluster, which the leader activates.
- [Backups under load](backups.md): a lease on what the state needs, and keeping offsets in a new log.
- [Packaging](packaging.md): the wheel, the Python client, and OpenSSL in every build.
- [Many nodes on one host](processes.md): ports, discovery, and starting 1,000 workers.
- [The console and the metrics](console.md): one page for any view.
- [A console that does not mislead](honest-console.md): when a feed counts as stopped, who remembers a dead node, and where names come from.
- [The health of a stream's input](stream-health.md): counts that any gateway can give, failing topics, and secrets in errors.

### Security

- [Security](security.md): closing every port, and what that costs.
- [Web pages and local accounts](browsers-and-files.md): which names a gateway answers to, and who can read its files.
- [Chosen keys](chosen-keys.md): a secret for every hash of users' data, and why a seed alone is not enough.
- [Deep statements and bad definitions](deep-statements.md): bounding the tree as it is built, and a log that always replays.

### The code and its tests

- [Restructuring](restructuring.md): layers, nine crates for the cluster, one timing policy, and one lifecycle for a view.
- [Splitting the compiler](splitting-the-compiler.md): expressions, compiled queries and the SQL front end as three crates.
- [The simulator](simulator.md): what it found, and what it cannot see.
- [Faster tests](faster-tests.md): why tests cannot simply be stacked, and which tests are gone.
- [Tests on a busy host](tests-on-a-busy-host.md): grace for tests without faults, and the order of the suite's parts.
- [Features that meet in the simulator](mixed-simulation.md): each seed draws its own, and what is still missing.
- [The benchmark](benchmark.md): measuring staleness, and checking a billion events.
- [The lifecycle feed](lifecycle-feed.md): sizing a feed whose jobs are born and end, and checking views that are too large or have a range.
- [Testing commits against a model](a-model-of-commits.md)

## Measurements

- [Earlier figures, and their targets](earlier-figures-and-targets.md): what older builds reached, and what they missed.
- [The gain over hashing](gain-over-hashing.md): three kinds of plan on workers that are short of CPU time.
- [The baseline](baseline.md): the whole cluster's figures on one host.
- [Separate machines](separate-machines.md): the cluster across a real network.
- [Early results](early-results.md): the full tables from earlier builds, with their commits and commands.
- [The `lifecycle` feed on ten machines](ten-machines.md): what a loss costs the dashboards, tables for 30 minutes, and many views, all at full size.
- [Full size on one busy host](one-busy-host.md): 2 million events a second for ten and fifteen minutes.
- [The main job on separate machines, with Kafka](machines-and-kafka.md): staleness, silent losses, ten times the feed, and Kafka's share of each.
- [Where the time goes](where-the-time-goes.md): each phase at full size, what its machines were doing, and what stops ten times the feed.
- [Races against other engines](races.md): every round of the join alone against differential-dataflow, Flink and a special-purpose program.
- [Results from several builds](middle-results.md): the figures from before they were taken on one commit.
- [The main job, old against new](old-against-new.md): cheaper than 2e1a7bb and 36e11a6, and staler.
- [The figures of one commit](figures-of-one-commit.md): every run behind the performance page, and the trials before them.
- [Everything together](everything-together.md): tables, frozen rows, many views, readers and sinks in one run.
- [The limits of the faster system](limits-at-full-size.md): kills, restarts, 400 team views and everything at once.
- [Where the time goes once memory is full](where-the-time-goes-when-full.md): each phase, and what threads wait for, before and after tuning.
- [Why the overall top 50 stops once memory is full](full-memory-top-n.md)

## Reviews and checks

### The promises, under faults

- [Checking the promises](checking.md): what clients saw while real nodes failed under load.
- [The evidence for each promise](evidence-for-each-promise.md): what a check must see.
- [Checking again, with input trimmed](checking-trimmed-input.md): S3, power loss, a coordinator that grew, and a review of changed tests.
- [Checking tables, chains and the new SQL](checking-tables-and-chains.md): faults with PostgreSQL as the reference, and attacks on promise 8.
- [Checking the list of promises](checking-the-list.md): 134 promises against recorded histories, and the bugs where two features meet.
- [Checking the fixes](checking-the-fixes.md): the outside reproductions before and after, and what full runs of the tests found.
- [Checking the list again](checking-the-list-again.md): random faults found nothing, and reading the code found sixteen more bugs.
- [Checking the list a third time](checking-the-list-a-third-time.md): a misbehaving bucket, 7,400 interrupted writes, and eight more bugs found by reading.
- [Checking the list a fourth time](checking-the-list-a-fourth-time.md): random faults found no loss, and reading and following the operator's pages found about forty bugs.
- [Checking the list a fifth time](checking-the-list-a-fifth-time.md): the last build's histories, the outside reproductions, and what the last fixes cost.
- [Checking every mechanism at once](checking-every-mechanism.md): frozen rows, sinks and shared views, under faults that are drawn from a seed.
- [Checking commits, pages and sick nodes](checking-commits-and-sick-nodes.md): both logs, transfers, a real Alertmanager, and a reader of a range that was wrong after a handover.
- [Checking the fixes for the known losses](checking-the-known-losses.md): 215 reproductions, and five finds in the new code.
- [The outside reproductions on 0.2.0](checking-the-release.md): no loss or wrong answer, ten broken promises, and those without a verdict.
- [The strict run](strict-run.md): the fault scenarios, held to the promised times.

### New code

- [Attacking the fixes](second-attack.md): a limit on what one row may cost, and constants that are equal but not the same.
- [The third attack](third-attack.md): each new port, statement and setting, in a hostile user's hands.
- [A review of splits in place, packs and disks](review-of-packs-and-splits.md): where they meet frozen rows.
- [Reviewing the lowering](reviewing-the-lowering.md): sets, subqueries and time zones in views, against PostgreSQL.
- [A review of strides, sharing and the sign of zero](review-of-strides-and-sharing.md): two wrong answers that were fixed, and seven suspicions that were not confirmed.
- [Sinks that lost changes, or stopped for good](bug-sinks-and-their-receivers.md): refused batches, growing topics and failing rows.
- [Replacements and drops that hurt other readers](bug-changes-beside-other-teams.md): frozen subscriptions, and a deleted pager.
- [A review of sinks, and of processes with several workers](review-of-sinks-and-parcels.md): a view that was sent twice.
- [A review of tables that follow topics](review-of-topics.md): a merge that stopped for good, six silent differences from the source, and one that was mended later.
- [A review of where suspensions, the store and the clocks meet](review-of-losses.md): what it found, and what it did not.
- [A review of frozen rows](review-of-frozen-rows.md): what was forced, and two risks that remain.
- [A review of transactions and large numbers](review-of-answers.md): commits that removed rows before they saved the copy, and five other finds.
- [A review of the manual's caveats, and of changed tests](review-of-caveats-and-tests.md): three silent faults that were fixed, and four differences from PostgreSQL that remain.
- [A review of remembered plans, exports and alerts](review-of-readers.md): what was tried, and what was not.
- [A review of upgrades and backups](review-of-upgrades-and-backups.md): two backups that succeeded and could not be restored whole, and one that could never be taken.
- [A review of the decoders, and a second of ALTER](review-of-input.md): a view lost after a longer retention, renamed columns of topics, and times that wrapped.
- [A review of attaching, sinks, slots and narrow sharing](review-of-attaching-and-sinks.md): a view lost with a router, a cursor that outlived its savepoint, and tests that were overwritten.
- [A review of ALTER and the new input](review-of-altering.md): seven faults, all in code that still held the old columns or name.

## Bugs

### Still open in part

[Known issues](../docs/known-issues.md) says what is left of each.

- [A stream that began at a topic's end began in the wrong place](bug-latest-start.md)
- [A moved key keeps its older row if its producers' clocks disagree](bug-moved-keys-and-clocks.md)
- [A view was lost with a router, while the store was failing](bug-deferred-only-copy.md)
- [A user's view could have everybody's input refused](bug-users-holding-input.md)
- [A node that reaches only some of its peers stalls the cluster](bug-partial-links.md)
- [A broker that took connections and never answered stalled the cluster, which said that it was ready](bug-silent-broker.md)
- [Good messages that were large once decoded stopped a stream for good](bug-swollen-messages.md)
- [A subscription to a large `COUNT(DISTINCT)` fell far behind](bug-distinct-watch.md)
- [Many connections could fill a gateway's memory, or keep it from other users](bug-held-memory.md)
- [A shared view's rows cost its owner every other view](bug-quota-of-shared-views.md)
- [The overall top 50 of `task_peaks` falls behind in a long run](bug-top-drifts.md)
- [The whole cluster stalls for a second or more, several times a minute](bug-periodic-stalls.md)
- [Views come late on nodes that are short of CPU](bug-starved-views.md)
- [One wrong clock expired data](bug-one-clock.md)
- [A transaction can fail beside a definition, with no fault](bug-transaction-beside-definitions.md)
- [A few mixtures of types gave other answers than PostgreSQL](bug-mixed-types.md)
- [A subquery fails on rows that the query around it drops](bug-failing-rows-in-rewrites.md)
- [Later writes overtook earlier ones](bug-overtaken-writes.md)
- [A window over many equal rows ended its router at every start](bug-equal-rows-in-a-window.md)
- [One record thawed all the frozen rows of its key](bug-hot-key-thawed-all.md)
- [A recovery thawed every row that joins a table](bug-resync-thawed-all.md)
- [Long texts were left out of pages and of the memory of reads](bug-wide-pages.md)
- [One answer of a cell could be as large as the whole result](bug-answers-without-a-bound.md)
- [A subscription to wide rows that kept changing got no version](bug-wide-subscription-starved.md)
- [Subscriptions with large limits took a worker past its own](bug-watches-without-a-limit.md)
- [A gateway passed its limit by distinct values and by samples](bug-gateway-counted-too-late.md)
- [Small HTTP requests took a gateway or a worker past its limits](bug-swollen-requests.md)
- [Acknowledged records that ended every router](bug-unreadable-records.md)
- [A restore wrote entries where they did not belong](bug-restore-out-of-place.md)
- [A commit went on after a hang-up that waited behind a pipeline](bug-hang-up-behind-a-pipeline.md)
- [A hedged batch was saved again, in the next relation of its name](bug-hedged-copy-enters-new-table.md)
- [After a restore, records were called saved because another stream had their numbers](bug-relation-after-a-restore.md)
- [Lifting a halt lost a view](bug-lift-loses-a-view.md)
- [After a second lifted halt, a stream's records were acknowledged and discarded](bug-fence-outlives-its-announcement.md)
- [After a lifted halt, a sink skipped versions without a gap](bug-lift-silences-sinks.md)
- [After a lifted halt, a followed table stopped for good](bug-lift-stops-a-followed-table.md)
- [A restore with more partitions revived deleted rows](bug-widened-restore-forgets-a-reading.md)
- [After a lifted halt, a new stream inherited a lost one's records](bug-lifted-halt.md)
- [A rolling restart of full workers rebuilt their views](bug-restart-rebuilds-views.md)
- [`count(DISTINCT)` by very many groups took a gateway past its limit](bug-uncounted-sets.md)
- [Rates and quantiles were wrong with no fault](bug-wrong-rates.md)
- [After an upgrade, some rates kept their old plans](bug-rates-keep-old-plans.md)
- [Faults of full workers and gateways that are still open](open-faults-of-full-workers.md)

### Fixed: SQL and its answers

- [ALTER does not reach inner views](bug-alter-misses-inner-views.md)
- [A view answered under the `on_error` that its source used to have](bug-altered-source.md)
- [A CHAR is not found in a list of texts with trailing spaces](bug-char-in-list.md)
- [A literal of type CHAR is cut to one character](bug-char-literal.md)
- [The reads of one string ignored `default_transaction_isolation`](bug-default-isolation.md)
- [A drop that was delayed on its way to the log was not checked again in full](bug-delayed-drop.md)
- [Subscriptions and kept reads miss a change to an equal value](bug-equal-values.md)
- [`skewproof.errors` hid a lagging view's errors, and failed beside other views' changes](bug-errors-of-lagging-views.md)
- [A key that failed on two streams' values was left out silently](bug-failing-key-across.md)
- [One listed value that failed broke every read](bug-failing-keys.md)
- [postgres_fdw compared texts by another collation than it declared](bug-foreign-collation.md)
- [A parameter of a type that is missing is read as another](bug-foreign-parameters.md)
- [A view kept other rows than its query, when only a subquery had the order](bug-inner-order.md)
- [A kept aggregate can filter groups in place of rows](bug-kept-filter.md)
- [A kept aggregate counts a group that its view skips](bug-kept-overflow.md)
- [A late drop removed somebody else's view](bug-late-drop.md)
- [Tables and views stored the double -0 as 0](bug-negative-zero.md)
- [A RANGE frame over a NUMERIC misses rows at its edge](bug-numeric-frames.md)
- [A constant with very many zeros at its end is refused](bug-padded-constant.md)
- [A subscription to a plain view kept its old definition](bug-plain-view-subscription.md)
- [A few values printed otherwise than in PostgreSQL](bug-printed-corners.md)
- [A few good statements failed with a false reason](bug-refused-spellings.md)
- [A replacement pointed a dependent at another relation](bug-renamed-twice-read.md)
- [Quotes changed when a query was printed and parsed again](bug-reparsed-sql.md)
- [Replacements emptied views, or inherited rows that were not theirs](bug-replacements-lose-history.md)
- [A skipped record stayed in other parts of its view](bug-skipped-record-stays.md)
- [Stored views kept fixed mistakes, or could no longer be replaced](bug-outdated-views.md)
- [A view that could not be renewed went on answering](bug-unrenewed-views-go-on.md)
- [Seven small faults in what SQL means](bug-small-sql-faults.md)
- [Replacing a view can swap the columns of its reader](bug-replace-swaps-a-readers-columns.md)
- [While a view was replaced, its readers got the errors that it skips](bug-replaced-policy.md)
- [Rare forms were misread as they were parsed or rewritten](bug-rewriting-corners.md)
- [Rewriting a view's subquery changed its rows](bug-rewritten-subqueries.md)
- [Two keys of a ROLLUP that had the same value were taken for one](bug-rollup-keys.md)
- [A filter or a top-N on a decimal mean could miss a group](bug-rounded-means.md)
- [A bare name meant `public`, whatever the `search_path`](bug-search-path.md)
- [A session could run what PostgreSQL would have refused](bug-session-leftovers.md)
- [Settings that were ignored, or outlived their transaction](bug-session-settings.md)
- [A session's time zone was ignored](bug-session-zone.md)
- [`SHOW` ended with the tag of a `SELECT`](bug-show-tag.md)
- [Five small differences from PostgreSQL](bug-small-differences.md)
- [A prepared statement misread a replaced view](bug-stale-statement.md)
- [A parameter that was declared as a text took its neighbour's type](bug-string-parameters.md)
- [TUMBLE and HOP are overlooked by renaming, replacing and sampling](bug-time-window-sources.md)
- [A transaction's time and mode, and two settings, differ from PostgreSQL's](bug-transaction-modes.md)
- [A view that sorts by a window function was refused](bug-window-in-order-by.md)
- [A resync that subscriptions never heard of](resync-baseline.md)
- [A view's reader took out expired rows twice, after a cell had moved](bug-attached-baseline.md)
- [A worker with a full disk loses segments that only old versions need](bug-pruned-segments.md)
- [A range beside an ASOF JOIN freed nothing](bug-asof-range.md)
- [The console showed four untrue things](bug-console-untruths.md)
- [DISTINCT was ignored in statistics of pairs](bug-distinct-pairs.md)
- [A record's error never left the range](bug-error-outlives-range.md)
- [A window's FILTER did not guard its argument](bug-filter-of-a-window.md)
- [A top-N missed a leader whose small parts were frozen](bug-frozen-near-ties.md)
- [A polled count of no rows was not equal to zero](bug-kept-count-of-nothing.md)
- [A portal read its rows at the first fetch](bug-late-portals.md)
- [A view of `localtimestamp` silently meant UTC](bug-local-clock-in-a-view.md)
- [A view sorted the items of a set](bug-order-of-items.md)
- [`= ANY` rounded its items to REAL](bug-real-among-decimals.md)
- [A version came back after ROLLBACK TO](bug-savepoint-kept-version.md)
- [One query broke the same tie in two ways](bug-ties-in-copies.md)
- [A view with two bounded ranks had wrong rows](bug-two-bounded-ranks.md)
- [VARCHAR beside CHAR: a wrong deletion, and two refusals](bug-varchar-beside-char.md)
- [TUMBLE and HOP followed the session's zone](bug-windows-in-a-zone.md)
- [A chain of WITH queries was refused](bug-with-chain.md)
- [Parts of the console stayed behind](bug-console-stays-behind.md)
- [Definitions that harmed what they did not name](bug-definitions-and-their-neighbours.md)
- [Readers took names from one version and rows from another](bug-names-and-rows.md)
- [A Python subscriber moved without a snapshot](bug-python-skips-snapshot.md)
- [Three valid inputs were refused](bug-three-needless-refusals.md)
- [`apply` emptied a view after a renaming, and passed over an edit](bug-apply-across-folders.md)
- [Stale files still moved their views](bug-stale-files-with-edits.md)
- [A dump put a topic's values in the wrong column](bug-dump-reused-name.md)
- [The console's lists collapsed under skew, and its counts were wrong](bug-console-under-skew.md)

### Fixed: input and writes

- [An Arrow time beyond the calendar reads back as infinity](bug-arrow-calendar.md)
- [The data of a cancelled COPY could be run as a statement](bug-cancelled-copy.md)
- [A write that said it had failed took effect](bug-cancelled-writes.md)
- [COPY drops what follows a binary file's end](bug-copy-ends.md)
- [COPY lost a file's rows, and wrote arrays unescaped](bug-copy-lines.md)
- [COPY wrote output that could not be read back](bug-copy-separators.md)
- [TRUNCATE of one partition deleted every row](bug-ignored-clauses.md)
- [INSERT ignores some clauses](bug-ignored-insert-clauses.md)
- [An INSERT stored other values than it was given](bug-insert-types.md)
- [A parameter within an inserted expression was taken for text](bug-inserted-parameters.md)
- [A subscriber to `skewproof.producers` missed changes](bug-missed-progress.md)
- [An UPDATE of a table's key destroyed rows](bug-moved-keys.md)
- [Concurrent updates lost acknowledged writes](bug-lost-updates.md)
- [Writes that mixed two moments](bug-writes-of-two-moments.md)
- [A transaction's names came to mean something else](bug-transactions-beside-alter.md)
- [Statements that had been given up took effect later](bug-abandoned-commits.md)
- [A dropped column shifted a plain view's values](bug-shifted-aliases.md)
- [An ALTER that had taken effect said that it had failed](bug-forgotten-outcome.md)
- [The producers changed or gave up on good records](bug-producers-good-records.md)
- [Three rare forms of input were misread](bug-rare-input.md)
- [The Python producer took a redirect for success](bug-redirected-producer.md)
- [A decimal for a time column ended the gateway](bug-decimal-time-ends-gateway.md)
- [Parquet values were garbled in JSONB columns](bug-parquet-documents.md)
- [The Python client changed values](bug-python-changes-values.md)
- [A frame's values took the scale, the offset or the type of their neighbours](bug-frames-share-one-type.md)
- [The Python client lost unfinished writes](bug-python-unfinished-writes.md)
- [CSV with a space after each separator was misread](bug-spaced-csv.md)
- [A gateway that lagged judged requests by its old catalog](bug-stale-catalog.md)
- [A large statement was seen in parts](bug-statement-in-parts.md)
- [A suspended gateway acknowledged records into a dropped stream](bug-suspended-gateway.md)
- [Times that changed on their way in](bug-time-parameters.md)
- [A prepared write counted twice after ADD COLUMN](bug-returning-counted-twice.md)
- [Writes went to columns and tables that an ALTER had changed](bug-writes-beside-alter.md)
- [A large commit that saved nothing blocked its table for a minute](bug-abandoned-stage.md)
- [A commit counted twice, or was saved although it got 40001](bug-commit-applied-twice.md)
- [A commit looked void, and appeared later](bug-commit-looks-void.md)
- [A discarded repeat erased a confirmed SQL write](bug-duplicate-erases-commit.md)
- [Two reloads of empty tables mixed](bug-empty-reload-unchecked.md)
- [A change to an equal value was undone](bug-equal-value-overwritten.md)
- [A backlog brought deleted rows back, and an `ALTER` removed rows that had been put again](bug-eras-end-too-soon.md)
- [Two transactions that created one table both committed](bug-first-loads-mix.md)
- [An integer in a frame's document became a double](bug-frame-widens-integers.md)
- [A definition took effect after its client had looked](bug-late-definitions.md)
- [Four records that were not saved as they were given](bug-load-and-paths.md)
- [Confirmed inserts vanished while their table was rotated](bug-lost-by-rotation.md)
- [A file from pandas lost its index column](bug-pandas-index-lost.md)
- [A producer of other keys failed a reload](bug-producer-starves-reload.md)
- [A commit went on after its client had hung up](bug-unanswered-commit.md)
- [A producer's put vanished while its table was rotated](bug-put-lost-by-rotation.md)

### Fixed: stalls and memory

- [The staleness metric left out the subscribers](bug-staleness-metric.md)
- [Four small Arrow bodies froze a gateway's HTTP](bug-arrow-bomb.md)
- [One EXPLAIN or CREATE ended a gateway, and definitions stalled every node](bug-costly-compilation.md)
- [One read stopped all input after its reader had left](bug-costly-read.md)
- [A costly view froze the others, and could not be dropped](bug-costly-view.md)
- [A second copy on a full disk had its view's input refused for good](bug-second-copy-on-full-disk.md)
- [A worker's memory crept up to the sum of its peaks](bug-memory-after-a-kill.md)
- [One LIKE in a view, or in a reader's kept aggregate, stopped the cluster](bug-endless-call.md)
- [`/readyz` said the wrong thing](bug-false-ready.md)
- [A version of gigabytes stopped the cluster for good](bug-giant-versions.md)
- [Small views held up all input](bug-held-input.md)
- [Idle transactions stopped all input](bug-idle-transactions.md)
- [A subscriber to millions of rows kept starting again](bug-large-subscriber.md)
- [The largest searches waited behind another user's endless ones](bug-largest-searches.md)
- [A long `IN` stalled every view](bug-long-list.md)
- [The only router, and healthy workers, were evicted for falling behind](bug-needless-evictions.md)
- [A panic in taking a read's request ended the worker](bug-panic-in-request.md)
- [Many connections' prepared statements could fill a gateway's memory](bug-parsed-statements.md)
- [`up` moved to other ports after a crash](bug-ports-after-a-crash.md)
- [Many dashboards that poll wait for seconds](bug-slow-polls.md)
- [Subscribers that stopped reading exhausted a gateway's memory](bug-stalled-readers.md)
- [One short statement made values without bound](bug-swollen-values.md)
- [TRUNCATE of a large table killed its gateway](bug-truncate-memory.md)
- [A producer's INSERT or COPY filled a gateway's memory](bug-unbounded-writes.md)
- [One producer could have every other's requests refused, or held up](bug-unfinished-uploads.md)
- [Every gateway was unready while one view resynced](bug-unready-in-a-resync.md)
- [`up` ended every node when its output could not be written](bug-unwritable-output.md)
- [JSONB's `@>` stopped every worker](bug-containment-stall.md)
- [`skewproof.checkpoints` showed no error while a view had no saved copy](bug-healthy-before-checked.md)
- [Beside a full disk, long reads never ended](bug-full-disk-restarts-reads.md)
- [A recovery that had attached a damaged segment never ended](bug-recovery-waits-for-a-lost-segment.md)
- [`history_from` was too early after a pause in the versions](bug-history-from-too-early.md)
- [Two shared team views counted too little](bug-team-views-count-too-little.md)
- [One worker's hung disk stopped all input](bug-hung-disk-stops-input.md)
- [Space was never freed at the limit on frozen rows](bug-full-frozen-limit.md)
- [A read waited a minute for a lost second copy](bug-gone-copy.md)
- [A long `IN` list made a healthy cluster seem unavailable](bug-long-lists.md)
- [A long pipeline kept a gateway from answering others](bug-pipeline-kept-thread.md)
- [A slow read restarted for a minute on a nearly full worker](bug-read-restarted.md)
- [A long value that many rows share ended a worker at each checkpoint](bug-repeated-values.md)
- [Binary numerics and COPY's NULL text could end a gateway](bug-swollen-parameters.md)
- [A view that cannot freeze ended its worker again and again](bug-large-view-ends-workers.md)
- [An aggregate that took over a minute failed as "unavailable"](bug-long-scan-unavailable.md)
- [A heartbeat with an absurd version made a coordinator panic](bug-overflowing-reports.md)
- [A worker that took a stopping one's cell was evicted as slow](bug-receiver-taken-for-slow.md)
- [An ordinary view had a critical view's input refused](bug-refused-for-another-view.md)
- [Repeated loads filled a worker without bound](bug-repeated-loads.md)
- [A record cost twice the CPU time once rows froze](bug-dependents-paid-for-freezing.md)
- [Rising keys kept four bytes for each frozen row](bug-rising-keys.md)
- [A slow worker was not replaced while it held two cells, or filled one](bug-slow-stand-in.md)
- [One worker's loss ended the others, as they compared a table](bug-resync-holds-a-table.md)
- [The overall top 50 stopped once memory was full](bug-top-n-stops-when-full.md)

### Fixed: suspension and sharing

- [Suspended views were given up before anything had shown that they could be rebuilt](bug-uncleared-views.md)
- [No forecast and no failed read deletes a view's only copy](pins.md)
- [A recovery from a slow store evicted healthy workers](bug-slow-store.md)
- [A backfill ignored the memory limit](bug-backfill-memory.md)
- [A gateway's restart, or a slow reader, got a busy view suspended](bug-blamed-for-old-versions.md)
- [A view whose second copies did not fit never came back from a suspension](bug-second-copies-keep-view-suspended.md)
- [A worker that had been briefly slow got no cells, though they fitted nowhere else](bug-laggards-pile-cells.md)
- [Dropping a table with CASCADE removes the only record of a stream](bug-cascade-without-force.md)
- [A change of plan could gather a large, quiet key on one worker](bug-collapsed-key.md)
- [A critical shared view had input refused for rows that nobody selected](bug-critical-shared-view.md)
- [A view was suspended for a limit that had been lifted](bug-lifted-limit.md)
- [A view that a critical view reads was suspended for its memory limit](bug-limit-above-critical.md)
- [Views were lost, or held up the log, because another was slow or suspended](bug-lost-by-suspension.md)
- [A read of a shared view could get another copy's error](bug-neighbours-error.md)
- [A view that reads others could be suspended for a large statement](bug-outrun-by-a-statement.md)
- [A view that had not grown was suspended for the memory of its own migration or resync](bug-passing-memory.md)
- [A view of a recent range was dropped without FORCE, though it could not be built again](bug-ranged-drop.md)
- [The readers of a suspended view could keep it suspended, or fail with it](bug-readers-of-suspended-views.md)
- [Views of a recent range were lost with their shared view](bug-shared-ranges.md)
- [A view that had fallen behind a table did not catch up, and was suspended](bug-slow-catching-up.md)
- [A view waits for a shared view that is stuck on other rows](bug-stuck-shared-view.md)
- [An outage of the routers suspended views for good](bug-suspended-by-outage.md)
- [A CREATE that failed because of a suspension left its view](bug-suspended-create-stays.md)
- [A view was suspended while it waited for rows that a router had lost](bug-suspended-for-lost-rows.md)
- [A view that was suspended as it left a shared view could not be resumed](bug-suspended-while-leaving.md)
- [One suspended view makes every gateway unready](bug-unready-below-a-suspended-view.md)
- [One suspension of a shared view cost its views for good](bug-shared-view-never-returns.md)

### Fixed: checkpoints, recovery and trimming

- [Constant rows needed trimmed input, and a shorter retention freed nothing](bug-needless-retention.md)
- [Trimmed records that nothing accounted for were left out of new views](bug-unaccounted-records.md)
- [Second copies were made again where they did not fit](bug-copies-that-do-not-fit.md)
- [A dropped copy stalls its view](bug-dropped-copy-stalls-its-view.md)
- [A table was lost with its checkpoints, although the log was whole](bug-empty-origin.md)
- [A view that stayed a few seconds behind kept the whole log from being trimmed](bug-lagging-view-stops-trimming.md)
- [A router that kept dying stopped all checkpoints](bug-failing-router.md)
- [A worker that kept dying stopped all checkpoints](bug-failing-worker.md)
- [A node does not start while a file stands in its store's place](bug-file-for-a-store.md)
- [A worker's death suspended a view that the others had room for](bug-full-recovery.md)
- [One view of long texts stopped all checkpoints](bug-huge-text.md)
- [After the store was emptied, input was never trimmed again](bug-lost-origin.md)
- [A store that was out of date for a moment cost every view](bug-misleading-store.md)
- [A view was lost for good because workers were missing for a while](bug-missing-workers.md)
- [A short pause of a worker ended a drain](bug-drain-after-pause.md)
- [Data expired for good if most clocks were ahead](bug-most-clocks-ahead.md)
- [New views kept the log from being trimmed](bug-new-views-keep-log.md)
- [A recovery removes a row that came after its deletion was forgotten](bug-recovery-removes-a-late-row.md)
- [Sharing lost views whose input had been trimmed](bug-shared-view-lost.md)
- [Readers starved a recovery](bug-starved-recovery.md)
- [Views were given up in an unfinished copy of the store](bug-unfinished-copy.md)
- [A disk that was not mounted for a few seconds cost the archives](bug-unmounted-archives.md)
- [One node that could not read the store held up a recovery](bug-worker-without-store.md)
- [What 22415ca5 stored did not open](bug-format-26-stranded.md)
- [Starting 22415ca5 on upgraded data destroyed its checkpoints](bug-older-release-returns.md)
- [A control log of 22415ca5 replayed to another state](bug-replay-of-released-logs.md)
- [Five ways in which a backup failed its owner](bug-backups-with-one-weak-file.md)
- [`deploy` wrote units whose nodes refused their brokers](bug-deploy-accepts-open-brokers.md)
- [One planned stop lost a table whose workers all had good copies](bug-move-evicts-its-receiver.md)
- [An upgrade lost every definition after a replacement](bug-replayed-replacement.md)
- [A cell that a recovery fell back on lost all its rows of another view](bug-returned-cell-loses-rows.md)
- [Two tools did other than their flags said](bug-tools-and-their-flags.md)
- [A planned stop lost a table whose checkpoint had unnoticed damage](bug-stop-trusts-unread-store.md)

### Fixed: Kafka and the log

- [Partitions added to the log lost records, and counted others twice](bug-added-partitions.md)
- [A deposed leader's copy erased entries that were committed after it](bug-committed-in-a-later-epoch.md)
- [A controller's damaged snapshot stopped it for good, or was believed](bug-controller-snapshots.md)
- [A copy of the log made the original answer wrongly](bug-copied-log.md)
- [Data of an earlier build was overwritten, or taken for damaged](bug-earlier-formats.md)
- [A failed request could make a Kafka partition seem wholly trimmed](bug-false-watermarks.md)
- [An outage during a topic's first compaction could erase its newest messages](bug-first-compaction.md)
- [A note about another log halted an intact cluster for good](bug-foreign-note.md)
- [A controller that had forgotten that it led crashed at every start](bug-forgetful-controller.md)
- [A disk from an earlier Kafka overwrote the healthy controllers' metadata](bug-former-cluster-disk.md)
- [Kafka's client can acknowledge a record that the broker refused](bug-inferred-acknowledgement.md)
- [Long definitions stopped the control log from being trimmed](bug-large-snapshot.md)
- [A guard that was paused could elect a copy that was behind](bug-late-election.md)
- [One bit on the way to the embedded log changed an acknowledged record](bug-log-wire.md)
- [One old disk lost messages of a topic that a stream reads](bug-old-disk-of-another-topic.md)
- [On Kafka, a cluster with many views could not restart](bug-recovery-stampede.md)
- [Tables came back empty, because an old definition was now refused](bug-refused-on-replay.md)
- [One broker's bad disk erased the two good copies](bug-returning-disk.md)
- [A copy of the log that advertised its original's addresses stalled the original](bug-same-addresses.md)
- [A copy of the log deleted the original's checkpoints](bug-shared-store.md)
- [A broker waits 30 s for a controller that has fallen silent](bug-silent-controller.md)
- [With one node down and another's disk slow, no controller stayed in office](bug-slow-controller.md)
- [With one node down, the survivor with the slow disk stayed the active controller](bug-slow-active-controller.md)
- [Two last leaders waited for each other, and the way out could lose records](bug-two-last-leaders.md)
- [Settings weakened on a running log lost records](bug-weakened-topics.md)

### Fixed: topics and change events

- [After a large truncation had been mended, a snapshot that lacked a row stopped nothing](bug-dead-origins-hide-a-row.md)
- [A followed table stayed wrong after a truncation, a snapshot or a NaN](bug-proofs-that-were-missed.md)
- [An `UPDATE` just after `SET` or `RESET` was undone](bug-update-just-after-set.md)
- [A deleted row stayed, because compaction had left only its tombstone](bug-compacted-deletion.md)
- [A gzip or zstd batch could not be read](bug-compressed-topics.md)
- [A gateway that had lost the log kept its share of every topic](bug-copier-without-log.md)
- [Records that were deleted from a topic came back after an outage, and a stream counted them](bug-deleted-records.md)
- [One partition without a leader stopped the rest of a gateway's share](bug-leaderless-partition.md)
- [Messages at the offsets of a topic's lost tail were missed](bug-lost-tail.md)
- [A table versioned by Debezium's LSN lost changes](bug-lsn-order.md)
- [A deleted row stayed, because Debezium made up its version](bug-made-up-version.md)
- [Some of Debezium's events are misread](bug-misread-changes.md)
- [Rare forms of upserts were misread](bug-misread-upserts.md)
- [More of Debezium's values were misread](bug-misread-values.md)
- [An insertion lost to a deletion from another partition, or from an earlier build](bug-moved-topic-keys.md)
- [A table with another key than its source's kept old rows, and deleted a wrong one](bug-other-key.md)
- [A stream missed messages after a restore that it did not notice](bug-quick-restore.md)
- [A stream missed messages after its topic's brokers were restored from a backup](bug-restored-topic.md)
- [A copier inferred what its topic no longer showed](bug-inferred-topic-history.md)
- [A topic's lost tail counted twice, or not at all, when it came back](bug-returned-tail.md)
- [One bit in an offset on the way from Kafka lost messages](bug-shifted-batch.md)
- [A restarted copier of many partitions took seconds to resume](bug-slow-resumption.md)
- [Events that could mean two things were taken to mean one](bug-unclear-events.md)
- [Debezium sent one value for another](bug-debezium-stand-ins.md)
- [Nobody copied the share of a gateway that could not reach a topic](bug-unread-share.md)
- [Retention could pass a stream unreported](bug-unreported-retention.md)
- [A second reading left rows in older states](bug-second-reading-goes-back.md)
- [A deletion under a wider key removed another row](bug-deletion-under-wider-key.md)
- [A backfill let a moved key's older change win](bug-late-change-after-backfill.md)
- [A moved key that was written as a decimal kept its older row](bug-moved-decimal-key.md)
- [Values that came with a schema were changed or rejected](bug-registered-values.md)
- [A Protobuf type that was nested after a map was read as its neighbour](bug-nested-protobuf-type.md)
- [A short stall made a restarted copier ask about each partition singly](bug-stalled-lookups.md)
- [`ALTER TABLE` lost a whole fetch of a followed table](bug-late-save-of-a-closed-reading.md)
- [A second reading of a topic deleted, revived and overwrote rows](bug-second-readings-undo-rows.md)
- [Three changes that a followed table judged too early](bug-undecided-changes.md)
- [A table kept rows whose deletions compaction had dropped](bug-dropped-deletions.md)
- [Rows went back while Debezium repeated itself](bug-rows-go-back.md)
- [`RENAME COLUMN` filled NULLs from another field](bug-rename-fills-from-other-field.md)
- [A stream copied a topic twice after it had ceased to be compacted](bug-once-compacted-topic.md)
- [Guards that knew Debezium's fields by only one name](bug-debeziums-own-fields.md)
- [In Avro and Protobuf, Debezium's stand-ins overwrote good values](bug-registered-stand-ins.md)

### Fixed: sinks, pages and samples

- [Alertmanager lost resolutions and alerts](bug-alertmanager-misinformed.md)
- [Alerts were judged by the wrong clock, and by the wrong rule](bug-alerts-judged-again.md)
- [Senders were told to drop good samples, and scrapes lost labels](bug-dropped-samples.md)
- [A sink's repeats and refusals harmed other changes](bug-repeats-and-refusals.md)
- [Sinks gave up versions that could have been retraced](bug-retracing-given-up.md)
- [A sink that was behind at a replacement lost later versions](bug-sink-behind-a-replacement.md)
- [The sinks of a stopped table sent its wrong rows](bug-stopped-tables-sinks.md)
- [A new sink announced rows that its own commit had deleted](bug-sink-saw-half-a-commit.md)
- [A gateway that woke made its sinks lose and repeat changes](bug-woken-gateway-and-its-sinks.md)
- [A new sink's first rows could be dated a version late](bug-first-rows-dated-late.md)

### Fixed: security and quotas

- [Another account could empty a file through `scripts/kafka`, and anyone could order a recovery](bug-kafka-script-trusted-strangers.md)
- [A refused Kafka setting showed its password, and a client could use up a topic's offsets](bug-kafka-secrets-and-offsets.md)
- [A password in an S3 endpoint reached the logs](bug-password-in-endpoint.md)
- [An owner could supply the inner view of another user's view](bug-planted-inner-view.md)
- [Another account could plant a note, or a link in its place](bug-planted-note.md)
- [A replacement was not held to its owner's quota](bug-replacement-beyond-quota.md)
- [Any client could keep a secured broker out of service](bug-strangers-complaints.md)
- [Two bounds on hostile users made others wait](bug-waits-behind-others.md)
- [`skewproof deploy` wrote units that depended on its own shell](bug-deploy-trusted-its-shell.md)
- [A secured cluster's Kafka was open to its network](bug-open-kafka.md)
- [A new user inherited a removed user's sequence numbers](bug-removed-users-numbers.md)

### Fixed: tests and documents

- [A module's wait for cores used up its first test's time](bug-pacing-ate-a-timeout.md)
- [A test of the staleness metric raced the limit on one row's work](bug-test-raced-a-row-limit.md)
- [The documents misled about a source's `TRUNCATE`](bug-captured-truncation.md)
- [Records were lost or changed on their way in](bug-changed-on-the-way-in.md)
- [Four pages left out what a user must know](bug-false-instructions.md)
- [The log's Kafka tests failed now and then, and two kinds could pass without their fault](bug-kafka-test-races.md)
- [A test went on before its node had stopped](bug-late-pause.md)
- [Five small departures from the operator's documents](bug-operator-departures.md)
- [The test of a slow view raced its backlog against its size](bug-slow-and-large.md)
- [End-to-end tests that could fail by chance, and a run that stopped at its first failure](bug-test-races.md)
- [`up` took the ports that outgoing connections get on some machines](bug-ports-of-outgoing-connections.md)
- [A test compared a rate at two moments](bug-test-compared-two-moments.md)
- [A test of a misread store assumed that one wrong bit spoils a whole object](bug-test-spoilt-one-page.md)
- [An acknowledged entry that a simulated power cut lost](fsync-after-a-power-cut.md)

## Older words

[The glossary](../docs/changing/glossary.md) defines the words that are in use now.

| An older entry says | It is now called |
|---|---|
| loan, lending | hot-key split |
| a loan's factor | digit |
| strain, of a cell | output skew |
| amendment | in-place repartition |
| lane, of a router | partition reader |
| roster | liveness |
| floor, of a cut | frontier |
| a router's window | credit |
| courier | state sender |
| errand | background work |
| round, of a checkpoint | checkpoint attempt |
| order, in the control log | command |
| deaf | isolated |
| exile | quarantine |
| portion | batch |
| hub and spoke, of a star join | fact table and dimension |
| spine | root factor |
| meeting, of two chains | intersection |
| cut, of a top-N | threshold |
| digest, of a group's keys | hash |
| sieve | Bloom filter |
| debut, preview | These were removed: see [a view's first plan](first-second.md). |
| convoy | This was replaced by batching in the transport. |
| the `cluster` crate | the nine crates in `crates/cluster` |
