//! Where a view meets its plan: from stored inputs to the rows that each cell gets.

use bytes::Bytes;
use skewproof_hypercube::{CellIndex, JoinGraph, Plan, Routes, Transfer};
pub use skewproof_join::join_graph;
use skewproof_join::{Inputs, routed_by};
use skewproof_query::{Value, View};

/// Hands a single cell the rows that `cell` owns: those that no earlier cell of `plan` holds.
pub fn owned_by(graph: &JoinGraph, plan: &Plan, cell: CellIndex) -> Transfer {
    Transfer::new(graph, plan, &Plan::default(), cell, &[None])
}

/// Inputs with the fingerprints by which they are routed.
pub struct Routable {
    pub inputs: Inputs,
    /// One column for each variable of the alias in the join graph.
    pub fingerprints: Vec<Vec<u64>>,
}

impl Routable {
    pub fn new(view: &View, inputs: Inputs) -> Self {
        let fingerprints =
            routed_by(view, inputs.alias()).map(|variable| inputs.fingerprints(variable));
        Self {
            fingerprints: fingerprints.collect(),
            inputs,
        }
    }

    /// Divides the rows among the `cells` cells of a plan.
    pub fn split(&self, cells: usize, routes: &Routes) -> Split<'_> {
        self.divide(cells, |alias, rows, prints, out| {
            routes.route(alias, rows, prints, out)
        })
    }

    /// The rows that it falls to one old cell to give to each of the `cells` cells of a new plan.
    pub fn hand_over(&self, cells: usize, transfer: &Transfer) -> Split<'_> {
        self.divide(cells, |alias, rows, prints, out| {
            transfer.route(alias, rows, prints, out)
        })
    }

    fn divide(
        &self,
        cells: usize,
        route: impl FnOnce(usize, usize, &[Vec<u64>], &mut [Vec<u32>]),
    ) -> Split<'_> {
        let inputs = &self.inputs;
        // Enough for most cells. Where most get nothing, it is none.
        let room = inputs.len() / cells.max(1) * 3 / 2;
        let mut rows = Vec::from_iter((0..cells).map(|_| Vec::with_capacity(room)));
        route(inputs.alias(), inputs.len(), &self.fingerprints, &mut rows);
        Split { inputs, rows }
    }
}

/// Inputs divided among cells.
#[derive(Clone)]
pub struct Split<'a> {
    inputs: &'a Inputs,
    rows: Vec<Vec<u32>>,
}

impl Split<'_> {
    pub fn alias(&self) -> usize {
        self.inputs.alias()
    }

    /// Leaves out the rows that are not in `view`'s ranges at `time_micros`. A failure stays.
    #[must_use]
    pub fn in_range(mut self, view: &View, time_micros: i64) -> Self {
        let inputs = self.inputs;
        for range in view
            .ranges
            .iter()
            .filter(|range| range.alias == inputs.alias())
        {
            let bound = range.bound(time_micros);
            let stays = |row: usize| match inputs.value(row, range.variable) {
                Value::Timestamp(step) => step >= bound,
                _ => inputs.is_failure(row),
            };
            for rows in &mut self.rows {
                rows.retain(|row| stays(*row as usize));
            }
        }
        self
    }

    /// Leaves out the rows that a cell has in `had`, which divides the same inputs.
    #[must_use]
    pub fn without(mut self, had: &Self) -> Self {
        for (rows, had) in self.rows.iter_mut().zip(&had.rows) {
            let mut had = had.iter().peekable();
            rows.retain(|row| {
                while had.next_if(|old| *old < row).is_some() {}
                had.peek() != Some(&row)
            });
        }
        self
    }

    /// The encoded rows of `cell`, if it has any.
    pub fn encode(&self, cell: CellIndex) -> Option<Bytes> {
        self.encode_each(std::iter::once(cell)).next()?
    }

    /// The same for each of `cells`, faster than one by one.
    pub fn encode_each(
        &self,
        cells: impl Iterator<Item = CellIndex>,
    ) -> impl Iterator<Item = Option<Bytes>> {
        let rows = |cell| self.rows.get(cell).map_or(&[][..], Vec::as_slice);
        let mut encoded = Vec::from_iter(cells.map(|cell: CellIndex| (rows(cell), Vec::new())));
        let given = encoded.iter_mut().filter(|(rows, _)| !rows.is_empty());
        (self.inputs).encode_each(&mut Vec::from_iter(given.map(|(rows, out)| (*rows, out))));
        (encoded.into_iter()).map(|(_, bytes)| (!bytes.is_empty()).then(|| bytes.into()))
    }
}
