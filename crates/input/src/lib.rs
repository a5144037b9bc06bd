//! The input log: what gateways write and routers read.
//!
//! An [`Appender`] packs many requests into one entry. Everything from one (stream, producer) goes
//! to one partition, so that partition's [`Seen`] is enough to discard its duplicates.

mod appender;
mod block;
mod column;
mod entry;
mod fresh;
mod packed;
mod seen;
mod vectors;
mod words;

use std::sync::Arc;

use arrow::array::RecordBatch;

pub use appender::{Appender, Refusal};
pub use entry::{pack, unpack};
pub use fresh::Fresh;
pub use seen::{Progress, Seen};

/// The largest [`Records::bytes`] that is sure to fit in one entry of the log.
pub const MAX_RECORDS_BYTES: usize = 24 << 20;

/// Sequence numbers stay below this, so that the next one is always a BIGINT.
pub const SEQUENCE_LIMIT: u64 = i64::MAX as u64;

/// One request's records, numbered from `sequence` within (stream, producer).
#[derive(Clone, Debug)]
pub struct Records {
    /// The stream's id.
    pub stream: u64,
    /// The producer's name.
    pub producer: Arc<str>,
    /// The first record's number.
    pub sequence: u64,
    /// How many numbers just before `sequence` hold no record, and count as seen from now on.
    pub skipped: u64,
    /// The records, in exactly the stream's schema.
    pub batch: RecordBatch,
}

impl Records {
    /// The size before compression.
    pub fn bytes(&self) -> usize {
        let columns = self.batch.columns().iter();
        let values: usize = columns.map(|array| column::bytes(array.as_ref())).sum();
        values + self.producer.len() + self.batch.num_rows().div_ceil(8)
    }
}

/// An entry that cannot be read, or records that cannot be written as one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed input entry: {0}")]
pub struct Malformed(pub String);

impl Malformed {
    fn new(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

/// The partition that holds a producer's records for a stream. Saved logs depend on this hash.
pub fn partition_of(stream: u64, producer: &str, partitions: u32) -> u32 {
    ((u128::from(hash(stream, producer)) * u128::from(partitions)) >> 64) as u32
}

/// Where a producer falls among the partitions, which each take one range of these numbers.
pub fn affinity_of(stream: u64, producer: &str) -> u16 {
    (hash(stream, producer) >> 48) as u16
}

fn hash(stream: u64, producer: &str) -> u64 {
    let mix = |state: u64, word: u64| {
        let product = (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ (product >> 29)
    };
    let hash = producer.bytes().map(u64::from).fold(mix(1, stream), mix);
    mix(hash, 0)
}
