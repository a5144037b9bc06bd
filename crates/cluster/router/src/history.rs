//! Replays one input partition into the new cells of a build.
//!
//! Recovery replays the input since a checkpoint, and a new view's backfill replays all of it. The
//! most recent part comes from the router's cache (`recent.rs`), as far back as that reaches
//! without a gap. The rest comes from the log, and from the archive of what has been trimmed.
//!
//! The replay gives exactly the records that live frames gave. It starts from the duplicate filter
//! as it was at the starting point, so it discards the same repeats. The cached part begins at
//! exactly the position where the log part ends. Finally, the running checksum at that position
//! must match, which proves that the log still holds the same entries.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use skewproof_control::{
    Build, Deployment, Eras, Grid, GridId, Position, ReplayStart, Subject, Version,
};
use skewproof_follower::{Archive, ArchivedEntries, Control, InputReader, PartitionState, Segment};
use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes};
use skewproof_input::{Fresh, Malformed};
use skewproof_join::{Program, join_graph};
use skewproof_log::{Log, LogError};
use skewproof_net::Outcome;
use skewproof_query::Input;
use skewproof_transfer::{Blobs, Pace, Routable, StateSender, Workload, owned_by};
use tokio::time::Instant;

use crate::origin;
use crate::projection::project;
use crate::recent::{Recent, Routed};
use crate::turns::{Queue, TurnTaker};

/// How many records are combined in one step of a replay. This is enough for pre-aggregation to
/// pay, and takes only a few milliseconds.
const REPLAY_STEP_RECORDS: usize = 32 << 10;
/// A step also ends once its records take this much when decoded.
const REPLAY_STEP_BYTES: usize = 8 << 20;
/// Cached sections are small, so they are resent in batches of about this size.
const RESEND_STEP_BYTES: usize = 64 << 10;

/// The job that delivers one replay source.
pub struct History {
    log: Arc<dyn Log>,
    queue: Queue,
    blobs: Blobs,
    /// The build's grid, and which of its sources this is.
    source: (GridId, usize),
    pace: Pace,
    is_critical: bool,
    program: Arc<Program>,
    graph: JoinGraph,
    plan: Arc<Plan>,
    /// The indexes of the new cells.
    wanted: Vec<CellIndex>,
    routes: Routes,
    state_sender: StateSender,
    /// The time of the last version that is replayed.
    time_micros: i64,
}

enum Fault {
    Checkpoint(Version, String),
    /// The log holds other entries than a cut names.
    Rewritten,
    Missing(LogError),
    /// The input that the view needs has been trimmed.
    Trimmed(String),
    Unreadable(String),
}

fn unreadable(why: Malformed) -> Fault {
    Fault::Unreadable(why.to_string())
}

impl History {
    pub fn new(
        log: Arc<dyn Log>,
        blobs: Blobs,
        pace: Pace,
        deployment: &Deployment,
        (build, source): (&Build, usize),
        state_sender: StateSender,
    ) -> Self {
        let (graph, Grid { plan, cells, .. }) = (join_graph(&deployment.view), &build.grid);
        Self {
            log,
            queue: None,
            blobs,
            source: (build.grid.id, source),
            pace,
            is_critical: deployment.is_never_suspended(),
            program: Program::new(deployment.view.clone()),
            routes: Routes::new(&graph, plan),
            graph,
            plan: plan.clone(),
            wanted: (0..cells.len())
                .filter(|at| build.is_new(&cells[*at]))
                .collect(),
            state_sender,
            time_micros: build.time_micros,
        }
    }

    /// Makes it wait in `queue` to read the log.
    pub fn reading_in_turn(mut self, queue: Queue) -> Self {
        self.queue = queue;
        self
    }

    /// Delivers the input of `partition` between `from` and `to`. The cached rows are taken at once,
    /// and the returned future does the rest.
    pub fn deliver(
        self,
        (partition, from, to): (u32, ReplayStart, Position),
        recent: &Recent,
        control: Control,
    ) -> impl Future<Output = Outcome> + use<> {
        let (to, kept) = match from {
            ReplayStart::StreamsCreated(Position { offset, .. })
            | ReplayStart::Checkpoint { offset, .. } => {
                recent.tail(self.program.view().id, partition, offset, to)
            }
            ReplayStart::Origin(..) | ReplayStart::Retained(..) | ReplayStart::Archived { .. } => {
                (to, Vec::new())
            }
        };
        self.deliver_both((partition, from, to), kept, control)
    }

