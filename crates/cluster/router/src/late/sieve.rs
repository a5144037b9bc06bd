//! Finds the records that may pass a view's filter, without testing each.
//!
//! A column that several views test is sorted once. Each view's equalities, lists and bounds then take a
//! binary search, however many records there are. The records found still meet the whole filter, so
//! this only has to miss none. A filter that can fail is not sieved, since its errors count too.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use skewproof_query::{Accepted, ColumnTest, Comparison, Expr, Input, Type, Value, View};

/// Sorting a column costs about as much as this many views' tests of all its values.
const TESTS_BEFORE_SORTING: usize = 3;
/// Copying records out pays only if at most one in this many may pass.
const SELECTIVE_DIVISOR: usize = 4;

/// Stands for a value. Equal values have equal keys, and a greater number has a greater key.
type Key = u64;

/// What one input's filter asks of single columns.
#[derive(Default)]
pub struct Sieve(Vec<Mesh>);

struct Mesh {
    /// The column's place in entries.
    slot: usize,
    ty: DataType,
    /// They do not overlap.
    keys: Vec<RangeInclusive<Key>>,
}

/// Some records of one stream.
pub struct Records {
    batch: RecordBatch,
    /// How often each column has been tested, and then its records that are not NULL, by their keys.
    columns: BTreeMap<usize, (usize, Option<Sorted>)>,
}

type Sorted = Vec<(Key, u32)>;

impl Sieve {
    pub fn new(view: &View, input: Input<'_>) -> Self {
        let filter = view.aliases[input.alias].filter.iter();
        let filter = filter.filter(|it| input.branch.is_none() && !it.can_fail());
        let mut meshes: Vec<Mesh> = Vec::new();
        for test in filter.flat_map(Expr::conjuncts).filter_map(ColumnTest::of) {
            let (Some(keys), slot) = (keys_of(&test), input.stream.slot(test.column)) else {
                continue;
            };
            match (meshes.iter_mut().find(|it| it.slot == slot), &keys[..]) {
                (Some(mesh), [bounds]) => (mesh.keys.iter_mut()).for_each(|it| {
                    *it = *it.start().max(bounds.start())..=*it.end().min(bounds.end())
                }),
                _ => meshes.push(Mesh {
                    slot,
                    ty: test.ty.arrow(),
                    keys,
                }),
            }
        }
        Self(meshes)
    }
}

fn keys_of(test: &ColumnTest) -> Option<Vec<RangeInclusive<Key>>> {
    Some(match &test.accepted {
        Accepted::OneOf(values) => {
            let keys: std::collections::BTreeSet<_> =
                values.iter().map(key_of).collect::<Option<_>>()?;
            keys.into_iter().map(|key| key..=key).collect()
        }
        Accepted::Compared(_, Value::Text(_)) => return None,
        Accepted::Compared(Comparison::Less | Comparison::LessOrEqual, value) => {
            vec![0..=key_of(value)?]
        }
        Accepted::Compared(Comparison::Greater | Comparison::GreaterOrEqual, value) => {
            vec![key_of(value)?..=Key::MAX]
        }
        Accepted::Compared(Comparison::Equal | Comparison::NotEqual, _) => return None,
    })
    .filter(|_| !matches!(test.ty, Type::Char(_) | Type::Jsonb))
}

fn key_of(value: &Value) -> Option<Key> {
    Some(match value {
        Value::Int(int) | Value::Timestamp(int) | Value::TimestampTz(int) => of_int(*int),
        Value::Date(days) => of_int((*days).into()),
        Value::Boolean(flag) => (*flag).into(),
        Value::Double(double) => of_double(*double),
        Value::Text(text) => BuildHasherDefault::<DefaultHasher>::default().hash_one(text),
        _ => return None,
    })
}

fn of_int(int: i64) -> Key {
    int.cast_unsigned() ^ 1 << 63
}

fn of_double(double: f64) -> Key {
    match (double + 0.0).to_bits().cast_signed() {
        _ if double.is_nan() => Key::MAX,
        bits @ ..0 => of_int(bits ^ i64::MAX),
        bits => of_int(bits),
    }
}

