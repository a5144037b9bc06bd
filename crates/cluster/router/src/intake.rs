//! The reading side of a router. Each assigned partition has a stream of log entries and a
//! [`PartitionReader`] that buffers them.
//!
//! A router also reads the partitions that it *stands by* for. Their readers close only the versions
//! that every worker has, and so are just what a new router's would be once it had caught up. Taking
//! such a partition over is therefore no different from starting it, except that it takes no time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::stream::{self, LocalBoxStream, StreamExt};
use skewproof_control::{ControlState, Node, Subject, Version};
use skewproof_follower::{ChecksummedEntry, Control, InputReader, PartitionState};
use skewproof_log::Log;
use skewproof_net::{Call, NodeReport, Reply};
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
    /// The readers of the partitions that this router stands by for.
    pub standbys: BTreeMap<u32, PartitionReader>,
    own: BTreeSet<u32>,
    /// The partitions that the leader wants read.
    wanted: BTreeSet<u32>,
    /// Those for which standing by has failed, and the newest checkpoint at the time. The next is awaited.
    failed: BTreeMap<u32, Option<Version>>,
    /// The partition that was polled successfully last, for round-robin fairness.
    turn: u32,
    /// The epoch of the last layout that was adopted, unless other partitions have been wanted since.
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
        let newest = state.checkpoints.newest_version(Subject::Partitions);
        let failed = self.failed.len();
        self.failed.retain(|_, checkpoint| *checkpoint == newest);
        if self.epoch.replace(state.layout.epoch) == Some(state.layout.epoch)
            && self.failed.len() == failed
        {
            return;
        }
        for (partition, router) in (0..).zip(&state.layout.assignment) {
            let is_own = router.as_ref() == Some(node);
            let reader = (self.readers.remove(&partition)).or(self.standbys.remove(&partition));
            if !is_own {
                self.own.remove(&partition);
            } else if self.own.insert(partition) && reader.is_none() {
                // As a standby, it may have been waiting for a checkpoint that has since gone.
                self.inputs.remove(&partition);
            }
            let readers = if is_own {
                &mut self.readers
            } else if self.wanted.contains(&partition) && !self.failed.contains_key(&partition) {
                &mut self.standbys
            } else {
                self.inputs.remove(&partition);
                continue;
            };
            readers.extend(reader.map(|reader| (partition, reader)));
            let input = || PartitionStream {
                partition,
                log: log.clone(),
                blobs: blobs.clone(),
                control: control.clone(),
                state: state.clone(),
                reader: None,
            };
            (self.inputs.entry(partition)).or_insert_with(|| input().into_stream());
        }
    }

    /// Notes which partitions the leader wants read, for the next [`Self::adopt`].
    pub fn want(&mut self, partitions: BTreeSet<u32>) {
        if partitions != self.wanted {
            (self.wanted, self.epoch) = (partitions, None);
        }
    }

    pub fn is_own(&self, partition: u32) -> bool {
        self.own.contains(&partition)
    }

    /// Takes an event from a partition that this router stands by for. What is lost is left for the
    /// partition's own router to report, which may well be past it.
    pub fn stand_by(&mut self, partition: u32, arrival: Arrival, state: &ControlState) {
        match (arrival, self.standbys.get_mut(&partition)) {
            (Arrival::Start(version, start), _) => {
                (self.standbys).insert(partition, PartitionReader::new(partition, version, *start));
            }
            (Arrival::Entry(entry), Some(reader)) => {
                if let Err(why) = reader.read(entry, state) {
                    self.give_up(partition, &why.to_string(), state);
                }
            }
            (Arrival::Entry(_), None) => {}
            (Arrival::Lost(why), _) => self.give_up(partition, &why, state),
        }
    }

    /// Has the standbys close the versions whose rows have all been delivered.
    pub fn close_delivered(&mut self, state: &ControlState) {
        let mut diverged = Vec::new();
        for (partition, reader) in &mut self.standbys {
            while let Some(cut) =
                (reader.ready_cut(state)).filter(|it| it.version <= state.delivered())
            {
                if let Err(why) = reader.close(cut) {
                    diverged.push((*partition, why));
                    break;
                }
                reader.forget_dropped_streams(state);
            }
        }
        for (partition, why) in diverged {
            self.give_up(partition, &why.to_string(), state);
        }
    }

    fn give_up(&mut self, partition: u32, why: &str, state: &ControlState) {
        tracing::info!("cannot stand by for input partition {partition}: {why}");
        self.standbys.remove(&partition);
        self.inputs.remove(&partition);
        (self.failed).insert(
            partition,
            state.checkpoints.newest_version(Subject::Partitions),
        );
    }

    /// Answers [`Call::Duplicates`] or [`Call::Repeats`], if the partition has been read far enough.
    pub fn count_repeats(&self, call: Call) -> Option<Reply> {
        let reader = |partition: u32, read: u64| {
            (self.readers.get(&partition)).filter(|it| it.position().offset >= read)
        };
        Some(Reply::Duplicates(match call {
            Call::Duplicates {
                partition,
                offset,
                request,
            } => reader(partition, offset.saturating_add(1))?
                .discards
                .of(request),
            Call::Repeats {
                partition,
                read,
                stream,
                producer,
                numbers,
            } => {
                let count = numbers.end.saturating_sub(numbers.start);
                let mut filters = reader(partition, read)?.filters_for(stream);
                let are_held = filters.any(|it| it.holds(stream, &producer, numbers.clone()));
                Some(count * u64::from(are_held))
            }
            _ => return None,
        }))
    }

    /// Puts in `report` how far the partitions have been routed, or read.
    pub fn report(&self, state: &ControlState, report: &mut NodeReport) {
        let routed = |at| self.readers.get(at).map_or(0, PartitionReader::version);
        report.routed = self.own.iter().map(routed).fold(state.head(), Version::min);
        let read = |at: &u32| (*at, self.standbys.get(at).map(|it| it.read_through(state)));
        report.standing_by =
            (self.inputs.keys().filter(|at| !self.is_own(**at)).map(read)).collect();
    }

    /// The next event from a partition that a cut is waiting for. If `read_ahead` is set, any
    /// partition whose reader has room is polled too, while the readers together have room. The
    /// partitions that this router stands by for come last, and are read only as far as the cuts.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ControlState,
        read_ahead: bool,
    ) -> Poll<(u32, Arrival)> {
        let uncut_bytes = self.readers.values().map(PartitionReader::uncut_bytes);
        let read_ahead = read_ahead && uncut_bytes.sum::<usize>() < MAX_UNCUT_BYTES;
        let mut inputs: Vec<_> = self.inputs.iter_mut().collect();
        inputs.sort_by_key(|(at, _)| (!self.own.contains(at), **at <= self.turn));
        for (partition, input) in inputs {
            let is_due = match self.own.contains(partition) {
                true => (self.readers.get(partition))
                    .is_none_or(|it| it.is_behind(state) || (read_ahead && it.has_room())),
                false => (self.standbys.get(partition)).is_none_or(|it| {
                    it.position().offset < state.newest_position(*partition).offset
                }),
            };
            if is_due && let Poll::Ready(Some(arrival)) = input.poll_next_unpin(context) {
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
