//! From records to [`Inputs`]: filter, evaluate, drop what cannot join, and combine equal keys.
//!
//! Combining is what flattens a hot key that no plan could split: however many records share it,
//! a router sends a row or a few for it in each version.

use arrow::array::RecordBatch;
use skewproof_query::Expr;

use crate::combiner::Combiner;
use crate::evaluation::Evaluation;
use crate::payload::argument;
use crate::word::Dictionary;
use crate::{Inputs, Program};

/// Past this many records, rows get room as they turn up: most of them may be repeats.
const RESERVED_ROWS: usize = 1 << 16;

/// Expressions are evaluated on this many records at once, so that their results stay in cache.
const SLICE_RECORDS: usize = 2048;

impl Program {
    /// What the view needs from some records of an alias's stream, with equal keys mostly combined.
    pub fn project(&self, alias: usize, batches: &[RecordBatch]) -> Inputs {
        let records = batches.iter().map(RecordBatch::num_rows).sum();
        let mut projector = Projector::new(self, alias, records, usize::MAX);
        for batch in batches {
            projector.push(batch, drop);
        }
        projector.finish()
    }

    /// The columns of an alias's stream that a projection reads, in no order and with repeats.
    pub fn columns_read(&self, alias: usize) -> impl Iterator<Item = usize> {
        let definition = &self.view.aliases[alias];
        let bindings = definition.bindings.iter().map(|(_, binding)| binding);
        let arguments = self.arguments(alias).map(|(_, argument)| argument);
        let expressions = definition.filter.iter().chain(bindings).chain(arguments);
        expressions.flat_map(Expr::columns)
    }

    /// The arguments of an alias's aggregates, each with its index in the view.
    pub(crate) fn arguments(&self, alias: usize) -> impl Iterator<Item = (usize, &Expr)> {
        let layout = &self.relations[alias].layout;
        let extremes = layout.extremes.iter();
        let extremes = extremes.filter_map(|extreme| extreme.aggregate);
        let aggregates = layout.counters.iter().copied().chain(extremes);
        aggregates.filter_map(|index| Some((index, argument(&self.view, index)?)))
    }
}

/// Projects an alias's records a batch at a time, and hands the rows on in portions.
///
/// A portion that fits the processor's cache is routed and encoded much faster than a whole version.
/// A key then has a row in each portion, so one is let grow for as long as combining halves it.
pub struct Projector<'a> {
    program: &'a Program,
    portion_rows: usize,
    /// Records still to come.
    expected: usize,
    /// Records in `portion`.
    combined: usize,
    /// Its boxed values are in `dictionary` until it is finished.
    portion: Inputs,
    dictionary: Dictionary,
    combiner: Combiner,
}

impl<'a> Projector<'a> {
    /// For about `records` records, in portions of about `portion_rows` rows.
    pub fn new(program: &'a Program, alias: usize, records: usize, portion_rows: usize) -> Self {
        let room = records.min(portion_rows.min(RESERVED_ROWS) + SLICE_RECORDS);
        Self {
            program,
            portion_rows,
            expected: records,
            combined: 0,
            portion: Inputs::new(&program.relations[alias], alias, room),
            dictionary: Dictionary::default(),
            combiner: Combiner::new(records.min(portion_rows), records),
        }
    }

    /// Takes records, and gives `full` each portion that they complete.
    pub fn push(&mut self, batch: &RecordBatch, mut full: impl FnMut(Inputs)) {
        let (program, alias) = (self.program, self.portion.alias);
        let relation = &program.relations[alias];
        for start in (0..batch.num_rows()).step_by(SLICE_RECORDS) {
            let rows = self.portion.len();
            if rows >= self.portion_rows && rows > self.combined / 2 {
                let next = Self::new(program, alias, self.expected, self.portion_rows);
                full(std::mem::replace(self, next).finish());
            }
            let records = batch.slice(start, SLICE_RECORDS.min(batch.num_rows() - start));
            self.expected = self.expected.saturating_sub(records.num_rows());
            let Inputs {
                columns, failure, ..
            } = &mut self.portion;
            let (first, layout) = (columns.len(), &relation.layout);
            Evaluation::new(program, alias, &records, failure).append(
                columns,
                layout,
                &mut self.dictionary,
            );
            self.combined += columns.len() - first;
            let (keys, boxes) = (relation.keys.len(), self.dictionary.boxes());
            self.combiner.combine(columns, first, keys, layout, boxes);
        }
    }

    /// The last portion, which may be empty.
    pub fn finish(self) -> Inputs {
        Inputs {
            boxes: self.dictionary.into_boxes(),
            ..self.portion
        }
    }
}
