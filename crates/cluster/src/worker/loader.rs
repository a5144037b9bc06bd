//! Inserts a new cell's history in short steps, each row exactly once.
//!
//! One row can join with all that the cell holds, so a load's size says little about its cost.
//! Rows therefore go in by strides, which follow the time that they take. Inserts commute, so the
//! clock changes only how long live versions wait, and never the cell's state.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use skewproof_join::Cell;
use tokio::time::Instant;

use crate::message::Load;

const FIRST_STRIDE: usize = 4;
const STEP: Duration = Duration::from_millis(10);

/// How far a load has got.
pub enum Loading {
    Unfinished,
    Finished,
    /// The cell is not here, or the load is not the next from its source.
    Refused,
}

impl Loading {
    /// The answer to a load that is not `next` from its source: a repeat, or one that is too early.
    pub fn out_of_turn(load: &Load, next: u64) -> Option<Self> {
        match load.number.cmp(&next) {
            Ordering::Less => Some(Self::Finished),
            Ordering::Equal => None,
            Ordering::Greater => Some(Self::Refused),
        }
    }
}

#[derive(Default)]
pub struct Loader {
    by_source: BTreeMap<usize, Place>,
    /// How many rows of each alias to insert at once.
    strides: BTreeMap<usize, usize>,
}

/// A source's next row.
#[derive(Default)]
struct Place {
    load: u64,
    piece: usize,
    row: usize,
}

impl Loader {
    /// Takes one step. Also returns the size of the piece that it completed, if it did.
    pub fn advance(&mut self, cell: &mut Cell, load: &Load) -> anyhow::Result<(Loading, usize)> {
        let place = self.by_source.entry(load.source).or_default();
        if let Some(answer) = Loading::out_of_turn(load, place.load) {
            return Ok((answer, 0));
        }
        let mut completed = 0;
        if let Some((alias, bytes)) = load.pieces.get(place.piece) {
            let program = cell.program().clone();
            let decode = |bytes: &[u8]| program.decode(*alias, bytes).context("history's rows");
            let mut inputs = decode(bytes)?;
            let stride = self.strides.entry(*alias).or_insert(FIRST_STRIDE);
            let (rows, end) = (inputs.len(), inputs.len().min(place.row + *stride));
            if (place.row, end) != (0, rows) {
                let chosen: Vec<u32> = (place.row as u32..end as u32).collect();
                let mut part = Vec::new();
                inputs.encode(&chosen, &mut part);
                inputs = decode(&part)?;
            }
            let started = Instant::now();
            cell.insert(&inputs);
            if started.elapsed() > STEP {
                *stride = inputs.len().div_ceil(2).max(1);
            } else if started.elapsed() < STEP / 2 {
                *stride = (*stride).max(2 * inputs.len());
            }
            place.row = end;
            if end == rows {
                (place.piece, place.row, completed) = (place.piece + 1, 0, bytes.len());
            }
        }
        if place.piece < load.pieces.len() {
            return Ok((Loading::Unfinished, completed));
        }
        (place.load, place.piece) = (place.load + 1, 0);
        Ok((Loading::Finished, completed))
    }
}
