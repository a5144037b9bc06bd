//! The cells that a worker holds, and the three things done to them: apply a version, load history,
//! and answer a read. No I/O happens here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use skewproof_join::{Cell, Page, Program};
use skewproof_serve::{Request, Responder, Response};
use tokio::time::Instant;

use super::assembly::Parts;
use super::loader::{Loader, Loading};
use crate::Version;
use crate::control::{CellId, Layout, ViewId, WorkerId};
use crate::message::{Load, ViewWork};

/// A reader's cache is dropped after this long unused.
const READER_LIFETIME: Duration = Duration::from_secs(30);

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
    readers: BTreeMap<u64, (Responder, Instant)>,
}

impl Hosted {
    fn takes(&self, version: Version) -> bool {
        self.born < version && version <= self.until
    }

    /// Returns the number of rows. Bytes that passed their checksum and still cannot be decoded
    /// leave the cell incomplete, so the error must end the worker.
    fn insert(&mut self, alias: usize, rows: &[u8]) -> anyhow::Result<usize> {
        let inputs = self
            .cell
            .program()
            .decode(alias, rows)
            .context("rows from another node")?;
        self.cell.insert(&inputs);
        Ok(inputs.len())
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
            for grid in deployment.all_grids() {
                for placement in grid.cells.iter().filter(|cell| Some(cell.worker) == worker) {
                    let new = || Hosted {
                        view,
                        cell: Cell::new(Program::new(deployment.view.clone())),
                        born: placement.born,
                        from: grid.from,
                        until: grid.until,
                        history: Loader::default(),
                        readers: BTreeMap::new(),
                    };
                    // Grids come oldest first: the first that has the cell sets `from`, the last `until`.
                    let hosted = self.cells.entry(placement.id).or_insert_with(|| Hosted {
                        from: grid.from,
                        ..(before.remove(&placement.id).filter(|old| old.view == view))
                            .unwrap_or_else(new)
                    });
                    hosted.until = grid.until;
                }
            }
        }
    }

    pub fn has(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    pub fn apply(&mut self, version: Version, parts: &Parts) -> anyhow::Result<()> {
        for section in parts.lanes.values().flatten() {
            let hosted = self.cells.get_mut(&section.cell);
            let Some(hosted) = hosted.filter(|hosted| hosted.takes(version)) else {
                continue;
            };
            let started = Instant::now();
            let rows = hosted.insert(section.alias, &section.rows)?;
            let work = self.work.entry(hosted.view).or_default();
            work.records += rows as u64;
            work.bytes += section.rows.len() as u64;
            if version >= hosted.from {
                work.apply_seconds += started.elapsed().as_secs_f64();
            }
        }
        for hosted in self
            .cells
            .values_mut()
            .filter(|hosted| hosted.takes(version))
        {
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
        let (loading, bytes) = hosted.history.advance(&mut hosted.cell, load)?;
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
            work.state_bytes += hosted.cell.state_bytes() as u64;
        }
        work.into_values().collect()
    }
}
