//! An alias's expressions on a batch of records, and their values as words and sums.

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type};
use skewproof_aggregate::ExactSum;
use skewproof_query::{Evaluated, SqlError, Value};

use crate::Program;
use crate::columns::Columns;
use crate::payload::{Layout, add_to_sum, failure_value, keep_least};
use crate::word::{self, Dictionary, NULL, Word};

/// An alias's expressions, evaluated on one batch.
pub(crate) struct Evaluation {
    /// The records that pass the filter and could join.
    kept: Kept,
    keys: Vec<ArrayRef>,
    /// The arguments of the alias's aggregates, each with its index in the view.
    arguments: Vec<(usize, Evaluated)>,
}

impl Evaluation {
    pub fn new(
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
        Self {
            kept: Kept::new(&kept),
            keys,
            arguments: arguments.collect(),
        }
    }

    /// Appends a row for each record that is kept.
    pub fn append(&self, columns: &mut Columns, layout: &Layout, dictionary: &mut Dictionary) {
        let Self { kept, .. } = self;
        let (keys, payload) = columns.words.split_at_mut(self.keys.len());
        for (words, values) in keys.iter_mut().zip(&self.keys) {
            append_words(values, kept, words, dictionary);
        }
        let (counts, extremes) = payload.split_at_mut(layout.extremes_at());
        let (counted, measured) = self.arguments.split_at(layout.counters.len());
        kept.append(&mut counts[0], |_| 1);
        for (counts, (aggregate, Evaluated { values, .. })) in counts[1..].iter_mut().zip(counted) {
            match values.nulls() {
                None => kept.append(counts, |_| 1),
                Some(nulls) => kept.append(counts, |record| nulls.is_valid(record).into()),
            }
            if let Some(position) = layout.sums.iter().position(|summed| summed == aggregate) {
                append_sums(values, kept, &mut columns.sums[position]);
            }
        }
        for (words, (_, argument)) in extremes.iter_mut().zip(measured) {
            append_words(&argument.values, kept, words, dictionary);
        }
        if let Some(failures) = extremes.get_mut(measured.len()) {
            kept.append(failures, |record| {
                let failure = self.failure(record as u32);
                failure.map_or(NULL, |error| dictionary.intern(&failure_value(error)))
            });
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
        // No 32-bit number is boxed.
        DataType::Int32 => {
            kept.append_values::<Int32Type, _>(array, words, NULL, |int| word::of_int(int.into()))
        }
        DataType::Date32 => kept
            .append_values::<Date32Type, _>(array, words, NULL, |days| word::of_int(days.into())),
        DataType::Float64 => {
            kept.append_values::<Float64Type, _>(array, words, NULL, word::of_double)
        }
        DataType::Utf8 => {
            let texts = array.as_string::<i32>();
            kept.append(words, |record| match texts.is_valid(record) {
                true => dictionary.intern_text(texts.value(record)),
                false => NULL,
            });
        }
        _ => kept.append(words, |record| {
            dictionary.intern(&Value::from_array(array, record))
        }),
    }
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
