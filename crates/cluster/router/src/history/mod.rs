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
//!
//! Replays that run at the same time share their reading and decoding (see `convoy.rs`).

mod convoy;
mod track;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use skewproof_control::{Build, Deployment, Grid, GridId, Position, ReplayStart, Subject};
use skewproof_follower::{Archive, Control, PartitionState};
use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes};
use skewproof_input::Fresh;
use skewproof_join::{Program, join_graph};
use skewproof_net::Outcome;
use skewproof_query::Input;
use skewproof_transfer::{Blobs, Pace, Routable, StateSender, Workload, owned_by};
use tokio::time::Instant;

pub use self::convoy::Convoys;
use self::convoy::{Rider, Step};
use self::track::{Fault, Place};
use crate::origin;
use crate::projection::project;
use crate::recent::{Recent, Routed};
use crate::sifting::{Decoded, Sifter, project_sifted};

/// The riders of a convoy together keep about this much for their cells between steps.
const CONVOY_BUFFER_BYTES: usize = 16 << 20;
/// Projecting a batch is first tried without slices, for this many units of [`skewproof_slice::spend`].
const UNSLICED_UNITS: usize = 200_000;
/// A batch of this many records is tried on another thread, and for longer.
const FEWEST_RECORDS_FOR_CREW: usize = 1024;
const CREW_UNITS: usize = 10 * UNSLICED_UNITS;
/// Cached sections are small, so they are resent in batches of about this size.
const RESEND_STEP_BYTES: usize = 64 << 10;

