//! Where a router finds a partition's duplicate filter, and how it logs the copy that outlives the store.
//!
//! The `control` crate's `logged_filters.rs` says why there is a copy.

use std::time::Duration;

use skewproof_control::{Command, ControlState, FilterPiece, Subject, Version, timing};
use skewproof_follower::{Control, PartitionState};
use skewproof_log::{Log, Partition};
use skewproof_transfer::Blobs;
use tokio::time::{sleep, timeout};

/// On average, a partition's copies add at most this much to the control log in a second. The filters of
/// millions of producers are therefore logged less often than checkpoints are taken.
const LOGGED_BYTES_A_SECOND: f64 = 64.0 * 1024.0;

/// A version that every worker has received, and a partition's state at its cut.
pub type Start = (Version, PartitionState);

/// Logs a copy of a partition's state, and returns when the next may follow.
pub async fn log_copy(blobs: &Blobs, control: &Control, partition: u32, (version, state): Start) {
    let offset = state.position.offset;
    let Ok(bytes) = blobs.store().pack(state).await else {
        return sleep(timing::CHECKPOINT_RETRY_PAUSE).await;
    };
    tracing::debug!(partition, version, bytes = bytes.len(), "logging a filter");
    for piece in FilterPiece::split(partition, (version, offset), &bytes) {
        // This command is never refused.
        let _ = control.command(Command::LogFilter(piece)).await;
    }
    sleep(Duration::from_secs_f64(
        bytes.len() as f64 / LOGGED_BYTES_A_SECOND,
    ))
    .await;
}

/// Where to start reading a partition. A checkpoint is logged only after every worker has received
/// its version, so every frame that is still needed comes after any of these places.
///
/// The store is asked first unless it is known to be failing. A router that alone cannot read it is then
/// found out, and loses its partitions before it saves them where nobody else looks.
pub async fn starting_point(
    (log, blobs, control): (&dyn Log, &Blobs, &Control),
    state: &ControlState,
    partition: u32,
) -> Start {
    let without_store = async {
        let patience = match state.retention.first_kept(partition) {
            _ if state.checkpoints.trouble(Subject::Partitions).is_some()
                && state.logged_filters.of(partition).is_some() =>
            {
                Duration::ZERO
            }
            0 => timing::STORE_TIMEOUT,
            _ => timing::ROUTER_STARTS_WITHOUT_STORE_AFTER,
        };
        let is_doubted = |it: &ControlState| {
            it.checkpoints.doubts.contains_key(&Subject::Partitions)
                && state.logged_filters.of(partition).is_some()
        };
        let _either = timeout(patience, control.until(is_doubted)).await;
        if let Some(start) = from_control_log(blobs, state, partition).await {
            return start;
        }
        while !(log.bounds(Partition::input(partition)).await).is_ok_and(|held| held.start == 0) {
            sleep(timing::STORE_TIMEOUT).await;
        }
        tracing::warn!("reading input partition {partition} from its start");
        Start::default()
    };
    let stored = tokio::select! {
        biased;
        stored = from_store(blobs, state, partition) => stored,
        start = without_store => return start,
    };
    match stored {
        Some(start) => start,
        None => (from_control_log(blobs, state, partition).await).unwrap_or_default(),
    }
}

/// The newest checkpoint that is not damaged, or else the log's origin. It waits for the store.
async fn from_store(blobs: &Blobs, state: &ControlState, partition: u32) -> Option<Start> {
    let checkpoints = (state.checkpoints.all().iter().rev())
        .filter(|checkpoint| Some(checkpoint.version) >= state.retention.origin_version());
    let origin = state.retention.origin.iter();
    let points = (checkpoints.map(|checkpoint| (checkpoint.version, &checkpoint.partitions)))
        .chain(origin.map(|origin| (origin.version, &origin.partitions)));
    for (version, partitions) in points {
        match blobs.read(*partitions.get(partition as usize)?).await {
            Ok(saved) => return Some((version, saved)),
            Err(damage) => tracing::warn!("passing over a checkpoint: {damage}"),
        }
    }
    None
}

async fn from_control_log(blobs: &Blobs, state: &ControlState, partition: u32) -> Option<Start> {
    let filter = state.logged_filters.of(partition)?;
    let logged = blobs.store().unpack(filter.bytes()?).await.ok()?;
    tracing::warn!("starting input partition {partition} without the checkpoint store");
    Some((filter.version(), logged))
}
