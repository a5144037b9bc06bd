//! The reading side of a router. Each assigned partition has a stream of log entries and a
//! [`PartitionReader`] that buffers them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::stream::{self, LocalBoxStream, StreamExt};
use skewproof_control::{ControlState, Node, Version};
use skewproof_follower::{ChecksummedEntry, Control, InputReader, PartitionState};
use skewproof_log::Log;
use skewproof_transfer::Blobs;

use crate::filters::starting_point;
use crate::partition_reader::PartitionReader;

/// A router reads no further ahead of the cuts once the records that wait would take this much when
/// decoded. A cut names only what has been read, so this and one more entry bound the router's part
/// of a version. The bound must hold before the cut is logged, because every replay repeats the cut.
const MAX_UNCUT_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Intake {
    /// A partition has its reader once its starting point has been found.
    pub readers: BTreeMap<u32, PartitionReader>,
    inputs: BTreeMap<u32, LocalBoxStream<'static, Arrival>>,
    /// The partition that was polled successfully last, for round-robin fairness.
    turn: u32,
    /// The epoch of the last layout that was adopted.
    epoch: Option<u64>,
}

/// An event from one partition: its starting point, its next entry, or the news that entries are
/// lost.
pub enum Arrival {
    Start(Version, Box<PartitionState>),
    Entry(ChecksummedEntry),
    Lost(String),
}

impl Intake {
    /// Starts and stops reading partitions, as the layout assigns them to `node`.
    pub fn adopt(
        &mut self,
        state: &Arc<ControlState>,
        node: &Node,
        log: &Arc<dyn Log>,
        blobs: &Blobs,
        control: &Control,
    ) {
        if self.epoch.replace(state.layout.epoch) == Some(state.layout.epoch) {
            return;
        }
        for (partition, router) in (0..).zip(&state.layout.assignment) {
            if router.as_ref() == Some(node) {
                let input = || PartitionStream {
                    partition,
                    log: log.clone(),
                    blobs: blobs.clone(),
                    control: control.clone(),
                    state: state.clone(),
                    reader: None,
                };
                self.inputs
                    .entry(partition)
                    .or_insert_with(|| input().into_stream());
            } else {
                self.inputs.remove(&partition);
                self.readers.remove(&partition);
            }
        }
    }

    /// The next event from a partition that a cut is waiting for. If `read_ahead` is set, any
    /// partition whose reader has room is polled too, while the readers together have room.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ControlState,
        read_ahead: bool,
    ) -> Poll<(u32, Arrival)> {
        let uncut_bytes = self.readers.values().map(PartitionReader::uncut_bytes);
        let read_ahead = read_ahead && uncut_bytes.sum::<usize>() < MAX_UNCUT_BYTES;
        let mut inputs: Vec<_> = self.inputs.iter_mut().collect();
        inputs.sort_by_key(|(partition, _)| **partition <= self.turn);
        for (partition, input) in inputs {
            let reader = self.readers.get(partition);
            if reader
                .is_none_or(|reader| reader.is_behind(state) || (read_ahead && reader.has_room()))
                && let Poll::Ready(Some(arrival)) = input.poll_next_unpin(context)
            {
                self.turn = *partition;
                return Poll::Ready((*partition, arrival));
            }
        }
        Poll::Pending
    }
}

/// Produces one partition's events. If the log is trimmed past this router's position, it starts
/// again from a checkpoint.
struct PartitionStream {
    partition: u32,
    log: Arc<dyn Log>,
    blobs: Blobs,
    control: Control,
    /// The state from which the starting point is chosen.
    state: Arc<ControlState>,
    reader: Option<InputReader>,
}

impl PartitionStream {
    fn into_stream(self) -> LocalBoxStream<'static, Arrival> {
        let arrivals = stream::unfold(Some(self), |input| async move {
            let mut input = input?;
            let arrival = input.next().await;
            let goes_on = !matches!(arrival, Arrival::Lost(_));
            Some((arrival, goes_on.then_some(input)))
        });
        arrivals.fuse().boxed_local()
    }

    async fn next(&mut self) -> Arrival {
        let (partition, control) = (self.partition, &self.control);
        if let Some(reader) = &mut self.reader {
            let known_end = || control.state().newest_position(partition).offset;
            let error = match reader.next(known_end).await {
                Ok(entry) => return Arrival::Entry(entry),
                Err(error) => error,
            };
            if !control.was_trimmed(&error).await {
                return Arrival::Lost(error.to_string());
            }
            let before = std::mem::replace(&mut self.state, control.state());
            let start =
                |it: &ControlState| (it.retention.origin_version(), it.may_trim_before(partition));
            if start(&before) == start(&self.state) {
                return Arrival::Lost(format!(
                    "input partition {partition} has been trimmed, and no checkpoint of it can be read"
                ));
            }
        }
        let sources = (&*self.log, &self.blobs, control);
        let (version, start) = starting_point(sources, &self.state, partition).await;
        self.reader = Some(InputReader::new(self.log.clone(), partition, &start));
        Arrival::Start(version, Box::new(start))
    }
}
