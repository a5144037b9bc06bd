//! Turns the entries that differ in a source's cell into the answer that a router gets.
//!
//! This is where users' expressions are evaluated, both the source's outputs and all that the
//! dependent computes from them. A [`Page`] borrows nothing from its cell, so the worker can pause
//! this work or cancel it, and the cell goes on applying versions meanwhile.

use skewproof_aggregate::{Failure, Group, Partial};
use skewproof_query::{OnError, SqlError, Value};

use crate::derivation::Contribution;
use crate::plain::PlainRows;
use crate::protocol::part_bytes;
use crate::{Changes, Derivation, EncodedParts, Part, Response};

/// An answer ends once it holds about this much. The rest of its page is asked for again.
pub(crate) const RESPONSE_BYTES: usize = 4 << 20;
/// Costly expressions may make megabytes of one row. They are evaluated for one entry, then for two,
/// and so on up to this many at once.
const MAX_COSTLY_BATCH: usize = 64;
/// A router takes about a millisecond to merge this many parts.
const BATCH_PARTS: usize = 512;

/// An entry's key and its reduced partial.
pub(crate) type Entry = (Vec<Value>, Partial);

/// An entry that is not the same at two versions.
pub(crate) struct Difference {
    pub id: u32,
    /// The slice of its group, unless that is whole.
    pub slice: Option<u32>,
    pub old: Option<Entry>,
    pub new: Option<Entry>,
}

/// Some of the entries that differ between two versions of a cell.
pub struct Page {
    /// How many entries were compared to find them.
    pub compared: usize,
    /// How many had their root rows examined for this page, and not for an earlier one.
    pub examined: usize,
    /// In order of id. Two that have the same one must be in the same answer.
    pub(crate) differences: Vec<Difference>,
    /// If this is set, it has the whole groups instead, and the answer must cover the whole page.
    pub(crate) plain: Option<PlainRows>,
    /// The error that fails the whole source, at the earlier version and at the later.
    pub(crate) failures: (Option<Failure>, Option<Failure>),
    pub(crate) next_id: Option<u32>,
    on_error: OnError,
}

impl Page {
    pub(crate) fn new(on_error: OnError) -> Self {
        Self {
            compared: 0,
            examined: 0,
            differences: Vec::new(),
            plain: None,
            failures: (None, None),
            next_id: None,
            on_error,
        }
    }

    /// The answer to the request that this page was read for. Once it `is_late`, the answer ends at
    /// the next batch.
    pub fn answer(
        self,
        derivation: &Derivation,
        is_late: impl Fn() -> bool,
    ) -> Result<Response, SqlError> {
        let mut response = Response {
            next_id: self.next_id,
            ..Response::default()
        };
        let finish = |entry: Option<Entry>| match entry {
            Some((key, partial)) => {
                derivation.finish(&key, &Group::new(&[], partial), self.on_error)
            }
            None => Contribution::default(),
        };
        let mut changes = Changes::new(derivation);
        changes.replace_failure(self.failures.0, self.failures.1);
        let may_end_early = self.plain.is_none();
        self.plain
            .map_or(Ok(()), |rows| rows.finish(&mut changes))?;
        let mut batch = if derivation.is_cheap() { usize::MAX } else { 1 };
        let (mut bytes, mut batched, mut parts) = (0, 0, Vec::new());
        let mut last_id = None;
        for Difference {
            id,
            slice,
            old,
            new,
        } in self.differences
        {
            let is_full = batched >= batch;
            if is_full {
                let full = std::mem::replace(&mut changes, Changes::new(derivation));
                bytes += response.add(full)?;
                (batch, batched) = (MAX_COSTLY_BATCH.min(2 * batch), 0);
            }
            if last_id.replace(id) != Some(id)
                && may_end_early
                && (bytes + changes.text_bytes() >= RESPONSE_BYTES || (is_full && is_late()))
            {
                response.next_id = Some(id);
                break;
            }
            let Some(slice) = slice else {
                changes.replace(finish(old), finish(new));
                batched += 1;
                continue;
            };
            let (key, partial) = match (old, new) {
                (_, Some((key, partial))) => (key, Some(partial)),
                (Some((key, _)), None) => (key, None),
                (None, None) => continue,
            };
            bytes += part_bytes(&key, partial.as_ref());
            parts.push(Part {
                slice,
                key,
                partial,
            });
        }
        response.add(changes)?;
        response.parts = Result::from_iter(parts.chunks(BATCH_PARTS).map(EncodedParts::new))?;
        Ok(response)
    }
}

impl Response {
    /// Projects `changes` and adds them. Returns the size of their encoding.
    fn add(&mut self, changes: Changes<'_>) -> Result<usize, SqlError> {
        let mut added = 0;
        for inputs in changes.project()? {
            let mut bytes = Vec::new();
            inputs.encode(&Vec::from_iter(0..inputs.len() as u32), &mut bytes);
            added += bytes.len();
            self.inputs.push((inputs.alias(), bytes.into()));
        }
        Ok(added)
    }
}
