//! An ad hoc aggregate over a stream's records. Routers add whole batches to [buckets](super::aggregate), a
//! column at a time, and the gateway merges those. No record becomes a row of values.

use std::hash::BuildHasher;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int32Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use skewproof_aggregate::State;
use skewproof_hash::Mixer;
use skewproof_query::{Aggregation, Expr, GroupedCall, Row, SortKey, SqlError, Value};

use super::aggregate::{BucketTable, CallState, ITEM_BYTES, rows_of};
use super::group_table::GroupList;

/// An aggregate's keys and calls, over the columns of the stream or the view that it reads.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecordGrouping {
    pub(crate) keys: Vec<Expr>,
    pub(crate) calls: Vec<GroupedCall>,
}

impl RecordGrouping {
    /// Those of `aggregation`.
    pub fn of(aggregation: &Aggregation) -> Self {
        let outputs = &aggregation.rows.outputs;
        let direct = |expr: &Expr| expr.substitute(&mut |column, _| outputs[column].clone());
        let call = |call: &GroupedCall| GroupedCall {
            argument: direct(&call.argument),
            filter: call.filter.as_ref().map(direct),
            ..call.clone()
        };
        Self {
            keys: aggregation.keys.iter().map(direct).collect(),
            calls: aggregation.calls.iter().map(call).collect(),
        }
    }

    /// All that it evaluates.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let calls = self.calls.iter();
        (self.keys.iter()).chain(calls.flat_map(|it| it.filter.iter().chain([&it.argument])))
    }
}

/// Buckets on their way to be merged with others.
#[derive(Serialize, Deserialize)]
pub struct BucketPage(GroupList<CallState>);

/// The buckets of some records.
pub struct RecordBuckets {
    grouping: RecordGrouping,
    table: BucketTable,
    /// The bucket of each key that has been seen, by where that key's encoding lies in `encodings`.
    known: HashTable<Known>,
    encodings: Vec<u8>,
    mixer: Mixer,
}

struct Known {
    encoding: std::ops::Range<usize>,
    position: usize,
}

impl RecordBuckets {
    /// Of no records.
    pub fn new(grouping: &RecordGrouping) -> Self {
        Self {
            table: BucketTable::new(grouping.keys.len(), &grouping.calls),
            grouping: grouping.clone(),
            known: HashTable::new(),
            encodings: Vec::new(),
            mixer: Mixer::default(),
        }
    }

    /// About their memory.
    pub fn bytes(&self) -> usize {
        self.table.items * ITEM_BYTES + self.encodings.len()
    }

    /// Adds every record. After an error, the buckets are of no use.
    pub fn add(&mut self, records: &RecordBatch) -> Result<(), SqlError> {
        let grouping = self.grouping.clone();
        // An argument may fail on a record that its call's filter leaves out.
        let evaluate = |expr: &Expr, passes: Option<&BooleanArray>| {
            let evaluated = expr.eval_batch(records);
            let mut failures = evaluated.failures.into_iter();
            let failure = failures.find(|(at, _)| counts(passes, *at as usize));
            failure.map_or(Ok(evaluated.values), |(_, why)| Err(why))
        };
        let keys =
            Result::<Vec<_>, _>::from_iter(grouping.keys.iter().map(|it| evaluate(it, None)))?;
        let positions = self.positions(&keys, records.num_rows())?;
        for (index, call) in grouping.calls.iter().enumerate() {
            let passes = call.filter.as_ref().map(|it| evaluate(it, None));
            let passes = match passes.transpose()?.as_ref().map(|it| it.as_boolean_opt()) {
                Some(None) => continue,
                passes => passes.flatten().cloned(),
            };
            let values = evaluate(&call.argument, passes.as_ref())?;
            let nulls = values.logical_nulls();
            let rows = (positions.iter().copied().enumerate()).filter(|(at, _)| {
                counts(passes.as_ref(), *at) && nulls.as_ref().is_none_or(|it| it.is_valid(*at))
            });
            if let Some(doubles) = values.as_primitive_opt::<Float64Type>() {
                self.add_all(index, rows, |at| Value::Double(doubles.value(at)));
            } else if let Some(ints) = values.as_primitive_opt::<Int64Type>() {
                self.add_all(index, rows, |at| Value::Int(ints.value(at)));
            } else if let Some(ints) = values.as_primitive_opt::<Int32Type>() {
                self.add_all(index, rows, |at| Value::Int(ints.value(at).into()));
            } else {
                self.add_all(index, rows, |at| Value::from_array(&values, at));
            }
        }
        Ok(())
    }

