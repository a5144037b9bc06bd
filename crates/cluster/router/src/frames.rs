//! Turns one version's records into a frame for each worker.
//!
//! # Why frames make versions exact
//!
//! A cut fixes a prefix of every input partition, and duplicates are removed in log order. Every
//! router therefore finds the same records in a given version of a given partition. Where a record
//! goes depends only on the plans of the grids that receive that version, and the control log fixes
//! those before it logs the cut. So any two routers that frame the same partition and version give
//! each live cell the same rows, and a worker may use whichever copy arrives first.
//!
//! Every member gets a frame for every version, even if it has no rows in it. A frame lists the
//! partitions that it covers. A worker thus knows that a version is complete once it has every
//! partition, without any other barrier (see the worker's `assembly.rs`).
//!
//! A view that would hold up the frames is left out of them, and they say so. Its rows follow later
//! (see `deferred.rs`). So is a view whose rows would make the frames too large to send, and every view
//! of a stream that has a large statement in the version.
//!
//! While a build runs, a record is routed under both the old and the new plan. A cell that is in
//! both grids gets its usual rows once, and gets the rows that it gains under the new plan in
//! separately marked sections.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_control::{Cut, Deployment, GridId, Layout, Placement, Version, ViewId, WorkerId};
use skewproof_hypercube::{CellIndex, JoinGraph, Routes, Traffic};
use skewproof_input::{Fresh, Malformed};
use skewproof_join::{Program, join_graph};
use skewproof_net::{DeferredRows, Frame, FrameRows, Section};
use skewproof_transfer::{Routable, RoutedRows};

use crate::partition_reader::Closed;
use crate::portions::Portion;
use crate::projection::{project, project_under};
use crate::recent::{Recent, Routed};
use crate::triage::{Cost, Triage};

/// Every view has its own copy of a version's rows, so a bounded version can still make frames that
/// no worker accepts. Once the frames hold this much in all, views that add to them are left out.
pub const MAX_FRAMES_BYTES: usize = 128 << 20;
/// A view with no more than this in the frames is never left out for their size.
pub const SMALL_VIEW_BYTES: usize = 64 << 10;

/// Builds frames. It holds each view's compiled routes and a sample of its traffic.
#[derive(Default)]
pub struct Framer {
    views: BTreeMap<ViewId, CompiledView>,
    pub recent: Recent,
    pub triage: Triage,
}

pub struct CompiledView {
    program: Arc<Program>,
    graph: JoinGraph,
    /// A sample of the rows routed since the last report.
    traffic: Traffic,
    /// Whether rows are added to that now.
    pub is_sampled: bool,
    routes: BTreeMap<GridId, Routes>,
}

/// Sections, each with its cell's index and its worker.
type Sections = Vec<(CellIndex, WorkerId, Section)>;
/// For each view, its sections from each partition.
type SectionsByView = BTreeMap<ViewId, Vec<Sections>>;
/// What a version's frames have in common, and each worker's rows.
type Frames = (Frame, Vec<FrameRows>);

impl Framer {
    /// Forgets the views that have gone.
    pub fn adopt(&mut self, layout: &Layout) {
        self.views.retain(|id, _| layout.views.contains_key(id));
    }

    /// Builds a frame for every worker that was a member before `cut`. `layout` must be the one
    /// that was last adopted. Also returns the views that are left out: those that `is_behind`, and
    /// those that are too costly.
    pub fn frames(
        &mut self,
        layout: &Layout,
        cut: &Cut,
        partitions: &[Closed],
        is_behind: impl Fn(ViewId) -> bool,
    ) -> Result<(Frames, Vec<ViewId>), Malformed> {
        let (routed, deferred) = self.route(layout, cut, partitions, is_behind)?;
        let due = layout
            .workers
            .iter()
            .filter(|(_, member)| member.joined < cut.version);
        let common = Frame {
            worker: 0,
            version: cut.version,
            epoch: layout.epoch,
            time_micros: cut.time_micros,
            hold: cut.hold.clone(),
            checkpoint_attempt: cut.checkpoint_attempt.clone(),
            partitions: Vec::new(),
            deferred: deferred.clone(),
        };
        let empty = Vec::from_iter(partitions.iter().map(|part| (part.partition, Vec::new())));
        let mut frames: Vec<FrameRows> = due.map(|(worker, _)| (*worker, empty.clone())).collect();
        for (view, parts) in routed {
            let grid = layout.views[&view].grid_at(cut.version);
            for (part, (closed, sections)) in partitions.iter().zip(parts).enumerate() {
                if let Some(grid) = grid.filter(|_| !closed.is_empty()) {
                    let kept = sections.iter().map(|(index, _, it)| (*index, it.clone()));
                    (self.recent).keep(Routed::new(
                        view,
                        grid,
                        cut.version,
                        closed,
                        kept.collect(),
                    ));
                }
                for (_, worker, section) in sections {
                    if let Ok(at) = frames.binary_search_by_key(&worker, |frame| frame.0) {
                        frames[at].1[part].1.push(section);
                    }
                }
            }
        }
        Ok(((common, frames), deferred))
    }

