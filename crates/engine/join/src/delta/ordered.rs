//! Joins a row to a long chain under one `<`, `<=`, `>`, `>=` or `<>`, without visiting the chain.
//!
//! Where the node sums the chain's own variables away, the row's terms add up to the row times the sum of
//! the payloads that it matches. Those are the payloads below some value, or above it, or both. So a long
//! chain gets a copy in a few sorted *runs*, each with running totals from its ends. Nothing is
//! subtracted, so this serves minima and maxima as well as counts and sums.
//!
//! Each change to the chain is a new run, and a run is merged with the one before it once it is half as
//! long. A change and a sum both take a time that is about the logarithm of the chain's length, squared.
//!
//! **Invariant:** a chain's runs add up to its rows. They are only a cache, and are built again at need.

use skewproof_hash::Map;
use skewproof_query::{Columns, SqlError, Value};

use super::search::{DeltaJoin, gather};
use crate::payload::PayloadLayout;
use crate::plan::{Choice, Compared, Relation};
use crate::product::Product;
use crate::storage::{Block, Chain, Row, Width};
use crate::word::{Boxes, Word};

/// A chain with fewer rows is walked.
const LONG: u32 = 16;

/// The runs of one node's long chains, by source and then by the key that the sources share.
#[derive(Default)]
pub(crate) struct OrderedSums {
    chains: [Map<Box<[Word]>, Vec<Run>>; 2],
    pub bytes: usize,
}

/// Some payloads, in the order of their values. No value is NULL or repeated.
struct Run {
    values: Vec<Value>,
    payloads: Block,
    /// For each value, the sum of its payload and all those before. Empty if no match is ever a lesser value.
    rising: Block,
    /// The same from the other end, which is where this starts.
    falling: Block,
}

/// How one source's payloads are compared and added.
#[derive(Clone, Copy)]
struct Summing<'a> {
    compared: &'a Compared,
    relation: &'a Relation,
    boxes: &'a Boxes,
}

/// The key of a stored row, as the variables that it binds.
struct Variables<'a>(Summing<'a>, &'a [Word]);

impl Columns for Variables<'_> {
    fn column(&self, variable: usize) -> Result<Value, SqlError> {
        let Self(
            Summing {
                relation, boxes, ..
            },
            words,
        ) = self;
        let column = relation.keys.iter().position(|key| *key == variable);
        Ok(column.map_or(Value::Null, |at| boxes.value(words[at], relation.types[at])))
    }
}

impl Summing<'_> {
    fn layout(&self) -> &PayloadLayout {
        &self.relation.layout
    }

    fn value(self, key: &[Word]) -> Value {
        let value = self.compared.value.eval_in(&Variables(self, key));
        value.unwrap_or_default()
    }

    fn add(self, totals: &mut Block, at: usize, term: Row<'_>) {
        let layout = self.layout();
        layout.add(layout.form(), totals.row_mut(at), term, self.boxes);
    }

    fn run(self, mut entries: Vec<(Value, Row<'_>)>) -> Run {
        use std::cmp::Ordering::{Greater, Less};
        skewproof_slice::spend(entries.len());
        entries.retain(|(value, _)| !value.is_null());
        // The sort is stable, and quick on two lists that are sorted.
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        let (mut values, mut payloads) = (Vec::new(), Block::new(self.layout().width()));
        for (value, payload) in entries {
            if values.last() == Some(&value) {
                self.add(&mut payloads, values.len() - 1, payload);
            } else {
                values.push(value);
                payloads.push(payload.first(payloads.width));
            }
        }
        let totals = |side, order: &mut dyn Iterator<Item = usize>| {
            let mut totals = Block::new(payloads.width);
            let is_needed = self.compared.comparison.holds(side);
            for (at, row) in order.enumerate().filter(|_| is_needed) {
                totals.push(payloads.row(row));
                if at > 0 {
                    let (before, total) = totals.pair_mut(at - 1);
                    (self.layout()).add(self.layout().form(), total, before.as_row(), self.boxes);
                }
            }
            totals
        };
        Run {
            rising: totals(Less, &mut (0..values.len())),
            falling: totals(Greater, &mut (0..values.len()).rev()),
            values,
            payloads,
        }
    }

    /// Adds to a row of `totals` the payloads in `run` whose values match `other`.
    fn add_matches(self, totals: &mut Block, at: usize, run: &Run, other: &Value) {
        use std::cmp::Ordering::{Equal, Greater, Less};
        let holds = |order| self.compared.comparison.holds(order);
        let (mut below, mut above) = match run.values.binary_search(other) {
            Ok(at) => (at, run.values.len() - at - 1),
            Err(at) => (at, run.values.len() - at),
        };
        if holds(Equal) {
            (below, above) = (run.values.len() - above, run.values.len() - below);
        }
        for (side, totals_of_side, count) in
            [(Less, &run.rising, below), (Greater, &run.falling, above)]
        {
            if holds(side) && count > 0 {
                self.add(totals, at, totals_of_side.row(count - 1));
            }
        }
    }
}

impl Run {
    fn entries(&self) -> impl Iterator<Item = (Value, Row<'_>)> {
        let values = self.values.iter().cloned().enumerate();
        values.map(|(at, value)| (value, self.payloads.row(at)))
    }

