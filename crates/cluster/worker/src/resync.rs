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
//! # Memory
//!
//! The two sides come in different orders, so a netting grows to the cell's whole share before much cancels. That does
//! not fit if the cell has frozen rows, or held few. So a netting that passes its *bound* takes no more, and is inserted
//! as it is, with a version before the new grid's. Rows that would have cancelled are then joined twice, and can freeze.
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
/// No netting's bound is less.
const LEAST_BOUND_BYTES: usize = 8 << 20;

pub struct Resync {
    pub grid: GridId,
    born: Version,
    /// The first version that has the new rows; `Version::MAX` while the build runs.
    pub from: Version,
    difference: Difference,
    /// Whether the cell has reached `born`, so that its rows then are known.
    has_stored: bool,
    /// The number of each source's next load.
    next_loads: BTreeMap<usize, u64>,
}

/// Some rows, less those of some pages.
pub struct Difference {
    program: Arc<Program>,
    netting: Netting,
    bound_bytes: usize,
    pages: Vec<Page>,
}

impl Resync {
    pub fn new(program: Arc<Program>, grid: &Grid) -> Self {
        Self {
            grid: grid.id,
            born: grid.born,
            from: grid.from,
            difference: Difference {
                netting: Netting::new(program.clone()),
                program,
                bound_bytes: LEAST_BOUND_BYTES,
                pages: Vec::new(),
            },
            has_stored: false,
            next_loads: BTreeMap::new(),
        }
    }

    /// Takes a part of the snapshot, unless it is a repeat or must come again later. Also returns how many bytes that was.
    pub fn load(&mut self, load: &Load) -> anyhow::Result<(Loading, usize)> {
        let (next, difference) = (
            self.next_loads.entry(load.source).or_default(),
            &mut self.difference,
        );
        let answer = Loading::out_of_turn(load, *next);
        if let Some(answer) = answer.or(difference.is_full().then_some(Loading::Refused)) {
            return Ok((answer, 0));
        }
        *next += 1;
        for (alias, rows) in &load.pieces {
            let inputs = difference.program.decode(*alias, rows);
            difference.netting.add(&inputs.context("a view's rows")?);
        }
        difference.subtract(PAGES_AT_ONCE);
        let bytes = load.pieces.iter().map(|(_, rows)| rows.len()).sum();
        Ok((Loading::Finished, bytes))
    }

    /// The memory that the netting takes.
    pub fn bytes(&self) -> usize {
        self.difference.netting.bytes()
    }

    /// Must be called before `cell` starts on each version.
    pub fn before_version(&mut self, cell: &mut Cell, version: Version) {
        let difference = &mut self.difference;
        if version > self.born && !std::mem::replace(&mut self.has_stored, true) {
            let view = difference.program.view();
            difference.pages = cell.snapshot();
            (difference.pages).retain(|page| view.aliases[page.alias()].stream.is_signed);
            // Rows that are all in memory take less in a netting than in the cell, so they can all cancel.
            difference.bound_bytes = LEAST_BOUND_BYTES.max(match cell.frozen_size().segments {
                0 => 2 * cell.hot_bytes(),
                _ => cell.hot_bytes() / 4,
            });
        }
        difference.subtract(PAGES_AT_ONCE);
    }

    /// Takes the part of the difference that the cell is to insert with `version`, if any.
    pub fn early_part(&mut self, version: Version) -> Option<Difference> {
        let difference = &mut self.difference;
        (self.has_stored && version < self.from && difference.is_full()).then(|| Difference {
            netting: difference.take_netting(),
            program: difference.program.clone(),
            pages: Vec::new(),
            ..*difference
        })
    }

    /// What is left of the difference.
    pub fn finish(self) -> Difference {
        assert!(self.has_stored, "a grid takes over after it is born");
        self.difference
    }
}

impl Difference {
    fn is_full(&self) -> bool {
        self.netting.bytes() > self.bound_bytes
    }

    fn take_netting(&mut self) -> Netting {
        std::mem::replace(&mut self.netting, Netting::new(self.program.clone()))
    }

    /// A page whose segment is being fetched is left for later. In a task, which can wait, none is.
    fn subtract(&mut self, pages: usize) {
        for _ in 0..pages {
            let next = self.pages.last().filter(|_| !self.is_full());
            let Some(inputs) = next.and_then(Page::try_inputs) else {
                return;
            };
            self.pages.pop();
            self.netting.subtract(&inputs);
        }
    }
}

/// Inserts all of `difference` into `cell`, which may `freeze` in between. It must run in a task.
pub fn insert_netted(
    cell: &mut Cell,
    mut difference: Difference,
    mut freeze: impl FnMut(&mut Cell),
) {
    loop {
        difference.subtract(usize::MAX);
        insert_rest(cell, difference.take_netting(), &mut freeze);
        if difference.pages.is_empty() {
            return;
        }
    }
}

/// Inserts what has not cancelled into `cell`. Each row thaws the frozen ones that it joins with, and after
/// a recovery that is all of them. So a cell with frozen rows gets a few at a time, and may `freeze` in between.
fn insert_rest(cell: &mut Cell, netting: Netting, freeze: &mut impl FnMut(&mut Cell)) {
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

#[cfg(test)]
#[path = "resync_tests.rs"]
mod tests;
