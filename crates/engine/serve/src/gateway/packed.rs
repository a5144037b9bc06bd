//! The rows of whole groups that a gateway holds for a subscription without a limit.
//!
//! It needs one again only when it changes, or for a new reader. So each stays in the bytes that its
//! cell [sent](crate::protocol::packed_rows), which take a sixth of the memory that its values would.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use skewproof_hash::Mixer;
use skewproof_hypercube::CellIndex;

use crate::protocol::packed_rows::PackedRows;

/// About the memory for a record's place in the table, and for its allocation.
const RECORD_BYTES: usize = 64;

#[derive(Debug)]
struct Record {
    hash: u64,
    cell: u32,
    key_length: u32,
    bytes: Box<[u8]>,
}

impl Record {
    fn split(&self) -> (&[u8], &[u8]) {
        self.bytes.split_at(self.key_length as usize)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Packed {
    records: HashTable<Record>,
    mixer: Mixer,
    /// The sum of the records' lengths.
    length: usize,
}

impl Packed {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn bytes(&self) -> usize {
        self.length + self.len() * RECORD_BYTES
    }

    pub fn rows(&self) -> impl Iterator<Item = &[u8]> {
        self.records.iter().map(|record| record.split().1)
    }

    /// The cell of each row.
    pub fn cells(&self) -> impl Iterator<Item = CellIndex> {
        self.records.iter().map(|record| record.cell as CellIndex)
    }

    /// Takes in a cell's report. `note` is shown each row that comes, with 1, and each that goes, with -1.
    pub fn update(&mut self, cell: CellIndex, news: &PackedRows, mut note: impl FnMut(&[u8], i64)) {
        for (bytes, key_length) in news.iter() {
            let (key, row) = bytes.split_at(key_length);
            let hash = self.mixer.hash_one(key);
            let new = || Record {
                hash,
                cell: cell as u32,
                key_length: key_length as u32,
                bytes: bytes.into(),
            };
            let is_it = |it: &Record| it.hash == hash && it.split().0 == key;
            let old = match (self.records.entry(hash, is_it, |it| it.hash), row) {
                (Entry::Occupied(held), _) if *held.get().bytes == *bytes => continue,
                // The cell that a group has moved from may answer after the one that it has moved to.
                (Entry::Occupied(held), []) if held.get().cell != cell as u32 => continue,
                (Entry::Occupied(held), []) => Some(held.remove().0),
                (Entry::Occupied(held), _) => Some(std::mem::replace(held.into_mut(), new())),
                (Entry::Vacant(_), []) => None,
                (Entry::Vacant(place), _) => {
                    place.insert(new());
                    None
                }
            };
            if let Some(old) = old {
                self.length -= old.bytes.len();
                note(old.split().1, -1);
            }
            if !row.is_empty() {
                self.length += bytes.len();
                note(row, 1);
            }
        }
    }

    /// Forgets the rows of some cells, and shows them to `note` in the same way.
    pub fn forget(
        &mut self,
        is_gone: impl Fn(CellIndex) -> bool,
        mut note: impl FnMut(&[u8], i64),
    ) {
        for old in self.records.extract_if(|it| is_gone(it.cell as CellIndex)) {
            self.length -= old.bytes.len();
            note(old.split().1, -1);
        }
    }
}
