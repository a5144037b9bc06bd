//! Finds the cells of one plan that must be read to fill a few cells of another.
//!
//! A row's *owner* is the first of the cells that hold it, which is the one that a [`Transfer`] to
//! a single cell takes it from. Axes are independent, so the possible owners are worked out for
//! each axis and then multiplied together. A hash is scaled to the length of its axis, not reduced
//! modulo it. So even when an axis changes its share, the unsplit values of a new coordinate come
//! from a few adjacent old ones.
//!
//! The result may name cells that own nothing that is needed, but it never leaves an owner out.
//!
//! [`Transfer`]: crate::Transfer

use crate::{
    CellIndex, JoinGraph, Plan, hash,
    plan::{Axis, HotKeySplit, ordinary},
};

impl Plan {
    /// For each cell, whether it may own a row of `alias` that `next` gives to one of `wanted`.
    pub fn owners(
        &self,
        graph: &JoinGraph,
        alias: usize,
        next: &Plan,
        wanted: &[CellIndex],
    ) -> Vec<bool> {
        let mut owners = vec![false; self.cells()];
        for &target in wanted {
            let mut cells = vec![0];
            for axis in &self.axes {
                let coordinates = match next.coordinate(target, axis.variable) {
                    _ if graph.column(alias, axis.variable).is_none() => vec![0],
                    None => (0..axis.share).collect(),
                    Some((new, at)) => axis.owners(&graph.aliases[alias], new, at),
                };
                let widen = |cell: usize| coordinates.iter().map(move |c| cell * axis.share + c);
                cells = cells.into_iter().flat_map(widen).collect();
            }
            for cell in cells {
                owners[cell] = true;
            }
        }
        owners
    }

    /// The axis of `variable`, if it has one, and where `cell` lies on it.
    fn coordinate(&self, mut cell: CellIndex, variable: usize) -> Option<(&Axis, usize)> {
        for axis in self.axes.iter().rev() {
            if axis.variable == variable {
                return Some((axis, cell % axis.share));
            }
            cell /= axis.share;
        }
        None
    }
}

impl Axis {
    /// The coordinates that may own a row with the variables `bound`, if `new` sends it to `at`.
    fn owners(&self, bound: &[usize], new: &Axis, at: usize) -> Vec<usize> {
        let (first, last) = (at * self.share, (at + 1) * self.share - 1);
        let mut owners = Vec::from_iter(first / new.share..=last / new.share);
        let salt = hash::salt(self.variable);
        for value in self.splits.keys().chain(new.splits.keys()) {
            let (before, after) = (self.splits.get(value), new.splits.get(value));
            let arrives = match after {
                Some(split) => split.coordinates().contains(&at),
                None => ordinary(salt, *value, new.share) == at,
            };
            match before {
                _ if !arrives => {}
                None => owners.push(ordinary(salt, *value, self.share)),
                Some(split) if before == after => owners.push(split.owner(bound, at)),
                Some(split) => owners.extend(split.coordinates().map(|c| split.owner(bound, c))),
            }
        }
        owners.sort_unstable();
        owners.dedup();
        owners
    }
}

impl HotKeySplit {
    fn coordinates(&self) -> std::ops::Range<usize> {
        self.start..self.start + self.width()
    }

    /// The first of the coordinates of a row that goes to `at`. It has 0 in every digit that a row
    /// with the variables `bound` cannot compute.
    fn owner(&self, bound: &[usize], at: usize) -> usize {
        let (mut owner, mut stride) = (at, self.width());
        for digit in &self.digits {
            stride /= digit.ways;
            if !digit.variables.iter().all(|it| bound.contains(it)) {
                owner -= (at - self.start) / stride % digit.ways * stride;
            }
        }
        owner
    }
}
