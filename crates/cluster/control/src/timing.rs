//! The cluster's timing policy: the timeouts, intervals and pauses by which nodes deal with each
//! other. A few that concern only one module, such as the spacing of input entries, are beside it.
//!
//! No answer depends on these. They decide only how soon a fault is noticed, how soon work is tried
//! again, and how much is batched. A few also say when clocks are believed, and `docs/using/guarantees.md`
//! states what those assume. What an operator can set is in the coordinator's
//! `Policy`. Values that must keep their order are checked when this is compiled, at the end.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

/// The most that [`with_grace`] adds. A silent node must be evicted before it is forgotten.
const MAX_GRACE: Duration = Duration::from_secs(20);

/// A limit after which a node or a view is given up on, plus the stall that this process is told to overlook.
pub fn with_grace(limit: Duration) -> Duration {
    // This variable lets a test without faults outlast a stall of its host. Off because a real fault is
    // noticed that much later. Set it only on a cluster for tests. See journal/tests-on-a-busy-host.md.
    static GRACE: LazyLock<Duration> = LazyLock::new(|| {
        let seconds = std::env::var("SKEWPROOF_GRACE_SECONDS").ok();
        let seconds = seconds.and_then(|seconds| seconds.parse().ok());
        Duration::from_secs(seconds.unwrap_or(0)).min(MAX_GRACE)
    });
    limit + *GRACE
}

// Heartbeats, and the judgement of who is alive

/// How often every node reports to every coordinator.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(125);
/// A node that has been silent for this long is evicted.
pub const DEAD_AFTER: Duration = Duration::from_millis(1500);
/// After this much silence, a worker's cells are rebuilt elsewhere in case it is dead.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(600);
/// Workers that fail together were last heard up to a heartbeat apart, and a little more.
pub const FAILED_TOGETHER_WITHIN: Duration = Duration::from_millis(200);
/// A worker that resumes its heartbeats after a long silence shows that a live worker can be that
/// slow. For this long afterwards, only a longer silence makes a worker suspect.
pub const SLOW_HEARTBEAT_MEMORY: Duration = Duration::from_secs(30);
/// Replaces [`DEAD_AFTER`] when most workers fall silent at once, since the fault is then more
/// likely to be the coordinator's own.
pub const ALL_DEAD_AFTER: Duration = Duration::from_secs(6);
/// Heartbeats that are late this many times within [`STARVATION_MEMORY`] show that hosts are short of
/// CPU time. Silence then has to last longer before it counts.
pub const LATE_HEARTBEATS_WHEN_STARVED: usize = 8;
/// How long late heartbeats are counted towards that.
pub const STARVATION_MEMORY: Duration = Duration::from_secs(10);
/// A router is not blamed for unanswered probes until most workers have been responsive for this long.
pub const PROBES_EXCUSED_FOR: Duration = Duration::from_secs(1);
/// A node is dead this soon if it has hung up, or another process has been heard at its address.
pub const REPLACED_AFTER: Duration = Duration::from_millis(300);
/// A node that sends heartbeats but gets no versions for this long is cut off from its peers.
pub const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
/// The same for a worker that does not hear a router, while that router may be the one at fault.
pub const CUT_OFF_BESIDE_BAD_LINK_AFTER: Duration = Duration::from_secs(8);
/// A coordinator that has heard no node of a role for this long may be the one that is cut off.
pub const IN_TOUCH_WITHIN: Duration = Duration::from_secs(1);
/// A node that is cut off from its peers is given no work for this long. It doubles each time.
pub const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
/// The quarantine doubles up to this.
pub const MAX_QUARANTINE: Duration = Duration::from_secs(40);
/// How often a node pings the peers that it is waiting to hear. Links are judged in such rounds.
pub const LINK_ROUND: Duration = Duration::from_millis(250);
/// A node that has been silent for this long is no longer listed.
pub const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// A worker that another cluster invites gives up its own after this long without a message.
pub const ORPHANED_AFTER: Duration = Duration::from_secs(5);

// Slow nodes, routers' standbys, and planned stops

