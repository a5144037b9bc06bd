//! Decodes records once for many views, and finds those that each view's filter may pass.
//!
//! The records found still meet the whole filter, so this only has to miss none. A filter that can fail
//! is not sieved, since its errors count too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use futures::FutureExt;
use futures::future::join_all;
use skewproof_input::{Fresh, Malformed};
use skewproof_join::{Inputs, Program, Projector};
use skewproof_query::{ColumnTest, Expr, Input, Value, View};
use skewproof_sieve::{Index, Sieve, keys_of_array};
use skewproof_transfer::{Pace, Routable};

use crate::crew::Crew;

/// A view's work on this many records is not interrupted.
const BATCH_RECORDS: usize = 32 << 10;
/// Copying records out pays only if at most one in this many may pass.
const SELECTIVE_DIVISOR: usize = 2;

/// What one view wants of decoded records.
pub struct Sifter {
    /// One for each input.
    pub sieves: Vec<Sieve>,
    /// The streams and the slots that it reads.
    pub read: Vec<(u64, usize)>,
}

/// Each stream's records, with the numbers of the lists of entries that they come from.
pub struct Decoded(BTreeMap<u64, Vec<(usize, Records)>>);

/// Some records of one stream.
pub struct Records {
    batch: RecordBatch,
    index: Index,
    /// The least and the greatest value in each slot, or NULL where that is not known.
    extremes: OnceLock<[Vec<Value>; 2]>,
}

impl Sifter {
    pub fn new(program: &Program) -> Self {
        let view = program.view();
        let read = view.inputs().flat_map(|input| {
            let columns = program.columns_read_from(input).into_iter();
            columns.map(move |column| (input.stream.id, input.stream.slot(column)))
        });
        Self {
            sieves: view.inputs().map(|input| sieve_of(view, input)).collect(),
            // A view that reads no column still needs the records' number.
            read: read
                .chain(view.streams().map(|it| (it.id, usize::MAX)))
                .collect(),
        }
    }
}

fn sieve_of(view: &View, input: Input<'_>) -> Sieve {
    let filter = view.aliases[input.alias].filter.iter();
    let filter = filter.filter(|it| input.branch.is_none() && !it.can_fail());
    let tests = filter.flat_map(Expr::conjuncts).filter_map(ColumnTest::of);
    Sieve::new(tests.map(|test| ColumnTest {
        column: input.stream.slot(test.column),
        ..test
    }))
}

/// Gives `take` the rows that `input` makes of records that have come [through](Records::through) its sieve.
pub fn project_sifted(
    program: &Program,
    input: Input<'_>,
    batch: &RecordBatch,
    mut take: impl FnMut(Routable),
) {
    let mut take = |inputs: Inputs| {
        if !inputs.is_empty() {
            take(Routable::new(program.view(), inputs));
        }
    };
    let mut projector = Projector::of_input(program, input, batch.num_rows(), BATCH_RECORDS);
    projector.push(&input.stream.conform(batch), &mut take);
    take(projector.finish());
}

impl Decoded {
    /// The slots that are `read` of each list of entries.
    pub async fn new(
        lists: &[&[Fresh]],
        read: &BTreeSet<(u64, usize)>,
        pace: &Pace,
    ) -> Result<Self, Malformed> {
        Self::in_steps(lists, read, async || pace.step().await).await
    }

    /// The same on the crew's threads, so that neither the work nor its page faults delay any frame.
    pub async fn by_crew(
        lists: &[&[Fresh]],
        read: &BTreeSet<(u64, usize)>,
        (crew, pace): (&Crew, &Pace),
    ) -> Result<Self, Malformed> {
        let decode = |entries: &&[Fresh]| {
            let (entries, read) = (entries.to_vec(), read.clone());
            crew.run(move || Self::in_steps(&[&entries], &read, async || {}).now_or_never())
        };
        let mut all = Self(BTreeMap::new());
        for (list, one) in (0..).zip(join_all(lists.iter().map(decode)).await) {
            let Some(one) = one.flatten() else {
                return Self::new(lists, read, pace).await;
            };
            for (stream, batches) in one?.0 {
                let batches = batches.into_iter().map(|(_, records)| (list, records));
                all.0.entry(stream).or_default().extend(batches);
            }
        }
        Ok(all)
    }

