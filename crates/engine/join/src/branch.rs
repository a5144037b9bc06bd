//! Turns the records of one [branch](Branch) into records of its union.
//!
//! Only the columns that the view reads are computed. A record on which the branch fails is left
//! out, and counted as a failed record that could belong to any group. It leaves a recent range when the
//! record would have, unless its time cannot be computed.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, NullArray, RecordBatch, RecordBatchOptions, UInt32Array,
};
use arrow::compute::{filter_record_batch, take};
use arrow::datatypes::{Field, Schema};
use skewproof_aggregate::Failure;
use skewproof_query::{Branch, Expr, Input, SqlError, Value, to_array};

use crate::evaluation::{describe, least_errors, step};
use crate::{Program, Weight};

/// Unnesting ends a batch once it has this many records.
const UNNESTED_RECORDS: usize = 512;

/// The most bytes that unnesting copies for one record, and for all the others of its batch.
const MAX_COPIED_BYTES: usize = 512 << 20;

/// One branch as one alias reads it.
#[derive(Clone)]
pub(crate) struct BranchReader<'a> {
    branch: &'a Branch,
    /// The union's columns that the alias reads.
    wanted: BTreeSet<usize>,
    /// A record's step in each of the alias's ranges, unless that comes from an unnested item.
    steps: Vec<Option<Expr>>,
}

/// Some records, with their weights if they are signed.
pub(crate) struct Weighted {
    pub records: RecordBatch,
    pub weights: Option<Vec<Weight>>,
}

impl Program {
    /// The columns of an input's stream that a projection reads, in no order and with repeats.
    pub fn columns_read_from(&self, input: Input<'_>) -> Vec<usize> {
        match BranchReader::new(self, input) {
            Some(reader) => reader.columns_read().collect(),
            None => self.columns_read(input.alias).collect(),
        }
    }
}

impl<'a> BranchReader<'a> {
    /// `None` unless `input` is a branch.
    pub fn new(program: &Program, input: Input<'a>) -> Option<Self> {
        let (branch, view) = (input.branch?, &program.view);
        let bindings = &view.aliases[input.alias].bindings;
        let steps = view.ranges_of(input.alias).map(|range| {
            let (_, step) = bindings.iter().find(|it| it.0 == range.variable)?;
            let is_of_record = step
                .columns()
                .iter()
                .all(|at| !branch.unnested.contains(at));
            is_of_record.then(|| step.substitute(&mut |at, _| branch.outputs[at].clone()))
        });
        Some(Self {
            branch,
            steps: steps.collect(),
            wanted: program
                .columns_read(input.alias)
                .chain(branch.unnested.iter().copied())
                .collect(),
        })
    }

    fn outputs(&self) -> impl Iterator<Item = &Expr> {
        self.wanted.iter().map(|&at| &self.branch.outputs[at])
    }

    fn columns_read(&self) -> impl Iterator<Item = usize> {
        let expressions = self.branch.filter.iter().chain(self.outputs());
        (expressions.flat_map(Expr::columns)).chain(self.branch.copies)
    }

    /// The union's records. `failed` gets each failure, with the steps and the weight of its record.
    pub fn convert(
        &self,
        mut given: Weighted,
        mut failed: impl FnMut(Failure, Vec<Option<i64>>, Weight),
    ) -> Weighted {
        let mut fail = |given: &Weighted, record: u32, error: &SqlError| {
            let (stream, read) = (&self.branch.stream, self.columns_read());
            let weight = given
                .weights
                .as_ref()
                .map_or(1.into(), |all| all[record as usize]);
            let steps = self.steps.iter().map(|it| match it {
                Some(it) => step(&it.eval_batch(&given.records.slice(record as usize, 1)), 0),
                None => Some(None),
            });
            if let Some(steps) = steps.collect() {
                failed(
                    describe(stream, read, &given.records, record, error),
                    steps,
                    weight,
                );
            }
        };
        if let Some(filter) = &self.branch.filter {
            let passed = filter.eval_batch(&given.records);
            for (record, error) in &passed.failures {
                fail(&given, *record, error);
            }
            given = given.filter(passed.values.as_boolean());
        }
        let outputs = Vec::from_iter(self.outputs().map(|it| it.eval_batch(&given.records)));
        let rows = given.records.num_rows();
        let mut errors = BTreeSet::new();
        for (record, error) in least_errors(&outputs, |_| true) {
            fail(&given, record, error);
            errors.insert(record);
        }
        let unread: ArrayRef = Arc::new(NullArray::new(rows));
        let mut arrays = vec![unread; self.branch.outputs.len()];
        for (&column, output) in self.wanted.iter().zip(&outputs) {
            arrays[column] = output.values.clone();
        }
        for record in (0..rows as u32).filter(|_| !self.branch.unnested.is_empty()) {
            if self.is_too_large(&arrays, record as usize) && errors.insert(record) {
                fail(
                    &given,
                    record,
                    &SqlError::new(
                        "54000",
                        "unnesting a record with such long values is not supported",
                    ),
                );
            }
        }
        if let Some((column, weights)) = self.branch.copies.zip(given.weights.as_mut()) {
            for (record, weight) in weights.iter_mut().enumerate() {
                *weight = match Value::from_array(given.records.column(column), record) {
                    Value::Int(copies) => *weight * copies.max(0),
                    _ => Weight::ZERO,
                };
            }
        }
        given.records = batch_of(arrays, rows);
        if !errors.is_empty() {
            let is_good = (0..rows as u32).map(|record| !errors.contains(&record));
            given = given.filter(&BooleanArray::from(Vec::from_iter(is_good)));
        }
        given
    }

