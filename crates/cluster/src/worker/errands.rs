//! A worker's background work: exports for builds, and its cells' parts of checkpoints.
//!
//! Each works on a snapshot taken between two versions, so the cells go on meanwhile.

use std::collections::BTreeMap;

use super::cells::Cells;
use super::export;
use super::saver::{Base, Saver};
use crate::checkpoint::{Blob, Part, Saved};
use crate::control::{CellId, GridId, Layout, Round, Source};
use crate::courier::Courier;
use crate::message::SourceReport;
use crate::pace::{Jobs, Pace};
use crate::{Endpoint, Version};

pub struct Errands {
    endpoint: Endpoint,
    pub pace: Pace,
    jobs: Jobs<Job, Finished>,
    bases: BTreeMap<CellId, Base>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Export(GridId, usize),
    Save(CellId),
}

enum Finished {
    Export(SourceReport),
    Save(CellId, (Blob, Base)),
}

impl Errands {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            pace: Pace::default(),
            jobs: Jobs::default(),
            bases: BTreeMap::new(),
        }
    }

    /// Forgets the builds that have ended, and the cells that have gone.
    pub fn adopt(&mut self, layout: &Layout, cells: &Cells) {
        self.bases.retain(|cell, _| cells.has(*cell));
        self.jobs
            .retain(|job| !matches!(job, Job::Export(grid, _) if !layout.is_building(*grid)));
        self.endpoint.report().forget_ended_builds(layout);
    }

    /// Starts the exports that are due at the version just applied. The next version's frames were
    /// routed under a layout that has the build, so a worker cannot pass this point unawares.
    pub fn start_exports(&mut self, layout: &Layout, cells: &mut Cells, applied: Version) {
        for (deployment, build) in layout
            .builds()
            .filter(|(_, build)| build.grid.born == applied)
        {
            let Some(old) = deployment.serving() else {
                continue;
            };
            for (source, kind) in build.sources.iter().enumerate() {
                let (grid, job) = (build.grid.id, Job::Export(build.grid.id, source));
                let Source::Cell(index) = *kind else { continue };
                let cell = old.cells.get(index).filter(|_| !self.jobs.has(&job));
                let Some((program, pages)) = cell.and_then(|cell| cells.snapshot(cell.id)) else {
                    continue;
                };
                let transfer = export::transfer(&deployment.view, old, &build.grid, index);
                let courier = Courier::new(
                    self.endpoint.clone(),
                    layout,
                    deployment.view.clone(),
                    build,
                    source,
                );
                let (sources, pace) = (build.sources.len(), self.pace.clone());
                self.jobs.start(job, async move {
                    let outcome =
                        export::export(program.view(), sources, pages, transfer, courier, pace)
                            .await;
                    Finished::Export(SourceReport {
                        grid,
                        source,
                        outcome,
                    })
                });
            }
        }
    }

    /// Saves the cells that answer for `version`, which has just been applied, and ends any earlier round.
    pub fn start_saves(
        &mut self,
        layout: &Layout,
        cells: &mut Cells,
        version: Version,
        round: Round,
    ) {
        self.jobs.retain(|job| !matches!(job, Job::Save(_)));
        self.endpoint.report().saved.clear();
        let routers: Vec<_> = layout
            .lanes
            .iter()
            .flatten()
            .map(|r| r.address.clone())
            .collect();
        for grid in layout
            .views
            .values()
            .filter_map(|view| view.grid_at(version))
        {
            for (index, cell) in grid.cells.iter().map(|cell| cell.id).enumerate() {
                let Some((program, pages)) = cells.snapshot(cell) else {
                    continue;
                };
                let saver = Saver {
                    endpoint: self.endpoint.clone(),
                    pace: self.pace.clone(),
                    routers: routers.clone(),
                    program,
                    plan: grid.plan.clone(),
                    index,
                    version,
                    round,
                };
                let saving = saver.save(pages, self.bases.remove(&cell));
                self.jobs.start(Job::Save(cell), async move {
                    Finished::Save(cell, saving.await)
                });
            }
        }
    }

    /// Runs the errands until one ends, and reports it. Cancel-safe.
    pub async fn run(&mut self) {
        match (&mut self.jobs).await {
            Finished::Export(report) => self.endpoint.report().sources.push(report),
            Finished::Save(cell, (blob, base)) => {
                let (version, oldest) = (base.version, base.oldest(blob));
                self.endpoint.report().saved.push(Saved {
                    version,
                    part: Part::Cell(cell),
                    blob,
                    oldest,
                });
                self.bases.insert(cell, base);
            }
        }
        self.endpoint.hurry_report();
    }
}
