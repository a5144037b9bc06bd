//! What a router asks of a source's cell, and what the cell answers. A cell remembers nothing
//! between requests, so any of them may be repeated, or asked by two routers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Partial, State};
use skewproof_query::{OnError, SqlError, Value};

use crate::changes::text_bytes;

/// Asks one cell for one page of the difference between two of its versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The state whose groups are retracted. `None` stands for an empty cell.
    pub old: Option<Side>,
    /// The state whose groups are added. `None` stands for an empty cell.
    pub new: Option<Side>,
    /// Whether the cell's whole groups are wanted.
    pub wants_whole: bool,
    /// The slices whose parts are wanted.
    pub slices: Slices,
    /// The source's policy. Under `Skip` its errors are not passed on.
    pub on_error: OnError,
    /// The page starts at the entry with this id.
    pub first_id: u32,
}

/// A cell at one version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Side {
    /// The version.
    pub version: u64,
    /// Whether this is the one cell that knows of all the source's failed records then.
    pub has_failed_records: bool,
}

/// Some of the slices into which a derived stream is divided.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slices {
    /// How many there are in all. It never changes for a cluster.
    pub count: u32,
    /// The chosen ones, ascending.
    pub chosen: Vec<u32>,
}

impl Slices {
    /// Whether `slice` is among the chosen.
    pub fn has(&self, slice: u32) -> bool {
        self.chosen.binary_search(&slice).is_ok()
    }

    /// The slice that has the whole groups of the cell at this index.
    pub fn of_cell(&self, cell: usize) -> u32 {
        cell as u32 % self.count.max(1)
    }

    /// The slice of a group that is merged, given the fingerprints of its keys.
    pub(crate) fn of_group(&self, fingerprints: impl Iterator<Item = u64>) -> u32 {
        let mix = |hash: u64, next: u64| (hash ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = fingerprints.fold(0_u64, |hash, next| mix(hash.rotate_left(26), next));
        (hash >> 32) as u32 % self.count.max(1)
    }
}

/// One page of a cell's changes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Response {
    /// The changes of whole groups, as encoded inputs of the dependent, each with its alias.
    pub inputs: Vec<(usize, Bytes)>,
    /// The parts that have changed, in batches.
    pub parts: Vec<EncodedParts>,
    /// Where the next page starts, if there is one.
    pub next_id: Option<u32>,
}

impl Response {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let inputs = self.inputs.iter().map(|(_, rows)| rows.len());
        inputs.chain(self.parts.iter().map(|it| it.0.len())).sum()
    }
}

/// A batch of parts. It is decoded only in its dependent's turn, and not when the message arrives.
#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedParts(Bytes);

impl EncodedParts {
    pub(crate) fn new(parts: &[Part]) -> Result<Self, SqlError> {
        let bytes = postcard::to_stdvec(parts).map_err(SqlError::internal)?;
        Ok(Self(bytes.into()))
    }

    /// The parts. It fails only if the message was damaged.
    pub fn decode(&self) -> Result<Vec<Part>, SqlError> {
        postcard::from_bytes(&self.0).map_err(SqlError::internal)
    }
}

/// What one entry of a cell now contributes to a group that is merged.
#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    /// The group's slice.
    pub slice: u32,
    /// The GROUP BY keys, followed by the arguments of DISTINCT aggregates.
    pub key: Vec<Value>,
    /// `None` if the entry has gone.
    pub partial: Option<Partial>,
}

/// About how much memory a part with these keys and this partial takes.
pub(crate) fn part_bytes(keys: &[Value], partial: Option<&Partial>) -> usize {
    let states = partial.map_or(&[][..], |partial| &partial.states);
    let values = states.iter().filter_map(|state| match state {
        State::Min(value) | State::Max(value) | State::Latest(value) => Some(value),
        State::Implied | State::Count(_) | State::Sum { .. } => None,
    });
    let texts: usize = keys.iter().chain(values).map(text_bytes).sum();
    size_of::<Part>() + size_of_val(keys) + size_of_val(states) + texts
}
