//! A worker's background jobs: exporting and restoring rows for builds, and saving its cells for
//! checkpoints.
//!
//! Exports and saves work on a snapshot that is taken between two versions, so the cells go on
//! applying versions meanwhile.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use skewproof_checkpoint::Store;
use skewproof_control::{
    CellId, CheckpointAttempt, CheckpointPart, GridId, HistorySource, Layout, Placement, Saved,
    Version, ViewId, WorkerId,
};
use skewproof_hypercube::Routes;
use skewproof_join::{Cell, MovedKeys, Program, join_graph};
use skewproof_net::{Endpoint, SourceReport};
use skewproof_transfer::{
    Attached, Base, Blobs, CellSnapshot, Destinations, Jobs, Pace, Restorer, Saver, StateSender,
    WorkerShelf, export, plan_transfer,
};

use crate::cells::Cells;

pub struct Background {
    endpoint: Endpoint,
    blobs: Blobs,
    shelf: Arc<WorkerShelf>,
    pub pace: Pace,
    destinations: Destinations,
    jobs: Jobs<Job, Finished>,
    /// What each cell saved in recent attempts. The next attempt names the one that became a
    /// checkpoint, and uses it as its base.
    bases: BTreeMap<(CellId, Version), Base>,
    attached: Rc<RefCell<Vec<AttachedCell>>>,
    /// The version of the newest checkpoint attempt.
    attempt: Version,
    /// How many cells are being saved for it.
    saving: usize,
}

/// A cell that a job has put together, and the base for its first checkpoint.
type AttachedCell = (CellId, Cell, Option<Base>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    HistorySource(GridId, usize),
    Save(CellId),
}

enum Finished {
    HistorySource(SourceReport),
    Save(CellId, Version, Result<Base, String>),
}

impl Background {
    pub fn new(endpoint: Endpoint, store: Store) -> Self {
        Self {
            blobs: Blobs::new(store, endpoint.clone()),
            shelf: Arc::default(),
            endpoint,
            pace: Pace::default(),
            destinations: Destinations::default(),
            jobs: Jobs::default(),
            bases: BTreeMap::new(),
            attached: Rc::default(),
            attempt: 0,
            saving: 0,
        }
    }

    /// Where cells put their segments.
    pub fn shelf(&self) -> Arc<WorkerShelf> {
        self.shelf.clone()
    }

    /// Watches the store, and looks after the shelf.
    pub fn keep_watch(&self) -> impl Future<Output = Infallible> + use<> {
        let (blobs, shelf) = (self.blobs.clone(), self.shelf.clone());
        let endpoint = self.endpoint.clone();
        async move {
            tokio::select! {
                biased;
                never = blobs.keep_watch() => never,
                never = shelf.keep(&blobs, &endpoint) => never,
            }
        }
    }

    /// Stops saving if an eviction between two layouts has lost a cell. That has cancelled the attempt,
    /// and the recovery that follows needs the store's bandwidth.
    pub fn stop_cancelled_saves(&mut self, old: &Layout, new: &Layout) {
        let mut evicted = (old.workers.keys()).filter(|id| !new.workers.contains_key(id));
        if evicted.any(|id| new.has_cell_on(*id)) {
            self.jobs.retain(|job| !matches!(job, Job::Save(_)));
        }
    }

    /// Forgets the builds that have ended, and the cells that have gone.
    pub fn adopt(&mut self, layout: &Layout, cells: &Cells) {
        self.bases.retain(|(cell, _), _| cells.has(*cell));
        self.jobs.retain(
            |job| !matches!(job, Job::HistorySource(grid, _) if !layout.is_building(*grid)),
        );
        self.endpoint.report().forget_ended_builds(layout);
        self.destinations.adopt(layout);
    }

    /// Starts the exports that `view`'s build needs from the cells that are at its `born` version.
    ///
    /// The snapshot must be taken at exactly that version. This is called after each of a cell's
    /// versions and for each new layout, so it cannot miss the moment. The next version's frames were
    /// routed under a layout that contains the build, and wait until the worker has that layout.
    pub fn start_exports(&mut self, layout: &Layout, cells: &mut Cells, view: ViewId) {
        let deployment = layout.views.get(&view);
        if let Some((deployment, build)) =
            deployment.and_then(|it| Some((it, it.lifecycle.build()?)))
        {
            let Some(old) = deployment.serving() else {
                return;
            };
            for (source, kind) in build.sources.iter().enumerate() {
                let (grid, job) = (build.grid.id, Job::HistorySource(build.grid.id, source));
                let HistorySource::Cell(index) = *kind else {
                    continue;
                };
                let is_due =
                    |it: &&Placement| cells.applied_by(it.id) == Some((view, build.grid.born));
                let cell = old.cells.get(index).filter(is_due);
                let Some(cell) = cell.filter(|_| !self.jobs.has(&job)) else {
                    continue;
                };
                let is_kept = (build.grid.cells.get(index)).is_some_and(|it| !build.is_new(it));
                let plans = is_kept.then_some((&*old.plan, &*build.grid.plan));
                let moved = plans.and_then(|plans| MovedKeys::new(&deployment.view, plans, index));
                let Some((program, pages)) =
                    cells.snapshot(cell.id, build.grid.born, moved.as_ref())
                else {
                    continue;
                };
                let pages = (pages, moved.map(|moved| (index, moved)));
                let transfer = plan_transfer(&deployment.view, old, &build.grid, index);
                let state_sender = StateSender::new(
                    self.endpoint.clone(),
                    (layout, &self.destinations),
                    deployment.view.clone(),
                    build,
                    source,
                );
                let (sources, pace) = (build.sources.len(), self.pace.clone());
                self.jobs.start(
                    job,
                    self.pace.charged(view, async move {
                        let outcome =
                            export(program.view(), sources, pages, transfer, state_sender, pace)
                                .await;
                        Finished::HistorySource(SourceReport {
                            grid,
                            source,
                            outcome,
                        })
                    }),
                );
            }
        }
    }

