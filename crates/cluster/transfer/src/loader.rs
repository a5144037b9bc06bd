//! Inserts a new cell's history in short steps, each row exactly once.
//!
//! For each source, the loader remembers the number of the next load. An earlier number is a repeat,
//! which adds no rows. A later number is refused.
//!
//! # Why a source can be taken over
//!
//! In a recovery, a source whose node is lost is delivered again by another node. That node sends
//! the same records, but may combine and order them differently, so it cannot go on from where the
//! first stopped. The loader therefore sets such a source's rows aside until its last load has come.
//! When a newer attempt begins, the cell has then either all of the source or none of it. In the
//! first case it confirms the new loads without applying them, and in the second it discards what it
//! has set aside. Either way it keeps what all other sources have delivered.
//!
//! Rows are set aside only up to [`MAX_HELD_BYTES`]. If a source is lost after some of its rows had
//! to be inserted early, the loader says so, and the build is aborted.
//!
//! # Steps
//!
//! One row can join with everything that the cell holds, so the size of a load says little about
//! its cost. The loader therefore adjusts the number of rows in a step to the time that steps take.
//! Inserts commute, so this timing affects only how long live versions wait, and never the cell's
//! contents.
//!
//! An attached cell's history is only its latest input, and its steps are long because they wait for frozen rows.
//! Smaller ones would wait more often. So it takes many pieces at once, as it would take a version.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use anyhow::Context;
use bytes::Bytes;
use skewproof_control::timing;
use skewproof_join::Cell;
use skewproof_net::Load;
use tokio::time::Instant;

const FIRST_STRIDE: usize = 4;
/// An attached cell inserts about this much in a step.
const BATCH_BYTES: usize = 256 << 10;
/// The most encoded rows that one cell sets aside, from all its sources together.
const MAX_HELD_BYTES: usize = 128 << 20;

/// How far a load has got.
pub enum Loading {
    /// Some rows remain, so the same load must be advanced again.
    Unfinished,
    /// All its rows have been applied or set aside, now or earlier, and it can be confirmed.
    Finished,
    /// The cell is not here, or the load is not the next from its source.
    Refused,
    /// The cell has only a part of an earlier attempt at the same source.
    Impossible,
}

impl Loading {
    /// The result for a load whose number is not `next`. A repeat is `Finished`, and one that is
    /// too early is `Refused`.
    pub fn out_of_turn(load: &Load, next: u64) -> Option<Self> {
        match load.number.cmp(&next) {
            Ordering::Less => Some(Self::Finished),
            Ordering::Equal => None,
            Ordering::Greater => Some(Self::Refused),
        }
    }
}

/// The progress of one cell's history, for each source.
#[derive(Default)]
pub struct Loader {
    by_source: BTreeMap<usize, Arrivals>,
    /// The rows that go before any load's.
    first: Arrivals,
    steps: Steps,
}

#[derive(Default)]
struct Steps {
    is_attached: bool,
    /// Otherwise, how many rows of each alias to insert at once.
    strides: BTreeMap<usize, usize>,
}

/// What has come from one source.
#[derive(Default)]
struct Arrivals {
    /// The attempt that is being received, and the number of its next load.
    takeovers: u32,
    next: u64,
    /// The pieces that have yet to be inserted, their size, and the next row of the first one.
    pieces: VecDeque<(usize, Bytes)>,
    bytes: usize,
    row: usize,
    /// Whether pieces are inserted, and no longer set aside.
    is_inserting: bool,
    /// Whether some attempt's last load has come.
    is_complete: bool,
}

impl Arrivals {
    /// Adds the pieces of `load`, unless it is a repeat. Returns the answer if it cannot be taken.
    fn receive(&mut self, load: &Load, has_room: bool) -> Option<Loading> {
        if self.is_complete {
            return None;
        }
        let takeovers = load.attempt.map_or(0, |attempt| attempt.takeovers);
        match takeovers.cmp(&self.takeovers) {
            Ordering::Less => return Some(Loading::Refused),
            Ordering::Equal => {}
            Ordering::Greater if self.is_inserting => return Some(Loading::Impossible),
            Ordering::Greater => {
                *self = Self::default();
                self.takeovers = takeovers;
            }
        }
        if load.number == self.next {
            self.next += 1;
            self.bytes += load.pieces.iter().map(|it| it.1.len()).sum::<usize>();
            self.pieces.extend(load.pieces.iter().cloned());
            self.is_complete = load.attempt.is_some_and(|attempt| attempt.is_last);
            self.is_inserting |= self.is_complete || load.attempt.is_none() || !has_room;
        }
        (load.number >= self.next && !self.is_complete).then_some(Loading::Refused)
    }
}

impl Loader {
    /// Notes that the cell has been attached. Some encoded rows are inserted before any further load is confirmed.
    pub fn put_first(&mut self, pieces: impl Iterator<Item = (usize, Bytes)>) {
        self.steps.is_attached = true;
        self.first.pieces.extend(pieces);
        self.first.bytes = self.first.pieces.iter().map(|it| it.1.len()).sum();
        self.first.is_inserting = true;
    }

