//! Turns records into [`Inputs`]. It filters them, evaluates their expressions, drops those that
//! cannot join, and combines those with equal keys.
//!
//! Combining handles a hot key that no plan could split. However many records share the key, a
//! router sends only a few rows for it in each version.

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use skewproof_aggregate::Failure;
use skewproof_query::{Branch, Evaluated, Expr, Input};

use crate::branch::{BranchReader, Weighted};
use crate::combiner::Combiner;
use crate::evaluation::Evaluation;
use crate::failed::{FailedRow, FailedRows, Kind};
use crate::payload::argument;
use crate::word::Dictionary;
use crate::{Inputs, Program, Weight};

/// Memory is reserved in advance for at most this many rows, since most records may be combined.
const RESERVED_ROWS: usize = 1 << 16;

/// Expressions are evaluated on this many records at once, so that their results stay in cache.
const SLICE_RECORDS: usize = 2048;

/// If a filter passes at most one record in this many, those are copied out before anything else is
/// evaluated.
const SELECTIVE_DIVISOR: usize = 4;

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

    /// The same for records of a signed stream, with their weights: see [`Projector::push_signed`].
    pub fn project_signed(
        &self,
        alias: usize,
        records: &RecordBatch,
        weights: &[impl Into<Weight> + Copy],
    ) -> Inputs {
        let weights = Vec::from_iter(weights.iter().map(|&weight| weight.into()));
        let mut projector = Projector::new(self, alias, records.num_rows(), usize::MAX);
        projector.push_signed(records, &weights, drop);
        projector.finish()
    }

    /// Errors that a signed alias inherits from the view that it reads, each with its weight. They
    /// count as failed records that could belong to any group, and that no range leaves out.
    pub fn failed_inputs(
        &self,
        alias: usize,
        failures: impl Iterator<Item = (Failure, i64)>,
    ) -> Inputs {
        let mut rows = FailedRows::new(true);
        for (failure, weight) in failures {
            let steps = vec![None; self.view.ranges_of(alias).count()];
            rows.add(&Self::failed_row(failure, steps, weight.into()));
        }
        Inputs {
            failed: rows.into_rows(),
            ..Inputs::new(&self.inputs[alias], alias, 0)
        }
    }

    /// A record that failed before it reached its alias.
    fn failed_row(least: Failure, steps: Vec<Option<i64>>, weight: Weight) -> FailedRow {
        let kind = Kind {
            code: least.error.code.clone(),
            fails_view: true,
            scope: Default::default(),
            steps,
        };
        FailedRow {
            kind,
            weight,
            least,
        }
    }

    /// The columns of an alias's stream that a projection reads, in no order and with repeats.
    pub fn columns_read(&self, alias: usize) -> impl Iterator<Item = usize> {
        self.expressions(alias).flat_map(Expr::columns)
    }

    /// Whether every expression that a projection evaluates is [cheap](Expr::is_cheap).
    pub fn is_cheap_to_project(&self) -> bool {
        self.view.inputs().all(|input| self.is_cheap_input(input))
    }

    /// The same for the records of one input.
    pub fn is_cheap_input(&self, input: Input<'_>) -> bool {
        let in_branch = input.branch.into_iter().flat_map(Branch::expressions);
        (in_branch.chain(self.expressions(input.alias))).all(Expr::is_cheap)
    }

    /// The expressions that a projection evaluates on an alias's records.
    fn expressions(&self, alias: usize) -> impl Iterator<Item = &Expr> {
        let definition = &self.view.aliases[alias];
        let bindings = definition.bindings.iter().map(|(_, binding)| binding);
        let arguments = self.arguments(alias).map(|(_, argument)| argument);
        definition.filter.iter().chain(bindings).chain(arguments)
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

/// Projects an alias's records, and hands the resulting rows on in batches.
///
/// A batch that fits in the processor's cache is routed and encoded much faster than a whole
/// version. But a key has a row in every batch that it occurs in. So a batch may grow past its
/// usual size for as long as combining at least halves it.
pub struct Projector<'a> {
    program: &'a Program,
    batch_rows: usize,
    /// Records still to come.
    expected: usize,
    /// Records in `batch`.
    combined: usize,
    /// Its boxed values are in `dictionary` until it is finished.
    batch: Inputs,
    dictionary: Dictionary,
    combiner: Combiner,
    failed: FailedRows,
    /// The alias's filter, until it turns out not to be selective.
    selective_filter: Option<&'a Expr>,
    /// Present if the records are those of one branch of the alias's union.
    branch: Option<BranchReader<'a>>,
}

impl<'a> Projector<'a> {
    /// For about `records` records, in batches of about `batch_rows` rows.
    pub fn new(program: &'a Program, alias: usize, records: usize, batch_rows: usize) -> Self {
        let room = records.min(batch_rows.min(RESERVED_ROWS) + SLICE_RECORDS);
        Self {
            program,
            batch_rows,
            expected: records,
            combined: 0,
            selective_filter: program.view.aliases[alias].filter.as_ref(),
            batch: Inputs::new(&program.inputs[alias], alias, room),
            dictionary: Dictionary::default(),
            failed: FailedRows::new(program.inputs[alias].layout.is_signed),
            combiner: Combiner::new(records.min(batch_rows), program.view.seed.mixer(), records),
            branch: None,
        }
    }

