//! Mixes deletions and replacements into a stream's records.
//!
//! Two thirds of the changes are the stream's own records, a sixth are deletions, and a sixth are
//! replacements. The record that leaves is drawn evenly from all that are there, so no cache helps.
//! A batch gains a last column, [`WEIGHT`], and a replacement takes two of its rows.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::interleave;
use rand::prelude::*;

pub const WEIGHT: &str = "weight";

/// A batch, and a row of it.
type Position = (usize, usize);

/// A record whose replaceable columns may come from another.
#[derive(Clone, Copy)]
struct Record {
    key: Position,
    values: Position,
}

/// A replacement moves a task to another machine, and gives a reading other values.
fn is_replaceable(stream: &str, column: &str) -> bool {
    matches!(
        (stream, column),
        ("task_events", "machine_id") | (_, "cpu" | "memory" | "event_type")
    )
}

/// Returns each batch with its changes, and how many of all their rows are replacements' first halves.
pub fn mix(stream: &str, batches: &[RecordBatch]) -> Result<(Vec<RecordBatch>, usize)> {
    let (mut rng, mut live) = (StdRng::seed_from_u64(0), Vec::new());
    let (mut mixed, mut replacements) = (Vec::new(), 0);
    for (number, batch) in batches.iter().enumerate() {
        let mut changes = Vec::new();
        for own in (0..batch.num_rows()).map(|row| (number, row)) {
            let (key, values) = (own, own);
            live.push(Record { key, values });
            changes.push((Record { key, values }, 1));
            let (kind, chosen) = (rng.random_range(0..4), rng.random_range(0..live.len()));
            if kind == 0 {
                changes.push((live.swap_remove(chosen), -1));
            } else if kind == 1 {
                changes.push((live[chosen], -1));
                live[chosen].values = own;
                changes.push((live[chosen], 1));
                replacements += 1;
            }
        }
        mixed.push(gather(stream, &batches[..=number], &changes)?);
    }
    Ok((mixed, replacements))
}

fn gather(stream: &str, batches: &[RecordBatch], changes: &[(Record, i64)]) -> Result<RecordBatch> {
    let mut columns: Vec<(&str, ArrayRef, bool)> = Vec::new();
    for (index, field) in batches[0].schema_ref().fields().iter().enumerate() {
        let is_replaceable = is_replaceable(stream, field.name());
        let position = |it: &Record| if is_replaceable { it.values } else { it.key };
        let positions = Vec::from_iter(changes.iter().map(|(record, _)| position(record)));
        let sources = Vec::from_iter(batches.iter().map(|batch| batch.column(index).as_ref()));
        columns.push((field.name(), interleave(&sources, &positions)?, true));
    }
    let weights = Int64Array::from_iter_values(changes.iter().map(|(_, weight)| *weight));
    columns.push((WEIGHT, Arc::new(weights), false));
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
