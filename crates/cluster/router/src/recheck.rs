//! Ends a halt that was caused by lost input, once the input has been restored.
//!
//! Every router runs the check, because partitions cannot be reassigned while the cluster is
//! halted. The check reads the whole untrimmed part of the partition and compares running
//! checksums, so other entries at the same offsets do not pass.

use std::convert::Infallible;
use std::sync::Arc;

use skewproof_control::{Command, ControlState, Halt, Lacking, Position, pause_after_check};
use skewproof_follower::{Control, InputReader};
use skewproof_log::{Log, Partition};
use skewproof_transfer::Blobs;
use tokio::time::{Instant, sleep};

use crate::filters::starting_point;

pub async fn run(log: Arc<dyn Log>, blobs: Blobs, control: Control) -> Infallible {
    loop {
        let lacks_only_input = |halt: &Halt| !halt.lacks_control();
        let state =
            (control.until(|state| state.halted.as_ref().is_some_and(lacks_only_input))).await;
        let started = Instant::now();
        for (report, lacking) in state.halted.iter().flat_map(|halt| halt.losses()) {
            if let Lacking::Input { partition, read } = lacking
                && is_whole((&log, &blobs, &control), &state, partition, read).await
            {
                tracing::info!("input partition {partition} is whole again");
                // This command is never refused.
                let _ = control.command(Command::Resume(report)).await;
            }
        }
        sleep(pause_after_check(started.elapsed())).await;
    }
}

/// Whether a reader can start on the partition, and will find both `read` and the newest cut's prefix.
async fn is_whole(
    (log, blobs, control): (&Arc<dyn Log>, &Blobs, &Control),
    state: &ControlState,
    partition: u32,
    read: Position,
) -> bool {
    let origin = state.retention.origin.as_ref();
    let origin = origin.and_then(|origin| origin.positions.get(partition as usize));
    let mut position = origin.copied().unwrap_or_default();
    let mut wanted = [read, state.newest_position(partition)];
    wanted.sort_by_key(|prefix| prefix.offset);
    let end = wanted[1].offset;

    let held = log.bounds(Partition::input(partition)).await;
    let first = state.retention.first_kept(partition);
    let Some(held) = (held.ok()).filter(|held| held.start <= first && end <= held.end) else {
        return false;
    };
    let (_, reader) = starting_point((&**log, blobs, control), state, partition).await;
    if reader.position.offset.saturating_sub(1) < held.start {
        return false;
    }
    let mut reader = InputReader::at(log.clone(), partition, position.offset);
    for prefix in wanted {
        while position.offset < prefix.offset {
            let Ok(entry) = reader.next(|| end).await else {
                return false;
            };
            position = position.after_checksummed(entry.checksum, entry.bytes.len());
        }
        if position.offset == prefix.offset && position != prefix {
            return false;
        }
    }
    true
}
