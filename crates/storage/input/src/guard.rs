//! What a gateway logs so that a commit enters a table only if the rows that it read are unchanged.
//!
//! A commit's [`Guard`] names how many records the table had when it was read, which is enough while
//! nobody else writes. Otherwise the gateway first logs a [`Claim`] on the rows' keys, and then reads them
//! again. `claims.rs` decides what becomes of each.

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Float64Type};
use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;

use crate::Stage;

/// A message about one table, which travels as the [`Producer`](crate::Producer) of a request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Guard {
    /// The first request of a commit.
    Commit {
        /// The table had at least this many records in the partition when the rows were read.
        since: u64,
        /// The id and the round of a claim that was logged before they were read. It ends if the commit enters.
        claim: Option<(u64, u32)>,
    },
    /// A later request of that commit, which shares its verdict.
    Continued,
    /// [`Self::Claim`] as format 27 had it. A repeat that is discarded may break it.
    EarlierClaim(Arc<Claim>, u32),
    /// Ends the claim with this id. It has no records.
    Release(u64),
    /// Makes every later entry with this one's id a repeat. It has no records.
    Void,
    /// Like [`Self::Commit`], for a transaction that has emptied the table. Puts may have come since, and
    /// count as later than it. Another guarded commit may have moved a row or added its own, and so may not.
    Emptying {
        /// How many guarded records the table had when it was emptied.
        guarded: u64,
        /// As in [`Self::Commit`].
        since: u64,
        /// As in [`Self::Commit`].
        claim: Option<(u64, u32)>,
    },
    /// [`Self::Stage`] as format 27 had it. A repeat that is discarded may overtake it.
    EarlierStage(Arc<Stage>),
    /// [`Self::EndStage`] as format 27 had it, with the stage's id and whether it enters. It takes one of the
    /// places in which the duplicate filter remembers entries.
    EarlierEndStage(u64, bool),
    /// The rest of its entry enters only if the claim with this id and round is intact. It has no records.
    Held(u64, u32),
    /// Makes or renews a claim. It has no records. Each *round* has its number, since a failed append may land late.
    Claim(Arc<Claim>, u32, Reach),
    /// Holds the rest of its entry back. It has no records.
    Stage(Arc<Stage>),
    /// Ends a stage, and is alone in its entry. Its verdict is [`Verdict::Unchanged`] if the records enter.
    EndStage {
        /// The stage's id.
        id: u64,
        /// Whether its records enter, or are discarded.
        enters: bool,
    },
    /// Turns away every later request for its stream whose [epoch](crate::Request::epoch) is below this. It has
    /// no records. Such a request gets [`Verdict::Behind`], or [`Verdict::InDoubt`] if it repeats an earlier one.
    Fence(u64),
}

impl Guard {
    /// The stage that it heads, in whichever format.
    pub fn stage(&self) -> Option<&Arc<Stage>> {
        match self {
            Self::Stage(stage) | Self::EarlierStage(stage) => Some(stage),
            _ => None,
        }
    }
}

/// Which other commits take turns with a claim. Only a record of its own keys breaks it, in either case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reach {
    /// Those that have one of its keys.
    Keys,
    /// All of its table's, since its transaction has emptied the table.
    Table,
}

/// Asks readers to notice records of some keys, and to have other commits of those keys wait.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// No other claim has it.
    pub id: u64,
    /// As in [`Guard::Commit`].
    pub since: u64,
    /// The slots of the table's key.
    pub key_slots: Vec<usize>,
    /// Their [hashes](key_hashes), ascending. `None` stands for every key.
    pub keys: Option<Vec<u64>>,
}

impl Claim {
    /// The most keys that fit in a request.
    pub const MAX_KEYS: usize = 2 << 20;
}

/// Whether two sets of keys, given as in a [`Claim`], have one in common.
pub(crate) fn meet(left: Option<&[u64]>, right: Option<&[u64]>) -> bool {
    let (Some(mut few), Some(mut many)) = (left, right) else {
        return true;
    };
    if few.len() > many.len() {
        (few, many) = (many, few);
    }
    few.iter().any(|key| many.binary_search(key).is_ok())
}

/// What readers made of a commit or a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// No other claim is ahead, and the rows cannot have changed. Only such a commit enters.
    Unchanged,
    /// No other claim is ahead, but the rows may have changed.
    InDoubt,
    /// Another claim is ahead.
    Behind,
}

impl Verdict {
    /// What stands for it among [`Discards`](crate::Discards). No request has so many records.
    pub(crate) fn code(self) -> u64 {
        u64::MAX - self as u64
    }

    /// The verdict that a count of discards stands for. A repeat of an entry has none.
    pub fn from_discards(count: u64) -> Option<Self> {
        let all = [Self::Unchanged, Self::InDoubt, Self::Behind];
        all.into_iter().find(|it| it.code() == count)
    }
}

/// For each record, a hash of these columns that is the same for equal keys. Saved logs depend on it.
pub fn key_hashes(records: &RecordBatch, columns: &[usize]) -> Vec<u64> {
    hashes(records, columns, false)
}

/// A key's [hash](key_hashes) and a second one, which together differ for different keys.
pub(crate) type KeyPrint = (u64, u64);

pub(crate) fn key_prints(records: &RecordBatch, columns: &[usize]) -> Vec<KeyPrint> {
    let [first, second] = [false, true].map(|it| hashes(records, columns, it));
    first.into_iter().zip(second).collect()
}

fn hashes(records: &RecordBatch, columns: &[usize], is_second: bool) -> Vec<u64> {
    let (seed, mut hashes) = (Seed::default(), vec![is_second.into(); records.num_rows()]);
    for array in columns.iter().filter_map(|at| records.columns().get(*at)) {
        let (data, width) = (array.to_data(), array.data_type().primitive_width());
        let present = (hashes.iter_mut().enumerate()).filter(|(row, _)| array.is_valid(*row));
        for (row, hash) in present {
            let mut add = |bytes: &[u8]| *hash = seed.hash(*hash, bytes);
            match (array.data_type(), width) {
                (DataType::Boolean, _) => add(&[array.as_boolean().value(row).into()]),
                (DataType::Utf8, _) => add(array.as_string::<i32>().value(row).as_bytes()),
                (DataType::Float64, _) => match array.as_primitive::<Float64Type>().value(row) {
                    // Zero has two forms and NaN has many, and each is one key.
                    value if value == 0.0 || value.is_nan() => add(&[value.is_nan().into()]),
                    value => add(&value.to_le_bytes()),
                },
                (_, Some(width)) => {
                    add(&data.buffers()[0][(data.offset() + row) * width..][..width]);
                }
                (DataType::Binary, _) if is_second => add(array.as_binary::<i32>().value(row)),
                // Equal numbers without a precision may have different bytes.
                _ => {}
            }
        }
    }
    hashes
}