    /// [Converted](Self::convert) records, with each repeated for the items of its unnested arrays. They come
    /// a few at a time, since a record can have a million.
    pub fn unnested(&self, given: Weighted) -> impl Iterator<Item = Weighted> + use<'a> {
        let (branch, mut given, mut next) = (self.branch, Some(given), 0);
        std::iter::from_fn(move || {
            if branch.unnested.is_empty() {
                return given.take();
            }
            let Weighted { records, weights } =
                given.as_ref().filter(|it| next < it.records.num_rows())?;
            let (mut repeated, mut items) = (Vec::new(), vec![Vec::new(); branch.unnested.len()]);
            while next < records.num_rows() && repeated.len() < UNNESTED_RECORDS {
                for (items, &column) in items.iter_mut().zip(&branch.unnested) {
                    if let Value::Array(more) = Value::from_array(records.column(column), next) {
                        items.extend_from_slice(&more);
                    }
                }
                repeated.resize(items.iter().map(Vec::len).max().unwrap_or(0), next as u32);
                items
                    .iter_mut()
                    .for_each(|it| it.resize(repeated.len(), Value::Null));
                next += 1;
            }
            skewproof_slice::spend(repeated.len());
            let weights = weights
                .as_ref()
                .map(|all| repeated.iter().map(|&at| all[at as usize]).collect());
            let repeated = UInt32Array::from(repeated);
            let column = |(at, array): (usize, &ArrayRef)| match branch
                .unnested
                .iter()
                .position(|it| *it == at)
            {
                Some(place) => to_array(branch.outputs[at].ty().element()?, &items[place]).ok(),
                None => take(array, &repeated, None).ok(),
            };
            let arrays = records
                .columns()
                .iter()
                .enumerate()
                .map(column)
                .collect::<Option<_>>();
            let records = batch_of(
                arrays.expect("a record that would repeat too many bytes has failed"),
                repeated.len(),
            );
            Some(Weighted { records, weights })
        })
    }

    /// Whether unnesting would copy more of a record's values than a batch can hold.
    fn is_too_large(&self, arrays: &[ArrayRef], record: usize) -> bool {
        let bytes =
            |array: &ArrayRef| match (array.as_string_opt::<i32>(), array.as_binary_opt::<i32>()) {
                (Some(texts), _) => texts.value_length(record) as usize,
                (_, Some(values)) => values.value_length(record) as usize,
                _ => 0,
            };
        let is_copied = |at: &&usize| !self.branch.unnested.contains(at);
        let copied: usize = self
            .wanted
            .iter()
            .filter(is_copied)
            .map(|&at| bytes(&arrays[at]))
            .sum();
        // An item takes at least a byte.
        (self.branch.unnested.iter()).any(|&at| {
            copied > MAX_COPIED_BYTES / UNNESTED_RECORDS
                || copied * bytes(&arrays[at]) > MAX_COPIED_BYTES
        })
    }
}

impl Weighted {
    /// The records for which `kept` is true.
    fn filter(self, kept: &BooleanArray) -> Self {
        let select = |weights: Vec<Weight>| {
            let flagged = weights.into_iter().zip(kept);
            Vec::from_iter(flagged.filter_map(|(weight, is_kept)| is_kept?.then_some(weight)))
        };
        Self {
            records: filter_record_batch(&self.records, kept).expect("each record has a flag"),
            weights: self.weights.map(select),
        }
    }
}

fn batch_of(arrays: Vec<ArrayRef>, rows: usize) -> RecordBatch {
    let field = |array: &ArrayRef| Field::new("", array.data_type().clone(), true);
    let schema = Arc::new(Schema::new(Vec::from_iter(arrays.iter().map(field))));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, arrays, &options).expect("the schema is theirs")
}