    async fn in_steps(
        lists: &[&[Fresh]],
        read: &BTreeSet<(u64, usize)>,
        step: impl AsyncFn(),
    ) -> Result<Self, Malformed> {
        let mut decoded = Self(BTreeMap::new());
        let is_read = |stream| read.contains(&(stream, usize::MAX));
        for (list, entries) in lists.iter().enumerate() {
            let mut open = BTreeMap::<u64, (Vec<RecordBatch>, usize)>::new();
            for entry in entries
                .iter()
                .filter(|it| it.streams().any(|(id, _)| is_read(id)))
            {
                let take = |stream, batch: RecordBatch| {
                    for first in (0..batch.num_rows()).step_by(BATCH_RECORDS) {
                        let batch = batch.slice(first, BATCH_RECORDS.min(batch.num_rows() - first));
                        let (batches, rows) = open.entry(stream).or_default();
                        let is_unlike = |it: &RecordBatch| it.schema_ref() != batch.schema_ref();
                        if *rows + batch.num_rows() > BATCH_RECORDS
                            || batches.last().is_some_and(is_unlike)
                        {
                            decoded.add(stream, list, std::mem::take(batches));
                            *rows = 0;
                        }
                        *rows += batch.num_rows();
                        batches.push(batch);
                    }
                };
                entry.decode(|stream, slot| read.contains(&(stream, slot)), take)?;
                step().await;
            }
            open.into_iter()
                .for_each(|(stream, (batches, _))| decoded.add(stream, list, batches));
        }
        Ok(decoded)
    }

    fn add(&mut self, stream: u64, list: usize, batches: Vec<RecordBatch>) {
        let whole = batches
            .first()
            .and_then(|it| concat_batches(it.schema_ref(), &batches).ok());
        let batches = whole.map_or(batches, |whole| vec![whole]).into_iter();
        self.0
            .entry(stream)
            .or_default()
            .extend(batches.map(|it| (list, Records::new(it))));
    }

    pub fn of(&self, stream: u64) -> &[(usize, Records)] {
        self.0.get(&stream).map_or(&[], Vec::as_slice)
    }
}

impl Records {
    fn new(batch: RecordBatch) -> Self {
        Self {
            batch,
            index: Index::default(),
            extremes: OnceLock::new(),
        }
    }

    /// In their order, at least the records that pass the filter of `sieve`. `None` if none can.
    pub fn through(&self, sieve: &Sieve) -> Option<RecordBatch> {
        let rows = self.index.rows(sieve, |slot, ty| {
            keys_of_array(
                self.batch
                    .columns()
                    .get(slot)
                    .filter(|it| *it.data_type() == ty.arrow())?,
            )
        });
        match rows {
            Some(rows) if rows.is_empty() => None,
            Some(rows) if rows.len() <= self.batch.num_rows() / SELECTIVE_DIVISOR => {
                let taken = take_record_batch(&self.batch, &UInt32Array::from(rows));
                Some(taken.unwrap_or_else(|_| self.batch.clone()))
            }
            _ => Some(self.batch.clone()),
        }
    }

    /// Whether they have all left the ranges of `input` by `time_micros`. The least must have too, since
    /// a record whose time cannot be computed stays, as a failure.
    pub fn have_left(&self, view: &View, input: Input<'_>, time_micros: i64) -> bool {
        let has_left = |row: &Vec<Value>| view.has_outlived(input, row, time_micros);
        input.branch.is_none()
            && view.ranges_of(input.alias).next().is_some()
            && self
                .extremes
                .get_or_init(|| self.find_extremes())
                .iter()
                .all(has_left)
    }

    fn find_extremes(&self) -> [Vec<Value>; 2] {
        let extremes = self.batch.columns().iter().map(|array| {
            let is_ordered = array.data_type().is_primitive() && array.null_count() == 0;
            let keys = is_ordered.then(|| keys_of_array(array))??;
            let rows = || keys.iter().zip(0..);
            let value = |(_, row)| Value::from_array(array, row);
            Some((value(rows().min()?), value(rows().max()?)))
        });
        let (least, greatest) = extremes.map(Option::unwrap_or_default).unzip();
        [least, greatest]
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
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
            let (sieve, records) = (
                sieve_of(view, view.inputs().next().unwrap()),
                Records::new(all.clone()),
            );
            // The first scan the column, and the later ones search it.
            for _ in 0..50 {
                let kept = records.through(&sieve).unwrap_or_else(|| all.slice(0, 0));
                assert_eq!(passing(&kept), passing(&all), "{filter}");
                assert!(kept.num_rows() <= passing(&all) + 1, "{filter}");
            }
        }
    }
}
