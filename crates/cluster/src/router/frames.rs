//! Turns one version's records into a frame for each worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_hypercube::{CellIndex, JoinGraph, Routes, Traffic};
use skewproof_input::{Fresh, Malformed};
use skewproof_join::Program;

use super::lane::Closed;
use super::projection::project;
use super::recent::{Recent, Routed};
use super::sampler::Sampler;
use crate::Version;
use crate::control::{Cut, Deployment, GridId, Layout, Placement, ViewId, WorkerId};
use crate::message::{Frame, Section};
use crate::routing::{Routable, Split, join_graph};

/// What a router has compiled from the layout, and the traffic that it has seen.
#[derive(Default)]
pub struct Framer {
    views: BTreeMap<ViewId, CompiledView>,
    pub recent: Recent,
}

struct CompiledView {
    program: Arc<Program>,
    graph: JoinGraph,
    sampler: Sampler,
    routes: BTreeMap<GridId, Routes>,
}

impl Framer {
    /// Compiles what is new in `layout`, and forgets what has gone.
    pub fn adopt(&mut self, layout: &Layout) {
        self.views.retain(|id, _| layout.views.contains_key(id));
        for (id, deployment) in &layout.views {
            let view = self.views.entry(*id).or_insert_with(|| {
                let graph = join_graph(&deployment.view);
                let program = Program::new(deployment.view.clone());
                CompiledView {
                    program,
                    sampler: Sampler::new(&graph, layout.routers()),
                    graph,
                    routes: BTreeMap::new(),
                }
            });
            view.routes
                .retain(|plan, _| deployment.all_grids().any(|grid| grid.plan_id == *plan));
            for grid in deployment.all_grids() {
                let compile = || Routes::new(&view.graph, &grid.plan);
                view.routes.entry(grid.plan_id).or_insert_with(compile);
            }
        }
    }

    /// Takes note of an entry that has just been read.
    pub fn preview(&mut self, entry: &Fresh) -> Result<(), Malformed> {
        (self.views.values_mut()).try_for_each(|view| view.sampler.preview(&view.program, entry))
    }

    /// About how many uncut records have been previewed.
    pub fn previewed(&self) -> usize {
        let counts = self.views.values().map(|view| view.sampler.previewed());
        counts.max().unwrap_or(0)
    }

    /// A frame for every worker that is due one. `layout` must be the one last adopted.
    pub fn frames(
        &mut self,
        layout: &Layout,
        cut: &Cut,
        lanes: &[Closed],
    ) -> Result<Vec<Frame>, Malformed> {
        let due = layout
            .workers
            .iter()
            .filter(|(_, member)| member.joined < cut.version);
        let mut frames: Vec<Frame> = due
            .map(|(worker, _)| Frame {
                worker: *worker,
                version: cut.version,
                epoch: layout.epoch,
                hold: cut.hold.clone(),
                round: cut.round,
                lanes: lanes
                    .iter()
                    .map(|lane| (lane.partition, Vec::new()))
                    .collect(),
            })
            .collect();
        let programs = Vec::from_iter(self.views.values().map(|view| view.program.clone()));
        let deployments = layout.views.values();
        let fed = deployments.clone().map(|it| fed_cells(it, cut.version));
        let mut views: Vec<_> = self.views.values_mut().zip(fed).collect();
        for (lane, closed) in lanes.iter().enumerate() {
            let mut to_keep = vec![Vec::new(); views.len()];
            let route = |number: usize, routable| {
                let (view, fed) = &mut views[number];
                view.route(&routable, fed, |index, worker, section| {
                    to_keep[number].push((index, section.clone()));
                    if let Ok(at) = frames.binary_search_by_key(&worker, |frame| frame.worker) {
                        frames[at].lanes[lane].1.push(section);
                    }
                });
            };
            project(&programs, &closed.entries, layout.workers.len(), route)?;
            for (view, _) in &mut views {
                view.sampler.pass(&view.program, &closed.entries);
            }
            for (deployment, sections) in deployments.clone().zip(to_keep) {
                if let Some(grid) = deployment
                    .grid_at(cut.version)
                    .filter(|_| !closed.is_empty())
                {
                    let view = deployment.view.id;
                    (self.recent).keep(Routed::new(view, grid, cut.version, closed, sections));
                }
            }
        }
        Ok(frames)
    }

    /// Whether some view's traffic should be reported before its time.
    pub fn has_urgent_traffic(&self) -> bool {
        self.views.values().any(|view| view.sampler.is_urgent())
    }

    /// The traffic since the last call.
    pub fn take_traffic(&mut self) -> Vec<(ViewId, Traffic)> {
        let views = self.views.iter_mut();
        views
            .filter_map(|(id, view)| Some((*id, view.sampler.report(&view.graph)?)))
            .collect()
    }
}

/// The cells that take a version, by plan and start of span.
type FedCells = BTreeMap<(GridId, i64), Fed>;

#[derive(Default)]
struct Fed {
    /// How many cells the plan has.
    size: usize,
    /// Those that take all their rows, each with its place.
    whole: Vec<(usize, Placement)>,
    /// The plan that this one amends, and the cells that still take their other rows under that.
    amended: Option<(GridId, Vec<(usize, Placement)>)>,
}

fn fed_cells(deployment: &Deployment, version: Version) -> FedCells {
    let mut fed = FedCells::new();
    let (mut listed, mut previous) = (BTreeSet::new(), None);
    for grid in deployment.all_grids().filter(|grid| version <= grid.until) {
        let earlier = previous.replace(grid);
        if version <= grid.born {
            continue;
        }
        let fed = fed.entry((grid.plan_id, grid.span.start)).or_default();
        fed.size = grid.cells.len();
        for (index, cell) in grid.cells.iter().enumerate() {
            if listed.insert(cell.id) {
                fed.whole.push((index, *cell));
            } else if let Some(earlier) = earlier.filter(|earlier| grid.amends(earlier, index)) {
                let (_, cells) = fed.amended.get_or_insert((earlier.plan_id, Vec::new()));
                cells.push((index, *cell));
            }
        }
    }
    fed
}

impl CompiledView {
    fn route(
        &mut self,
        routable: &Routable,
        fed: &FedCells,
        mut send: impl FnMut(CellIndex, WorkerId, Section),
    ) {
        self.sampler.sample(routable);
        let mut send = |split: &Split<'_>, cells: &[(usize, Placement)], amendment| {
            let encoded = split.encode_each(cells.iter().map(|(index, _)| *index));
            for ((index, cell), rows) in cells.iter().zip(encoded) {
                if let Some(rows) = rows {
                    let section = Section {
                        cell: cell.id,
                        amendment,
                        alias: split.alias(),
                        rows,
                    };
                    send(*index, cell.worker, section);
                }
            }
        };
        // A plan has a greater id than the one that it amends, and so comes after it.
        let mut splits = BTreeMap::new();
        for ((plan, time), fed) in fed {
            let split = routable.split(fed.size, &self.routes[plan]);
            let split = split.in_range(self.program.view(), *time);
            send(&split, &fed.whole, None);
            if let Some((earlier, cells)) = &fed.amended
                && let Some(had) = splits.get(earlier)
            {
                send(&split.clone().without(had), cells, Some(*plan));
            }
            splits.insert(*plan, split);
        }
    }
}
