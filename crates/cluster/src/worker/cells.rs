//! The cells that a worker holds, and the three things done to them: apply a version, load history,
//! and answer a read. No I/O happens here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use skewproof_join::{Cell, Malformed, Page, Program};
use skewproof_serve::{Request, Responder, Response};
use tokio::time::Instant;

use super::amendment::Amendment;
use super::assembly::Parts;
use super::loader::{Loader, Loading};
use crate::Version;
use crate::control::{CellId, Grid, GridId, Layout, ViewId, WorkerId};
use crate::message::{Load, Section, ViewWork};

/// A reader's cache is dropped after this long unused.
const READER_LIFETIME: Duration = Duration::from_secs(30);
/// No row is expected to be inserted faster than this.
const LEAST_SECONDS_A_ROW: f64 = 100e-9;

#[derive(Default)]
pub struct Cells {
    cells: BTreeMap<CellId, Hosted>,
    work: BTreeMap<ViewId, ViewWork>,
}

struct Hosted {
    view: ViewId,
    cell: Cell,
    /// It takes the versions after `born` up to `until`, and answers for those from `from`.
    born: Version,
    from: Version,
    until: Version,
    history: Loader,
    /// The plan whose rows it holds, and what it will gain under each later one.
    plan: GridId,
    amendments: BTreeMap<GridId, Amendment>,
    /// The rows that frames have brought, and the time that inserting them took.
    inserted: (usize, Duration),
    readers: BTreeMap<u64, (Responder, Instant)>,
}

impl Hosted {
    fn takes(&self, version: Version) -> bool {
        self.born < version && version <= self.until
    }

    /// Returns the number of rows. Bytes that passed their checksum and still cannot be decoded
    /// leave the cell incomplete, so the error must end the worker.
    fn insert(
        &mut self,
        alias: usize,
        amendment: Option<GridId>,
        parts: &[&[u8]],
    ) -> Result<usize, Malformed> {
        let Some(plan) = amendment else {
            let started = Instant::now();
            let rows = self.cell.insert_encoded(alias, parts)?;
            self.inserted = (self.inserted.0 + rows, self.inserted.1 + started.elapsed());
            return Ok(rows);
        };
        let inputs = self.cell.program().decode_all(alias, parts)?;
        let rows = inputs.len();
        // An amendment that is not expected has been given up.
        if let Some(amendment) = self.amendments.get_mut(&plan) {
            amendment.add(inputs);
        }
        Ok(rows)
    }

    /// Expects rows for each later plan among `grids`, which are all that have the cell, oldest first.
    fn expect_amendments(&mut self, grids: &[&Grid]) {
        let mut before = std::mem::take(&mut self.amendments);
        for grid in grids.iter().filter(|grid| grid.plan_id > self.plan) {
            let amendment = (self.amendments.entry(grid.plan_id))
                .or_insert_with(|| before.remove(&grid.plan_id).unwrap_or_else(Amendment::new));
            amendment.from = amendment.from.min(grid.from);
        }
    }

    /// Adds the rows of every plan that answers by `version`.
    fn amend(&mut self, version: Version) {
        while let Some(due) =
            (self.amendments.first_entry()).filter(|next| next.get().from <= version)
        {
            let amendment;
            (self.plan, amendment) = due.remove_entry();
            for inputs in amendment.inputs {
                self.cell.insert(&inputs);
            }
        }
    }

    /// The newest amendment, and how long it would take to add at the cell's usual pace.
    fn newest_amendment(&self) -> Option<(GridId, Duration)> {
        let (plan, amendment) = self.amendments.last_key_value()?;
        let (rows, time) = self.inserted;
        let each = (time.as_secs_f64() / rows.max(1) as f64).max(LEAST_SECONDS_A_ROW);
        Some((*plan, Duration::from_secs_f64(each * amendment.rows as f64)))
    }
}

impl Cells {
    /// Creates and drops cells, so as to hold those that `layout` gives to `worker`.
    pub fn adopt(&mut self, layout: &Layout, worker: Option<WorkerId>) {
        let mut before = std::mem::take(&mut self.cells);
        self.work.retain(|view, _| layout.views.contains_key(view));
        for (&view, deployment) in &layout.views {
            self.work.entry(view).or_insert(ViewWork {
                view,
                ..ViewWork::default()
            });
            let mut own: BTreeMap<_, Vec<&Grid>> = BTreeMap::new();
            for grid in deployment.all_grids() {
                for cell in grid.cells.iter().filter(|cell| Some(cell.worker) == worker) {
                    own.entry(cell.id).or_default().push(grid);
                }
            }
            for (id, grids) in own {
                let (first, last) = (grids[0], grids[grids.len() - 1]);
                let new = || Hosted {
                    view,
                    cell: Cell::new(Program::new(deployment.view.clone())),
                    born: first.born,
                    from: first.from,
                    until: last.until,
                    history: Loader::default(),
                    plan: first.plan_id,
                    amendments: BTreeMap::new(),
                    inserted: (0, Duration::ZERO),
                    readers: BTreeMap::new(),
                };
                let old = before.remove(&id).filter(|old| old.view == view);
                let mut hosted = old.unwrap_or_else(new);
                (hosted.from, hosted.until) = (first.from, last.until);
                hosted.expect_amendments(&grids);
                self.cells.insert(id, hosted);
            }
        }
    }

