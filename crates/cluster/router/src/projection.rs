//! Turns input entries into the rows that each view needs from them.
//!
//! Each entry is decoded once for all views, and only in the columns that some view reads. Rows are
//! passed on in batches, so that all the work on a record is done while it is in the CPU's cache.

use skewproof_control::ViewId;
use skewproof_input::{Fresh, Malformed};
use skewproof_join::{Inputs, Program, Projector};
use skewproof_query::Table;
use skewproof_transfer::Routable;

const MIN_BATCH_ROWS: usize = 4096;
/// Batches grow with the number of cells. Each cell's share becomes one section of a frame, and
/// should be large enough to justify the section's overhead.
const BATCH_ROWS_A_CELL: usize = 128;

/// Gives `take` the rows of each of `programs`, with its index, to be divided among about `cells` cells.
/// `era_of` gives the era that all the entries belong to, for a table's view.
pub fn project(
    programs: &[impl AsRef<Program>],
    entries: &[Fresh],
    era_of: impl Fn(ViewId) -> i64,
    cells: usize,
    take: impl FnMut(usize, Routable),
) -> Result<(), Malformed> {
    project_under(programs, entries, era_of, cells, take, |_, work| work())
}

/// The same, with each piece of a program's work given to `supervise`, which may time it, skip it or
/// cancel it. A program whose work has not all been done gives only some of its rows.
pub fn project_under(
    programs: &[impl AsRef<Program>],
    entries: &[Fresh],
    era_of: impl Fn(ViewId) -> i64,
    cells: usize,
    mut take: impl FnMut(usize, Routable),
    mut supervise: impl FnMut(usize, &mut dyn FnMut()),
) -> Result<(), Malformed> {
    let batch_rows = MIN_BATCH_ROWS.max(BATCH_ROWS_A_CELL * cells);
    let (mut projectors, mut read, mut tables) = (Vec::new(), Vec::new(), Vec::new());
    for (index, program) in programs.iter().map(AsRef::as_ref).enumerate() {
        for input in program.view().inputs() {
            let stream = input.stream.id;
            let own = entries.iter().flat_map(Fresh::streams);
            let records = own.filter(|(id, _)| *id == stream).map(|(_, n)| n).sum();
            if records > 0 {
                let projector = Projector::of_input(program, input, records, batch_rows);
                projectors.push((index, input.stream, projector));
                let columns = program.columns_read_from(input).into_iter();
                read.extend(columns.map(|column| (stream, input.stream.slot(column))));
                // `Stream::conform` may find a table's columns in any slot.
                tables.extend(program.view().table().map(|_| stream));
            }
        }
    }
    if projectors.is_empty() {
        return Ok(());
    }
    read.sort_unstable();
    let mut take = |index: usize, inputs: Inputs| {
        if !inputs.is_empty() {
            take(
                index,
                Routable::new(programs[index].as_ref().view(), inputs),
            );
        }
    };
    let is_read =
        |stream, column| read.binary_search(&(stream, column)).is_ok() || tables.contains(&stream);
    for entry in entries {
        entry.decode_with_positions(is_read, |stream, position, batch| {
            for (index, own, projector) in projectors.iter_mut().filter(|it| it.1.id == stream) {
                let batch = own.conform(&batch);
                let view = programs[*index].as_ref().view();
                let stamp = |table: &Table| table.stamp(&batch, position, era_of(view.id));
                let stamped = view.table().map(stamp);
                let stamped = (stamped.transpose()).map_err(|why| Malformed(why.to_string()))?;
                let records = stamped.as_ref().unwrap_or(&batch);
                supervise(*index, &mut || {
                    projector.push(records, |inputs| take(*index, inputs))
                });
                skewproof_slice::spend(batch.num_rows());
            }
            Ok(())
        })?;
    }
    for (index, _, projector) in projectors {
        let mut last = Some(projector);
        supervise(index, &mut || {
            last.take()
                .into_iter()
                .for_each(|it| take(index, it.finish()))
        });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use arrow::array::RecordBatch;
    use skewproof_input::{Records, Seen, pack};
    use skewproof_query::{Catalog, Value, to_array};
    use skewproof_sql::Define;

    use super::*;

    const SCHEMA: &str = "
        CREATE STREAM s (k INT, n BIGINT, d DOUBLE PRECISION, p DECIMAL(8,2), t TEXT, unread INT);
        CREATE MATERIALIZED VIEW v AS SELECT a.t, sum(a.p * 2), max(a.d), avg(b.n), min(b.p)
        FROM s a JOIN s b ON a.k = b.k WHERE a.n > 0 GROUP BY a.t";

    /// An entry names its own types, so damage can also give a view columns that it does not expect.
    #[test]
    fn no_damage_to_one_byte_of_an_entry_makes_a_router_panic() {
        let mut catalog = Catalog::default();
        catalog.apply_all(SCHEMA).unwrap();
        let stream = catalog.stream("s").unwrap();
        let row = |n: i64| {
            let (digits, scale) = (i128::from(n) * 25, 2);
            let (double, decimal) = (Value::Double(n as f64), Value::Decimal { digits, scale });
            [
                Value::Int(n % 2),
                Value::Int(n),
                double,
                decimal,
                "x".into(),
                Value::Null,
            ]
        };
        let columns = stream.columns.iter().enumerate();
        let columns = columns.map(|(at, it)| to_array(it.ty, (0..5).map(|n| row(n)[at].clone())));
        let columns = columns.collect::<Result<_, _>>().unwrap();
        let entry = pack(&[Records {
            stream: stream.id,
            producer: "p".into(),
            sequence: 0,
            skipped: 0,
            batch: RecordBatch::try_new(stream.schema(), columns).unwrap(),
        }])
        .unwrap();
        let program = Program::new(catalog.view("v").unwrap().clone());
        let mut batches = 0;
        for (at, byte) in (0..entry.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut damaged = entry.to_vec();
            damaged[at] = byte;
            if let Ok(fresh) = Seen::default().admit(damaged.into()) {
                let _ = project(&[&program], &[fresh], |_| 1, 1, |_, _| batches += 1);
            }
        }
        assert!(batches > entry.len());
    }
}