    /// Delivers the input up to `to` from the log, and the cached input that follows it from `kept`.
    async fn deliver_both(
        mut self,
        (partition, from, to): (u32, ReplayStart, Position),
        kept: Vec<Rc<Routed>>,
        control: Control,
    ) -> Outcome {
        let started = Instant::now();
        let delivered = match self.deliver_cached(&kept).await {
            Ok(()) => {
                let eras = control.state().eras(self.program.view().id);
                self.replay(partition, from, to, &eras).await
            }
            Err(why) => Err(Fault::Unreadable(why.to_string())),
        };
        let (view, took) = (&self.program.view().name, started.elapsed());
        tracing::debug!(%view, kept = kept.len(), ?took, "a source has been read");
        let why = match delivered {
            Ok(()) => return self.state_sender.finish().await,
            Err(Fault::Checkpoint(checkpoint, why)) => {
                return Outcome::Damaged {
                    subject: Subject::Partitions,
                    checkpoint,
                    why,
                };
            }
            Err(Fault::Trimmed(why)) => return Outcome::Impossible(why),
            Err(Fault::Unreadable(why)) => return Outcome::Failed(why),
            // The coordinator trims no input while a build is replaying it (see `retention.rs` in
            // `control`). So this build has already ended, and the log has lost nothing.
            Err(Fault::Missing(error)) if control.was_trimmed(&error).await => {
                return Outcome::Failed(error.to_string());
            }
            Err(Fault::Missing(error)) => error.to_string(),
            Err(Fault::Rewritten) => format!("input partition {partition} has been rewritten"),
        };
        control
            .halt(partition, Position::default(), why.clone())
            .await;
        Outcome::Failed(why)
    }