    /// The bucket of each row. Only a key whose bytes are new is made into values.
    fn positions(
        &mut self,
        keys: &[arrow::array::ArrayRef],
        rows: usize,
    ) -> Result<Vec<usize>, SqlError> {
        if keys.is_empty() {
            return Ok(vec![self.table.position(&[]).0; rows]);
        }
        let fields = keys.iter().map(|it| SortField::new(it.data_type().clone()));
        let encoded = RowConverter::new(fields.collect()).and_then(|it| it.convert_columns(keys));
        let encoded = encoded.map_err(SqlError::internal)?;
        let position = |(at, key): (usize, arrow::row::Row<'_>)| {
            let (key, encodings) = (key.data(), &self.encodings);
            let hash = self.mixer.hash_one(key);
            if let Some(known) =
                (self.known).find(hash, |it| encodings[it.encoding.clone()] == *key)
            {
                return known.position;
            }
            let values = Row::from_iter(keys.iter().map(|it| Value::from_array(it, at)));
            let (position, start) = (self.table.position(&values).0, encodings.len());
            self.encodings.extend_from_slice(key);
            let encoding = start..self.encodings.len();
            let rehash = |it: &Known| self.mixer.hash_one(&self.encodings[it.encoding.clone()]);
            (self.known).insert_unique(hash, Known { encoding, position }, rehash);
            position
        };
        Ok(encoded.iter().enumerate().map(position).collect())
    }

    /// Gives one call the values of some rows, each with its bucket. None of them is NULL.
    #[inline]
    fn add_all(
        &mut self,
        call: usize,
        rows: impl Iterator<Item = (usize, usize)>,
        value_at: impl Fn(usize) -> Value,
    ) {
        use {CallState::All, Value::*};
        for (at, position) in rows {
            let value = value_at(at);
            // The arms before the last are only quicker ways to the same state.
            match (self.table.state(position, call), &value) {
                (All(State::Sum { total, values }), Double(term)) => {
                    total.add_double(*term);
                    *values += 1;
                }
                (All(State::Sum { total, values }), Int(term)) => {
                    total.add_int((*term).into());
                    *values += 1;
                }
                (All(State::Count(count)), Int(_) | Double(_) | Boolean(_)) => *count += 1,
                (All(State::Max(Double(most))), Double(new)) if *new < *most => {}
                (All(State::Min(Double(least))), Double(new)) if *new > *least => {}
                (All(State::Max(Int(most))), Int(new)) => *most = *new.max(most),
                (All(State::Min(Int(least))), Int(new)) => *least = *new.min(least),
                _ => self.table.add(position, call, &value, 1),
            }
        }
    }

    /// Takes in the buckets of other records.
    pub fn merge(&mut self, page: &BucketPage) -> Result<(), SqlError> {
        let is_merged = self.table.merge(&page.0).then_some(());
        is_merged.ok_or_else(|| SqlError::internal("a router sent buckets of another kind"))
    }

    /// All of them, to be merged elsewhere.
    pub fn into_page(self) -> BucketPage {
        BucketPage(self.table.into_list())
    }

    /// What [`aggregate`](crate::aggregate) gives for a view.
    pub fn into_rows(self, top: Option<&(Vec<SortKey>, usize)>) -> Result<Vec<Row>, SqlError> {
        rows_of(&self.grouping.calls, top, self.table)
    }
}

#[inline]
fn counts(passes: Option<&BooleanArray>, row: usize) -> bool {
    passes.is_none_or(|it| it.is_valid(row) && it.value(row))
}