/// A router loses its partitions if it has not routed a version this long after its standbys could have.
pub const ROUTER_LEFT_BEHIND_AFTER: Duration = Duration::from_millis(300);
/// It then gets none for this long. That doubles each time.
pub const FIRST_PROBATION: Duration = Duration::from_secs(5);
/// The probation doubles up to this.
pub const MAX_PROBATION: Duration = Duration::from_secs(320);
/// The doubling is forgotten this long after a probation has ended.
pub const PROBATION_MEMORY: Duration = Duration::from_secs(60);
/// A worker may be sick if it is this late with versions on average,
pub const SICK_WORKER_LATE_BY: Duration = Duration::from_millis(500);
/// in each second of this time.
pub const WORKER_WATCHED_FOR: Duration = Duration::from_secs(3);
/// It keeps its cells if they have not been rebuilt elsewhere in this time, since no plan changes meanwhile.
pub const SICK_WORKER_REPLACED_WITHIN: Duration = Duration::from_secs(60);
/// A worker's first probation. It is longer than a router's, since its return moves cells.
pub const FIRST_WORKER_PROBATION: Duration = Duration::from_secs(20);
/// How often the leader tells each router what to read, while that does not change.
pub const READING_REPEATED_EVERY: Duration = Duration::from_millis(500);
/// How often a node that is leaving asks whether it may stop.
pub const STANDING_INTERVAL: Duration = Duration::from_millis(50);
/// How long a node waits for the leader to say where it stands.
pub const STANDING_TIMEOUT: Duration = Duration::from_secs(1);
/// It stops once no leader has answered, or the leader has decided nothing, for this long.
pub const LEAVES_UNANSWERED_AFTER: Duration = Duration::from_secs(2);
/// It stops after this long, unless rows might be lost with it. By default, systemd kills it after 90 s.
pub const WORK_HANDED_OVER_WITHIN: Duration = Duration::from_secs(60);
/// The same for a coordinator, since a leader decides nothing while it waits for its heir.
pub const LEAD_HANDED_OVER_WITHIN: Duration = Duration::from_millis(500);
/// A gateway that is leaving goes on serving for this long, while its clients move to others.
pub const CLIENTS_SENT_AWAY_OVER: Duration = Duration::from_secs(2);

// Leading, and cutting versions

/// How often the leader looks over the membership and the views.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(25);
/// A leader with nothing to decide logs that it is alive this often.
pub const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(400);
/// A standby claims the lead when the log has shown nothing from the leader for this long.
pub const TAKEOVER_AFTER: Duration = Duration::from_millis(1500);
/// The same, if the standby hears routers, and has had no heartbeat from the leader for as long either.
pub const TAKEOVER_AFTER_SILENCE: Duration = Duration::from_millis(500);
/// The same, if the leader has closed its connection.
pub const TAKEOVER_AFTER_HANGUP: Duration = Duration::from_millis(300);
/// A new coordinator listens this long first, so that it knows the living from the dead.
pub const LISTEN_FIRST: Duration = Duration::from_millis(300);
/// Every worker must process each new layout. So the time between admissions is this, multiplied by
/// the number of workers up to a thousand.
pub const ADMISSION_SPACING: Duration = Duration::from_micros(100);
/// A coordinator's clock advances by at most this much at a time, so that after a pause it does
/// not find every node silent.
pub const MAX_CLOCK_TICK: Duration = Duration::from_millis(100);
/// Clocks that differ by no more than this agree.
pub const CLOCKS_AGREE_WITHIN: Duration = Duration::from_secs(1);
/// When most clocks jump together, versions follow them only once the jump has lasted this long.
pub const CLOCK_JUMP_BELIEVED_AFTER: Duration = Duration::from_secs(10);
/// A jump of up to this much is never undone. If the clocks go back by it, versions wait for them.
pub const SMALL_CLOCK_JUMP: Duration = Duration::from_secs(30);
/// What it takes to undo a larger jump is kept for at least this much running time.
pub const CLOCK_JUMP_DOUBTED_FOR: Duration = Duration::from_secs(24 * 3600);
/// Reads wait this long for a jump to be undone, once their gateway's clock says that it was wrong.
pub const FALL_AWAITED_FOR: Duration = Duration::from_secs(5);
/// When the clocks go back by more than they have ever jumped ahead, versions wait this long for them
/// to return, and then follow them.
pub const UNEXPLAINED_FALL_AFTER: Duration = Duration::from_secs(120);
/// A decision that has not been read back in this time is made again. At most one of the two takes
/// effect.
pub const DECISION_TIMEOUT: Duration = Duration::from_millis(500);
/// A worker that has reported an old layout for this long is sent the whole of the newest.
pub const RESEND_LAYOUT_AFTER: Duration = Duration::from_millis(400);
/// The versions that a gateway has pinned stay readable for this long after it falls silent.
pub const PINS_OUTLIVE_SILENCE: Duration = Duration::from_secs(10);
/// The time between versions while no input flows, and the most that it is by default.
pub const IDLE_CUT_INTERVAL: Duration = Duration::from_millis(200);
/// A view that keeps up with the views it reads seems about this far behind, since heartbeats bring
/// the news. Beyond that, versions are cut less often, and least often at twice as far.
pub const USUAL_DEPENDENT_LAG: Duration = Duration::from_millis(200);
/// How long to wait between two passes over so many views, when nothing is urgent.
pub fn pause_for_views(views: usize) -> Duration {
    Duration::from_micros(100 * views as u64).min(Duration::from_millis(500))
}
/// How often the leader fits the length of strides to the load.
pub const STRIDE_REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter stride would save too little.
pub const SHORTEST_STRIDE: Duration = Duration::from_millis(40);
/// A stride, its routing and its applying should fit in two seconds.
pub const LONGEST_STRIDE: Duration = Duration::from_millis(640);
/// A router defers the views that it has not come to this long after their stride ended.
pub const LATE_ROWS_DUE_AFTER: Duration = Duration::from_secs(2);

