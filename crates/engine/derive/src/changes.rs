//! Collects a source's signed rows and errors, and projects them to the dependent's inputs.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use skewproof_aggregate::Failure;
use skewproof_join::{Inputs, Projector, Weight};
use skewproof_query::{Row, SqlError, Value, to_array};

use crate::Derivation;
use crate::derivation::{Contribution, inputs_from};

/// Some records of a derived stream, in only the columns that are read.
pub struct Changes<'a> {
    pub(crate) derivation: &'a Derivation,
    /// One for each of the derivation's columns.
    columns: Vec<Vec<Value>>,
    weights: Vec<Weight>,
    failures: Vec<(Failure, i64)>,
    text_bytes: usize,
}

impl<'a> Changes<'a> {
    pub(crate) fn new(derivation: &'a Derivation) -> Self {
        Self {
            derivation,
            columns: vec![Vec::new(); derivation.columns.len()],
            weights: Vec::new(),
            failures: Vec::new(),
            text_bytes: 0,
        }
    }

    /// Each row, with its weight.
    #[cfg(test)]
    pub(crate) fn rows(&self) -> impl Iterator<Item = (Row, Weight)> {
        let row = |at: usize| self.columns.iter().map(|it| it[at].clone()).collect();
        (self.weights.iter().enumerate()).map(move |(at, weight)| (row(at), *weight))
    }

    /// The size of the texts among the values.
    pub(crate) fn text_bytes(&self) -> usize {
        self.text_bytes
    }

    /// Retracts `old` and adds `new`, as far as they differ.
    pub(crate) fn replace(&mut self, old: Contribution, new: Contribution) {
        self.replace_failure(old.failure, new.failure);
        for at in 0..old.rows.len().max(new.rows.len()) {
            self.replace_row(old.rows.get(at), new.rows.get(at));
        }
    }

    /// Adds the weights of `more` to `pair`, if the dependent could not tell their rows apart, and none has failed.
    /// Returns whether it did.
    pub(crate) fn absorb(&self, pair: &mut [Contribution; 2], more: &[Contribution; 2]) -> bool {
        let columns = &self.derivation.columns;
        let are_alike = |(held, more): (&Contribution, &Contribution)| {
            let mut rows = held.rows.iter().zip(&more.rows);
            (held.failure.is_none() && more.failure.is_none() && held.rows.len() == more.rows.len())
                && rows
                    .all(|((a, _), (b, _))| columns.iter().all(|&at| is_identical(&a[at], &b[at])))
        };
        let is_absorbed = pair.iter().zip(more).all(are_alike);
        for (held, more) in pair.iter_mut().zip(more).filter(|_| is_absorbed) {
            for ((_, weight), (_, more)) in held.rows.iter_mut().zip(&more.rows) {
                *weight = *weight + *more;
            }
        }
        is_absorbed
    }

    fn replace_row(&mut self, old: Option<&(Row, Weight)>, new: Option<&(Row, Weight)>) {
        let columns = &self.derivation.columns;
        match (old, new) {
            (Some((old, before)), Some((new, after)))
                if columns.iter().all(|&at| is_identical(&old[at], &new[at])) =>
            {
                self.push(new, *after - *before);
            }
            (old, new) => {
                (old.iter()).for_each(|(row, copies)| self.push(row, -*copies));
                (new.iter()).for_each(|(row, copies)| self.push(row, *copies));
            }
        }
    }

    pub(crate) fn replace_failure(&mut self, old: Option<Failure>, new: Option<Failure>) {
        if old != new {
            self.failures.extend(old.map(|failure| (failure, -1)));
            self.failures.extend(new.map(|failure| (failure, 1)));
        }
    }

    fn push(&mut self, row: &Row, weight: Weight) {
        if weight == Weight::ZERO {
            return;
        }
        for (values, &column) in self.columns.iter_mut().zip(&self.derivation.columns) {
            self.text_bytes += text_bytes(&row[column]);
            values.push(row[column].clone());
        }
        self.weights.push(weight);
    }

    /// Adds a row, given how to compute each of the source's columns. After an error it is of no use.
    pub(crate) fn push_computed(
        &mut self,
        value_of: impl Fn(usize) -> Result<Value, SqlError>,
        weight: Weight,
    ) -> Result<(), SqlError> {
        for (values, &column) in self.columns.iter_mut().zip(&self.derivation.columns) {
            values.push(value_of(column)?);
        }
        self.weights.push(weight);
        Ok(())
    }

    /// The inputs of each of the dependent's aliases of the source, leaving out empty ones. It fails
    /// only if a value does not have the type of its column.
    pub fn project(self) -> Result<Vec<Inputs>, SqlError> {
        let Derivation {
            source, dependent, ..
        } = self.derivation;
        let mut inputs = Vec::new();
        if !self.weights.is_empty() {
            let batch = self.batch()?;
            for input in inputs_from(source, dependent) {
                let mut projector =
                    Projector::of_input(dependent, input, batch.num_rows(), usize::MAX);
                projector.push_signed(&batch, &self.weights, drop);
                inputs.push(projector.finish());
            }
        }
        // An error counts once, however many aliases the source has.
        if !self.failures.is_empty()
            && let Some(first) = inputs_from(source, dependent).next()
        {
            let failures = self.failures.into_iter();
            let failures = failures.map(|(failure, weight)| (failure.within(&source.name), weight));
            inputs.push(dependent.failed_inputs(first.alias, failures));
        }
        inputs.retain(|inputs| !inputs.is_empty());
        Ok(inputs)
    }

    fn batch(&self) -> Result<RecordBatch, SqlError> {
        let (columns, rows) = (&self.derivation.source.columns, self.weights.len());
        let unread: ArrayRef = Arc::new(NullArray::new(rows));
        let mut arrays = vec![unread; columns.len()];
        for (values, &column) in self.columns.iter().zip(&self.derivation.columns) {
            arrays[column] = to_array(columns[column].ty, values)?;
        }
        let field = |array: &ArrayRef| Field::new("", array.data_type().clone(), true);
        let schema = Arc::new(Schema::new(Vec::from_iter(arrays.iter().map(field))));
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(schema, arrays, &options).map_err(SqlError::internal)
    }
}

pub(crate) fn text_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        _ => 0,
    }
}

/// Whether no expression can tell two values apart. Equal values may still print differently, as
/// 1.0 and 1.00 do. A wrong `false` only costs a retraction that is cancelled later.
pub(crate) fn is_identical(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Double(left), Value::Double(right)) => left.to_bits() == right.to_bits(),
        (Value::Decimal { scale, .. }, Value::Decimal { scale: other, .. }) => {
            scale == other && left == right
        }
        (
            Value::Decimal { .. } | Value::LongDecimal(_) | Value::Interval(_) | Value::Array(_),
            _,
        ) => false,
        _ => left == right,
    }
}
