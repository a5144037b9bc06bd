//! What a worker tells the planner about the rows that one cell stores.
//!
//! Traffic says nothing of a value that has gone quiet, however many rows it has left behind.

use serde::{Deserialize, Serialize};

/// An even sample of a cell's rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredRows {
    /// How many of the cell's rows each sampled row stands for.
    pub step: u64,
    /// By alias, a column of fingerprints for each of its variables.
    pub aliases: Vec<Vec<Vec<u64>>>,
}

/// A cell's sample, with the memory that the cell takes and may take.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredCell {
    /// The sample.
    pub rows: StoredRows,
    /// The memory that the whole cell takes.
    pub bytes: u64,
    /// Its worker's memory limit, less what the other cells there take. `None` if there is no limit.
    pub room_bytes: Option<u64>,
}

impl StoredCell {
    /// A cell that takes less memory than this is not worth sampling.
    pub const MIN_BYTES: u64 = 256 << 10;
}
