//! Changes the precision of a settled top-N's tally, while the tracker goes on answering.
//!
//! The tracker's bar must never assume a finer tally than any cell keeps. So the two sides change in turn.
//!
//! - **Finer:** the cells go first. Each is at once stricter with whatever changes, and a scan that nobody waits
//!   for shows it the rest. When all have finished, the bar rises, and the mirror gives back the groups that it clears.
//! - **Coarser:** the tracker goes first. It mirrors the groups that the lower bar will make suspects, a few at each
//!   step. Then it lowers the bar and tells the cells. What they have announced still holds, so they scan nothing.

use std::sync::Arc;

use skewproof_hypercube::CellIndex;

use super::Tracker;
use crate::gateway::links::Links;
use crate::protocol::WatchCommand;
use crate::protocol::search::{Parts, Search};
use crate::ranking::tally::Bar;
use crate::{Key, Set};

/// One step begins or ceases to mirror at most so many groups for this, since readers wait for that round.
const GROUPS_A_STEP: usize = 2048;
/// A finer tally takes back the groups whose ceilings would come to less than this share of a suspect's.
const SHED_SHARE: f64 = 0.95;

/// A change that is under way.
#[derive(Debug)]
pub(super) enum Change {
    /// These cells may still keep the precision that it is changed `from`.
    Refining { from: u8, cells: Set<CellIndex> },
    /// The mirrored groups at positions under this have yet to be judged by the finer tally.
    Shedding(usize),
    /// These groups have yet to be mirrored.
    Coarsening { to: u8, keys: Vec<Key> },
}

impl Tracker {
    /// The precision that every cell keeps, if parts are tallied.
    pub(super) fn precision(&self) -> Option<u8> {
        match (&self.change, self.search.parts) {
            (Some(Change::Refining { from, .. }), _) => Some(*from),
            (_, Parts::Tallied { precision }) => Some(precision),
            _ => None,
        }
    }

    pub(super) fn begin_change(&mut self, from: u8, to: u8, links: &mut Links) {
        tracing::debug!(self.id, from, to, "a tally changes its precision");
        self.change = Some(if to > from {
            self.tell_precision(to, links);
            let cells = self.cells.iter().copied().collect();
            Change::Refining { from, cells }
        } else {
            let bar = Bar::new(self.bar().strict, to);
            let keys = match self.can_mirror(links) {
                true => self.tally.near_reaching(bar),
                false => Vec::new(),
            };
            Change::Coarsening { to, keys }
        });
    }

    /// Notes that a cell keeps the finer precision, or that one which was opened with it has its place.
    pub(super) fn note_refined(&mut self, cell: CellIndex) {
        if let Some(Change::Refining { cells, .. }) = &mut self.change {
            cells.remove(&cell);
        }
    }

    /// Takes the change one step further. The suspects must have been reviewed, and are so afterwards.
    /// The threshold must hold for this version, since mirrors are begun and ended without waiting for the cells.
    pub(super) fn go_on_changing(&mut self, links: &mut Links) {
        self.change = match self.change.take() {
            Some(Change::Refining { cells, .. }) if cells.is_empty() => {
                Some(Change::Shedding(self.mirror.len()))
            }
            Some(Change::Shedding(0)) => {
                tracing::debug!(self.id, mirrored = self.mirror.len(), "a tally is finer");
                self.busy_steps = 0;
                None
            }
            Some(Change::Shedding(left)) => {
                let end = left.min(self.mirror.len());
                let first = end.saturating_sub(GROUPS_A_STEP);
                self.unmirror_those_behind(first..end, SHED_SHARE, links);
                Some(Change::Shedding(first))
            }
            Some(Change::Coarsening { to, keys }) if keys.is_empty() => {
                self.tell_precision(to, links);
                self.tally.lower();
                None
            }
            Some(Change::Coarsening { to, mut keys }) => {
                let some = keys.split_off(keys.len().saturating_sub(GROUPS_A_STEP));
                self.start_mirroring(some, links);
                return self.change = Some(Change::Coarsening { to, keys });
            }
            waiting => return self.change = waiting,
        };
        self.review_suspects();
    }

    fn tell_precision(&mut self, precision: u8, links: &mut Links) {
        self.search = Arc::new(Search {
            parts: Parts::Tallied { precision },
            ..(*self.search).clone()
        });
        self.contenders.clone_from(&self.cells);
        self.tell_threshold(links);
        links.send(&self.cells, self.id, &WatchCommand::Precision(precision));
    }
}