    /// Starts reading the parts of checkpoints that the layout's builds give to `member`.
    pub fn start_restores(&mut self, layout: &Layout, member: Option<WorkerId>) {
        for (deployment, build) in layout.builds() {
            for (source, kind) in build.sources.iter().enumerate() {
                let (grid, view) = (build.grid.id, &deployment.view);
                let (worker, saved_by) = match kind {
                    HistorySource::Checkpoint {
                        worker, saved_by, ..
                    } => (worker, saved_by),
                    HistorySource::Attach { worker, .. } => (worker, &None),
                    _ => continue,
                };
                if Some(*worker) != member || self.jobs.has(&Job::HistorySource(grid, source)) {
                    continue;
                }
                let (endpoint, to) = (self.endpoint.clone(), (layout, &self.destinations));
                let restorer = Restorer {
                    blobs: self.blobs.clone(),
                    pace: self.pace.clone(),
                    program: Program::new(view.clone()),
                    saved_by: saved_by.clone().map(Program::new),
                    routes: Routes::new(&join_graph(view), &build.grid.plan),
                    state_sender: StateSender::new(endpoint, to, view.clone(), build, source)
                        .in_bulk(),
                    source: (grid, source),
                };
                let attached = Attached::of(build, &self.shelf);
                let restoring = match (kind.clone(), attached) {
                    (
                        HistorySource::Checkpoint {
                            version, manifests, ..
                        },
                        attached,
                    ) => restorer
                        .restore_beside(attached, version, manifests)
                        .boxed_local(),
                    (
                        HistorySource::Attach {
                            version,
                            cell,
                            manifest,
                            ..
                        },
                        Some(attached),
                    ) => {
                        let (id, ready) = (build.grid.cells[cell].id, self.attached.clone());
                        let hand_over = move |cell, base| ready.borrow_mut().push((id, cell, base));
                        restorer
                            .attach(attached, (version, manifest, cell), hand_over)
                            .boxed_local()
                    }
                    _ => continue,
                };
                let restoring = self.pace.charged(view.id, restoring);
                self.jobs
                    .start(Job::HistorySource(grid, source), async move {
                        let outcome = restoring.await;
                        Finished::HistorySource(SourceReport {
                            grid,
                            source,
                            outcome,
                        })
                    });
            }
        }
    }

    /// Puts the cells that have been attached in their places.
    pub fn hand_over_attached(&mut self, cells: &mut Cells) {
        for (id, cell, base) in self.attached.take() {
            (self.bases).extend(base.map(|base| ((id, base.version), base)));
            cells.attach(id, cell);
        }
    }

    /// Notes that a checkpoint is to be taken at `version`, and ends any earlier attempt.
    pub fn begin_attempt(&mut self, version: Version) {
        (self.attempt, self.saving) = (version, 0);
        self.jobs.retain(|job| !matches!(job, Job::Save(_)));
        let mut report = self.endpoint.report();
        report.saved.clear();
        report.unchanged = (version, Vec::new());
    }

    /// Saves `cell` as of the version that it has just applied, if `attempt` wants it. A cell that
    /// is far behind may reach an attempt only after a later one has begun, and then saves nothing.
    pub fn start_save(
        &mut self,
        layout: &Layout,
        cells: &mut Cells,
        cell: CellId,
        attempt: &CheckpointAttempt,
    ) -> Option<()> {
        let (view, version) = cells.applied_by(cell).filter(|it| it.1 == self.attempt)?;
        let base = attempt.bases.of(view)?;
        let grid = layout.views.get(&view)?.grid_at(version)?;
        let index = grid.cells.iter().position(|it| it.id == cell)?;
        let (program, pages) = cells.snapshot(cell, version, None)?;
        let snapshot = CellSnapshot::new(cells.idle(cell)?, pages, version);
        let saver = Saver {
            blobs: self.blobs.clone(),
            pace: self.pace.clone(),
            program,
            plan: grid.plan.clone(),
            cell: (cell, index),
            version,
            spread: Duration::from_millis(attempt.spread_ms.into()),
        };
        (self.bases).retain(|(of, saved_at), _| *of != cell || Some(*saved_at) == base);
        let base = base.and_then(|base| self.bases.get(&(cell, base)));
        let saving = self.pace.charged(view, saver.save(snapshot, base.cloned()));
        self.saving += 1;
        self.jobs.start(Job::Save(cell), async move {
            Finished::Save(cell, version, saving.await)
        });
        Some(())
    }

    /// Runs the jobs until one of them ends, and reports its outcome in a heartbeat. Cancel-safe.
    pub async fn run(&mut self) {
        match (&mut self.jobs).await {
            Finished::HistorySource(report) => self.endpoint.report().sources.push(report),
            Finished::Save(cell, version, saved) => {
                let is_attachable = saved.as_ref().is_ok_and(Base::is_attachable);
                let outcome = saved.map(|base| {
                    let outcome = (base.address, base.bytes());
                    self.bases.insert((cell, version), base);
                    outcome
                });
                let (mut report, part) = (self.endpoint.report(), CheckpointPart::Cell(cell));
                match outcome {
                    Ok((old, bytes)) if old.blob.version < version => {
                        report.unchanged.1.push((cell, bytes));
                    }
                    outcome => report.saved.push(Saved {
                        is_attachable,
                        ..Saved::new(version, part, outcome)
                    }),
                }
                self.saving -= 1;
                if self.saving > 0 {
                    return;
                }
            }
        }
        self.endpoint.hurry_report();
    }
}