// Building and moving cells

/// Workers often start in groups, so new cells wait this long after the last admission.
pub const STABLE_BEFORE_BUILDING: Duration = Duration::from_millis(150);
/// New plans wait this long after any change of membership.
pub const STABLE_BEFORE_PLANNING: Duration = Duration::from_millis(1500);
/// They also wait this long after a recovery, while readers open their searches in the new cells.
pub const PLANNING_PAUSE_AFTER_RECOVERY: Duration = Duration::from_secs(3);
/// A recovery that is younger than this starts again if more workers fall silent. An older one
/// waits for their eviction, so that workers which are only slow cannot keep it from ending.
pub const RECOVERY_WIDENS_FOR: Duration = Duration::from_secs(1);
/// The pause before an aborted build is started again, which keeps a persistent failure from
/// causing a busy loop.
pub const BUILD_RETRY_PAUSE: Duration = Duration::from_millis(300);
/// While a view has lost cells, that pause doubles with each recovery that fails, up to this.
pub const MAX_BUILD_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A grid is not reshaped for fewer workers until the lost ones have had this long to return.
pub const WAIT_FOR_LOST_WORKERS: Duration = Duration::from_secs(60);
/// The cells of a worker that was told to stop wait this long for it, if the others have no room for them.
pub const STOPPED_WORKER_AWAITED_FOR: Duration = Duration::from_secs(20);
/// The same for one whose process has ended by itself. A supervisor starts it again sooner.
pub const CRASHED_WORKER_AWAITED_FOR: Duration = Duration::from_secs(5);
/// Before its last checkpoint, a worker that keeps its cells waits at most this long for reading back and for builds.
pub const STOP_PREPARED_FOR: Duration = Duration::from_secs(35);
/// That checkpoint's work is spread over no more than this.
pub const LAST_CHECKPOINT_SPREAD: Duration = Duration::from_secs(2);
/// Rows that a view lacks within this time of a change of routers may have been lost with one.
pub const LOST_ROUTER_BLAMED_FOR: Duration = Duration::from_secs(30);
/// A worker that took over a lost cell must be overloaded for this long before the grid is
/// reshaped to relieve it. A checkpoint or a backlog passes sooner.
pub const OVERLOADED_FOR: Duration = Duration::from_secs(10);
/// A view is moved to fewer workers once it has had far too many for this long.
pub const NARROWED_AFTER: Duration = Duration::from_secs(60);
/// The period over which a cell's load is measured for the planner.
pub const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A worker repeats the sample of a cell's stored rows this often.
pub const STORED_SAMPLE_INTERVAL: Duration = Duration::from_secs(4);
/// A cell whose size changes is sampled sooner, but not more often than this.
pub const MIN_STORED_SAMPLE_SPACING: Duration = Duration::from_millis(500);
/// New plans for a large view wait at most this long for the samples of its cells.
pub const STORED_SAMPLES_AWAITED_FOR: Duration = Duration::from_secs(10);
/// A worker that is just over its memory limit waits this long for a cell's first sample before it drops
/// that cell. The leader then waits as long for the sample to arrive.
pub const LAST_SAMPLE_AWAITED_FOR: Duration = Duration::from_secs(1);
/// An overflow that is heard of this soon after a hand-over may be that of a cell which was replaced.
pub const OLD_CELLS_BLAMED_FOR: Duration = Duration::from_secs(5);
/// For this long, overfilling a worker counts against a view's chances of being built again.
pub const OVERFLOWS_COUNTED_FOR: Duration = Duration::from_secs(600);
/// A coordinator keeps a sample that is not repeated for at least this long.
pub const STORED_SAMPLE_KEPT_FOR: Duration = Duration::from_secs(60);
/// A message of history that a cell has not confirmed in this time is sent again. The time doubles
/// with each attempt.
pub const FIRST_LOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// That timeout doubles up to this.
pub const MAX_LOAD_TIMEOUT: Duration = Duration::from_secs(4);
/// A worker refuses history until it has heard of the cell, which takes about this long.
pub const LOAD_RETRY_PAUSE: Duration = Duration::from_millis(20);
/// All the cells of a migration export at the same time, and may share cores and links. They pace
/// themselves so that, between them, they start one page at this interval.
pub const EXPORT_PAGE_SPACING: Duration = Duration::from_micros(100);
/// That spacing stretches an export to no more than this, since a hot key is waiting for it.
pub const MAX_EXPORT_SPREAD: Duration = Duration::from_millis(1200);
/// A worker aims to insert history for no longer than this between two looks at live versions.
pub const LOAD_STEP: Duration = Duration::from_millis(10);
/// Background work may run for at least this long before it gives way to live work.
pub const MIN_BACKGROUND_SLICE: Duration = Duration::from_millis(1);
/// A router's computation that overruns its slice by more than this rests before its next one.
pub const TOLERATED_OVERRUN: Duration = Duration::from_millis(5);
/// A worker looks at its messages at least this often, unless one task takes longer.
pub const WORKER_TURN: Duration = Duration::from_millis(10);
/// One view's work gives way to other work after about this long.
pub const VIEW_SLICE: Duration = Duration::from_millis(2);
/// A page of a view's changes is cut short once its expressions have had this much of a worker's time.
pub const CHANGES_PAGE_TIME: Duration = Duration::from_millis(100);
/// A read gives way to the worker's other work after this long.
pub const READ_SLICE: Duration = Duration::from_millis(2);
/// A read that has had this much of a worker's time lets shorter reads go first.
pub const LONG_READ: Duration = Duration::from_millis(10);
/// The cluster stops waiting for a view once a version has waited this long for it on a worker.
pub const LEFT_BEHIND_AFTER: Duration = Duration::from_millis(250);
/// The same for a critical view. Waiting keeps its backlog in the log, where a new plan can still
/// spread it.
pub const CRITICAL_LEFT_BEHIND_AFTER: Duration = Duration::from_secs(1);
/// How far one kind of a worker's work may run ahead of its share before another gets its turn.
pub const SHARE_LEAD: Duration = Duration::from_millis(5);

