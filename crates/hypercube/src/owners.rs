//! Where to look, among the cells of one plan, for the rows that a few cells of another need.
//!
//! A row's *owner* is the first of the cells that hold it: the one that a [`Transfer`] to a single
//! cell takes it from. Axes are independent, so the owners of what one new cell needs are a product
//! of coordinates. Hashes are scaled to an axis, so even when its share changes, a new coordinate
//! takes its ordinary values from a few neighbours.
//!
//! [`Transfer`]: crate::Transfer

use crate::{
    CellIndex, JoinGraph, Plan, hash,
    plan::{Axis, Loan, ordinary},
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
        for value in self.loans.keys().chain(new.loans.keys()) {
            let (before, after) = (self.loans.get(value), new.loans.get(value));
            let arrives = match after {
                Some(loan) => loan.coordinates().contains(&at),
                None => ordinary(salt, *value, new.share) == at,
            };
            match before {
                _ if !arrives => {}
                None => owners.push(ordinary(salt, *value, self.share)),
                Some(loan) if before == after => owners.push(loan.owner(bound, at)),
                Some(loan) => owners.extend(loan.coordinates().map(|c| loan.owner(bound, c))),
            }
        }
        owners.sort_unstable();
        owners.dedup();
        owners
    }
}

impl Loan {
    fn coordinates(&self) -> std::ops::Range<usize> {
        self.start..self.start + self.width()
    }

    /// The first coordinate of a row that goes to `at`: every digit that it leaves open is 0.
    fn owner(&self, bound: &[usize], at: usize) -> usize {
        let (mut owner, mut stride) = (at, self.width());
        for factor in &self.factors {
            stride /= factor.ways;
            if !factor.variables.iter().all(|it| bound.contains(it)) {
                owner -= (at - self.start) / stride % factor.ways * stride;
            }
        }
        owner
    }
}
