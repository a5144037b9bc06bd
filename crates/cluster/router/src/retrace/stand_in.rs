//! Fills a stand-in's cells up to its first version, and then gives them one version's records at a time.
//!
//! Each view starts where a recovery would have at that first version: at a checkpoint, or else where its
//! streams or the log begin. Views that start at the same checkpoint share one reading of the log.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::FutureExt;
use futures::future::try_join;
use skewproof_control::{
    Checkpoint, ControlState, Deployment, Eras, Footstep, ReplayStart, Version, ViewId,
};
use skewproof_hypercube::{Plan, Routes};
use skewproof_join::{Program, join_graph};
use skewproof_net::Outcome;
use skewproof_query::View;
use skewproof_serve::{Request, Response};
use skewproof_transfer::{Restorer, StateSender};
use tokio::time::timeout;

use super::cells::Cells;
use crate::errands::Means;
use crate::history::History;
use crate::recent::Recent;
use crate::tape::{Tape, Unread};

/// The most memory that a stand-in's cells may take.
const MAX_BYTES: usize = 2 << 30;
/// They may take this much beside any number of others, and even if the router is short of memory.
const SMALL_BYTES: usize = 32 << 20;
/// Rows take at least this many times more in a cell than in a checkpoint.
const LEAST_EXPANSION: u64 = 3;
/// If the log has all the input, checkpoints are waited for only this long, and a second for so many bytes.
const STORE_PATIENCE: Duration = Duration::from_secs(5);
const BYTES_A_SECOND: u64 = 4 << 20;
const COMPUTATIONS_BETWEEN_CHECKS: u64 = 8;

pub struct StandIn {
    means: Means,
    /// Each after its sources.
    views: Vec<Arc<View>>,
    cells: Rc<RefCell<Cells>>,
    inputs: Vec<Input>,
    /// The version that the cells are at.
    step: Arc<Footstep>,
    computations: u64,
    room: Option<tokio::sync::OwnedSemaphorePermit>,
}

/// The log from one starting point, and the views that start there, each with its eras.
struct Input {
    tapes: Vec<Tape>,
    views: Vec<(usize, Eras)>,
}

fn too_large() -> anyhow::Error {
    let gib = MAX_BYTES >> 30;
    anyhow!(
        "the view, with those that it reads, takes over {gib} GiB or more than a router has free"
    )
}

impl StandIn {
    /// The deployment `view` as it was at `version`.
    pub async fn open(
        means: &Means,
        state: &ControlState,
        view: ViewId,
        version: Version,
    ) -> Result<Self> {
        let views = state.layout.with_sources(view);
        let step = state.footstep(version).context("they are too long ago")?;
        let saved = |it: &&Deployment| {
            let checkpoint = state.checkpoint_before(it.view.id, version)?;
            Some(checkpoint.views.get(&it.view.id)?.bytes)
        };
        let saved_bytes = (views.iter().filter_map(saved)).fold(0, u64::saturating_add);
        ensure!(
            saved_bytes < MAX_BYTES as u64 / LEAST_EXPANSION,
            too_large()
        );
        let restoring = Box::pin(Self::start(means, state, &views, step, true));
        let mut stand_in = match views.iter().all(|it| state.can_replay(&it.view)) {
            false => restoring.await?,
            true => {
                let patience = STORE_PATIENCE + Duration::from_secs(saved_bytes / BYTES_A_SECOND);
                let restored = timeout(patience, restoring).await;
                match restored {
                    Ok(Ok(restored)) => restored,
                    _ => Box::pin(Self::start(means, state, &views, step, false)).await?,
                }
            }
        };
        stand_in.take_input(true).await?;
        Ok(stand_in)
    }