    /// The sections of each view that is not deferred, for each partition, and the views that are.
    fn route(
        &mut self,
        layout: &Layout,
        cut: &Cut,
        partitions: &[Closed],
        is_behind: impl Fn(ViewId) -> bool,
    ) -> Result<(SectionsByView, Vec<ViewId>), Malformed> {
        let entries = || partitions.iter().flat_map(|closed| &closed.entries);
        let streams = BTreeSet::from_iter(entries().flat_map(Fresh::streams).map(|(id, _)| id));
        let records = entries().map(Fresh::records).sum();
        let large = entries().filter(|fresh| fresh.is_large());
        let large = BTreeSet::from_iter(large.flat_map(Fresh::streams).map(|(id, _)| id));
        let (mut views, mut costs, mut deferred) = (Vec::new(), Vec::new(), Vec::new());
        let framed = Vec::from_iter(layout.framed(&cut.hold.stride));
        // They are put back below.
        let take = |it: &&Deployment| {
            self.views
                .remove(&it.view.id)
                .unwrap_or_else(|| CompiledView::new(it))
        };
        let mut compiled = Vec::from_iter(framed.iter().map(take));
        for (view, deployment) in compiled.iter_mut().zip(framed) {
            view.adopt(deployment);
            let id = &deployment.view.id;
            let fed = fed_cells(deployment, cut.version);
            let has_input = (deployment.view.streams()).any(|it| streams.contains(&it.id));
            let has_large = (deployment.view.streams()).any(|it| large.contains(&it.id));
            if fed.is_empty() {
                continue;
            } else if has_large
                || has_input && (is_behind(*id) || self.triage.defers(layout, deployment))
            {
                deferred.push(*id);
            } else {
                views.push((view, fed, vec![Sections::new(); partitions.len()]));
                costs.push(Cost::new(layout, deployment, records));
            }
        }
        let programs = Vec::from_iter(views.iter().map(|(view, ..)| view.program.clone()));
        let (mut view_bytes, mut all_bytes) = (vec![0; views.len()], 0);
        let is_too_large = vec![Cell::new(false); views.len()];
        for (part, closed) in partitions.iter().enumerate() {
            let route = |number: usize, routable| {
                if is_too_large[number].get() {
                    return;
                }
                let (view, fed, sections) = &mut views[number];
                view.route(&routable, fed, |index, worker, section| {
                    view_bytes[number] += section.rows.len();
                    all_bytes += section.rows.len();
                    sections[part].push((index, worker, section));
                });
                if all_bytes > MAX_FRAMES_BYTES && view_bytes[number] > SMALL_VIEW_BYTES {
                    is_too_large[number].set(true);
                    all_bytes -= view_bytes[number];
                    sections.clear();
                }
            };
            let supervise = |number: usize, work: &mut dyn FnMut()| {
                if !is_too_large[number].get() {
                    costs[number].attempt(work);
                }
            };
            project_under(
                &programs,
                &closed.entries,
                |view| cut.hold.era_of(view),
                layout.workers.len(),
                route,
                supervise,
            )?;
        }
        let mut routed = BTreeMap::new();
        self.triage.note_input(records);
        for (number, ((view, _, sections), cost)) in views.into_iter().zip(costs).enumerate() {
            let id = view.program.view().id;
            self.triage.note_cost(id, &cost, records);
            match cost.is_exhausted() || is_too_large[number].get() {
                true => deferred.push(id),
                false => drop(routed.insert(id, sections)),
            }
        }
        self.views
            .extend(compiled.into_iter().map(|it| (it.program.view().id, it)));
        Ok((routed, deferred))
    }

    /// The traffic since the last call.
    pub fn take_traffic(&mut self) -> Vec<(ViewId, Traffic)> {
        let views = self.views.iter_mut();
        views
            .map(|(id, view)| (*id, view.take_traffic()))
            .filter(|(_, traffic)| !traffic.is_empty())
            .collect()
    }
}

/// The cells that receive a version, grouped by their plan.
pub type FedCells = BTreeMap<GridId, Fed>;

#[derive(Default)]
pub struct Fed {
    /// How many cells the plan has.
    size: usize,
    /// The cells that receive all their rows under this plan, each with its index.
    all_rows: Vec<(usize, Placement)>,
    /// The earlier plan that this one repartitions in place, and the cells that are kept from it.
    /// They receive only the rows that they gain.
    repartitioned: Option<(GridId, Vec<(usize, Placement)>)>,
}

