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
