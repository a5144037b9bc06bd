//! Some rows of an export, in one flat list, so that none costs the gateway an allocation.

use serde::{Deserialize, Serialize};
use skewproof_aggregate::Group;
use skewproof_query::{SqlError, Value, View};

use super::search::Search;
use super::values_bytes;

/// See the [module's documentation](self).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowPage {
    /// One for each different row.
    copies: Vec<u64>,
    values: Vec<Value>,
    /// About the memory of `values`, and the same if each copy of a row counted.
    bytes: (usize, u64),
}

impl RowPage {
    /// Adds the row of a complete group, if it has one.
    pub(crate) fn add(
        &mut self,
        view: &View,
        search: &Search,
        key: &[Value],
        group: &Group,
    ) -> Result<(), SqlError> {
        if let Some(row) = search.finish(view, key, group)? {
            let copies = u64::try_from(row.copies).map_err(|_| SqlError::out_of_range("bigint"))?;
            let bytes = values_bytes(&row.values).max(size_of::<Value>());
            self.bytes.0 += bytes;
            self.bytes.1 = self
                .bytes
                .1
                .saturating_add(copies.saturating_mul(bytes as u64));
            self.copies.push(copies);
            self.values.extend(row.values);
        }
        Ok(())
    }

    /// Its size, in the items by which a cell's pages are bounded.
    pub(crate) fn items(&self) -> usize {
        self.bytes.0 / (4 * size_of::<Value>())
    }

    /// About its memory.
    pub fn bytes(&self) -> usize {
        self.bytes.0
    }

    /// Its rows, in pages of about `bytes` each.
    pub fn into_pieces(self, bytes: usize) -> impl Iterator<Item = Self> {
        let width = self.values.len() / self.copies.len().max(1);
        let rows = self.copies.len().div_ceil(self.bytes.0 / bytes + 1);
        let (mut copies, mut values) = (self.copies.into_iter(), self.values.into_iter());
        std::iter::from_fn(move || {
            let copies = Vec::from_iter(copies.by_ref().take(rows));
            let values = Vec::from_iter(values.by_ref().take(copies.len() * width));
            (!copies.is_empty()).then_some(Self {
                copies,
                values,
                bytes: (bytes, bytes as u64),
            })
        })
    }

    /// About the memory that a list of its [rows](Self::rows) would take.
    pub fn listed_bytes(&self) -> u64 {
        self.bytes.1
    }

    /// One of its different rows, with its copies.
    pub fn get(&self, index: usize) -> Option<(&[Value], u64)> {
        let (copies, width) = (
            *self.copies.get(index)?,
            self.values.len() / self.copies.len(),
        );
        Some((&self.values[index * width..][..width], copies))
    }

    /// Its rows, with a bag's duplicates repeated.
    pub fn rows(&self) -> impl Iterator<Item = &[Value]> {
        let different = (0..).map_while(|index| self.get(index));
        different.flat_map(|(row, copies)| std::iter::repeat_n(row, copies as usize))
    }
}
