//! Sends the rows that are stored under one plan to the cells of the next.
//!
//! The old plan may have copied a row to many cells, called its *holders*. Each new cell that needs
//! the row must receive it exactly once, because a cell adds up whatever it is given.
//!
//! # Why each new cell gets each row exactly once
//!
//! For a row and a new cell that needs it, the *sender* is the old cell that `beside` names for the
//! new one, if that is a holder. Otherwise it is picked from the sorted list of holders by the new
//! cell's number, which shares the sending among them.
//!
//! That choice depends only on the row's fingerprints, the two plans and the `beside` list, which
//! are the same for every old cell. So all holders name the same sender without talking to each
//! other, and the sender is always one of them. Each sends only where it named itself. The caller
//! must read all the old cells at one version, so that a row has the same payload in every holder.
//!
//! A cell that is repartitioned in place is beside itself, and exports nothing. It is therefore the
//! named sender of every row that it already holds, and no other cell sends it those rows.
//!
//! # Rows that need not be located
//!
//! Most transfers keep the shape or have a single destination, as a checkpoint does. Call a row
//! *plain* if none of its values has a split that changes, or that copies the row. Its anchor under
//! the old plan follows from the source's number, since the source holds it, and the new plan has
//! the same anchor or only one. So all the plain rows of an alias go to the same cells.

use crate::{
    CellIndex, JoinGraph, Plan, Routes,
    hash::{Map, Set},
    plan::Axis,
    routes::{AliasRoutes, Footprint},
};

/// One old cell's part in a change of plan.
#[derive(Clone, Debug)]
pub struct Transfer {
    old: Routes,
    new: Routes,
    source: CellIndex,
    beside: Vec<Option<CellIndex>>,
    /// By alias, the values that keep a row from being plain. `None` if no row is plain.
    exceptions: Option<Vec<Vec<Exceptions>>>,
}

/// Some values in one column of an alias's fingerprints.
#[derive(Clone, Debug)]
struct Exceptions {
    column: usize,
    values: Set<u64>,
}

impl Exceptions {
    fn of_alias(graph: &JoinGraph, alias: usize, old: &Plan, new: &Plan) -> Vec<Exceptions> {
        let on_axis = |axis: &Axis| {
            let column = graph.column(alias, axis.variable)?;
            let is_bound = |variable| graph.column(alias, variable).is_some();
            let copying = (axis.splits.iter()).filter(|(_, split)| split.ways(is_bound) > 1);
            let mut values: Set<u64> = copying.map(|(&value, _)| value).collect();
            if let Some(next) = new.axis(axis.variable) {
                let split = axis.splits.keys().chain(next.splits.keys());
                values.extend(split.filter(|it| axis.splits.get(*it) != next.splits.get(*it)));
            }
            (!values.is_empty()).then_some(Exceptions { column, values })
        };
        old.axes.iter().filter_map(on_axis).collect()
    }
}

impl Transfer {
    /// `beside` gives, for each new cell, the old cell that is preferred as its sender. That is the
    /// one at the same index if the plans have the same shape, and otherwise one on the same
    /// worker. Every source of a change must be given the same list.
    pub fn new(
        graph: &JoinGraph,
        old: &Plan,
        new: &Plan,
        source: CellIndex,
        beside: &[Option<CellIndex>],
    ) -> Transfer {
        let of_alias = |alias| Exceptions::of_alias(graph, alias, old, new);
        let has_plain_rows = old.has_shape_of(new) || new.axes.is_empty();
        Transfer {
            exceptions: has_plain_rows.then(|| (0..graph.aliases.len()).map(of_alias).collect()),
            old: Routes::new(graph, old),
            new: Routes::new(graph, new),
            source,
            beside: beside.to_vec(),
        }
    }

    /// Like [`Routes::route`], but for rows that are stored in the source cell. It appends each row
    /// to the new cells that get it from this source. Rows that go to the same cells under both
    /// plans share one decision, so a widely copied row costs little more than the copies that this
    /// source sends.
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
        let exceptions = self.exceptions.as_ref().map(|all| &all[alias]);
        let mut plain_targets: Option<Vec<CellIndex>> = None;
        for row in 0..rows {
            let mut send = |cells: &[CellIndex]| {
                cells.iter().for_each(|&cell| out[cell].push(row as u32));
            };
            let is_excepted = |it: &Exceptions| it.values.contains(&fingerprints[it.column][row]);
            let is_plain = exceptions.is_some_and(|all| !all.iter().any(is_excepted));
            if is_plain && let Some(targets) = &plain_targets {
                send(targets);
                continue;
            }
            old.locate(fingerprints, row, &mut footprints.0);
            new.locate(fingerprints, row, &mut footprints.1);
            if is_plain {
                send(plain_targets.insert(self.targets(old, new, &footprints)));
            } else if let Some(targets) = decided.get(&footprints) {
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
        debug_assert!(holders.is_sorted_by(|a, b| a < b), "a holder came twice");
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
