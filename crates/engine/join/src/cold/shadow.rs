//! Lets a range's step be taken ahead of its time, in a copy of the cell that nobody reads yet.
//!
//! Frozen rows thaw in order to leave, and a day's range loses millions at each step. A *shadow* is a copy that
//! shares the cell's segments. It is [expired](Cell::expire) to the time of the step at leisure, and is given all
//! the input that the cell gets. The first version at or after that time goes to the shadow, which takes over.
//!
//! # Why a shadow is exact
//!
//! It starts as an [attached](super::attach) copy, so it holds what the cell does. The result of a cell is the same
//! in whatever order rows arrive and time passes (see [`crate::expiry`]). So once the real time has reached the
//! shadow's, it holds what the cell would have. None of its earlier seals is ever readable.
//!
//! The cell stays on as its *predecessor* for as long as one of its versions is retained. Hot ids mean nothing across
//! the two, so no version of one is [earlier](crate::Reading::earlier) than a version of the other. See `read::succession`.

use std::sync::Arc;

use super::record::NEVER;
use super::{Attaching, Shelf};
use crate::{Cell, HeavyPolicy, Kept, Malformed, Page, Program};

/// The next time at which frozen rows leave a range.
#[derive(Clone, Copy, Debug)]
pub struct NextStep {
    /// In microseconds.
    pub time_micros: i64,
    /// About how many rows must be read then.
    pub frozen_rows: usize,
}

/// All that is needed to make a shadow. The cell may change meanwhile.
pub struct Blueprint {
    program: Arc<Program>,
    shelf: Arc<dyn Shelf>,
    time_micros: i64,
    generation: u64,
    policy: HeavyPolicy,
    pages: Vec<Page>,
}

/// A cell's place among the cells that have taken over from one another.
#[derive(Default)]
pub(crate) struct Lineage {
    /// How many cells came before it.
    pub generation: u64,
    /// Its first readable version, if it took over. All its pages count as changed then.
    pub took_over_at: u64,
    pub predecessor: Option<Box<Cell>>,
}

impl Cell {
    /// `None` if no frozen row will leave, or if they leave one by one.
    pub fn next_step(&self) -> Option<NextStep> {
        let (cold, ranges) = (self.cold.as_ref()?, &self.program.view.ranges);
        let has_steps = ranges.iter().any(|it| !it.is_continuous());
        let segments = || (cold.segments()).filter(|it| has_steps && it.liveness.live > 0);
        let time_micros = segments().map(|it| it.next_deadline).min();
        let time_micros = time_micros.filter(|it| *it < NEVER)?;
        let mut frozen_rows = 0;
        for segment in segments().filter(|it| it.next_deadline == time_micros) {
            let blocks = segment.deadlines.iter().enumerate();
            let due = blocks.filter(|(_, it)| it.due <= time_micros);
            let rows = due.map(|(block, _)| segment.copies[0].rows_of(block).len());
            frozen_rows += rows.sum::<usize>().min(segment.liveness.live as usize);
        }
        Some(NextStep {
            time_micros,
            frozen_rows,
        })
    }

    /// The start of a shadow, unless nothing is frozen or the cell cannot be attached. It copies no rows.
    pub fn blueprint(&mut self) -> Option<Blueprint> {
        let results = self.all_results()?;
        let mut pages = self.snapshot();
        pages.extend(results);
        Some(Blueprint {
            program: Arc::clone(&self.program),
            shelf: Arc::clone(&self.cold().shelf),
            time_micros: self.now,
            generation: self.lineage.generation + 1,
            policy: self.heavy.policy,
            pages,
        })
    }

    /// Gives way to its shadow, which must have had all its input. The next seal must be of `version`, which
    /// must be later than all others, and at a time no earlier than the shadow's.
    pub fn give_way_to(&mut self, mut shadow: Self, version: u64) {
        assert_eq!(shadow.lineage.generation, self.lineage.generation + 1);
        shadow.retain(version, &[]);
        shadow.lineage.took_over_at = version;
        self.keep_only_factors();
        let predecessor = std::mem::replace(self, shadow);
        self.lineage.predecessor = Some(Box::new(predecessor));
    }

    /// Frees all that no reader sees. The cell can then take no more input.
    fn keep_only_factors(&mut self) {
        let (empty, root) = (Self::new(Arc::clone(&self.program)), self.tables.len());
        (self.tables, self.panes, self.upkeep) = (empty.tables, empty.panes, empty.upkeep);
        self.intersections = empty.intersections;
        let cold = self.cold_mut();
        cold.round = None;
        cold.tiers[..root].fill_with(|| None);
        cold.tiers[root + 1..].fill_with(|| None);
    }

    /// The predecessor's last readable version, and all the memory that it holds.
    pub(crate) fn predecessor_size(&self) -> Option<(u64, usize)> {
        let predecessor = self.lineage.predecessor.as_ref()?;
        let version = predecessor.factors[0].marks().last().map(|it| it.version);
        let version = version.or_else(|| Some(predecessor.predecessor_size()?.0))?;
        Some((version, predecessor.state_bytes()))
    }

    /// The predecessor's part of [`Self::retain`].
    pub(crate) fn retain_predecessor(&mut self, from: u64, pinned: &[u64]) {
        self.lineage.predecessor.take_if(|it| {
            it.retain(from, pinned);
            it.factors[0].marks().is_empty() && it.lineage.predecessor.is_none()
        });
    }
}

impl Blueprint {
    /// Makes the shadow, at the time that the cell had. It pauses often, and may wait for segments' footers.
    pub fn build(self) -> Result<Cell, Malformed> {
        let mut empty = Cell::with_policy(Arc::clone(&self.program), self.policy);
        empty.lineage.generation = self.generation;
        let mut attaching = Attaching::new(empty, self.shelf, self.time_micros);
        let mut sides = Vec::new();
        // Each page is dropped once it is used, since the cell must copy those that it writes until then.
        for page in self.pages {
            if !self.program.is_attached(page.alias()) && !page.is_frozen() {
                sides.push(page);
            } else if let Some((file, reference)) = page.frozen() {
                attaching.add_frozen((page.alias(), page.number()), file, &reference)?;
                skewproof_slice::spend(reference.len());
                continue;
            } else if page.alias() < self.program.inputs.len() {
                attaching.add_inputs(&page.inputs());
            } else if let Some(bytes) = page.save_results() {
                attaching.add_results(&bytes, &mut Kept::default())?;
            }
            skewproof_slice::end_step();
        }
        let mut cell = attaching.finish()?;
        for page in sides {
            cell.insert(&page.inputs());
            skewproof_slice::end_step();
        }
        Ok(cell)
    }
}