    pub fn has(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    pub fn apply(&mut self, version: Version, parts: &Parts) -> anyhow::Result<()> {
        // What all the routers sent for an alias is one batch, whose cache misses can overlap.
        let kind = |section: &&Section| (section.cell, section.alias, section.amendment);
        let mut sections: Vec<_> = parts.lanes.values().flatten().collect();
        sections.sort_by_key(kind);
        for batch in sections.chunk_by(|a, b| kind(a) == kind(b)) {
            let (cell, alias, amendment) = kind(&batch[0]);
            let hosted = self.cells.get_mut(&cell);
            let Some(hosted) = hosted.filter(|hosted| hosted.takes(version)) else {
                continue;
            };
            let started = Instant::now();
            let encoded: Vec<_> = batch.iter().map(|section| &section.rows[..]).collect();
            let rows = hosted.insert(alias, amendment, &encoded);
            let rows = rows.context("rows from another node")?;
            let work = self.work.entry(hosted.view).or_default();
            work.records += rows as u64;
            work.bytes += encoded.iter().map(|rows| rows.len() as u64).sum::<u64>();
            if version >= hosted.from {
                work.apply_seconds += started.elapsed().as_secs_f64();
            }
        }
        for hosted in self
            .cells
            .values_mut()
            .filter(|hosted| hosted.takes(version))
        {
            hosted.amend(version);
            hosted.cell.seal(version);
            let pinned = &parts.hold.pinned;
            let pinned = &pinned[pinned.partition_point(|pin| *pin < hosted.from)..];
            hosted
                .cell
                .retain(parts.hold.from.max(hosted.from).min(version), pinned);
        }
        Ok(())
    }

    /// Applies a little more of a load, unless it is a repeat.
    pub fn load(&mut self, load: &Load, from_afar: bool) -> anyhow::Result<Loading> {
        let Some(hosted) = self.cells.get_mut(&load.cell) else {
            return Ok(Loading::Refused);
        };
        let amendment = load.amendment.map(|plan| hosted.amendments.get_mut(&plan));
        let (loading, bytes) = match amendment {
            None => hosted.history.advance(&mut hosted.cell, load)?,
            Some(Some(amendment)) => amendment.load(hosted.cell.program(), load)?,
            Some(None) => (Loading::Refused, 0),
        };
        if from_afar {
            self.work.entry(hosted.view).or_default().bytes += bytes as u64;
        }
        Ok(loading)
    }

    /// `None` if the cell is not here or does not answer for `version`.
    pub fn answer(
        &mut self,
        cell: CellId,
        reader: u64,
        version: Version,
        request: Request,
    ) -> Option<Response> {
        let hosted = self.cells.get_mut(&cell);
        let hosted = hosted.filter(|hosted| (hosted.from..=hosted.until).contains(&version))?;
        let started = Instant::now();
        let cache = hosted
            .readers
            .entry(reader)
            .or_insert_with(|| (Responder::default(), started));
        cache.1 = started;
        let response = cache.0.answer(&hosted.cell, version, request);
        self.work.entry(hosted.view).or_default().read_seconds += started.elapsed().as_secs_f64();
        Some(response)
    }

    /// A cell's stored inputs as they are now.
    pub fn snapshot(&mut self, cell: CellId) -> Option<(Arc<Program>, Vec<Page>)> {
        let cell = &mut self.cells.get_mut(&cell)?.cell;
        Some((cell.program().clone(), cell.snapshot()))
    }

    pub fn forget_idle_readers(&mut self, now: Instant) {
        for hosted in self.cells.values_mut() {
            hosted
                .readers
                .retain(|_, (_, used)| now < *used + READER_LIFETIME);
        }
    }

    pub fn work(&self) -> Vec<ViewWork> {
        let mut work = self.work.clone();
        for hosted in self.cells.values() {
            let work = work.entry(hosted.view).or_default();
            work.cells += 1;
            work.amendment = work.amendment.max(hosted.newest_amendment());
            work.state_bytes += hosted.cell.state_bytes() as u64;
            work.stored_rows += hosted.cell.stored_rows() as u64;
        }
        work.into_values().collect()
    }
}