// Second copies of cells

/// A worker is left out of a view if it has not applied a version this long after the other copies
/// of all its cells have. This is less than the time that cuts and credit can run ahead of it.
pub const COPY_DROPPED_AFTER: Duration = Duration::from_millis(400);
/// That time doubles whenever leaving a live worker behind costs a build. The doubling is forgotten
/// after this long, and so is the worker, which until then gets no new cells of the view.
pub const LAGGARD_MEMORY: Duration = Duration::from_secs(30);
/// A one-off read also asks the other copy of a cell that has not answered in this time.
pub const HEDGE_READ_AFTER: Duration = Duration::from_millis(50);
/// The same for a subscription. It waits longer, because the other copy must open its searches.
pub const HEDGE_SUBSCRIPTION_AFTER: Duration = Duration::from_millis(200);
/// That wait doubles each time that a subscription changes copies, until it has not for this long.
pub const HEDGE_MEMORY: Duration = Duration::from_secs(10);

// Views that cannot keep up

/// How often the leader looks at how far behind each view is, and at its memory.
pub const LAG_REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A view is lagging once a version has waited this long for it on some worker.
pub const LAGGING_AFTER: Duration = MAX_INGEST_LAG;
/// It has caught up when none has waited for longer than this.
pub const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(1);
/// A view is suspended only if it stays too far behind for this long while the leader runs. After a
/// pause of the whole machine, every view seems far behind for a moment.
pub const SUSPENSION_GRACE: Duration = Duration::from_secs(1);
/// A suspended view is tried again after this long.
pub const FIRST_RETRY_PAUSE: Duration = Duration::from_secs(5);
/// That pause doubles with each attempt that fails, up to this.
pub const MAX_RETRY_PAUSE: Duration = Duration::from_secs(600);
/// An attempt has succeeded once the view has kept up, within its limits, for this long.
pub const RETRY_SUCCEEDS_AFTER: Duration = Duration::from_secs(1);
/// Once it has for this long, its next suspension counts as its first.
pub const RETRIES_FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// Nothing is kept for a suspended view if the trimmed records leave its range this soon.
pub const REBUILD_MAY_WAIT: Duration = Duration::from_secs(5);
/// Once some worker has received no version for this long, though there are newer ones, the time no
/// longer counts towards any view's suspension.
pub const DELIVERY_STALLED_AFTER: Duration = Duration::from_secs(2);
/// A shared view that alone is behind is given this long for each of its views to catch up, before they
/// are each built by themselves. That is about what building them costs.
pub const SHARED_PATIENCE_A_VIEW: Duration = Duration::from_millis(300);
/// The least that this adds up to.
pub const MIN_SHARED_PATIENCE: Duration = Duration::from_secs(10);
/// A shared view is given up sooner if a worker has spent this long on one version of it, and also longer
/// than that version's size explains and than building all its views should take, by the next three.
pub const STUCK_SHARED_AFTER: Duration = Duration::from_millis(750);
/// Each byte of ordinary input takes less than this to apply.
pub const ORDINARY_TIME_A_BYTE: Duration = Duration::from_micros(1);
/// What one more build takes when the log is empty.
pub const LEAST_BUILD_TIME: Duration = Duration::from_millis(10);
/// What each record of the log adds to that.
pub const BUILD_TIME_A_RECORD: Duration = Duration::from_micros(1);
/// A read fails once it has waited this long for a view that is lagging.
pub const LAGGING_READ_DEADLINE: Duration = Duration::from_secs(20);
/// After a view has been suspended to free a machine's memory, no other is for this long.
pub const MEMORY_RELEASE_TIME: Duration = Duration::from_secs(5);
/// A router that has been framing versions for this long chooses at once which views to defer.
pub const HASTY_TRIAGE_AFTER: Duration = Duration::from_millis(100);
/// Deferred rows are lost if no router has claimed to have them for this long.
pub const DEFERRED_LOST_AFTER: Duration = Duration::from_secs(3);
/// The same if a router has been replaced since their frames were delivered.
pub const DEFERRED_LOST_WITH_ROUTER_AFTER: Duration = Duration::from_millis(750);
/// A view is not blamed for falling behind until this long after it has applied a large statement.
pub const LARGE_STATEMENT_GRACE: Duration = Duration::from_secs(30);
/// A large statement that meets overload waits for this long before it is refused.
pub const LARGE_STATEMENT_WAIT: Duration = Duration::from_secs(60);
/// Once a task has run for this long, the memory that its further slices take is measured.
pub const LONG_TASK: Duration = Duration::from_millis(20);

