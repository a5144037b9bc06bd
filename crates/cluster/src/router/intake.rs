//! The reading side of a router: a lane for each of its partitions, and the stream that fills it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::stream::{self, LocalBoxStream, StreamExt};
use skewproof_log::Log;

use super::lane::Lane;
use crate::checkpoint::{BlobReader, LaneState};
use crate::control::{Control, ControlState};
use crate::reading::{InputReader, Summed};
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
    Entry(Summed),
    Lost(String),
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
                let feed = || Feed {
                    partition,
                    log: log.clone(),
                    control: control.clone(),
                    state: state.clone(),
                    reader: None,
                };
                self.feeds
                    .entry(partition)
                    .or_insert_with(|| feed().into_stream());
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

/// A partition's arrivals. If the log is trimmed past a router that has fallen behind, they start anew.
struct Feed {
    partition: u32,
    log: Arc<dyn Log>,
    control: Control,
    /// The state from which the starting point is chosen.
    state: Arc<ControlState>,
    reader: Option<InputReader>,
}

impl Feed {
    fn into_stream(self) -> LocalBoxStream<'static, Arrival> {
        let arrivals = stream::unfold(Some(self), |feed| async move {
            let mut feed = feed?;
            let arrival = feed.next().await;
            let goes_on = !matches!(arrival, Arrival::Lost(_));
            Some((arrival, goes_on.then_some(feed)))
        });
        arrivals.fuse().boxed_local()
    }

    async fn next(&mut self) -> Arrival {
        let (partition, control) = (self.partition, &self.control);
        if let Some(reader) = &mut self.reader {
            let known_end = || {
                let state = control.state();
                state
                    .cuts
                    .back()
                    .map_or(0, |cut| cut.position(partition).offset)
            };
            let error = match reader.next(known_end).await {
                Ok(entry) => return Arrival::Entry(entry),
                Err(error) => error,
            };
            if !control.was_trimmed(&error).await {
                return Arrival::Lost(error.to_string());
            }
            let before = std::mem::replace(&mut self.state, control.state());
            if before.retention.origin_version() == self.state.retention.origin_version() {
                return Arrival::Lost(format!(
                    "input partition {partition} has been trimmed, and no checkpoint of it can be read"
                ));
            }
        }
        let (version, start) = self.starting_point().await;
        self.reader = Some(InputReader::new(self.log.clone(), partition, &start));
        Arrival::Start(version, start)
    }

    /// The newest checkpoint that can be read, or else the origin or the start of the partition. A
    /// checkpoint is logged only once the floor has passed it, so every frame still needed comes after.
    async fn starting_point(&self) -> (Version, LaneState) {
        let checkpoints = self.state.checkpoints.iter().rev();
        let origin = self.state.retention.origin.iter();
        let points = (checkpoints.map(|checkpoint| (checkpoint.version, &checkpoint.lanes)))
            .chain(origin.map(|origin| (origin.version, &origin.lanes)));
        for (version, lanes) in points {
            let Some(blob) = lanes.get(self.partition as usize) else {
                continue;
            };
            match BlobReader::new(&*self.log).read(*blob).await {
                Ok(lane) => return (version, lane),
                Err(damage) => tracing::warn!("passing over a checkpoint: {damage}"),
            }
        }
        (0, LaneState::default())
    }
}
