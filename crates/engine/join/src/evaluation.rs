//! An alias's expressions on a batch of records, and their values as words and sums.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};
use skewproof_aggregate::{ExactSum, Failure};
use skewproof_query::{Evaluated, Scope, SqlError, Stream, Value};

use crate::columns::Columns;
use crate::failed::{FailedRow, FailedRows, Kind};
use crate::payload::add_to_sum;
use crate::plan::{Ledger, Relation};
use crate::word::{self, Dictionary, NULL, Word};
use crate::{Program, Weight};

/// An alias's expressions, evaluated on one batch.
pub(crate) struct Evaluation<'a> {
    /// Each record's weight, unless all are one.
    weights: Option<&'a [Weight]>,
    /// The records that pass the filter and could join.
    kept: Kept,
    keys: Vec<ArrayRef>,
    /// The arguments of the alias's aggregates, each with its index in the view.
    arguments: Vec<(usize, Evaluated)>,
    /// The kept records on which an argument failed, ascending.
    failures: Vec<(u32, Failure)>,
}

impl<'a> Evaluation<'a> {
    /// Evaluates the batch, and counts in `failed` each record on which something fails.
    pub fn new(
        program: &Program,
        alias: usize,
        batch: &RecordBatch,
        weights: Option<&'a [Weight]>,
        failed: &mut FailedRows,
    ) -> Self {
        let view = &*program.view;
        let definition = &view.aliases[alias];
        let mut evaluator = skewproof_query::expr::BatchEvaluator::new(batch);
        let filter = (definition.filter.as_ref()).map(|filter| evaluator.eval(filter));
        let mut kept = passed(filter.as_ref(), batch.num_rows());
        let keys = Vec::from_iter(definition.bindings.iter().map(|(_, binding)| {
            let mut finders = program.step_finders.iter();
            match finders.find(|finder| finder.binding == *binding) {
                Some(finder) => finder.eval_batch(batch),
                None => evaluator.eval(binding),
            }
        }));
        let steps = &keys[keys.len() - view.ranges_of(alias).count()..];
        let mut view_failures = least_errors(&keys, |record| kept.value(record));
        view_failures.extend(least_errors(&filter, |_| true));
        for ((variable, _), key) in definition.bindings.iter().zip(&keys) {
            if view.variables[*variable].rejects_null {
                drop_nulls(&mut kept, &key.values);
            }
        }
        (steps.iter()).for_each(|step| drop_nulls(&mut kept, &step.values));
        if !view_failures.is_empty() {
            let is_good =
                |record| kept.value(record) && !view_failures.contains_key(&(record as u32));
            kept = BooleanBuffer::collect_bool(kept.len(), is_good);
        }
        let arguments = program.arguments(alias);
        let arguments = Vec::from_iter(arguments.map(|(at, expr)| (at, evaluator.eval(expr))));
        let evaluated = arguments.iter().map(|(_, argument)| argument);
        let in_arguments = least_errors(evaluated, |record| kept.value(record));

        let scope = |record: u32| {
            let lifted = view.lifted_keys().filter_map(|(key, variable)| {
                let mut bindings = definition.bindings.iter();
                let values = &keys[bindings.position(|(bound, _)| *bound == variable)?].values;
                Some((key, Value::from_array(values, record as usize)))
            });
            Scope(lifted.collect())
        };
        let mut count = |record, error, fails_view| {
            let least = describe(
                &definition.stream,
                program.columns_read(alias),
                batch,
                record,
                error,
            );
            if let Some(steps) = steps.iter().map(|steps| step(steps, record)).collect() {
                let (code, least) = (least.error.code.clone(), least.clone());
                let kind = Kind {
                    code,
                    fails_view,
                    scope: scope(record),
                    steps,
                };
                let weight = weights.map_or(1.into(), |weights| weights[record as usize]);
                failed.add(&FailedRow {
                    kind,
                    weight,
                    least,
                });
            }
            (record, least)
        };
        for (record, error) in view_failures {
            count(record, error, true);
        }
        let failures =
            (in_arguments.into_iter()).map(|(record, error)| count(record, error, false));
        let failures = Vec::from_iter(failures);
        let keys = Vec::from_iter(keys.into_iter().map(|key| key.values));
        let leaders =
            (failures.is_empty()).then(|| crate::trailing::possible_leaders(view, &keys, &kept));
        Self {
            weights,
            failures,
            kept: Kept::new(&leaders.flatten().unwrap_or(kept)),
            keys,
            arguments,
        }
    }

