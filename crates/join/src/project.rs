//! From records to [`Inputs`]: filter, evaluate, drop what cannot join, and combine equal keys.
//!
//! Combining is what flattens a hot key that no plan could split: however many records share it,
//! a router sends a row or a few for it in each version.

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type};
use skewproof_aggregate::ExactSum;
use skewproof_query::{Evaluated, Expr, SqlError, Value};

use crate::combiner::Combiner;
use crate::payload::{add_to_sum, argument, failure_value, keep_least};
use crate::plan::Relation;
use crate::storage::{Block, STRIDE};
use crate::word::{self, Dictionary, NULL, Word};
use crate::{Inputs, Program};

/// Expressions are evaluated on this many records at once, so that their results stay in cache.
const SLICE_RECORDS: usize = 8192;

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
    fn arguments(&self, alias: usize) -> impl Iterator<Item = (usize, &Expr)> {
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
    alias: usize,
    portion_rows: usize,
    /// Records still to come.
    expected: usize,
    /// Records in `combiner`.
    combined: usize,
    combiner: Combiner,
    dictionary: Dictionary,
    failure: Option<SqlError>,
    block: Block,
}

impl<'a> Projector<'a> {
    /// For about `records` records, in portions of about `portion_rows` rows.
    pub fn new(program: &'a Program, alias: usize, records: usize, portion_rows: usize) -> Self {
        let shape = program.relations[alias].delta_shape();
        Self {
            program,
            alias,
            portion_rows,
            expected: records,
            combined: 0,
            combiner: Combiner::new(shape.width, shape.keys, records.min(portion_rows), records),
            dictionary: Dictionary::default(),
            failure: None,
            block: Block::new(shape.width),
        }
    }

    /// Takes records, and gives `full` each portion that they complete.
    pub fn push(&mut self, batch: &RecordBatch, mut full: impl FnMut(Inputs)) {
        let relation = &self.program.relations[self.alias];
        for batch in slices(batch) {
            let columns = Columns::evaluate(self.program, self.alias, &batch, &mut self.failure);
            for records in columns.kept.chunks(STRIDE) {
                let rows = self.combiner.rows.len() as usize;
                if rows >= self.portion_rows && rows > self.combined / 2 {
                    let next =
                        Self::new(self.program, self.alias, self.expected, self.portion_rows);
                    full(std::mem::replace(self, next).finish());
                }
                columns.fill(relation, records, &mut self.block, &mut self.dictionary);
                let boxes = self.dictionary.boxes();
                (self.combiner).add(self.block.batch(), &relation.layout, boxes);
                self.combined += records.len();
            }
            self.expected = self.expected.saturating_sub(batch.num_rows());
        }
    }

    /// The last portion, which may be empty.
    pub fn finish(self) -> Inputs {
        let relation = &self.program.relations[self.alias];
        Inputs {
            boxes: self.dictionary.into_boxes(),
            failure: self.failure,
            ..Inputs::new(relation, self.alias, self.combiner.rows)
        }
    }
}

fn slices(batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let starts = (0..batch.num_rows()).step_by(SLICE_RECORDS);
    starts.map(|start| batch.slice(start, SLICE_RECORDS.min(batch.num_rows() - start)))
}

/// An alias's expressions, evaluated on one batch.
struct Columns {
    /// The records that pass the filter and could join.
    kept: Vec<u32>,
    keys: Vec<ArrayRef>,
    /// The arguments of the alias's aggregates, each with its index in the view.
    arguments: Vec<(usize, Evaluated)>,
}

impl Columns {
    fn evaluate(
        program: &Program,
        alias: usize,
        batch: &RecordBatch,
        failure: &mut Option<SqlError>,
    ) -> Self {
        let view = &*program.view;
        let mut kept = BooleanBuffer::new_set(batch.num_rows());
        if let Some(filter) = &view.aliases[alias].filter {
            let Evaluated { values, failures } = filter.eval_batch(batch);
            for (_, error) in &failures {
                keep_least(failure, error);
            }
            kept = values.as_boolean().values().clone();
            drop_nulls(&mut kept, &values);
        }
        let bindings = &view.aliases[alias].bindings;
        let mut keys = Vec::with_capacity(bindings.len());
        for (_, binding) in bindings {
            let Evaluated { values, failures } = binding.eval_batch(batch);
            for (_, error) in failures
                .iter()
                .filter(|(record, _)| kept.value(*record as usize))
            {
                keep_least(failure, error);
            }
            keys.push(values);
        }
        for ((variable, _), values) in bindings.iter().zip(&keys) {
            if view.variables[*variable].joined {
                drop_nulls(&mut kept, values);
            }
        }
        let arguments = program.arguments(alias);
        let arguments = arguments.map(|(index, argument)| (index, argument.eval_batch(batch)));
        let count = kept.count_set_bits();
        let mut records = Vec::with_capacity(count);
        match count == batch.num_rows() {
            true => records.extend(0..batch.num_rows() as u32),
            false => records.extend(kept.set_indices_u32()),
        }
        Self {
            kept: records,
            keys,
            arguments: arguments.collect(),
        }
    }