// Checkpoints

/// A router starts to pad a partition when a large statement there has had no new piece for this long.
pub const NEXT_PIECE_AWAITED_FOR: Duration = Duration::from_secs(10);
/// An attempt that outlasts its interval by this much is reported as slow.
pub const SLOW_CHECKPOINT: Duration = Duration::from_secs(10);
/// An attempt ends after this long, and the parts that are missing have failed.
pub const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(600);
/// The longest wait after an attempt that failed, which spares a store that is down or full.
pub const CHECKPOINT_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// The time between sweeps of the checkpoint store while nothing changes, and the least between
/// two checks of its contents.
pub const STORE_SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A leader writes its reservation at least this often, which shows a clone that this cluster has gone on.
pub const RESERVATION_RENEWED_EVERY: Duration = Duration::from_secs(600);
/// Another cluster that writes to the same checkpoint folder counts as gone once it has written
/// nothing for this long, in addition to two intervals between checkpoints.
pub const STRANGERS_BLOBS_KEPT_FOR: Duration = Duration::from_secs(600);
/// A node that has waited this long for one blob uses the log instead, if the log still can serve.
pub const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a router whose input has been trimmed. The leader first has time to find out that only
/// this router cannot read the store, and to give its partitions to another.
pub const ROUTER_STARTS_WITHOUT_STORE_AFTER: Duration = Duration::from_secs(20);
/// A node that has waited this long for one blob tests whether the store answers it at all.
pub const STORE_DOUBTED_AFTER: Duration = Duration::from_secs(3);
/// A read of one blob that has neither ended nor failed for this long counts as failing.
pub const STORE_HUNG_AFTER: Duration = Duration::from_secs(60);
/// A node that could not read a sound store is passed over for this long. It doubles each time.
pub const UNREADING_NODE_AVOIDED_FOR: Duration = Duration::from_secs(60);
/// The first wait before trying the store again. It doubles each time.
pub const FIRST_STORE_RETRY_PAUSE: Duration = Duration::from_millis(100);
/// That wait doubles up to this.
pub const MAX_STORE_RETRY_PAUSE: Duration = Duration::from_secs(1);