    /// Appends a row for each record that is kept. `relation` is the alias's.
    pub fn append(&self, columns: &mut Columns, relation: &Relation, dictionary: &mut Dictionary) {
        let (Self { kept, .. }, first) = (self, columns.len());
        let (keys, payload) = columns.words.split_at_mut(self.keys.len());
        for (words, values) in keys.iter_mut().zip(&self.keys) {
            append_words(values, kept, words, dictionary, word::of_key_double);
        }
        let (layout, is_signed) = (
            &relation.layout,
            matches!(relation.ledger, Ledger::Weights { .. }),
        );
        let (counts, extremes) = match relation.ledger {
            // In signed rows, the values end the key, and so come before the counts.
            Ledger::Weights { values } => {
                let (extremes, counts) = payload.split_at_mut(values);
                (counts, extremes)
            }
            _ => payload.split_at_mut(layout.extremes_at()),
        };
        let (counted, measured) = self.arguments.split_at(layout.counters.len());
        // Until the weights are applied, only the first word of a count is not zero.
        let count_words = counts.len() / (1 + counted.len());
        kept.append(&mut counts[0], |_| 1);
        let counters = counts.iter_mut().step_by(count_words).skip(1);
        for (counts, (aggregate, Evaluated { values, .. })) in counters.zip(counted) {
            match values.nulls() {
                None => kept.append(counts, |_| 1),
                Some(nulls) => kept.append(counts, |record| nulls.is_valid(record).into()),
            }
            if let Some(position) = layout.sums.iter().position(|summed| summed == aggregate) {
                let (sums, tally) = (&mut columns.sums[position], |at| {
                    Value::from_array(values, at)
                });
                match layout.tallies.contains(aggregate) {
                    true => kept.append(sums, |record| ExactSum::tally_of(&tally(record))),
                    false => append_sums(values, kept, sums),
                }
            }
        }
        let end = counts[0].len();
        counts.iter_mut().for_each(|words| words.resize(end, 0));
        for (words, (_, argument)) in extremes.iter_mut().zip(measured) {
            append_words(&argument.values, kept, words, dictionary, word::of_double);
        }
        if let Some(failures) = extremes.get_mut(measured.len()) {
            kept.append(failures, |_| NULL);
        }
        // A failed record adds nothing but its failure, which is the last of the extremes. A signed
        // one keeps its weight too, by which it can leave again.
        for (record, failure) in &self.failures {
            let row = first + kept.position(*record);
            let words = counts[is_signed.into()..].iter_mut().chain(&mut *extremes);
            words.for_each(|words| words[row] = 0);
            (columns.sums.iter_mut()).for_each(|sums| sums[row] = ExactSum::default());
            // There is none if no value of the right type can fail, but a damaged entry has others.
            if let Some(failures) = extremes.get_mut(measured.len()) {
                failures[row] = dictionary.intern(&failure.to_value());
            }
        }
        if let Some(all) = self.weights {
            let mut weights = Vec::new();
            kept.append(&mut weights, |record| all[record]);
            let counts = counts.chunks_mut(count_words);
            apply_weights(&weights, first, counts, &mut columns.sums);
        }
    }
}

/// Multiplies the counts and sums of the rows from `first` on, each by its weight. A count is one or
/// zero, and has a column for each of its words.
fn apply_weights<'a>(
    weights: &[Weight],
    first: usize,
    counts: impl Iterator<Item = &'a mut [Vec<Word>]>,
    sums: &mut [Vec<ExactSum>],
) {
    for count in counts {
        for (row, weight) in (first..).zip(weights) {
            if count[0][row] != 0 {
                (count.iter_mut().zip(weight.words())).for_each(|(words, word)| words[row] = word);
            }
        }
    }
    for sums in sums {
        for (sum, &weight) in sums[first..].iter_mut().zip(weights) {
            *sum = weight.scale(sum);
        }
    }
}