fn sorted(array: &dyn Array) -> Sorted {
    let rows = (0..array.len()).filter(|row| array.is_valid(*row));
    let mut all: Sorted = if let Some(ints) = array.as_primitive_opt::<Int64Type>() {
        rows.map(|row| (of_int(ints.value(row)), row as u32))
            .collect()
    } else if let Some(doubles) = array.as_primitive_opt::<Float64Type>() {
        rows.map(|row| (of_double(doubles.value(row)), row as u32))
            .collect()
    } else {
        rows.filter_map(|row| Some((key_of(&Value::from_array(array, row))?, row as u32)))
            .collect()
    };
    all.sort_unstable_by_key(|(key, _)| *key);
    all
}

impl Records {
    pub fn new(batch: RecordBatch) -> Self {
        Self {
            batch,
            columns: BTreeMap::new(),
        }
    }

    /// In their order, at least the records that pass the filter of `sieve`. `None` if none can.
    pub fn through(&mut self, sieve: &Sieve) -> Option<RecordBatch> {
        for mesh in &sieve.0 {
            let array = self
                .batch
                .columns()
                .get(mesh.slot)
                .filter(|it| *it.data_type() == mesh.ty);
            let (tests, column) = self.columns.entry(mesh.slot).or_default();
            *tests += 1;
            if *tests > TESTS_BEFORE_SORTING && column.is_none() {
                *column = array.map(|it| sorted(it));
            }
        }
        let found = sieve.0.iter().filter_map(|mesh| {
            let column = self.columns.get(&mesh.slot)?.1.as_ref()?;
            Some(mesh.keys.iter().map(|keys| {
                let rest = &column[column.partition_point(|(key, _)| key < keys.start())..];
                &rest[..rest.partition_point(|(key, _)| key <= keys.end())]
            }))
        });
        let counted = found.map(|runs| (runs.clone().map(<[_]>::len).sum::<usize>(), runs));
        match counted.min_by_key(|(count, _)| *count) {
            Some((0, _)) => None,
            Some((count, runs)) if count <= self.batch.num_rows() / SELECTIVE_DIVISOR => {
                let mut rows = Vec::from_iter(runs.flatten().map(|(_, row)| *row));
                rows.sort_unstable();
                Some(
                    take_record_batch(&self.batch, &UInt32Array::from(rows))
                        .unwrap_or_else(|_| self.batch.clone()),
                )
            }
            _ => Some(self.batch.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use skewproof_query::{Catalog, to_array};
    use skewproof_sql::Define;

    use super::*;

    #[test]
    fn a_sieve_keeps_every_record_that_passes_and_few_others() {
        let filters = [
            "k = 7",
            "k IN (1, 1, 5000000000, 9)",
            "k = 3 OR k = 4",
            "k BETWEEN 5 AND 8",
            "k > 9 AND k < 3",
            "NOT k >= -47",
            "d = 0",
            "d <= 0 AND d >= 0",
            "d > 45",
            "-45 > d",
            "d = 'NaN'",
            "t = 't3'",
            "t IN ('t1', '') AND k <> 1",
        ];
        for filter in filters {
            let mut catalog = Catalog::default();
            let script = "CREATE STREAM s (k INT, d FLOAT8, t TEXT); CREATE MATERIALIZED VIEW v AS";
            catalog
                .apply_all(&format!("{script} SELECT count(*) FROM s WHERE {filter}"))
                .unwrap();
            let (stream, view) = (catalog.stream("s").unwrap(), catalog.view("v").unwrap());
            let row = |n: i64| match n {
                50 => [Value::Null, Value::Double(-0.0), Value::Null],
                51 => [Value::Int(7), Value::Double(-f64::NAN), "".into()],
                _ => [
                    Value::Int(n),
                    Value::Double(n as f64),
                    format!("t{n}").as_str().into(),
                ],
            };
            let columns = stream.columns.iter().enumerate();
            let columns = columns
                .map(|(at, it)| to_array(it.ty, (-50..52).map(|n| row(n)[at].clone())).unwrap());
            let all = RecordBatch::try_new(stream.schema(), columns.collect()).unwrap();
            let test = view.aliases[0].filter.as_ref().unwrap();
            let passing =
                |batch: &RecordBatch| test.eval_batch(batch).values.as_boolean().true_count();
            let (sieve, mut records) = (
                Sieve::new(view, view.inputs().next().unwrap()),
                Records::new(all.clone()),
            );
            (0..TESTS_BEFORE_SORTING).for_each(|_| drop(records.through(&sieve)));
            let kept = records.through(&sieve).unwrap_or_else(|| all.slice(0, 0));
            assert_eq!(passing(&kept), passing(&all), "{filter}");
            assert!(kept.num_rows() <= passing(&all) + 1, "{filter}");
        }
    }
}
