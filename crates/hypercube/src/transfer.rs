//! Sends the rows stored under one plan to the cells of the next.
//!
//! A copied row is stored in many old cells, and each new cell must get it exactly once. Every
//! holder can work out the same sender for each new cell without talking to the others: the old
//! cell on the new cell's own worker if that holds the row, or else one picked by the new cell's
//! number, which shares the sending among the holders.

use crate::{
    CellIndex, JoinGraph, Plan, Routes,
    hash::Map,
    routes::{AliasRoutes, Footprint},
};

/// One old cell's part in a change of plan.
#[derive(Clone, Debug)]
pub struct Transfer {
    old: Routes,
    new: Routes,
    source: CellIndex,
    beside: Vec<Option<CellIndex>>,
}

impl Transfer {
    /// `beside` gives, for each new cell, the old cell on the same worker. Every source of a
    /// change must be given the same list.
    pub fn new(
        graph: &JoinGraph,
        old: &Plan,
        new: &Plan,
        source: CellIndex,
        beside: &[Option<CellIndex>],
    ) -> Transfer {
        Transfer {
            old: Routes::new(graph, old),
            new: Routes::new(graph, new),
            source,
            beside: beside.to_vec(),
        }
    }

    /// As [`Routes::route`], for rows stored in the source: appends each to the new cells that get
    /// it from this source. Rows with the same footprints share one decision, so a row costs
    /// little more than the copies that this source sends, however many cells hold it.
    pub fn route(
        &self,
        alias: usize,
        rows: usize,
        fingerprints: &[Vec<u64>],
        out: &mut [Vec<u32>],
    ) {
        let (old, new) = (self.old.alias(alias), self.new.alias(alias));
        let mut decided = Map::<(Footprint, Footprint), Vec<CellIndex>>::default();
        let mut footprints = <(Footprint, Footprint)>::default();
        for row in 0..rows {
            old.locate(fingerprints, row, &mut footprints.0);
            new.locate(fingerprints, row, &mut footprints.1);
            let mut send = |cells: &[CellIndex]| {
                cells.iter().for_each(|&cell| out[cell].push(row as u32));
            };
            if let Some(targets) = decided.get(&footprints) {
                send(targets);
            } else {
                let targets = self.targets(old, new, &footprints);
                send(&targets);
                decided.insert(footprints.clone(), targets);
            }
        }
    }

    fn targets(
        &self,
        old: &AliasRoutes,
        new: &AliasRoutes,
        (before, after): &(Footprint, Footprint),
    ) -> Vec<CellIndex> {
        let mut holders = Vec::new();
        old.visit_cells(before, |cell| holders.push(cell));
        holders.sort_unstable();
        let mut targets = Vec::new();
        new.visit_cells(after, |target| {
            let sender = match self.beside.get(target) {
                Some(&Some(near)) if holders.binary_search(&near).is_ok() => near,
                _ => holders[target % holders.len()],
            };
            if sender == self.source {
                targets.push(target);
            }
        });
        targets
    }
}