    /// One whose cells have all that comes before their tapes.
    async fn start(
        means: &Means,
        state: &ControlState,
        views: &[&Deployment],
        step: &Arc<Footstep>,
        uses_checkpoints: bool,
    ) -> Result<Self> {
        let mut stand_in = Self {
            means: means.clone(),
            views: views.iter().map(|it| it.view.clone()).collect(),
            cells: Rc::new(RefCell::new(Cells::new(views)?)),
            inputs: Vec::new(),
            step: step.clone(),
            computations: 0,
            room: None,
        };
        stand_in.cells.borrow_mut().begin(step);
        let mut by_checkpoint = BTreeMap::new();
        for (place, deployment) in views.iter().enumerate() {
            let (id, has_range) = (deployment.view.id, !deployment.view.ranges.is_empty());
            let checkpoint =
                (state.checkpoint_before(id, step.version)).filter(|_| uses_checkpoints);
            let is_ahead = checkpoint.is_some_and(|it| it.time_micros > step.time_micros);
            if state.has_been_rewound(id) || (has_range && is_ahead) {
                bail!("the clocks have been set back");
            } else if deployment.view.logged_streams().next().is_none() {
                continue;
            }
            let (tapes, reader) = (stand_in.inputs.len(), (place, state.eras(id)));
            let tapes = if let Some(checkpoint) = checkpoint {
                stand_in.restore(place, checkpoint).await?;
                let shared = *by_checkpoint.entry(checkpoint.version).or_insert(tapes);
                if let Some(input) = stand_in.inputs.get_mut(shared) {
                    input.views.push(reader);
                    continue;
                }
                stand_in.tapes_after(checkpoint).await?
            } else {
                stand_in.start_afresh(state, place, deployment).await?
            };
            let views = vec![reader];
            stand_in.inputs.push(Input { tapes, views });
        }
        stand_in.take_input(true).await?;
        Ok(stand_in)
    }

    /// Moves on to `version`, if that is later, and answers for it.
    pub async fn answer(
        &mut self,
        version: Version,
        requests: Vec<Request>,
    ) -> Result<Vec<Response>> {
        let state = self.means.control.until(|it| it.head() >= version).await;
        let follows_time = self.views.iter().any(|it| !it.ranges.is_empty());
        // The versions in between are taken together with the next, as far as no era ends there.
        for next in self.step.version + 1..=version {
            let step = state.footstep(next).context("they are too long ago")?;
            let has_fallen = step.time_micros < self.step.time_micros && follows_time;
            ensure!(!has_fallen, "the clocks have been set back");
            let is_in_era = |later: &Arc<Footstep>| {
                (self.views.iter()).all(|it| later.era_of(it.id) == step.era_of(it.id))
            };
            if next == version || !state.footstep(next + 1).is_some_and(is_in_era) {
                self.step = step.clone();
                let step = step.clone();
                self.compute(move |cells| cells.begin(&step)).await?;
                self.take_input(false).await?;
            }
        }
        let answer = move |cells: &mut Cells| {
            Result::from_iter(requests.into_iter().map(|it| cells.answer(version, it)))
        };
        self.compute(answer).await?
    }

    /// Gives the cells all records up to the version that they have begun, and seals it.
    async fn take_input(&mut self, is_history: bool) -> Result<()> {
        let (mut inputs, step) = (std::mem::take(&mut self.inputs), self.step.clone());
        for Input { tapes, views } in &mut inputs {
            for (partition, tape) in (0..).zip(tapes) {
                let end = step.position(partition);
                loop {
                    let (mut stop, offset) = (end.offset, tape.offset());
                    let views = Vec::from_iter(views.iter().map(|(place, eras)| {
                        let own = step.era_of(self.views[*place].id);
                        let (era, era_end) = match is_history {
                            true => eras.at(partition, offset),
                            false => (own, stop),
                        };
                        stop = stop.min(era_end);
                        (*place, era)
                    }));
                    let Some(entries) = tape.next_batch(stop, &self.means.pace).await? else {
                        break;
                    };
                    (self.compute(move |cells| cells.insert_records(&views, &entries))).await??;
                }
                tape.check(end)?;
            }
        }
        self.inputs = inputs;
        self.compute(move |cells| cells.seal(step.version)).await?
    }

    /// Gives a view's cell its rows in `checkpoint`.
    async fn restore(&mut self, place: usize, checkpoint: &Checkpoint) -> Result<()> {
        let (program, means) = (self.cells.borrow().program(place), self.means.clone());
        let saved = &checkpoint.views[&program.view().id];
        let aliases = &saved.saved_by.as_deref().unwrap_or(program.view()).aliases;
        let logged = Vec::from_iter((0..aliases.len()).filter(|at| !aliases[*at].stream.is_signed));
        let manifests = Vec::from_iter(saved.manifests.iter().map(|it| (*it, logged.clone())));
        let restore = |state_sender| {
            let restorer = Restorer {
                blobs: means.blobs,
                pace: means.pace,
                routes: Routes::new(&join_graph(program.view()), &Plan::default()),
                saved_by: saved.saved_by.clone().map(Program::new),
                program,
                state_sender,
                source: (0, 0),
            };
            restorer.restore(checkpoint.version, manifests)
        };
        self.load(place, restore).await
    }