/// The least error of each record that is of interest, and on which any of these failed.
pub(crate) fn least_errors<'a>(
    expressions: impl IntoIterator<Item = &'a Evaluated>,
    is_of_interest: impl Fn(usize) -> bool,
) -> BTreeMap<u32, &'a SqlError> {
    let mut errors = BTreeMap::new();
    let failures = expressions.into_iter().flat_map(|done| &done.failures);
    for (record, error) in failures.filter(|(record, _)| is_of_interest(*record as usize)) {
        let least = errors.entry(*record).or_insert(error);
        *least = error.min(least);
    }
    errors
}

/// A record's step in a range: `Some(None)` if that failed, and `None` if its time is NULL, which
/// no range holds.
pub(crate) fn step(steps: &Evaluated, record: u32) -> Option<Option<i64>> {
    match Value::from_array(&steps.values, record as usize) {
        Value::Timestamp(step) => Some(Some(step)),
        _ => (steps
            .failures
            .binary_search_by_key(&record, |(failed, _)| *failed)
            .ok())
        .map(|_| None),
    }
}

/// Shows a record by the columns that the view reads. A router may have decoded no others.
pub(crate) fn describe(
    stream: &Stream,
    columns_read: impl Iterator<Item = usize>,
    batch: &RecordBatch,
    record: u32,
    error: &SqlError,
) -> Failure {
    let values = BTreeSet::from_iter(columns_read)
        .into_iter()
        .filter_map(|column| {
            let value = Value::from_array(batch.columns().get(column)?, record as usize);
            Some((stream.columns[column].name.as_str(), value))
        });
    Failure::new(error, &format!("record of {}", stream.name), values)
}

/// Those of so many records for which a filter is true, if there is one.
fn passed(filter: Option<&Evaluated>, records: usize) -> BooleanBuffer {
    let Some(Evaluated { values, .. }) = filter else {
        return BooleanBuffer::new_set(records);
    };
    let mut kept = values.as_boolean().values().clone();
    drop_nulls(&mut kept, values);
    kept
}

fn drop_nulls(kept: &mut BooleanBuffer, values: &dyn Array) {
    if let Some(nulls) = values.nulls() {
        *kept = &*kept & nulls.inner();
    }
}

/// Some records of a batch.
enum Kept {
    /// How many there are. Passes over these can use vectors.
    All(usize),
    Only(Vec<u32>),
}

impl Kept {
    fn new(is_kept: &BooleanBuffer) -> Self {
        let count = is_kept.count_set_bits();
        if count == is_kept.len() {
            return Self::All(count);
        }
        let mut records = Vec::with_capacity(count);
        records.extend(is_kept.set_indices_u32());
        Self::Only(records)
    }

    /// How many of them come before this record.
    fn position(&self, record: u32) -> usize {
        match self {
            Self::All(_) => record as usize,
            Self::Only(records) => records.partition_point(|kept| *kept < record),
        }
    }

    /// Appends something for each, given its number.
    #[inline(always)]
    fn append<T>(&self, out: &mut Vec<T>, mut item: impl FnMut(usize) -> T) {
        match self {
            Self::All(count) => out.extend((0..*count).map(item)),
            Self::Only(records) => out.extend(records.iter().map(|&record| item(record as usize))),
        }
    }

    /// Appends something for each, given its value, or `null` for a NULL.
    #[inline(always)]
    fn append_values<A: ArrowPrimitiveType, T: Clone>(
        &self,
        array: &dyn Array,
        out: &mut Vec<T>,
        null: T,
        item: impl Fn(A::Native) -> T,
    ) {
        let values = &array.as_primitive::<A>().values()[..];
        match (self, array.nulls()) {
            (Self::All(_), None) => out.extend(values.iter().map(|&value| item(value))),
            (Self::Only(_), None) => self.append(out, |record| item(values[record])),
            (_, Some(nulls)) => self.append(out, |record| match nulls.is_valid(record) {
                true => item(values[record]),
                false => null.clone(),
            }),
        }
    }
}