    /// Delivers the cached rows as history, which is unrelated to repeating a lost frame. A row may
    /// have been routed to several cells, so only its owner's copy is used, as in a checkpoint.
    async fn deliver_cached(&mut self, kept: &[Rc<Routed>]) -> anyhow::Result<()> {
        let program = self.program.clone();
        for run in kept.chunk_by(|a, b| a.plan_id == b.plan_id) {
            let old = &run[0].plan;
            let owners = |alias| old.owners(&self.graph, alias, &self.plan, &self.wanted);
            let owners: Vec<_> = (0..self.graph.aliases.len()).map(owners).collect();
            let mut sections: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for routed in run {
                for (cell, alias, rows) in routed.sections().filter(|it| owners[it.1][it.0]) {
                    sections.entry((cell, alias)).or_default().push(rows);
                }
                self.pace.step().await;
            }
            for ((cell, alias), sections) in sections {
                let own_rows = owned_by(&self.graph, old, cell);
                let bytes: usize = sections.iter().map(|rows| rows.len()).sum();
                for batch in sections.chunks(sections.len().div_ceil(1 + bytes / RESEND_STEP_BYTES))
                {
                    let all = Routable::new(program.view(), program.decode_all(alias, batch)?);
                    if let Some(rows) = all.hand_over(1, &own_rows).encode(0) {
                        self.carry(alias, &rows).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// No step mixes two `eras`, because the records of a step are combined.
    async fn replay(
        &mut self,
        partition: u32,
        from: ReplayStart,
        to: Position,
        eras: &Eras,
    ) -> Result<(), Fault> {
        let (oldest_era, _) = eras.at(partition, 0);
        let mut state = match from {
            ReplayStart::StreamsCreated(position) => PartitionState {
                position,
                ..PartitionState::default()
            },
            ReplayStart::Origin(blob, archive) => {
                let view = self.program.view();
                let opened =
                    origin::open(&self.blobs, (blob, archive), view, self.time_micros).await;
                self.replay_archive(opened.map_err(Fault::Trimmed)?, false, oldest_era)
                    .await?
            }
            ReplayStart::Retained(blob, archive) => {
                let read = origin::read(&self.blobs, (blob, archive)).await;
                self.replay_archive(read.map_err(Fault::Trimmed)?, true, oldest_era)
                    .await?
            }
            ReplayStart::Archived {
                version,
                partition_state,
                origin,
                archive,
            } => {
                let saved = self.blobs.read(partition_state).await;
                let saved = saved.map_err(|why| Fault::Checkpoint(version, why))?;
                let read = origin::read(&self.blobs, (origin, archive)).await;
                self.replay_archive_since(&saved, read.map_err(Fault::Trimmed)?, oldest_era)
                    .await?
            }
            ReplayStart::Checkpoint { offset, .. } if offset == to.offset => return Ok(()),
            ReplayStart::Checkpoint {
                version,
                partition_state,
                ..
            } => (self.blobs.read_for(self.source, partition_state).await)
                .map_err(|why| Fault::Checkpoint(version, why))?,
        };
        let reader = match from {
            ReplayStart::StreamsCreated(position) => {
                InputReader::at(self.log.clone(), partition, position.offset)
            }
            _ => InputReader::new(self.log.clone(), partition, &state),
        };
        let mut reader = TurnTaker::new(reader, self.queue.clone());
        while state.position.offset < to.offset {
            reader.take_turn().await;
            let (era, era_end) = eras.at(partition, state.position.offset);
            let (mut entries, mut records, mut bytes) = (Vec::new(), 0, 0);
            while records < REPLAY_STEP_RECORDS
                && bytes < REPLAY_STEP_BYTES
                && state.position.offset < to.offset.min(era_end)
            {
                let entry = reader.next(|| to.offset).await;
                let entry = entry.map_err(Fault::Missing)?;
                let fresh = state.admit(entry).map_err(unreadable)?;
                records += fresh.records();
                bytes += fresh.decoded_bytes();
                entries.push(fresh);
                self.pace.step().await;
            }
            reader.during(self.carry_entries(entries, era)).await?;
        }
        if state.position != to {
            return Err(Fault::Rewritten);
        }
        Ok(())
    }

    /// Delivers the view's records from before the start of the trimmed log, and returns the
    /// partition's state at that point.
    async fn replay_archive(
        &mut self,
        (origin, archive): (PartitionState, Archive),
        skips_trimmed: bool,
        era: i64,
    ) -> Result<PartitionState, Fault> {
        for stream in self.streams() {
            let archived = self
                .carry_archived(archive.of(stream), u64::MAX, era)
                .await?;
            let trimmed = origin.seen.records(stream).saturating_sub(archived);
            // A view that starts late must get the same records in every build, and these expire.
            let view = self.program.view();
            let outlasts = |it: Input<'_>| it.stream.id == stream && view.outlasts_retention(it);
            if skips_trimmed && view.inputs().any(outlasts) {
                continue;
            }
            let ahead = (archive.dated_ahead(stream, &origin)).among_first(stream, trimmed);
            let ahead = Result::from_iter(ahead.map(Archive::unpack));
            self.carry_entries(ahead.map_err(unreadable)?, era).await?;
        }
        Ok(origin)
    }

    /// The same for only the records since `saved`. A stream's archive ends at the origin and has no gap,
    /// so the two states' counts say how many of its last records those are.
    async fn replay_archive_since(
        &mut self,
        saved: &PartitionState,
        (origin, archive): (PartitionState, Archive),
        era: i64,
    ) -> Result<PartitionState, Fault> {
        for stream in self.streams() {
            let count = (origin.seen.records(stream)).saturating_sub(saved.seen.records(stream));
            if self.carry_archived(archive.of(stream), count, era).await? < count {
                let why = "it lacks records that were kept for this view";
                return Err(Fault::Trimmed(origin::unreadable("archive", why)));
            }
        }
        Ok(origin)
    }

    fn streams(&self) -> BTreeSet<u64> {
        let streams = self.program.view().logged_streams();
        streams.map(|stream| stream.id).collect()
    }

    /// Carries the last records of these segments, up to `most`, and returns how many there were. Their
    /// order makes no difference to a cell, so the newest go first.
    async fn carry_archived(
        &mut self,
        segments: &[Segment],
        most: u64,
        era: i64,
    ) -> Result<u64, Fault> {
        let lost = |why: String| Fault::Trimmed(origin::unreadable("archive", &why));
        let (mut segments, mut left) = (segments.iter(), most);
        while let Some(segment) = segments.next_back().filter(|_| left > 0) {
            let mut entries: ArchivedEntries = self.blobs.read(segment.blob).await.map_err(lost)?;
            while let Some(entry) = entries.pop_if(|_| left > 0) {
                let mut fresh = Archive::unpack(entry).map_err(unreadable)?;
                fresh.keep_last(left.try_into().unwrap_or(usize::MAX));
                left -= fresh.records() as u64;
                self.carry_entries(vec![fresh], era).await?;
            }
        }
        Ok(most - left)
    }

    /// Carries these entries in one step, except that the parts of a large statement take one each.
    async fn carry_entries(&mut self, entries: Vec<Fresh>, era: i64) -> Result<(), Fault> {
        let mut step = Vec::new();
        for fresh in entries {
            if !fresh.is_large() {
                step.push(fresh);
                continue;
            }
            for part in fresh.into_parts().map_err(unreadable)? {
                step.push(part);
                self.carry_step(std::mem::take(&mut step), era).await?;
            }
        }
        self.carry_step(step, era).await
    }

    async fn carry_step(&mut self, entries: Vec<Fresh>, era: i64) -> Result<(), Fault> {
        let (program, cells) = (self.program.clone(), self.state_sender.cells());
        let projecting = move || {
            let mut batches = Vec::new();
            let keep = |_, routable| batches.push(routable);
            project(&[program], &entries, |_| era, cells, keep).map(|()| batches)
        };
        let workload = Workload {
            view: self.program.view().id,
            is_critical: self.is_critical,
            is_cheap: self.program.is_cheap_to_project(),
        };
        let batches = self
            .pace
            .in_slices(self.state_sender.host(), workload, projecting)
            .await
            .map_err(unreadable)?;
        for routable in batches {
            self.route(routable).await;
        }
        Ok(())
    }

    async fn carry(&mut self, alias: usize, rows: &[u8]) -> anyhow::Result<()> {
        let inputs = self.program.decode(alias, rows)?;
        self.route(Routable::new(self.program.view(), inputs)).await;
        Ok(())
    }

    async fn route(&mut self, routable: Routable) {
        self.state_sender
            .carry(routable.split(self.state_sender.cells(), &self.routes))
            .await;
        self.pace.step().await;
    }
}