/// The job that delivers one replay source.
pub struct History {
    convoys: Rc<Convoys>,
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

impl History {
    pub fn new(
        convoys: Rc<Convoys>,
        blobs: Blobs,
        pace: Pace,
        deployment: &Deployment,
        (build, source): (&Build, usize),
        state_sender: StateSender,
    ) -> Self {
        let (graph, Grid { plan, cells, .. }) = (join_graph(&deployment.view), &build.grid);
        Self {
            convoys,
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

    /// One that is part of no build, and gives all of a view's rows to a single cell.
    pub fn for_one_cell(
        means: &crate::errands::Means,
        view: Arc<skewproof_query::View>,
        time_micros: i64,
        state_sender: StateSender,
    ) -> Self {
        let (graph, plan) = (join_graph(&view), Arc::<Plan>::default());
        Self {
            convoys: means.convoys.clone(),
            blobs: means.blobs.clone(),
            source: (0, 0),
            pace: means.pace.clone(),
            // The view must not be given up for the sake of this work.
            is_critical: true,
            program: Program::new(view),
            routes: Routes::new(&graph, &plan),
            graph,
            plan,
            wanted: vec![0],
            state_sender,
            time_micros,
        }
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
                let rider = Rc::new(self.rider(&control, to));
                self.replay(partition, from, to, &rider).await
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
            Err(Fault::Misread(why)) => return Outcome::Misread(why),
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

    fn rider(&self, control: &Control, to: Position) -> Rider {
        let (state, view) = (control.state(), self.program.view());
        Rider {
            is_favoured: state
                .layout
                .views
                .get(&view.id)
                .is_some_and(|it| state.layout.is_favoured(it)),
            end: to.offset,
            eras: state.eras(view.id),
            // A table's records are stamped with their places in the log.
            sifter: view.table().is_none().then(|| Sifter::new(&self.program)),
        }
    }

    async fn replay(
        &mut self,
        partition: u32,
        from: ReplayStart,
        to: Position,
        rider: &Rc<Rider>,
    ) -> Result<(), Fault> {
        let start = match from {
            ReplayStart::StreamsCreated(position) => Place::unfiltered(partition, position),
            ReplayStart::Origin(blob, archive) => {
                let view = self.program.view();
                let opened =
                    origin::open(&self.blobs, (blob, archive), view, self.time_micros).await;
                let opened = opened.map_err(Fault::from)?;
                self.replay_archive(partition, &opened, false, rider)
                    .await?;
                Place::saved(partition, blob, opened.0)
            }
            ReplayStart::Retained(blob, archive) => {
                let read = origin::read(&self.blobs, (blob, archive)).await;
                let read = read.map_err(Fault::Misread)?;
                self.replay_archive(partition, &read, true, rider).await?;
                Place::saved(partition, blob, read.0)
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
                let read = read.map_err(Fault::Misread)?;
                self.replay_archive_since(partition, &saved, &read, rider)
                    .await?;
                Place::saved(partition, origin, read.0)
            }
            ReplayStart::Checkpoint { offset, .. } if offset == to.offset => return Ok(()),
            ReplayStart::Checkpoint {
                version,
                partition_state,
                ..
            } => {
                let saved = self.blobs.read_for(self.source, partition_state).await;
                Place::saved(
                    partition,
                    partition_state,
                    saved.map_err(|why| Fault::Checkpoint(version, why))?,
                )
            }
        };
        match self.follow(start, rider).await?.position() == Some(to) {
            true => Ok(()),
            false => Err(Fault::Rewritten),
        }
    }

    /// Delivers the view's records from before the start of the trimmed log.
    async fn replay_archive(
        &mut self,
        partition: u32,
        (origin, archive): &(PartitionState, Archive),
        skips_trimmed: bool,
        rider: &Rc<Rider>,
    ) -> Result<(), Fault> {
        for stream in self.streams() {
            let start = Place::archived(partition, archive.of(stream), u64::MAX);
            let archived = self.follow(start, rider).await?.passed;
            let trimmed = origin.seen.records(stream).saturating_sub(archived);
            // A view that starts late must get the same records in every build, and these expire.
            let view = self.program.view();
            let outlasts = |it: Input<'_>| it.stream.id == stream && view.outlasts_retention(it);
            if skips_trimmed && view.inputs().any(outlasts) {
                continue;
            }
            let ahead = (archive.dated_ahead(stream, origin)).among_first(stream, trimmed);
            let ahead: Result<Vec<_>, _> = ahead.map(Archive::unpack).collect();
            self.carry_entries(ahead?, rider.eras.at(partition, 0).0)
                .await?;
        }
        Ok(())
    }

    /// The same for only the records since `saved`. A stream's archive ends at the origin and has no gap,
    /// so the two states' counts say how many of its last records those are.
    async fn replay_archive_since(
        &mut self,
        partition: u32,
        saved: &PartitionState,
        (origin, archive): &(PartitionState, Archive),
        rider: &Rc<Rider>,
    ) -> Result<(), Fault> {
        for stream in self.streams() {
            let count = (origin.seen.records(stream)).saturating_sub(saved.seen.records(stream));
            let start = Place::archived(partition, archive.of(stream), count);
            if self.follow(start, rider).await?.passed < count {
                let why = "it lacks records that were kept for this view";
                return Err(Fault::Trimmed(origin::unreadable("archive", why)));
            }
        }
        Ok(())
    }

    fn streams(&self) -> BTreeSet<u64> {
        let streams = self.program.view().logged_streams();
        streams.map(|stream| stream.id).collect()
    }

    /// Carries all that the replay needs of the track of `place`, and returns where that ends.
    async fn follow(&mut self, mut place: Place, rider: &Rc<Rider>) -> Result<Place, Fault> {
        let convoys = self.convoys.clone();
        while !place.is_last(rider.end) {
            let (era, _) = rider
                .eras
                .at(place.partition, place.position().map_or(0, |it| it.offset));
            let ticket = convoys.step(&place, rider).await?;
            let step = ticket.step.clone();
            convoys
                .work_on(ticket, rider, self.take_step(&step, rider, era))
                .await?;
            place = step.after.clone();
        }
        Ok(place)
    }

    async fn take_step(&mut self, step: &Step, rider: &Rider, era: i64) -> Result<(), Fault> {
        match step.decoded.as_ref().zip(rider.sifter.as_ref()) {
            Some((decoded, sifter)) => self.carry_decoded(decoded, sifter).await,
            None => self.carry_entries(step.entries.clone(), era).await?,
        }
        self.state_sender
            .keep_at_most(CONVOY_BUFFER_BYTES / step.riders)
            .await;
        Ok(())
    }

    async fn carry_decoded(&mut self, decoded: &Decoded, sifter: &Sifter) {
        let (view, workload) = (self.program.view().clone(), self.workload());
        for (number, (input, sieve)) in view.inputs().zip(&sifter.sieves).enumerate() {
            let all = decoded
                .of(input.stream.id)
                .iter()
                .map(|(_, records)| records);
            let time_micros = self.time_micros;
            let recent = all.filter(|it| !it.have_left(&view, input, time_micros));
            for batch in recent.filter_map(|it| it.through(sieve)) {
                let (program, records) = (self.program.clone(), batch.num_rows());
                let projecting = move || {
                    let mut batches = Vec::new();
                    if let Some(input) = program.view().inputs().nth(number) {
                        project_sifted(&program, input, &batch, |it| batches.push(it));
                    }
                    batches
                };
                let batches = match self.attempt(records, projecting.clone()).await {
                    Some(batches) => batches,
                    None => {
                        self.pace
                            .in_slices(self.state_sender.host(), workload, projecting)
                            .await
                    }
                };
                for routable in batches {
                    self.route(routable).await;
                }
            }
        }
    }

    /// Does some `work` on so many records without pausing it, unless it may take long.
    async fn attempt<T: Send + 'static>(
        &self,
        records: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if !self.program.is_cheap_to_project() {
            return None;
        } else if records < FEWEST_RECORDS_FOR_CREW || self.convoys.crew.size() == 0 {
            return skewproof_slice::attempt(&mut { UNSLICED_UNITS }, work);
        }
        let timed = || {
            let started = Instant::now();
            (
                skewproof_slice::attempt(&mut { CREW_UNITS }, work),
                started.elapsed(),
            )
        };
        let (output, time) = self.convoys.crew.run(timed).await?;
        self.pace.charge(self.program.view().id, time);
        output
    }

    fn workload(&self) -> Workload {
        Workload {
            view: self.program.view().id,
            is_critical: self.is_critical,
            is_cheap: self.program.is_cheap_to_project(),
        }
    }

    /// Carries these entries in one step, except that the parts of a large statement take one each.
    async fn carry_entries(&mut self, entries: Vec<Fresh>, era: i64) -> Result<(), Fault> {
        let mut step = Vec::new();
        for fresh in entries {
            if !fresh.is_large() {
                step.push(fresh);
                continue;
            }
            for part in fresh.into_parts()? {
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
        let batches = self
            .pace
            .in_slices(self.state_sender.host(), self.workload(), projecting)
            .await?;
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