    /// Makes `block` a row for each record.
    fn fill(
        &self,
        relation: &Relation,
        records: &[u32],
        block: &mut Block,
        dictionary: &mut Dictionary,
    ) {
        let (layout, keys) = (&relation.layout, self.keys.len());
        block.reset(records.len());
        for (column, values) in self.keys.iter().enumerate() {
            write_words(values, records, block.column_mut(column), dictionary);
        }
        block.column_mut(keys).for_each(|count| *count = 1);
        let (counted, extremes) = self.arguments.split_at(layout.counters.len());
        for (column, (aggregate, Evaluated { values, .. })) in (keys + 1..).zip(counted) {
            let nulls = values.nulls();
            for (count, &record) in block.column_mut(column).zip(records) {
                *count = nulls
                    .is_none_or(|nulls| nulls.is_valid(record as usize))
                    .into();
            }
            if let Some(position) = layout.sums.iter().position(|summed| summed == aggregate) {
                write_sums(
                    values,
                    records,
                    block.sums[position..].iter_mut().step_by(layout.sums.len()),
                );
            }
        }
        let first = keys + layout.extremes_at();
        for (column, (_, argument)) in (first..).zip(extremes) {
            write_words(
                &argument.values,
                records,
                block.column_mut(column),
                dictionary,
            );
        }
        if layout.can_fail()
            && self
                .arguments
                .iter()
                .any(|(_, argument)| !argument.failures.is_empty())
        {
            for (word, &record) in block.column_mut(first + extremes.len()).zip(records) {
                *word = self
                    .failure(record)
                    .map_or(NULL, |error| dictionary.intern(&failure_value(error)));
            }
        }
    }

    /// The least failure of an aggregate's argument on a record.
    fn failure(&self, record: u32) -> Option<&SqlError> {
        let failures = self
            .arguments
            .iter()
            .filter_map(|(_, Evaluated { failures, .. })| {
                Some(
                    &failures[failures
                        .binary_search_by_key(&record, |(record, _)| *record)
                        .ok()?]
                    .1,
                )
            });
        failures.min()
    }
}

fn drop_nulls(kept: &mut BooleanBuffer, values: &dyn Array) {
    if let Some(nulls) = values.nulls() {
        *kept = &*kept & nulls.inner();
    }
}

/// Pairs each target with its record's value, skipping NULLs.
#[inline]
fn each<T: ArrowPrimitiveType, Target>(
    values: &dyn Array,
    records: &[u32],
    targets: impl Iterator<Item = Target>,
    mut write: impl FnMut(Target, T::Native),
) {
    let (nulls, values) = (values.nulls(), values.as_primitive::<T>().values());
    let (values, pairs) = (&values[..], targets.zip(records));
    match nulls {
        None => pairs.for_each(|(target, &record)| write(target, values[record as usize])),
        Some(nulls) => pairs
            .filter(|(_, record)| nulls.is_valid(**record as usize))
            .for_each(|(target, &record)| write(target, values[record as usize])),
    }
}

fn write_words<'a>(
    values: &dyn Array,
    records: &[u32],
    words: impl Iterator<Item = &'a mut Word>,
    dictionary: &mut Dictionary,
) {
    let mut of_int = |int: i64| {
        Some(word::of_int(int))
            .filter(|&word| word::is_plain(word))
            .unwrap_or_else(|| dictionary.intern(&Value::Int(int)))
    };
    match values.data_type() {
        DataType::Int64 => {
            each::<Int64Type, _>(values, records, words, |word, int| *word = of_int(int))
        }
        DataType::Int32 => each::<Int32Type, _>(values, records, words, |word, int| {
            *word = of_int(int.into())
        }),
        // No 32-bit number is boxed.
        DataType::Date32 => each::<Date32Type, _>(values, records, words, |word, days| {
            *word = word::of_int(days.into())
        }),
        DataType::Float64 => {
            each::<Float64Type, _>(values, records, words, |word, x| *word = word::of_double(x))
        }
        DataType::Utf8 => {
            let texts = values.as_string::<i32>();
            for (word, &record) in words
                .zip(records)
                .filter(|(_, record)| texts.is_valid(**record as usize))
            {
                *word = dictionary.intern_text(texts.value(record as usize));
            }
        }
        _ => {
            for (word, &record) in words.zip(records) {
                *word = dictionary.intern(&Value::from_array(values, record as usize));
            }
        }
    }
}

fn write_sums<'a>(
    values: &dyn Array,
    records: &[u32],
    sums: impl Iterator<Item = &'a mut ExactSum>,
) {
    match values.data_type() {
        DataType::Float64 => each::<Float64Type, _>(values, records, sums, ExactSum::add_double),
        DataType::Int64 => {
            each::<Int64Type, _>(values, records, sums, |sum, int| sum.add_int(int.into()))
        }
        DataType::Decimal128(..) => {
            each::<Decimal128Type, _>(values, records, sums, ExactSum::add_int)
        }
        _ => {
            for (sum, &record) in sums.zip(records) {
                add_to_sum(sum, &Value::from_array(values, record as usize));
            }
        }
    }
}
