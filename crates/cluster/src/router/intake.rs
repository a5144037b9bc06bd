//! The reading side of a router: a lane for each of its partitions, and the stream that fills it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::stream::{self, LocalBoxStream, StreamExt};
use skewproof_log::{Log, LogError};

use super::lane::Lane;
use crate::checkpoint::{BlobReader, LaneState};
use crate::control::{Control, ControlState};
use crate::reading::InputReader;
use crate::{Node, Version};

#[derive(Default)]
pub struct Intake {
    /// A partition has its lane once its starting point has been found.
    pub lanes: BTreeMap<u32, Lane>,
    feeds: BTreeMap<u32, LocalBoxStream<'static, Arrival>>,
    /// The partition served last, so that each gets its turn.
    turn: u32,
}

pub enum Arrival {
    Start(Version, LaneState),
    Entry(Bytes),
    Lost(LogError),
}

impl Intake {
    /// Starts and stops reading partitions, as the layout assigns them to `node`.
    pub fn adopt(
        &mut self,
        state: &Arc<ControlState>,
        node: &Node,
        log: &Arc<dyn Log>,
        control: &Control,
    ) {
        for (partition, router) in (0..).zip(&state.layout.lanes) {
            if router.as_ref() == Some(node) {
                let start = || feed(partition, state.clone(), log.clone(), control.clone());
                self.feeds.entry(partition).or_insert_with(start);
            } else {
                self.feeds.remove(&partition);
                self.lanes.remove(&partition);
            }
        }
    }

    /// The next arrival for a lane that needs one or, if `read_ahead`, has room for one.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ControlState,
        read_ahead: bool,
    ) -> Poll<(u32, Arrival)> {
        let mut feeds: Vec<_> = self.feeds.iter_mut().collect();
        feeds.sort_by_key(|(partition, _)| **partition <= self.turn);
        for (partition, feed) in feeds {
            let lane = self.lanes.get(partition);
            if lane.is_none_or(|lane| lane.is_behind(state) || (read_ahead && lane.has_room()))
                && let Poll::Ready(Some(arrival)) = feed.poll_next_unpin(context)
            {
                self.turn = *partition;
                return Poll::Ready((*partition, arrival));
            }
        }
        Poll::Pending
    }
}

fn feed(
    partition: u32,
    state: Arc<ControlState>,
    log: Arc<dyn Log>,
    control: Control,
) -> LocalBoxStream<'static, Arrival> {
    let opening = async move {
        let (version, start) = starting_point(partition, &*log, &state).await;
        let reader = InputReader::new(log, partition, &start);
        let entries = stream::unfold(Some((reader, control)), move |reading| async move {
            let (mut reader, control) = reading?;
            let known_end = || {
                control
                    .state()
                    .cuts
                    .back()
                    .map_or(0, |cut| cut.position(partition).offset)
            };
            Some(match reader.next(known_end).await {
                Ok(entry) => (Arrival::Entry(entry), Some((reader, control))),
                Err(error) => (Arrival::Lost(error), None),
            })
        });
        stream::iter([Arrival::Start(version, start)]).chain(entries)
    };
    stream::once(opening).flatten().fuse().boxed_local()
}

/// The newest checkpoint that can be read, or else the start of the partition. A checkpoint is
/// logged only once the floor has passed it, so every frame still needed comes after.
async fn starting_point(
    partition: u32,
    log: &dyn Log,
    state: &ControlState,
) -> (Version, LaneState) {
    for checkpoint in state.checkpoints.iter().rev() {
        let Some(blob) = checkpoint.lanes.get(partition as usize) else {
            continue;
        };
        match BlobReader::new(log).read(*blob).await {
            Ok(lane) => return (checkpoint.version, lane),
            Err(damage) => tracing::warn!("passing over a checkpoint: {damage}"),
        }
    }
    (0, LaneState::default())
}