// Frames, and a router's credit

/// A router may have as much in flight as the workers have lately applied in this time. It is well
/// above the time that a healthy cluster takes to apply a version.
pub const CREDIT_HORIZON: Duration = Duration::from_secs(1);
/// A router's credit follows the best one-second throughput within this time, so that a brief stall
/// of one worker does not leave all the others idle.
pub const CREDIT_MEMORY: Duration = Duration::from_secs(2);
/// When workers apply versions quickly, a router extrapolates their rate over this much time.
/// Otherwise a new feed would be limited to the data of a few round trips.
pub const CREDIT_FORESIGHT: Duration = Duration::from_millis(800);
/// No rate is inferred from a shorter time than this.
pub const CREDIT_MIN_ROUND_TRIP: Duration = Duration::from_millis(100);
/// After a late version has shrunk a router's allowance, it doubles again at this interval.
pub const CREDIT_DOUBLING_INTERVAL: Duration = Duration::from_secs(2);
/// A stall of a machine also makes versions late. So the allowance stays above half of the best
/// one-second throughput that had no late version, for this long after it was measured.
pub const CREDIT_PROOF_LIFETIME: Duration = Duration::from_secs(30);
/// The time between one router's reports of its positions is this, multiplied by the number of
/// routers. The leader therefore gets at most 2,000 reports a second.
pub const POSITION_REPORT_SPACING: Duration = Duration::from_micros(500);
/// The least time between one router's reports of its positions.
pub const MIN_POSITION_REPORT_SPACING: Duration = Duration::from_millis(2);
/// How often a router reports its sample of the traffic, and probes some workers.
pub const TRAFFIC_INTERVAL: Duration = Duration::from_millis(250);
/// A worker that has had no frame for this long asks the router whether one was lost.
pub const FRAME_OVERDUE_AFTER: Duration = Duration::from_millis(600);
/// The least time between two such questions.
pub const FRAME_INQUIRY_INTERVAL: Duration = Duration::from_millis(300);

// Reads and ingest at a gateway

