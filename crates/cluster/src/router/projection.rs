//! From fresh entries to the rows that views take from them.
//!
//! Each entry is decoded once for all the views, and only in the columns that one of them reads. Its
//! rows are handed on in portions, so all that is done to a record is done while it is in cache.

use skewproof_input::{Fresh, Malformed};
use skewproof_join::{Inputs, Program, Projector};

use crate::routing::Routable;

const LEAST_PORTION_ROWS: usize = 4096;
/// Each cell's share of a portion is a section of a frame, which must be worth its overhead.
const PORTION_ROWS_A_CELL: usize = 128;

/// Gives `take` the rows of each of `programs`, with its index, to be divided among about `cells` cells.
pub fn project(
    programs: &[impl AsRef<Program>],
    entries: &[Fresh],
    cells: usize,
    mut take: impl FnMut(usize, Routable),
) -> Result<(), Malformed> {
    let portion_rows = LEAST_PORTION_ROWS.max(PORTION_ROWS_A_CELL * cells);
    let (mut projectors, mut read) = (Vec::new(), Vec::new());
    for (index, program) in programs.iter().map(AsRef::as_ref).enumerate() {
        for (alias, definition) in program.view().aliases.iter().enumerate() {
            let stream = definition.stream.id;
            let own = entries.iter().flat_map(Fresh::streams);
            let records = own.filter(|(id, _)| *id == stream).map(|(_, n)| n).sum();
            if records > 0 {
                let projector = Projector::new(program, alias, records, portion_rows);
                projectors.push((index, stream, projector));
                read.extend(program.columns_read(alias).map(|column| (stream, column)));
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
    let is_read = |stream, column| read.binary_search(&(stream, column)).is_ok();
    for entry in entries {
        entry.decode(is_read, |stream, batch| {
            for (index, _, projector) in projectors.iter_mut().filter(|(_, own, _)| *own == stream)
            {
                projector.push(&batch, |inputs| take(*index, inputs));
            }
        })?;
    }
    for (index, _, projector) in projectors {
        take(index, projector.finish());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use arrow::array::RecordBatch;
    use skewproof_input::{Records, Seen, pack};
    use skewproof_query::{Catalog, Value, to_array};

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
        let mut portions = 0;
        for (at, byte) in (0..entry.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut damaged = entry.to_vec();
            damaged[at] = byte;
            if let Ok(fresh) = Seen::default().admit(damaged.into()) {
                let _ = project(&[&program], &[fresh], 1, |_, _| portions += 1);
            }
        }
        assert!(portions > entry.len());
    }
}
