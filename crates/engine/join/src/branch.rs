//! Turns the records of one [branch](Branch) into records of its union.
//!
//! Only the columns that the view reads are computed. A record on which the branch fails is left
//! out, and counted as a failed record that could belong to any group. That is what the view would
//! see if the branch were a view of its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, NullArray, RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Field, Schema};
use skewproof_aggregate::Failure;
use skewproof_query::{Branch, Expr, Input, SqlError, Value};

use crate::evaluation::{describe, least_errors};
use crate::{Program, Weight};

/// One branch as one alias reads it.
#[derive(Clone)]
pub(crate) struct BranchReader<'a> {
    branch: &'a Branch,
    /// The union's columns that the alias reads.
    wanted: BTreeSet<usize>,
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
        Some(Self {
            branch: input.branch?,
            wanted: program.columns_read(input.alias).collect(),
        })
    }

    fn outputs(&self) -> impl Iterator<Item = &Expr> {
        self.wanted.iter().map(|&at| &self.branch.outputs[at])
    }

    fn columns_read(&self) -> impl Iterator<Item = usize> {
        let expressions = self.branch.filter.iter().chain(self.outputs());
        (expressions.flat_map(Expr::columns)).chain(self.branch.copies)
    }

    /// The union's records. `failed` gets each failure, with the weight of its record.
    pub fn convert(
        &self,
        mut given: Weighted,
        mut failed: impl FnMut(Failure, Weight),
    ) -> Weighted {
        let mut fail = |given: &Weighted, record: u32, error: &SqlError| {
            let (stream, read) = (&self.branch.stream, self.columns_read());
            let weight = given
                .weights
                .as_ref()
                .map_or(1.into(), |all| all[record as usize]);
            failed(
                describe(stream, read, &given.records, record, error),
                weight,
            );
        };
        if let Some(filter) = &self.branch.filter {
            let passed = filter.eval_batch(&given.records);
            for (record, error) in &passed.failures {
                fail(&given, *record, error);
            }
            given = given.filter(passed.values.as_boolean());
        }
        let outputs = Vec::from_iter(self.outputs().map(|it| it.eval_batch(&given.records)));
        let errors = least_errors(&outputs, |_| true);
        for (record, error) in &errors {
            fail(&given, *record, error);
        }
        let rows = given.records.num_rows();
        let unread: ArrayRef = Arc::new(NullArray::new(rows));
        let mut arrays = vec![unread; self.branch.outputs.len()];
        for (&column, output) in self.wanted.iter().zip(&outputs) {
            arrays[column] = output.values.clone();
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
        if errors.is_empty() {
            return given;
        }
        let is_good = (0..rows as u32).map(|record| !errors.contains_key(&record));
        given.filter(&BooleanArray::from(Vec::from_iter(is_good)))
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