fn append_words(
    array: &dyn Array,
    kept: &Kept,
    words: &mut Vec<Word>,
    dictionary: &mut Dictionary,
    of_double: impl Fn(f64) -> Word,
) {
    let first = words.len();
    match array.data_type() {
        DataType::Int64 => {
            kept.append_values::<Int64Type, _>(array, words, NULL, word::of_int);
            if word::are_plain(words[first..].iter().copied()) {
                return;
            }
            // Either there is a NULL, or one of the few integers that are boxed.
            words.truncate(first);
            let ints = array.as_primitive::<Int64Type>();
            kept.append(words, |record| match word::of_int(ints.value(record)) {
                _ if ints.is_null(record) => NULL,
                word if word::is_plain(word) => word,
                _ => dictionary.intern(&Value::Int(ints.value(record))),
            });
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            kept.append_values::<TimestampMicrosecondType, _>(array, words, NULL, word::of_int);
            if !word::are_plain(words[first..].iter().copied()) {
                words.truncate(first);
                append_each(array, kept, words, dictionary);
            }
        }
        // No 32-bit number is boxed.
        DataType::Int32 => {
            kept.append_values::<Int32Type, _>(array, words, NULL, |int| word::of_int(int.into()))
        }
        DataType::Date32 => kept
            .append_values::<Date32Type, _>(array, words, NULL, |days| word::of_int(days.into())),
        DataType::Float64 => kept.append_values::<Float64Type, _>(array, words, NULL, of_double),
        DataType::Boolean if array.null_count() == 0 => {
            let flags = array.as_boolean();
            kept.append(words, |record| word::of_int(flags.value(record).into()));
        }
        DataType::Utf8 => {
            let (texts, mut last) = (array.as_string::<i32>(), (None, NULL));
            kept.append(words, |record| {
                let text = texts.is_valid(record).then(|| texts.value(record));
                if text != last.0 {
                    last = (text, text.map_or(NULL, |it| dictionary.intern_text(it)));
                }
                last.1
            });
        }
        DataType::Decimal128(..) => {
            let of_digits = |digits| i64::try_from(digits).map_or(NULL, word::of_int);
            kept.append_values::<Decimal128Type, _>(array, words, NULL, of_digits);
            if !word::are_plain(words[first..].iter().copied()) {
                words.truncate(first);
                append_each(array, kept, words, dictionary);
            }
        }
        _ => append_each(array, kept, words, dictionary),
    }
}

/// The same for an array of any type, one value at a time.
fn append_each(array: &dyn Array, kept: &Kept, words: &mut Vec<Word>, dictionary: &mut Dictionary) {
    kept.append(words, |record| {
        dictionary.intern(&Value::from_array(array, record))
    });
}

fn append_sums(array: &dyn Array, kept: &Kept, sums: &mut Vec<ExactSum>) {
    fn sum_of<T>(value: T, add: impl Fn(&mut ExactSum, T)) -> ExactSum {
        let mut sum = ExactSum::default();
        add(&mut sum, value);
        sum
    }
    let zero = ExactSum::default();
    match array.data_type() {
        DataType::Float64 => kept.append_values::<Float64Type, _>(array, sums, zero, |double| {
            sum_of(double, ExactSum::add_double)
        }),
        DataType::Int64 => kept.append_values::<Int64Type, _>(array, sums, zero, |int| {
            sum_of(int.into(), ExactSum::add_int)
        }),
        DataType::Decimal128(..) => {
            kept.append_values::<Decimal128Type, _>(array, sums, zero, |digits| {
                sum_of(digits, ExactSum::add_int)
            })
        }
        _ => kept.append(sums, |record| {
            sum_of(&Value::from_array(array, record), add_to_sum)
        }),
    }
}
