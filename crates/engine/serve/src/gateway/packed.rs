//! The rows of whole groups that a gateway holds for a subscription without a limit.
//!
//! It needs one again only when it changes, or for a new reader. So each stays in the bytes that its
//! cell [sent](crate::protocol::packed_rows), which take a sixth of the memory that its values would.
//!
//! A bag's row depends on its key alone, and its copies add up. So its parts are never merged: each
//! cell's copies are a record of their own.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use skewproof_hash::Mixer;
use skewproof_hypercube::CellIndex;

use crate::gateway::changes::warm;
use crate::protocol::packed_rows::{PackedRow, PackedRows};

/// About the memory for a record's place in the table, and for its allocation.
const RECORD_BYTES: usize = 80;

#[derive(Debug)]
struct Record {
    hash: u32,
    cell: u32,
    row: PackedRow,
}

#[derive(Debug, Default)]
pub(crate) struct Packed {
    records: HashTable<Record>,
    mixer: Mixer,
    /// The sum of the records' lengths.
    length: usize,
    /// Whether the rows are a bag's.
    pub is_by_cell: bool,
}

impl Packed {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> usize {
        self.length + self.len() * RECORD_BYTES
    }

    pub fn rows(&self) -> impl Iterator<Item = &PackedRow> {
        self.records.iter().map(|record| &record.row)
    }

    /// Takes in a cell's report. `note` is given each row that comes, and the negation of each that goes.
    pub fn update(&mut self, cell: CellIndex, news: &PackedRows, mut note: impl FnMut(PackedRow)) {
        let (cell, owner) = (cell as u32, self.is_by_cell.then_some(cell as u32));
        let keyed =
            || (news.iter()).map(|(head, bytes)| (head, bytes, &bytes[..head.key_length as usize]));
        let hash = |key: &[u8]| widen(self.mixer.hash_one((owner, key)) as u32);
        let hashes = Vec::from_iter(keyed().map(|(.., key)| hash(key)));
        for (at, ((head, bytes, key), &hash)) in keyed().zip(&hashes).enumerate() {
            warm(&self.records, &hashes, at);
            let mut new = || {
                let row = PackedRow {
                    head,
                    bytes: bytes.into(),
                };
                self.length += bytes.len();
                note(row.clone());
                let hash = hash as u32;
                Record { hash, cell, row }
            };
            let is_it = |it: &Record| {
                it.hash == hash as u32
                    && it.row.key() == key
                    && owner.is_none_or(|own| own == it.cell)
            };
            let is_same = |it: &PackedRow| it.head == head && *it.bytes == *bytes;
            let old = match (
                self.records.entry(hash, is_it, |it| widen(it.hash)),
                head.copies,
            ) {
                (Entry::Occupied(held), _) if is_same(&held.get().row) => {
                    held.into_mut().cell = cell;
                    continue;
                }
                // The cell that a group has moved from may answer after the one that it has moved to.
                (Entry::Occupied(held), 0) if held.get().cell != cell => continue,
                (Entry::Occupied(held), 0) => held.remove().0,
                (Entry::Occupied(held), _) => std::mem::replace(held.into_mut(), new()),
                (Entry::Vacant(_), 0) => continue,
                (Entry::Vacant(place), _) => {
                    place.insert(new());
                    continue;
                }
            };
            self.length -= old.row.bytes.len();
            note(old.row.negated());
        }
    }

    /// Forgets some rows, by their cells and their packed keys, and tells `note` in the same way.
    pub fn forget(
        &mut self,
        mut is_gone: impl FnMut(CellIndex, &[u8]) -> bool,
        mut note: impl FnMut(PackedRow),
    ) {
        for old in self
            .records
            .extract_if(|it| is_gone(it.cell as CellIndex, it.row.key()))
        {
            self.length -= old.row.bytes.len();
            note(old.row.negated());
        }
    }
}

/// The table reads both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