    /// Takes `load`, and inserts a few more rows from its source. Also returns the size in bytes of
    /// the piece that this step completed, or 0.
    pub fn advance(&mut self, cell: &mut Cell, load: &Load) -> anyhow::Result<(Loading, usize)> {
        if !self.first.pieces.is_empty() {
            self.first.insert_some(cell, &mut self.steps)?;
            return Ok((Loading::Unfinished, 0));
        }
        let held: usize = self.by_source.values().map(|source| source.bytes).sum();
        let source = self.by_source.entry(load.source).or_default();
        if let Some(answer) = source.receive(load, held < MAX_HELD_BYTES) {
            return Ok((answer, 0));
        }
        source.insert_some(cell, &mut self.steps)
    }
}

impl Arrivals {
    fn insert_some(
        &mut self,
        cell: &mut Cell,
        steps: &mut Steps,
    ) -> anyhow::Result<(Loading, usize)> {
        let Some((alias, bytes)) = self.pieces.front().filter(|_| self.is_inserting) else {
            return Ok((Loading::Finished, 0));
        };
        if steps.is_attached {
            return self.insert_batch(cell, *alias);
        }
        let program = cell.program().clone();
        let decode = |bytes: &[u8]| program.decode(*alias, bytes).context("history's rows");
        let mut inputs = decode(bytes)?;
        let stride = steps.strides.entry(*alias).or_insert(FIRST_STRIDE);
        let (rows, end) = (inputs.len(), inputs.len().min(self.row + *stride));
        if (self.row, end) != (0, rows) {
            let chosen: Vec<u32> = (self.row as u32..end as u32).collect();
            let mut part = Vec::new();
            inputs.encode(&chosen, &mut part);
            inputs = decode(&part)?;
        }
        let started = Instant::now();
        cell.insert(&inputs);
        if started.elapsed() > timing::LOAD_STEP {
            *stride = inputs.len().div_ceil(2).max(1);
        } else if started.elapsed() < timing::LOAD_STEP / 2 {
            *stride = (*stride).max(2 * inputs.len());
        }
        self.row = end;
        let mut completed = 0;
        if end == rows {
            completed = bytes.len();
            self.pieces.pop_front();
            (self.bytes, self.row) = (self.bytes - completed, 0);
        }
        Ok((self.progress(), completed))
    }

    fn insert_batch(&mut self, cell: &mut Cell, alias: usize) -> anyhow::Result<(Loading, usize)> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        self.pieces.retain(|(of, rows)| {
            let is_taken = *of == alias && bytes < BATCH_BYTES;
            if is_taken {
                batch.push(rows.clone());
                bytes += rows.len();
            }
            !is_taken
        });
        self.bytes -= bytes;
        let (encoded, started) = (
            Vec::from_iter(batch.iter().map(|it| &it[..])),
            Instant::now(),
        );
        let rows = (cell.insert_encoded(alias, &encoded)).context("history's rows")?;
        tracing::trace!(alias, pieces = batch.len(), rows, took = ?started.elapsed(), "a batch");
        Ok((self.progress(), bytes))
    }

    fn progress(&self) -> Loading {
        match self.pieces.is_empty() {
            true => Loading::Finished,
            false => Loading::Unfinished,
        }
    }
}

#[cfg(test)]
mod tests {
    use skewproof_net::SourceAttempt;

    use super::*;

    /// A load whose one piece has this many bytes.
    fn load(takeovers: u32, number: u64, is_last: bool, bytes: usize) -> Load {
        Load {
            cell: 0,
            repartition: None,
            source: 0,
            number,
            attempt: Some(SourceAttempt { takeovers, is_last }),
            pieces: vec![(0, vec![0; bytes].into())],
        }
    }

    /// The sizes of the pieces that are to be inserted after these loads.
    fn inserted(loads: &[Load]) -> Vec<usize> {
        let mut source = Arrivals::default();
        for load in loads {
            source.receive(load, true);
        }
        let pieces = source.pieces.iter().filter(|_| source.is_inserting);
        pieces.map(|(_, rows)| rows.len()).collect()
    }

    #[test]
    fn a_cell_gets_all_of_exactly_one_attempt_at_a_source() {
        let first = [load(0, 0, false, 1), load(0, 1, true, 2)];
        let second = [load(1, 0, false, 3), load(1, 1, true, 4)];
        assert_eq!(inserted(&first[..1]), [0; 0]);
        assert_eq!(inserted(&[&first[..], &second].concat()), [1, 2]);
        let overtaken = [&first[0], &second[0], &first[1], &second[0], &second[1]];
        assert_eq!(inserted(&overtaken.map(Load::clone)), [3, 4]);
    }

    #[test]
    fn a_source_that_had_to_be_inserted_early_cannot_be_taken_over() {
        let mut source = Arrivals::default();
        assert!(source.receive(&load(0, 0, false, 1), false).is_none());
        let answer = source.receive(&load(1, 0, true, 1), true);
        assert!(matches!(answer, Some(Loading::Impossible)));
    }
}
