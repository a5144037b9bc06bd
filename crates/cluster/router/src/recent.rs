//! A cache of the rows that this router has routed since the last checkpoint, organised by cell.
//!
//! Recovering a lost cell needs its share of that input again. Getting it from the log means
//! fetching, decoding and routing the shares of all cells, whereas the cache gives that cell's
//! share directly. Correctness does not depend on the cache, because the log supplies everything
//! before the oldest cached version.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use skewproof_control::{Grid, GridId, Position, Version, ViewId};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_net::Section;

use crate::partition_reader::Closed;

/// The cache grows this large only while checkpoints are late, which is when it is needed most.
const MAX_BYTES: usize = 1 << 30;

#[derive(Default)]
pub struct Recent {
    /// Oldest first.
    kept: VecDeque<Rc<Routed>>,
    bytes: usize,
}

/// The rows that one partition contributed, in one version, to one view's serving cells.
pub struct Routed {
    view: ViewId,
    version: Version,
    partition: u32,
    input: Range<Position>,
    pub plan_id: GridId,
    pub plan: Arc<Plan>,
    /// Each section's cell and alias, and where its rows are.
    sections: Vec<(u32, u32, Range<u32>)>,
    rows: Vec<u8>,
}

impl Routed {
    /// Keeps the sections that went to the cells of `grid` under its own plan. Each section comes
    /// with its cell's index.
    pub fn new(
        view: ViewId,
        grid: &Grid,
        version: Version,
        closed: &Closed,
        mut sections: Vec<(CellIndex, Section)>,
    ) -> Self {
        sections.retain(|(index, section)| {
            let cell = grid
                .cells
                .get(*index)
                .filter(|cell| cell.id == section.cell);
            cell.is_some() && section.repartition.is_none()
        });
        let (mut rows, mut place) = (Vec::<&[u8]>::new(), 0..0);
        let mut listed = Vec::with_capacity(sections.len());
        for (index, section) in &sections {
            // Rows that are copied to many cells are kept once.
            if rows.last() != Some(&&section.rows[..]) {
                rows.push(&section.rows);
                place = place.end..place.end + section.rows.len() as u32;
            }
            listed.push((*index as u32, section.alias as u32, place.clone()));
        }
        Self {
            view,
            version,
            partition: closed.partition,
            input: closed.input.clone(),
            plan_id: grid.plan_id,
            plan: grid.plan.clone(),
            sections: listed,
            rows: rows.concat(),
        }
    }

    /// Each section's cell, alias and rows.
    pub fn sections(&self) -> impl Iterator<Item = (CellIndex, usize, &[u8])> {
        self.sections.iter().map(|(cell, alias, place)| {
            let rows = &self.rows[place.start as usize..place.end as usize];
            (*cell as usize, *alias as usize, rows)
        })
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.sections[..]) + self.rows.len()
    }
}

impl Recent {
    pub fn keep(&mut self, routed: Routed) {
        self.bytes += routed.bytes();
        self.kept.push_back(Rc::new(routed));
        self.forget_through(0);
    }

    /// Forgets the versions up to `version`, and further old ones while the cache is over its size
    /// limit.
    pub fn forget_through(&mut self, version: Version) {
        while let Some(oldest) =
            (self.kept).pop_front_if(|it| it.version <= version || self.bytes > MAX_BYTES)
        {
            self.bytes -= oldest.bytes();
        }
    }

    /// The longest unbroken run of a partition's input that ends at `to` and starts no sooner than
    /// the offset `from`. Also returns where it starts.
    pub fn tail(
        &self,
        view: ViewId,
        partition: u32,
        from: u64,
        to: Position,
    ) -> (Position, Vec<Rc<Routed>>) {
        let (mut start, mut run) = (to, Vec::new());
        for routed in self.kept.iter().rev() {
            if (routed.view, routed.partition, routed.input.end) == (view, partition, start)
                && routed.input.start.offset >= from
            {
                start = routed.input.start;
                run.push(routed.clone());
            }
        }
        (start, run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(offset: u64) -> Position {
        let checksum = offset as u32;
        Position { offset, checksum }
    }

    /// Version `n` of view 1 has offsets `10n` to `10n + 10` of partition 0.
    fn keeping(versions: &[Version]) -> Recent {
        let mut recent = Recent::default();
        for &version in versions {
            recent.keep(Routed {
                view: 1,
                version,
                partition: 0,
                input: at(10 * version)..at(10 * version + 10),
                plan_id: 0,
                plan: Arc::default(),
                sections: Vec::new(),
                rows: Vec::new(),
            });
        }
        recent
    }

    fn tail(recent: &Recent, from: u64, to: Position) -> (u64, Vec<Version>) {
        let (start, run) = recent.tail(1, 0, from, to);
        (start.offset, run.iter().map(|it| it.version).collect())
    }

    /// A router may hear of a checkpoint and of a build that reads it at the same moment.
    #[test]
    fn rows_that_the_checkpoint_holds_are_not_resent_though_they_are_still_kept() {
        assert_eq!(tail(&keeping(&[1, 2, 3, 4]), 30, at(50)), (30, vec![4, 3]));
    }

    #[test]
    fn a_tail_stops_at_a_gap_and_has_no_version_twice_or_from_after_its_end() {
        let recent = keeping(&[1, 3, 4, 3, 4, 5]);
        assert_eq!(tail(&recent, 0, at(50)), (30, vec![4, 3]));
        assert_eq!(tail(&recent, 0, at(70)), (70, vec![]));
    }
}
