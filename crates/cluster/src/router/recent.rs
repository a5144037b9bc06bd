//! The rows that this router has routed since the last checkpoint, kept by cell.
//!
//! A lost cell needs its share of that input again. From the log, that means fetching, decoding and
//! routing everybody's share. From here it means reading its own. This is only a cache: the log
//! supplies whatever came before the oldest version that is here.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use skewproof_hypercube::{CellIndex, Plan};

use crate::Version;
use crate::control::{Grid, GridId, Position, ViewId};
use crate::message::Section;

const MOST_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Recent {
    /// Oldest first.
    kept: VecDeque<Rc<Routed>>,
    bytes: usize,
}

/// All that one version of one partition gave the cells that answer for one view.
pub struct Routed {
    view: ViewId,
    version: Version,
    partition: u32,
    input: Range<Position>,
    pub plan_id: GridId,
    pub plan: Arc<Plan>,
    /// Each section's cell, alias and length.
    sections: Vec<(u32, u32, u32)>,
    rows: Vec<u8>,
}

impl Routed {
    pub fn new(
        view: ViewId,
        grid: &Grid,
        version: Version,
        partition: u32,
        input: Range<Position>,
    ) -> Self {
        Self {
            view,
            version,
            partition,
            input,
            plan_id: grid.plan_id,
            plan: grid.plan.clone(),
            sections: Vec::new(),
            rows: Vec::new(),
        }
    }

    /// Keeps a section for place `index` of some grid, if it is for a cell of `grid` as that is now.
    pub fn note(&mut self, grid: &Grid, index: CellIndex, section: &Section) {
        let cell = grid.cells.get(index).filter(|cell| cell.id == section.cell);
        if cell.is_some() && section.amendment.is_none() {
            let length = section.rows.len() as u32;
            self.sections
                .push((index as u32, section.alias as u32, length));
            self.rows.extend_from_slice(&section.rows);
        }
    }

    /// Each section's cell, alias and rows.
    pub fn sections(&self) -> impl Iterator<Item = (CellIndex, usize, &[u8])> {
        let mut rest = &self.rows[..];
        self.sections.iter().map(move |&(cell, alias, length)| {
            let rows;
            (rows, rest) = rest.split_at(length as usize);
            (cell as usize, alias as usize, rows)
        })
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.sections[..]) + self.rows.len()
    }
}

impl Recent {
    pub fn keep(&mut self, mut routed: Routed) {
        routed.sections.shrink_to_fit();
        routed.rows.shrink_to_fit();
        self.bytes += routed.bytes();
        self.kept.push_back(Rc::new(routed));
        self.forget_through(0);
    }

    /// Forgets the versions up to this one, and more if there is too much.
    pub fn forget_through(&mut self, version: Version) {
        while let Some(oldest) =
            (self.kept).pop_front_if(|it| it.version <= version || self.bytes > MOST_BYTES)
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
