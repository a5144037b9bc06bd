//! Replaces a cell's derived rows with a snapshot of the views above, after an interruption.
//!
//! The cell keeps the rows of its logged streams, and their join. A [`Netting`] adds up the snapshot,
//! and subtracts the derived rows that the cell held at the snapshot's version. Nearly all rows
//! cancel. What remains is inserted at the first version that the new grid answers for.
//!
//! # Why this is exact
//!
//! Let the build be born at version B. Whatever derived rows the cell holds once it has applied B,
//! right or wrong, are exactly what is subtracted. Every later version comes with all its derived
//! changes. So when the rest has been inserted, the cell holds the snapshot at B and the changes
//! since. Weights add in any order, and no read sees the cell before then.
//!
//! The rest counts as a change of that first version, and the version before stays as subscriptions
//! may have seen it. The new grid needs no baseline, because the views below were interrupted with
//! this one, and start again from a snapshot of one of its own versions.
//!
//! A cell that held next to no derived rows, as after a recovery, has nothing to cancel, and its netting
//! would hold the whole snapshot. So that is inserted as it comes, with the versions before the new grid's.
//!
//! If the build is given up, the netting is dropped. The next resync subtracts whatever the cell
//! holds by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use skewproof_control::{Grid, GridId, Version};
use skewproof_join::{Cell, Netting, Page, Program};
use skewproof_net::Load;
use skewproof_transfer::Loading;

/// How many stored pages are subtracted with each version or load, which takes a few milliseconds.
const PAGES_AT_ONCE: usize = 8;
/// The difference is inserted in steps that each add about this much memory, and have at most this many rows.
const STEP_BYTES: usize = 1 << 20;
const MAX_STRIDE: usize = 128;
/// A netting in which nothing more can cancel is inserted once it is this large.
const EARLY_BYTES: usize = 8 << 20;

pub struct Resync {
    pub grid: GridId,
    born: Version,
    /// The first version that has the new rows; `Version::MAX` while the build runs.
    pub from: Version,
    program: Arc<Program>,
    netting: Netting,
    /// The pages of the cell's derived rows at `born` that have yet to be subtracted. It is `None`
    /// until the cell has reached that version.
    stored: Option<Vec<Page>>,
    /// Whether those pages were few enough to be subtracted at once.
    was_nearly_empty: bool,
    /// The number of each source's next load.
    next_loads: BTreeMap<usize, u64>,
}

impl Resync {
    pub fn new(program: Arc<Program>, grid: &Grid) -> Self {
        Self {
            grid: grid.id,
            born: grid.born,
            from: grid.from,
            netting: Netting::new(program.clone()),
            program,
            stored: None,
            was_nearly_empty: false,
            next_loads: BTreeMap::new(),
        }
    }

    /// Takes a part of the snapshot, unless it is a repeat. Also returns how many bytes that was.
    pub fn load(&mut self, load: &Load) -> anyhow::Result<(Loading, usize)> {
        let next = self.next_loads.entry(load.source).or_default();
        if let Some(answer) = Loading::out_of_turn(load, *next) {
            return Ok((answer, 0));
        }
        *next += 1;
        for (alias, rows) in &load.pieces {
            let inputs = self.program.decode(*alias, rows).context("a view's rows")?;
            self.netting.add(&inputs);
        }
        self.subtract(PAGES_AT_ONCE);
        let bytes = load.pieces.iter().map(|(_, rows)| rows.len()).sum();
        Ok((Loading::Finished, bytes))
    }

    /// The memory that the netting takes.
    pub fn bytes(&self) -> usize {
        self.netting.bytes()
    }

    /// Must be called before `cell` starts on each version.
    pub fn before_version(&mut self, cell: &mut Cell, version: Version) {
        if version > self.born && self.stored.is_none() {
            let (view, mut pages) = (self.program.view(), cell.snapshot());
            pages.retain(|page| view.aliases[page.alias()].stream.is_signed);
            self.was_nearly_empty = pages.len() <= PAGES_AT_ONCE;
            self.stored = Some(pages);
        }
        self.subtract(PAGES_AT_ONCE);
    }

    fn subtract(&mut self, pages: usize) {
        let Some(stored) = &mut self.stored else {
            return;
        };
        // A page whose segment is being fetched is left for later. In a task, which can wait, none is.
        let next = || stored.last()?.try_inputs().inspect(|_| drop(stored.pop()));
        (std::iter::from_fn(next).take(pages)).for_each(|inputs| self.netting.subtract(&inputs));
    }

    /// Takes the part of the difference that the cell is to insert with `version`, if any.
    pub fn early_part(&mut self, version: Version) -> Option<Netting> {
        let is_due = self.was_nearly_empty && version < self.from && self.bytes() > EARLY_BYTES;
        is_due.then(|| std::mem::replace(&mut self.netting, Netting::new(self.program.clone())))
    }

    /// What is left of the difference.
    pub fn finish(mut self) -> Netting {
        assert!(self.stored.is_some(), "a grid takes over after it is born");
        self.subtract(usize::MAX);
        self.netting
    }
}

/// Inserts what has not cancelled into `cell`. Each row thaws the frozen ones that it joins with, and after
/// a recovery that is all of them. So a cell with frozen rows gets a few at a time, and may `freeze` in between.
pub fn insert_netted(cell: &mut Cell, netting: Netting, mut freeze: impl FnMut(&mut Cell)) {
    let (program, mut stride) = (cell.program().clone(), 1);
    for inputs in netting.rest().filter(|it| !it.is_empty()) {
        if cell.frozen_size().segments == 0 {
            cell.insert(&inputs);
            freeze(cell);
            continue;
        }
        let mut rows = 0..inputs.len() as u32;
        while !rows.is_empty() {
            let (mut part, before) = (Vec::new(), cell.hot_bytes());
            inputs.encode(&Vec::from_iter(rows.by_ref().take(stride)), &mut part);
            cell.insert(
                &(program.decode(inputs.alias(), &part)).expect("it has just been encoded"),
            );
            stride = match cell.hot_bytes().saturating_sub(before) {
                ..STEP_BYTES => MAX_STRIDE.min(2 * stride),
                _ => stride.div_ceil(2),
            };
            freeze(cell);
        }
    }
}
