//! The format of the input log, which gateways write and routers read, and the removal of duplicate
//! records.
//!
//! An [`Appender`] packs many requests into one log entry. All the records of one producer for one
//! stream go to the same partition. That partition's duplicate filter, [`Seen`], can therefore
//! discard every repeat by itself. All producers of an ordered table share one partition.
//!
//! The crate depends on `log` for storage, and on `hash` for choosing partitions. Start with
//! `entry.rs` for the format, `appender.rs` for writing, and `seen.rs` for reading.

mod appender;
mod block;
mod claims;
mod column;
mod discards;
mod entry;
mod flat;
mod fresh;
mod guard;
mod meter;
mod packed;
mod pieces;
mod producer;
mod raw;
mod readings;
mod recent;
mod saving;
mod seen;
mod stages;
mod topic_note;
mod topic_place;
mod vectors;
mod words;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;

pub use appender::{Appender, Receipt, Refusal};
pub use claims::Claims;
pub use discards::{Discards, RequestId};
pub use entry::{Request, Stamp, pack, pack_requests, pack_stamped, unpack};
pub use fresh::Fresh;
pub use guard::{Claim, Guard, Reach, Verdict, key_hashes};
pub use meter::{Meter, Tally};
pub use pieces::Unfinished;
pub use producer::{DEFAULT_USER, Producer, affinity_of, partition_of};
pub use raw::{RawColumns, RawValues};
pub use saving::{Doubt, Ending, Saving};
pub use seen::{Progress, Seen};
pub use stages::{Stage, Staged, stage_ending};
pub use topic_note::{FirstMessage, Span, TopicNote, TopicSummaries};
pub use topic_place::TopicPlace;

/// The largest [`Records::bytes`] that is sure to fit in one entry of the log.
pub const MAX_RECORDS_BYTES: usize = 24 << 20;

/// The most [`Records::bytes`] of several requests that can be saved together.
pub const MAX_TOGETHER_BYTES: usize = 256 << 20;

/// Sequence numbers stay below this, so that the next one is always a BIGINT.
pub const SEQUENCE_LIMIT: u64 = i64::MAX as u64;

/// One request's records, numbered from `sequence` within (stream, producer).
#[derive(Clone, Debug)]
pub struct Records {
    /// The stream's id.
    pub stream: u64,
    /// Whose numbers they use.
    pub producer: Producer,
    /// The first record's number, or 0 if the producer is unnumbered.
    pub sequence: u64,
    /// How many numbers just before `sequence` hold no record, and count as seen from now on.
    pub skipped: u64,
    /// The records, in exactly the stream's schema.
    pub batch: RecordBatch,
}

impl Records {
    /// A request that has no records.
    pub fn none(stream: u64, producer: Producer) -> Self {
        Self {
            stream,
            producer,
            sequence: 0,
            skipped: 0,
            batch: RecordBatch::new_empty(Arc::new(Schema::empty())),
        }
    }

    /// The size before compression.
    pub fn bytes(&self) -> usize {
        batch_bytes(&self.batch) + self.producer.bytes()
    }
}

/// The size of some records' values before compression.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    let columns = batch.columns().iter();
    let values: usize = columns.map(|array| column::bytes(array.as_ref())).sum();
    values + batch.num_rows().div_ceil(8)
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