    fn bytes(&self) -> usize {
        let blocks = [&self.payloads, &self.rising, &self.falling].map(Block::bytes);
        size_of::<Self>()
            + self.values.capacity() * size_of::<Value>()
            + blocks.iter().sum::<usize>()
    }
}

impl DeltaJoin<'_, '_> {
    /// Adds the change, which is to `source`, to the runs of the chains that have some.
    pub(super) fn extend_runs(&mut self, source: usize) {
        let OrderedSums { chains, bytes } = &mut self.intersections.ordered;
        let Some(both) = self
            .node
            .compared
            .as_ref()
            .filter(|_| !chains[source].is_empty())
        else {
            return;
        };
        let summing = Summing {
            compared: &both[source],
            relation: &self.program.relations[self.relation],
            boxes: self.dictionary.boxes(),
        };
        let place = self.change.place_of(summing.layout().width());
        let key =
            |row: Row<'_>| Vec::from_iter(summing.compared.shared.iter().map(|&it| row.words[it]));
        let rows = (0..self.change.len()).map(|at| self.change.row(at));
        let rows = rows.map(|row| (key(row), row));
        let mut rows =
            Vec::from_iter(rows.filter(|(key, _)| chains[source].contains_key(&key[..])));
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            let Some(runs) = chains[source].get_mut(&rows[0].0[..]) else {
                continue;
            };
            let entries = rows
                .iter()
                .map(|(_, row)| (summing.value(row.words), row.after(place)));
            let mut run = summing.run(entries.collect());
            while let Some(last) = runs.pop_if(|last| last.values.len() <= 2 * run.values.len()) {
                *bytes -= last.bytes();
                run = summing.run(last.entries().chain(run.entries()).collect());
            }
            *bytes += run.bytes();
            runs.push(run);
        }
    }

    /// Joins each of a stride of tuples whose chain of `choice` is long, and empties that chain.
    pub(super) fn join_long_chains(
        &mut self,
        choice: &Choice,
        tuples: &[Word],
        chains: &mut [(usize, Chain)],
    ) {
        let (node, width, table) = (self.node, self.width(), self.table(choice.source));
        let Some(both) = node
            .compared
            .as_ref()
            .filter(|it| it[choice.source].is_summed)
        else {
            return;
        };
        let summing = |source: usize| Summing {
            compared: &both[source],
            relation: &self.program.relations[node.sources[source].relations[0]],
            boxes: self.dictionary.boxes(),
        };
        let (changed, summed) = (summing(1 - choice.source), summing(choice.source));
        let (mut matched, mut sums) = (Vec::new(), Block::new(summed.layout().width()));
        let OrderedSums {
            chains: known,
            bytes,
        } = &mut self.intersections.ordered;
        for (tuple, (_, chain)) in tuples.chunks_exact(width).zip(chains) {
            if chain.len < LONG {
                continue;
            }
            let (chain, key) = (std::mem::take(chain), &mut self.buffers.keys);
            gather(key, std::iter::once(tuple), &choice.known);
            let runs = known[choice.source]
                .entry(key[..].into())
                .or_insert_with(|| {
                    let rows = table.lookup(choice.lookup).chains.rows(chain);
                    let rows = rows.map(|row| table.rows.get(row));
                    let entry = |row: Row<'_>| summed.value(row.words);
                    let run = summed.run(
                        rows.map(|row| (entry(row), row.after(summed.relation.place)))
                            .collect(),
                    );
                    *bytes += run.bytes();
                    vec![run]
                });
            let value = changed.value(self.change.row(tuple[width - 1] as usize).words);
            sums.resize(matched.len() + 1);
            for run in runs.iter().filter(|_| !value.is_null()) {
                summed.add_matches(&mut sums, matched.len(), run, &value);
            }
            if summed.layout().holds_any(sums.row(matched.len()).words) {
                matched.push(tuple);
            }
        }
        if !matched.is_empty() {
            self.emit_sums(choice.source, &matched, &sums);
        }
    }

    /// Emits each tuple's row of the change, times its sum of the payloads of source `summed`.
    fn emit_sums(&mut self, summed: usize, tuples: &[&[Word]], sums: &Block) {
        let (node, width) = (self.node, self.width());
        let layout = &self.program.relations[node.output].layout;
        let (key, products) = (
            Width::of_words(node.output_slots.len()),
            &mut self.buffers.output,
        );
        let mut product = Product::new(products, tuples.iter().map(|_| 1), key, layout);
        for (number, source) in node.sources.iter().enumerate() {
            let operand = &self.program.relations[source.relations[0]].layout;
            if number == summed {
                product.multiply(
                    operand,
                    Width::default(),
                    (0..tuples.len()).map(|at| sums.row(at)),
                );
            } else {
                let rows = tuples
                    .iter()
                    .map(|tuple| self.change.row(tuple[width - 1] as usize));
                product.multiply(operand, self.change.place_of(operand.width()), rows);
            }
        }
        product.finish();
        for (column, &slot) in node.output_slots.iter().enumerate() {
            for (word, tuple) in products.column_mut(column).zip(tuples) {
                *word = tuple[slot];
            }
        }
        (self.output).combine(products.batch(), layout, self.dictionary.boxes());
    }
}
