//! The coordinator's settings, which `up` takes too and passes on.

use std::sync::Arc;
use std::time::Duration;

use skewproof_coordinator::Policy;
use skewproof_hypercube::{Partitioning, Shuffle};

#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Tuning (read by coordinators)")]
pub struct Tuning {
    /// How records are spread: skew-aware (the default), static, hash or hash:COLUMN.
    #[arg(long, env = "SKEWPROOF_PARTITIONING")]
    partitioning: Option<Partitioning>,
    /// The time between versions. By default it follows the size of the cluster.
    #[arg(long, env = "SKEWPROOF_CUT_INTERVAL_MS", value_parser = clap::value_parser!(u64).range(1..))]
    cut_interval_ms: Option<u64>,
    /// The time between the versions of views that are not critical, or 0 for every version. By default it follows the load.
    #[arg(long, env = "SKEWPROOF_STRIDE_MS")]
    stride_ms: Option<u64>,
    /// The time between checkpoints.
    #[arg(long, env = "SKEWPROOF_CHECKPOINT_INTERVAL_MS", value_parser = clap::value_parser!(u64).range(1..))]
    checkpoint_interval_ms: Option<u64>,
    /// After a full outage, how long to wait for a missing coordinator, router or gateway, which may
    /// be the only one to know that the log has lost entries [default: 30000].
    #[arg(long, env = "SKEWPROOF_WITNESS_WAIT_MS")]
    witness_wait_ms: Option<u64>,
    // Gains a way out of a mistaken halt, which is nothing to measure. Off because the halt is what
    // keeps a log that has lost entries from being served. Give it only once you know that the
    // node's note is from a copy of the log, or from before a return to a backup. See
    // journal/bug-foreign-note.md.
    /// Ends the halt that has this number in its message, although the control log still lacks what
    /// a node remembered. Use it only if that node was mistaken.
    #[arg(long, env = "SKEWPROOF_LIFT_HALT", value_name = "NUMBER")]
    lift_halt: Option<u32>,
    /// A view that is not critical is suspended once it is this far behind [default: 60000].
    #[arg(long, env = "SKEWPROOF_SUSPEND_AFTER_MS", value_parser = clap::value_parser!(u64).range(1..))]
    suspend_after_ms: Option<u64>,
    /// The most input that is kept for a view that is suspended or behind. Its streams are then refused,
    /// unless it has history = 'retained' [default: 200].
    #[arg(long, env = "SKEWPROOF_HOLD_INPUT_GIB", value_parser = positive)]
    hold_input_gib: Option<f64>,
    // Gains a test many migrations: about 490 in the long run of journal/checking.md. Off because
    // they are needless, and an arbitrary plan can be far worse than the planner's. Turn it on only
    // to test migration.
    /// For tests: move every view to an arbitrary new plan this often.
    #[arg(long, env = "SKEWPROOF_SHUFFLE_PLANS_MS")]
    shuffle_plans_ms: Option<u64>,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| *number > 0.0);
    number.ok_or("it must be a number above zero")
}

impl Tuning {
    pub fn policy(&self) -> Policy {
        let default = Policy::default();
        Policy {
            partitioning: self.partitioning.clone().unwrap_or(default.partitioning),
            stride: self.stride_ms.map(Duration::from_millis),
            cut_interval: self.cut_interval_ms.map(Duration::from_millis),
            checkpoint_interval: self
                .checkpoint_interval_ms
                .map_or(default.checkpoint_interval, Duration::from_millis),
            // A test then has cells of both kinds.
            sheds_from_rows: (self.shuffle_plans_ms).map_or(default.sheds_from_rows, |_| 1000),
            replanning: match self.shuffle_plans_ms {
                Some(every_ms) => Arc::new(Shuffle(Duration::from_millis(every_ms))),
                None => default.replanning,
            },
            witness_timeout: self
                .witness_wait_ms
                .map_or(default.witness_timeout, Duration::from_millis),
            lift_halt: self.lift_halt,
            suspend_after: (self.suspend_after_ms)
                .map_or(default.suspend_after, Duration::from_millis),
            hold_input_bytes: (self.hold_input_gib).map_or(default.hold_input_bytes, |gib| {
                (gib * f64::from(1 << 30)) as u64
            }),
            ..default
        }
    }

    /// The flags that were given, and their values.
    pub fn flags(&self) -> impl Iterator<Item = (&'static str, String)> {
        let millis = |value: Option<u64>| value.map(|value| value.to_string());
        let flags = [
            (
                "--partitioning",
                self.partitioning.as_ref().map(ToString::to_string),
            ),
            ("--stride-ms", millis(self.stride_ms)),
            ("--cut-interval-ms", millis(self.cut_interval_ms)),
            (
                "--checkpoint-interval-ms",
                millis(self.checkpoint_interval_ms),
            ),
            ("--witness-wait-ms", millis(self.witness_wait_ms)),
            ("--lift-halt", self.lift_halt.map(|it| it.to_string())),
            ("--suspend-after-ms", millis(self.suspend_after_ms)),
            (
                "--hold-input-gib",
                self.hold_input_gib.map(|it| it.to_string()),
            ),
            ("--shuffle-plans-ms", millis(self.shuffle_plans_ms)),
        ];
        flags
            .into_iter()
            .filter_map(|(flag, value)| Some((flag, value?)))
    }
}
