//! Finds the rows that may pass a filter, when many filters are put to the same rows.
//!
//! A tested column is turned into integer *keys* once. The first few filters scan those. It is then
//! sorted, and each further filter's equalities, lists and bounds take a binary search.
//!
//! **Invariant:** no row that passes the filter is missed. Some that fail it may be found, so the caller
//! must still apply the filter.

mod keys;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use skewproof_query::{ColumnTest, Type};

pub use crate::keys::{Key, key_of, keys_of_array};

/// Sorting a column costs about as much as this many scans of its keys.
const SCANS_BEFORE_SORTING: usize = 12;

/// What one filter asks of single columns.
#[derive(Clone, Default)]
pub struct Sieve(Vec<Mesh>);

#[derive(Clone)]
struct Mesh {
    column: usize,
    ty: Type,
    /// They ascend, and do not overlap.
    keys: Vec<RangeInclusive<Key>>,
}

/// The keys of some rows, in the columns that have been tested. A column is `None` if it has no keys.
#[derive(Default)]
pub struct Index(Mutex<BTreeMap<usize, Arc<OnceLock<Option<Column>>>>>);

struct Column {
    ty: Type,
    keys: Vec<Key>,
    scans: AtomicUsize,
    /// Once it has been sorted, each key with its row.
    sorted: OnceLock<Vec<(Key, u32)>>,
}

impl Sieve {
    /// For the rows that pass all of `tests`.
    pub fn new(tests: impl IntoIterator<Item = ColumnTest>) -> Self {
        let mut meshes: Vec<Mesh> = Vec::new();
        for test in tests {
            let (Some(keys), column, ty) = (keys::accepted_by(&test), test.column, test.ty) else {
                continue;
            };
            match (meshes.iter_mut().find(|it| it.column == column), &keys[..]) {
                (Some(mesh), [bounds]) => mesh.keys.retain_mut(|it| {
                    *it = *it.start().max(bounds.start())..=*it.end().min(bounds.end());
                    it.start() <= it.end()
                }),
                _ => meshes.push(Mesh { column, ty, keys }),
            }
        }
        Self(meshes)
    }
}

impl Mesh {
    #[inline]
    fn accepts(&self, key: Key) -> bool {
        let at = self.keys.partition_point(|it| *it.end() < key);
        self.keys.get(at).is_some_and(|it| *it.start() <= key)
    }
}

impl Index {
    /// The ascending rows that may pass `sieve`, or `None` if all may. `keys_of` gives every row's key
    /// in a column of some type, and is asked at most once for each.
    pub fn rows(
        &self,
        sieve: &Sieve,
        mut keys_of: impl FnMut(usize, Type) -> Option<Vec<Key>>,
    ) -> Option<Vec<u32>> {
        let places = {
            let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            Vec::from_iter(
                sieve
                    .0
                    .iter()
                    .map(|mesh| all.entry(mesh.column).or_default().clone()),
            )
        };
        let mut usable = Vec::from_iter(sieve.0.iter().zip(&places).filter_map(|(mesh, place)| {
            let new = || {
                Some(Column {
                    ty: mesh.ty,
                    keys: keys_of(mesh.column, mesh.ty)?,
                    scans: AtomicUsize::new(0),
                    sorted: OnceLock::new(),
                })
            };
            let column = place.get_or_init(new).as_ref()?;
            column.note_test();
            (column.ty == mesh.ty).then(|| (column.most_accepted(mesh), mesh, column))
        }));
        usable.sort_by_key(|(most, ..)| *most);
        let ((_, mesh, column), others) = usable.split_first()?;
        let mut rows = column.accepted(mesh);
        for (_, mesh, column) in others {
            rows.retain(|row| mesh.accepts(column.keys[*row as usize]));
        }
        Some(rows)
    }
}

impl Column {
    fn note_test(&self) {
        if self.scans.fetch_add(1, Relaxed) == SCANS_BEFORE_SORTING {
            let mut sorted = Vec::from_iter(self.keys.iter().copied().zip(0..));
            sorted.sort_unstable_by_key(|(key, _)| *key);
            self.sorted.get_or_init(|| sorted);
        }
    }

    /// The rows that pass, if it has been sorted.
    fn runs<'a>(&'a self, mesh: &'a Mesh) -> Option<impl Iterator<Item = &'a [(Key, u32)]>> {
        let sorted = self.sorted.get()?;
        Some(mesh.keys.iter().map(|keys| {
            let rest = &sorted[sorted.partition_point(|(key, _)| key < keys.start())..];
            &rest[..rest.partition_point(|(key, _)| key <= keys.end())]
        }))
    }

    fn most_accepted(&self, mesh: &Mesh) -> usize {
        self.runs(mesh)
            .map_or(self.keys.len(), |runs| runs.map(<[_]>::len).sum())
    }

    fn scan(&self, accepts: impl Fn(Key) -> bool) -> Vec<u32> {
        let (mut rows, mut count) = (vec![0; self.keys.len()], 0);
        for (row, key) in (0..).zip(&self.keys) {
            rows[count] = row;
            count += usize::from(accepts(*key));
        }
        rows.truncate(count);
        rows
    }

    fn accepted(&self, mesh: &Mesh) -> Vec<u32> {
        let runs = match (self.runs(mesh), &mesh.keys[..]) {
            (Some(runs), _) => runs,
            (None, [only]) => {
                return self
                    .scan(|key| key.wrapping_sub(*only.start()) <= only.end() - only.start());
            }
            (None, _) => return self.scan(|key| mesh.accepts(key)),
        };
        let (most, words) = (self.most_accepted(mesh), self.keys.len().div_ceil(64));
        let found = runs.flatten().map(|(_, row)| *row);
        if most < words {
            let mut rows = Vec::from_iter(found);
            rows.sort_unstable();
            return rows;
        }
        let (mut bits, mut rows) = (vec![0_u64; words], Vec::with_capacity(most));
        found.for_each(|row| bits[row as usize / 64] |= 1 << (row % 64));
        for (first, mut word) in (0..).step_by(64).zip(bits) {
            while word != 0 {
                rows.push(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
        rows
    }
}