    /// The same for the records of an input's stream, which may be a branch of a union.
    pub fn of_input(
        program: &'a Program,
        input: Input<'a>,
        records: usize,
        batch_rows: usize,
    ) -> Self {
        Self {
            branch: BranchReader::new(program, input),
            ..Self::new(program, input.alias, records, batch_rows)
        }
    }

    /// The union's records, if `records` are a branch's.
    fn convert(
        &mut self,
        records: &RecordBatch,
        weights: Option<&[Weight]>,
    ) -> Option<impl Iterator<Item = Weighted> + use<'a>> {
        let branch = self.branch.as_ref()?;
        let given = Weighted {
            records: records.clone(),
            weights: weights.map(<[_]>::to_vec),
        };
        let converted = branch.convert(given, |failure, steps, weight| {
            (self.failed).add(&Program::failed_row(failure, steps, weight));
        });
        let dropped = records.num_rows() - converted.records.num_rows();
        self.expected = self.expected.saturating_sub(dropped);
        Some(branch.unnested(converted))
    }

    /// Takes records, and gives `full` each batch that they complete.
    pub fn push(&mut self, records: &RecordBatch, mut full: impl FnMut(Inputs)) {
        match self.convert(records, None) {
            Some(converted) => converted.for_each(|it| self.push_own(&it.records, &mut full)),
            None => self.push_own(records, &mut full),
        }
    }

    fn push_own(&mut self, records: &RecordBatch, full: impl FnMut(Inputs)) {
        let selected = self.select(records);
        self.take(selected.as_ref().unwrap_or(records), None, full);
    }

    /// The records that the filter passes, if those are few and it fails on none.
    fn select(&mut self, records: &RecordBatch) -> Option<RecordBatch> {
        let filter = self.selective_filter.take()?;
        let Evaluated { values, failures } = filter.eval_batch(records);
        let passed: &BooleanArray = values.as_boolean();
        let dropped = records.num_rows() - passed.true_count();
        if !failures.is_empty() || passed.true_count() > records.num_rows() / SELECTIVE_DIVISOR {
            return None;
        }
        self.selective_filter = Some(filter);
        self.expected = self.expected.saturating_sub(dropped);
        filter_record_batch(records, passed).ok()
    }

    /// The same for records of a [signed](skewproof_query::Stream::is_signed) stream, with a weight
    /// for each: how many copies of it arrive, or leave if the weight is negative.
    pub fn push_signed(
        &mut self,
        records: &RecordBatch,
        weights: &[Weight],
        mut full: impl FnMut(Inputs),
    ) {
        assert!(
            self.batch.relation.layout.is_signed,
            "the stream is not signed"
        );
        assert_eq!(weights.len(), records.num_rows());
        match self.convert(records, Some(weights)) {
            Some(converted) => {
                converted.for_each(|it| self.take(&it.records, it.weights.as_deref(), &mut full))
            }
            None => self.take(records, Some(weights), &mut full),
        }
    }

    fn take(
        &mut self,
        records: &RecordBatch,
        weights: Option<&[Weight]>,
        mut full: impl FnMut(Inputs),
    ) {
        let (program, alias) = (self.program, self.batch.alias);
        let relation = &program.inputs[alias];
        for start in (0..records.num_rows()).step_by(SLICE_RECORDS) {
            let rows = self.batch.len();
            if rows >= self.batch_rows && rows > self.combined / 2 {
                let next = Self {
                    branch: self.branch.take(),
                    ..Self::new(program, alias, self.expected, self.batch_rows)
                };
                full(std::mem::replace(self, next).finish());
            }
            let slice = records.slice(start, SLICE_RECORDS.min(records.num_rows() - start));
            self.expected = self.expected.saturating_sub(slice.num_rows());
            let columns = &mut self.batch.columns;
            let (first, layout) = (columns.len(), &relation.layout);
            let weights = weights.map(|weights| &weights[start..start + slice.num_rows()]);
            Evaluation::new(program, alias, &slice, weights, &mut self.failed).append(
                columns,
                &program.relations[alias],
                &mut self.dictionary,
            );
            self.combined += columns.len() - first;
            let (keys, boxes) = (relation.keys.len(), self.dictionary.boxes());
            self.combiner.combine(columns, first, keys, layout, boxes);
        }
    }

    /// The last batch, which may be empty.
    pub fn finish(mut self) -> Inputs {
        let relation = &self.batch.relation;
        if relation.layout.is_signed {
            // A replacement that changes nothing that the view reads cancels out here.
            self.batch.columns.drop_zeros(relation.keys.len());
        }
        Inputs {
            boxes: self.dictionary.into_boxes(),
            failed: self.failed.into_rows(),
            ..self.batch
        }
    }
}