/// Requests with records are refused while saved ones have waited this long. A lost node is replaced sooner.
pub const MAX_INGEST_LAG: Duration = Duration::from_secs(3);
/// Until they have waited this much longer, a request is first held for up to as long.
pub const REQUESTS_HELD_FOR: Duration = Duration::from_secs(2);
/// Channels begin to need credit when saved records have waited this long.
pub const RATIONED_AFTER: Duration = Duration::from_secs(1);
/// They may then have as much waiting as the workers have lately applied in this time.
pub const INGEST_CREDIT_HORIZON: Duration = Duration::from_secs(2);
/// How often input that is held looks for room.
pub const CREDIT_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Channels are refused too once nothing has been applied for this long.
pub const CHANNELS_HELD_FOR: Duration = Duration::from_secs(10);
/// A statement fails if the control log has not answered in this time.
pub const LOG_DEADLINE: Duration = Duration::from_secs(15);
/// A statement that meets an undecided commit makes it void once it has been announced for this long.
pub const ANNOUNCEMENT_AWAITED_FOR: Duration = Duration::from_secs(2);
/// A reader that may ask about any relation waits this long for the commits that were decided before it came.
/// It then does without their relations.
pub const COMMITS_AWAITED_FOR: Duration = Duration::from_secs(5);
/// How often a gateway moves the deadline of a stage that it still needs.
pub const STAGE_RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// A gateway is not ready once versions have been cut for this long without reaching the workers.
pub const UNDELIVERED_AFTER: Duration = Duration::from_secs(4);
/// A router that has not found out in this time whether a view could be built again is asked anew.
pub const REBUILD_CHECK_DEADLINE: Duration = Duration::from_secs(5);
/// Gateways leave the catalog for at least this long to one whose definition keeps being outdated.
pub const SHORTEST_TURN: Duration = Duration::from_secs(1);
/// The same at most.
pub const LONGEST_TURN: Duration = Duration::from_secs(10);
/// A `DROP` fails if no router has said so in this time.
pub const DROP_CHECK_DEADLINE: Duration = Duration::from_secs(30);
/// The list of connections leaves out a gateway that has not answered in this time.
pub const GATEWAY_CALL_DEADLINE: Duration = Duration::from_secs(2);
/// The least time between the markers by which a gateway confirms records' streams. It bounds the
/// load that ingest puts on the control log.
pub const CONFIRMATION_SPACING: Duration = Duration::from_millis(10);
/// For this long after a marker, reads only ask where the log ends, if it can tell. Each marker wakes
/// every node, but only a marker shows that the log still takes entries.
pub const MARKER_INTERVAL: Duration = Duration::from_millis(500);
/// What is kept for a read is dropped once nobody has asked for it for this long. It is more than a
/// minute, which is a common time between a dashboard's refreshes.
pub const KEPT_FOR: Duration = Duration::from_secs(90);
/// A gateway logs that a kept view is still in use at most this often.
pub const KEPT_RENEWED_AFTER: Duration = Duration::from_secs(15);
/// A kept view that has been suspended is not tried again until this long after its last use.
pub const KEPT_RETRIED_AFTER: Duration = Duration::from_secs(600);
/// A read waits for what is kept for as long as it took without that, but within these bounds.
pub const KEPT_PATIENCE: RangeInclusive<Duration> =
    Duration::from_millis(400)..=Duration::from_secs(3);
/// The longest that a user's scans rest after one of them, while many others of them wait.
pub const MAX_SCAN_REST: Duration = Duration::from_secs(10);
/// A read that keeps meeting faults fails after this long.
pub const READ_DEADLINE: Duration = Duration::from_secs(60);
/// The wait before a read or a subscription tries a newer version after a fault.
pub const READ_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// That wait doubles with each failure in a row, up to this.
pub const MAX_READ_RETRY_PAUSE: Duration = Duration::from_millis(400);
/// While lost cells are rebuilt, subscriptions ask the others for their changes at this interval.
pub const SURVIVORS_ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A worker drops a waiting read if its caller has not asked after it for this long.
pub const READ_ABANDONED_AFTER: Duration = Duration::from_secs(5);
/// How often a gateway that the leader does not hear logs the versions that it needs held.
pub const HOLD_LOGGING_INTERVAL: Duration = Duration::from_millis(250);
/// It goes on doing so for this long, which is longer than any one read may take.
pub const HOLD_LOGGING_PERIOD: Duration = READ_DEADLINE.saturating_mul(2);
/// How long a query of streams' health waits for the routers and the coordinator.
pub const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
/// A reader's cache is dropped after this long unused, unless its version is still held.
pub const READER_LIFETIME: Duration = Duration::from_secs(30);

