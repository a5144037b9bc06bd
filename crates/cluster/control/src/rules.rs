//! The adjustable numbers that every node uses as it applies the control log.
//!
//! Nodes must all reach the same state, whatever their release. So these are part of that state: a leader
//! that has others [logs](crate::Change::Rules) them, and they apply from that entry on. Every other
//! constant that [`ControlState::apply`](crate::ControlState::apply) uses is part of the stored format.
//! So is the number of times that an entry edits the layout, since logged premises name its epochs.

use serde::{Deserialize, Serialize};

use crate::Version;

/// See the [module's documentation](self).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rules {
    /// Whether a view keeps its input and cells while it is in doubt that it could be built again. Format 26
    /// began without this, and its entries must still have the effect that they had.
    pub holds_in_doubt: bool,
    /// Whether a suspended view holds its records until they have left its range. Format 26 went by a forecast.
    pub has_pins: bool,
    /// So many ids are left out after a halt for lost control entries, which may have given them to streams.
    pub ids_skipped_after_loss: u64,
    /// Whether a table's eras wait for the input that the log holds, and for a copy of the table that is being built.
    /// Format 27 went by the running time alone.
    pub eras_wait: bool,
    /// Whether a recovery that falls back on a living cell leaves its grid to be resynced again. Format 27 did not.
    pub resyncs_returned_cells: bool,
    /// Whether a view that is younger than a sink's place keeps its oldest checkpoint for that sink. Format 27 kept none.
    pub pins_for_successors: bool,
    /// A logged hold expires after this many versions. A gateway that still needs it renews it much
    /// sooner.
    pub hold_lifetime: Version,
    /// A dependent that is this many versions behind is interrupted, which bounds the undo records that
    /// its sources keep for it.
    pub max_dependent_lag: Version,
    /// A stride has at most this many partial versions, since gateways hold all of them.
    pub max_skipped: u64,
    /// The log is trimmed about this many times in one length of the shortest retention.
    pub trim_points_per_retention: i64,
    /// The newest trim points are this close, however long the retentions are.
    pub recent_gap_micros: Option<i64>,
    /// Beyond this many trim points, the one that is closest to its neighbours is dropped.
    pub max_trim_points: usize,
    /// A trim point gives way to a later checkpoint whose partition states are smaller by this much. It held
    /// the pieces of a large statement, which are not worth keeping for a whole retention.
    pub max_extra_bytes: u64,
    /// While new views hold the origin back, this many of the newest trim points are not considered. So a
    /// few views that are created together all start from the same origin.
    pub points_of_grace: usize,
    /// That grace ends when a point is this old, or rare checkpoints would let the log grow for minutes.
    pub longest_grace_micros: i64,
    /// Up to this many values are archived at a time, however little that frees.
    pub few_values: u64,
    /// The first step after a failure archives about this much of each partition.
    pub first_step_bytes: u64,
    /// Each further failure halves the step, down to this.
    pub smallest_step_bytes: u64,
    /// Cells keep at most this many versions for a sink, which bounds their undo records.
    pub max_held_for_sinks: Version,
    /// So many deployments take every version for the sake of sinks. Each adds to the work before every frame.
    pub max_prompt_for_sinks: usize,
    /// A version can be retraced until the cluster has run for this long since.
    pub longest_trail_micros: i64,
}

impl Rules {
    /// Those that a leader of this release logs.
    pub fn current() -> Self {
        Self {
            holds_in_doubt: true,
            has_pins: true,
            eras_wait: true,
            ids_skipped_after_loss: 1 << 16,
            resyncs_returned_cells: true,
            pins_for_successors: true,
            recent_gap_micros: Some(10_000_000),
            ..Self::default()
        }
    }
}

/// Those of a log that names none, so they must never change. To adjust one, change [`Rules::current`].
impl Default for Rules {
    fn default() -> Self {
        Self {
            holds_in_doubt: false,
            has_pins: false,
            eras_wait: false,
            ids_skipped_after_loss: 0,
            resyncs_returned_cells: false,
            pins_for_successors: false,
            hold_lifetime: 256,
            max_dependent_lag: 1024,
            max_skipped: 40,
            trim_points_per_retention: 8,
            recent_gap_micros: None,
            max_trim_points: 32,
            max_extra_bytes: 2 << 20,
            points_of_grace: 4,
            longest_grace_micros: 10_000_000,
            few_values: 4 << 20,
            first_step_bytes: 16 << 20,
            smallest_step_bytes: 1 << 20,
            max_held_for_sinks: 1024,
            max_prompt_for_sinks: 32,
            longest_trail_micros: 300_000_000,
        }
    }
}