    async fn tapes_after(&self, checkpoint: &Checkpoint) -> Result<Vec<Tape>> {
        let mut tapes = Vec::new();
        for (partition, saved) in (0..).zip(&checkpoint.partitions) {
            tapes.push(Tape::after(&self.means, partition, *saved).await?);
        }
        Ok(tapes)
    }

    /// Gives a view that has no checkpoint its archived records, and returns the log from there on.
    async fn start_afresh(
        &mut self,
        state: &ControlState,
        place: usize,
        deployment: &Deployment,
    ) -> Result<Vec<Tape>> {
        let (means, view, mut tapes) = (self.means.clone(), &deployment.view, Vec::new());
        for partition in 0..state.input_partitions().unwrap_or(0) {
            let (birth, index) = (state.before_streams(view, partition), partition as usize);
            let origin = state.retention.origin_for(Some(view.id));
            let Some(origin) = origin.filter(|it| it.point.is_after(partition, birth)) else {
                tapes.push(Tape::from_birth(&means, partition, birth));
                continue;
            };
            let is_too_late = (origin.point).is_after(partition, self.step.position(partition));
            ensure!(!is_too_late, "their input has been trimmed");
            let (saved, end) = (
                origin.point.partitions[index],
                origin.point.positions[index],
            );
            let from = match state.skips_trimmed(deployment) {
                true => ReplayStart::Retained(saved, origin.archives.get(index).copied()),
                false => ReplayStart::Origin(saved, origin.archives.get(index).copied()),
            };
            let time_micros = self.step.time_micros;
            let replay = |sender| {
                History::for_one_cell(&means, view.clone(), time_micros, sender).deliver(
                    (partition, from, end),
                    &Recent::default(),
                    means.control.clone(),
                )
            };
            self.load(place, replay).await?;
            tapes.push(Tape::after(&means, partition, saved).await?);
        }
        Ok(tapes)
    }

    /// Inserts in a view's cell all that a source of history delivers.
    async fn load<F: Future<Output = Outcome>>(
        &mut self,
        place: usize,
        source: impl FnOnce(StateSender) -> F,
    ) -> Result<()> {
        let (endpoint, view) = (self.means.endpoint.clone(), self.views[place].clone());
        let (sender, mut pieces) = StateSender::to_own_cell(endpoint, view, self.step.time_micros);
        let inserting = async {
            while let Some((alias, rows)) = pieces.recv().await {
                (self.compute(move |cells| cells.insert_rows(place, alias, &rows))).await??;
            }
            anyhow::Ok(())
        };
        match try_join(source(sender).map(Ok), inserting).await?.0 {
            Outcome::Delivered { .. } => Ok(()),
            Outcome::Damaged { why, .. } | Outcome::Misread(why) => Err(Unread(why).into()),
            Outcome::AwaitingStore => {
                Err(Unread("the checkpoint store does not answer".into()).into())
            }
            Outcome::Failed(why) | Outcome::Impossible(why) => Err(anyhow!(why)),
        }
    }

    /// Does some work on the cells, in slices. It fails if they take too much memory.
    async fn compute<T: 'static>(
        &mut self,
        work: impl FnOnce(&mut Cells) -> T + 'static,
    ) -> Result<T> {
        let cells = self.cells.clone();
        let working = self
            .means
            .in_slices(MAX_BYTES, move || work(&mut cells.borrow_mut()));
        let outcome = working.await.ok_or_else(too_large)?;
        self.computations += 1;
        if self
            .computations
            .is_multiple_of(COMPUTATIONS_BETWEEN_CHECKS)
        {
            let (bytes, host) = (self.cells.borrow().bytes(), self.means.endpoint.host());
            ensure!(
                bytes < SMALL_BYTES || (bytes < MAX_BYTES && !host.is_short_of_memory()),
                too_large()
            );
            if bytes >= SMALL_BYTES && self.room.is_none() {
                self.room = Some(self.means.room.clone().acquire_owned().await?);
            }
        }
        Ok(outcome)
    }
}