// Reading the log

/// How often a node asks its log which damaged copies it has met.
pub const DAMAGE_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// How long to wait for an appended command to be read back before appending it again.
pub const READ_BACK_TIMEOUT: Duration = Duration::from_secs(1);
/// The wait before trying the control log again after an error.
pub const CONTROL_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How often a reader that is waiting for an entry checks that the partition is long enough.
pub const BOUNDS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long to wait before looking again for a good copy of a damaged entry.
pub const DAMAGE_PAUSE: Duration = Duration::from_secs(1);
/// How often a node notes on its disk how far the control log reaches.
pub const WITNESS_INTERVAL: Duration = Duration::from_millis(250);
/// How often a node that remembers another cluster's log looks whether that is back.
pub const OTHER_LOG_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An unused log stops waiting for another cluster's once no node has asked for that for this long.
pub const OTHER_LOG_FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

// The transport

/// How often a caller asks the callee whether it is still working on a call.
pub const INQUIRY_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two warnings that another cluster is sending to this node.
pub const FOREIGN_CLUSTER_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// How long to wait for another node to accept a connection.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The wait before connecting again after a failure.
pub const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// A connection that has carried nothing for this long is closed.
pub const IDLE_CONNECTION_LIFETIME: Duration = Duration::from_secs(20);
/// A connection is busy for this long after it has carried an urgent message.
pub const CONNECTION_BUSY_FOR: Duration = Duration::from_millis(150);
/// The longest that a message which is not urgent waits on a busy connection for one that is.
pub const MAX_LINGER: Duration = Duration::from_millis(80);
/// The longest that a process holds a message back, so as to wake its workers once for a whole version,
/// or to send their replies together.
pub const PARCEL_HELD_FOR: Duration = Duration::from_millis(20);
/// A worker's urgent report waits this long for those of the other workers of its process.
pub const NEWS_GATHERED_FOR: Duration = Duration::from_millis(5);

const fn is_shorter(shorter: Duration, longer: Duration) -> bool {
    shorter.as_micros() < longer.as_micros()
}

const _: () = {
    // One late heartbeat raises no suspicion, and suspicion comes before eviction.
    assert!(is_shorter(HEARTBEAT_INTERVAL, FAILED_TOGETHER_WITHIN));
    assert!(is_shorter(FAILED_TOGETHER_WITHIN, SUSPECT_AFTER));
    assert!(is_shorter(SUSPECT_AFTER, DEAD_AFTER));
    assert!(is_shorter(DEAD_AFTER, ALL_DEAD_AFTER));
    assert!(is_shorter(
        ALL_DEAD_AFTER.saturating_add(MAX_GRACE),
        FORGOTTEN_AFTER
    ));
    // An idle cluster is taken neither for a dead leader nor for lost frames.
    assert!(is_shorter(IDLE_CUT_INTERVAL, TAKEOVER_AFTER_HANGUP));
    assert!(is_shorter(SIGN_OF_LIFE_INTERVAL, TAKEOVER_AFTER));
    assert!(is_shorter(IDLE_CUT_INTERVAL, FRAME_OVERDUE_AFTER));
    // A caller that is still waiting asks many times before its read is dropped.
    assert!(is_shorter(
        INQUIRY_INTERVAL.saturating_mul(4),
        READ_ABANDONED_AFTER
    ));
    // A lost node is replaced before the wait for it has input refused.
    assert!(is_shorter(DEAD_AFTER, MAX_INGEST_LAG));
    // Channels that use all their credit neither escape rationing, nor have requests refused.
    assert!(is_shorter(RATIONED_AFTER, INGEST_CREDIT_HORIZON));
    assert!(is_shorter(INGEST_CREDIT_HORIZON, MAX_INGEST_LAG));
};