pub fn fed_cells(deployment: &Deployment, version: Version) -> FedCells {
    let mut fed = FedCells::new();
    let (mut listed, mut previous) = (BTreeSet::new(), None);
    for grid in deployment.all_grids().filter(|grid| version <= grid.until) {
        let earlier = previous.replace(grid);
        if version <= grid.born {
            continue;
        }
        let fed = fed.entry(grid.plan_id).or_default();
        fed.size = grid.cells.len();
        for (index, cell) in grid.copies() {
            if listed.insert(cell.id) {
                fed.all_rows.push((index, cell));
            } else if let Some(earlier) =
                earlier.filter(|earlier| grid.repartitions(earlier, index, cell.id))
            {
                let (_, cells) = fed
                    .repartitioned
                    .get_or_insert((earlier.plan_id, Vec::new()));
                cells.push((index, cell));
            }
        }
    }
    fed
}

impl CompiledView {
    pub fn new(deployment: &Deployment) -> Self {
        let graph = join_graph(&deployment.view);
        Self {
            program: Program::new(deployment.view.clone()),
            traffic: Traffic::new(&graph),
            is_sampled: true,
            graph,
            routes: BTreeMap::new(),
        }
    }

    /// Compiles the plans that are new in `deployment`, and forgets those that have gone.
    pub fn adopt(&mut self, deployment: &Deployment) {
        (self.routes).retain(|plan, _| deployment.all_grids().any(|grid| grid.plan_id == *plan));
        for grid in deployment.all_grids() {
            let compile = || Routes::new(&self.graph, &grid.plan);
            self.routes.entry(grid.plan_id).or_insert_with(compile);
        }
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    pub fn take_traffic(&mut self) -> Traffic {
        self.traffic.take(&self.graph)
    }

    /// Adds to `rows` what the frames of `cut` would have held of this view and this portion alone, had
    /// they been built under `layout`. Every worker that has a cell of the view gets an item.
    pub fn route_deferred(
        &mut self,
        layout: &Layout,
        cut: &Cut,
        portion: &Portion,
        rows: &mut BTreeMap<WorkerId, Vec<DeferredRows>>,
    ) -> Result<(), Malformed> {
        let deployment = &layout.views[&self.program.view().id];
        self.adopt(deployment);
        let (fed, program) = (fed_cells(deployment, cut.version), self.program.clone());
        let cells = fed.values().flat_map(|fed| &fed.all_rows);
        let mut own = BTreeMap::from_iter(cells.map(|(_, cell)| (cell.worker, Vec::new())));
        project(
            &[&program],
            &portion.entries,
            |view| cut.hold.era_of(view),
            own.len(),
            |_, routable| {
                self.route(&routable, &fed, |_, worker, section| {
                    own.entry(worker).or_default().push(section);
                });
            },
        )?;
        for (worker, sections) in own {
            rows.entry(worker).or_default().push(DeferredRows {
                version: cut.version,
                partition: portion.partition,
                part: portion.part,
                sections,
            });
        }
        Ok(())
    }

    /// Gives `send` a section for each of the `fed` cells that gets any of the rows.
    pub fn route(
        &mut self,
        routable: &Routable,
        fed: &FedCells,
        mut send: impl FnMut(CellIndex, WorkerId, Section),
    ) {
        let inputs = &routable.inputs;
        let label = |row, variable| inputs.value(row, variable).to_string();
        if self.is_sampled {
            (self.traffic).observe(inputs.alias(), inputs.len(), &routable.fingerprints, &label);
        }
        let mut send = |split: &RoutedRows<'_>, cells: &[(usize, Placement)], repartition| {
            let encoded = split.encode_each(cells.iter().map(|(index, _)| *index));
            for ((index, cell), rows) in cells.iter().zip(encoded) {
                if let Some(rows) = rows {
                    let section = Section {
                        cell: cell.id,
                        repartition,
                        alias: split.alias(),
                        rows,
                    };
                    send(*index, cell.worker, section);
                }
            }
        };
        // Plans are visited in order of id, so the rows have already been divided under the earlier
        // plan of a repartition.
        let mut splits = BTreeMap::new();
        for (plan, fed) in fed {
            let split = routable.split(fed.size, &self.routes[plan]);
            send(&split, &fed.all_rows, None);
            if let Some((earlier, cells)) = &fed.repartitioned
                && let Some(had) = splits.get(earlier)
            {
                send(&split.clone().without(had), cells, Some(*plan));
            }
            splits.insert(*plan, split);
        }
    }
}
