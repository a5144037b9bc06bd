//! Gets rid of the pieces of a large statement whose gateway has died.
//!
//! Readers drop such pieces once enough entries have followed them (see `pieces.rs` in `input`), which
//! in a quiet partition can take for ever. So when no further piece has come for a while, the router
//! appends empty entries, about as fast as a busy gateway would.
//!
//! Only the log decides what is dropped, so every replay agrees. A gateway that was merely slow sees the gap
//! in its offsets, and does not acknowledge the statement.

use futures::future::join_all;
use skewproof_control::timing;
use skewproof_follower::PartitionState;
use skewproof_log::{Log, Partition};
use tokio::time::Instant;

/// At one batch in each [`timing::TRAFFIC_INTERVAL`], pieces are dropped after 20 s of padding.
const ENTRIES_A_BATCH: usize = 50;

/// The offset of the latest piece of a partition's most neglected statement, and since when it has been that.
#[derive(Default)]
pub struct Neglected(Option<(u64, Instant)>);

impl Neglected {
    /// Whether a partition that has been read as far as `state` should be padded.
    pub fn is_overdue(&mut self, state: &PartitionState) -> bool {
        let latest = (state.unfinished.longest_gap()).map(|gap| state.position.offset - gap);
        if self.0.map(|(offset, _)| offset) != latest {
            self.0 = latest.map(|offset| (offset, Instant::now()));
        }
        (self.0).is_some_and(|(_, since)| since.elapsed() >= timing::NEXT_PIECE_AWAITED_FOR)
    }
}

/// Appends one batch of empty entries. If some fail, the padding only takes longer.
pub async fn pad(log: &dyn Log, partition: u32) {
    if let Ok(empty) = skewproof_input::pack(&[]) {
        let append = |_| log.append(Partition::input(partition), empty.clone());
        join_all((0..ENTRIES_A_BATCH).map(append)).await;
    }
}
