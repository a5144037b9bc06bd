//! The groups that a gateway holds for one search: merges parts, and keeps the rows they make.

use skewproof_aggregate::{Count, Group, add_value, remove_value};
use skewproof_hypercube::CellIndex;
use skewproof_query::{ExactRow, Row, Shape, SqlError, Value, View};

use crate::gateway::changes::{Changes, News, net, net_packed};
use crate::gateway::packed::Packed;
use crate::gateway::warming::BATCH;
use crate::protocol::packed_rows::{PackedRow, PackedRows};
use crate::protocol::search::{Found, Outcome, Parts, Search};
use crate::ranking::rank::{Rank, is_within};
use crate::{Key, Map, values_bytes};

/// The merge of a group's parts is kept if they list at least this many values.
const MIN_VALUES_KEPT_MERGED: usize = 32;
/// About the memory for a group's entry in a hash table, with the allocations for its row or parts.
const GROUP_BYTES: usize = 192;
/// The same for the two entries of a listed value: in its part, and in the merge.
const LISTED_BYTES: usize = 128;
/// With assertions on, a count of memory up to this is checked.
const CHECKED_BYTES: usize = 8 << 10;

/// Fewer changes than this are published as values.
const MIN_PACKED_NEWS: usize = 16;

/// Where a held group lies.
#[derive(Debug)]
pub(crate) enum GroupLocation {
    Whole(CellIndex),
    /// The latest part from each cell that has one, by cell.
    Parts(Vec<(CellIndex, Group)>),
}

impl GroupLocation {
    /// Its parts, which a whole group does not have.
    pub fn parts(&self) -> &[(CellIndex, Group)] {
        match self {
            Self::Whole(_) => &[],
            Self::Parts(parts) => parts,
        }
    }
}

#[derive(Debug)]
pub(crate) struct HeldGroup {
    pub location: GroupLocation,
    pub row: Option<Found>,
    is_stale: bool,
    /// The merge of its parts, if they list many values. Those are changed whenever a part's are.
    merged: Option<Box<Group>>,
    /// About the memory of the values that its parts list.
    listed_bytes: usize,
}

impl HeldGroup {
    /// About its memory, with that of its key.
    fn bytes(&self, key: &[Value]) -> usize {
        GROUP_BYTES + values_bytes(key) + row_bytes(&self.row) + self.listed_bytes
    }
}

fn row_bytes(row: &Option<Found>) -> usize {
    (row.as_ref()).map_or(0, |row| {
        values_bytes(&row.values) + size_of_val(&row.rank[..])
    })
}

fn value_bytes(value: &Value) -> usize {
    LISTED_BYTES + values_bytes(std::slice::from_ref(value))
}

fn listed_bytes(part: &Group) -> usize {
    let values = part.distinct.iter().flat_map(|values| values.keys());
    values.map(value_bytes).sum()
}

#[derive(Debug, Default)]
pub(crate) struct Held {
    pub groups: Map<Key, HeldGroup>,
    /// The whole groups of a search that packs rows, which are not in `groups`.
    packed: Packed,
    /// How many of each row's last values no reader is sent.
    pub hidden_columns: usize,
    /// Groups with parts that their row does not reflect yet.
    stale: Vec<Key>,
    /// The least error of any group.
    failure: Option<SqlError>,
    /// At least the number of distinct values that all the parts list.
    listed_values: usize,
    /// The sum of the groups' [memory](HeldGroup::bytes).
    bytes: usize,
    /// How the rows have changed since they were last published, if a subscription needs to know.
    pub changes: Option<Changes>,
    /// More such changes.
    packed_changes: Vec<PackedRow>,
    /// The sum of the copies in all the changes so far.
    copies: i128,
}

impl Held {
    pub fn contains(&self, key: &Key) -> bool {
        self.groups.contains_key(key)
    }

    /// About the memory that its groups take.
    pub fn bytes(&self) -> usize {
        debug_assert!(self.bytes > CHECKED_BYTES || self.bytes == self.measure());
        self.bytes + self.packed.bytes()
    }

    /// At least the number of distinct values that its groups' parts list.
    pub fn listed_values(&self) -> usize {
        self.listed_values
    }

    /// How many groups it holds.
    pub fn len(&self) -> usize {
        self.groups.len() + self.packed.len()
    }

    pub fn set_packed(&mut self, cell: CellIndex, news: &PackedRows, shape: Shape) {
        self.packed.is_by_cell = shape == Shape::Bag;
        if news.len() > 0 {
            let mut packed = std::mem::take(&mut self.packed);
            packed.update(cell, news, |row| self.count_packed(row));
            self.packed = packed;
        }
    }

    /// Forgets some packed rows, by their cells and their packed keys.
    pub fn forget_packed(&mut self, is_gone: impl FnMut(CellIndex, &[u8]) -> bool) {
        let mut packed = std::mem::take(&mut self.packed);
        packed.forget(is_gone, |row| self.count_packed(row));
        self.packed = packed;
    }

    fn count_packed(&mut self, change: PackedRow) {
        if self.changes.is_some() {
            self.copies += i128::from(change.head.copies);
            self.packed_changes.push(change);
        }
    }

    /// How the rows have changed since the last call.
    pub fn take_news(&mut self) -> News {
        let mut rows = self.changes.replace(Changes::new()).unwrap_or_default();
        let mut packed = std::mem::take(&mut self.packed_changes);
        if packed.len() >= MIN_PACKED_NEWS.max(rows.len()) {
            packed.extend(rows.iter().map(|it| PackedRow::new(&it.0, it.1)));
            return News::Packed(packed);
        }
        rows.extend(packed.iter().map(PackedRow::unpacked));
        News::Rows(rows)
    }

    fn measure(&self) -> usize {
        let measure = |(key, group): (&Key, &HeldGroup)| {
            let parts = group.location.parts().iter();
            let listed: usize = parts.map(|(_, part)| listed_bytes(part)).sum();
            group.bytes(key) - group.listed_bytes + listed
        };
        self.groups.iter().map(measure).sum()
    }

    /// Forgets the groups that `is_kept` rejects. None of those may have a row in the result.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&Key, &HeldGroup) -> bool) {
        self.groups.retain(|key, group| {
            let is_kept = is_kept(key, group);
            if !is_kept {
                self.bytes -= group.bytes(key);
            }
            is_kept
        });
    }

    /// Forgets the parts of a spanning group that came from cells which have been replaced.
    pub fn forget_parts(&mut self, key: Key, replaced: &[bool]) {
        let group = self.touch(key);
        let GroupLocation::Parts(parts) = &mut group.location else {
            return;
        };
        let gone = parts.extract_if(.., |(cell, _)| replaced[*cell]);
        let freed: usize = gone.map(|(_, part)| listed_bytes(&part)).sum();
        group.listed_bytes -= freed;
        self.bytes -= freed;
    }

    /// Forgets every group, but not how the rows have changed.
    pub fn clear(&mut self) {
        self.forget_packed(|_, _| true);
        for group in std::mem::take(&mut self.groups).into_values() {
            self.count(group.row, -1);
        }
        *self = Self {
            changes: self.changes.take().map(net),
            packed_changes: net_packed(std::mem::take(&mut self.packed_changes)),
            hidden_columns: self.hidden_columns,
            ..Self::default()
        };
    }

    pub fn set_whole(&mut self, cell: CellIndex, key: Key, outcome: Outcome) {
        // The cell that a group has moved from may answer after the one that it has moved to.
        let is_here =
            |it: &HeldGroup| matches!(it.location, GroupLocation::Whole(at) if at == cell);
        if matches!(outcome, Ok(None)) && !self.groups.get(&key).is_none_or(is_here) {
            return;
        }
        let group = HeldGroup {
            location: GroupLocation::Whole(cell),
            row: self.accept(outcome),
            is_stale: false,
            merged: None,
            listed_bytes: 0,
        };
        let old = match group.row {
            Some(_) => {
                self.bytes += group.bytes(&key);
                self.groups.insert(key.clone(), group)
            }
            None => self.groups.remove(&key),
        };
        self.bytes -= old.as_ref().map_or(0, |old| old.bytes(&key));
        self.count(old.and_then(|old| old.row), -1);
    }

    pub fn forget(&mut self, key: &Key) {
        let old = self.groups.remove(key);
        self.bytes -= old.as_ref().map_or(0, |old| old.bytes(key));
        self.count(old.and_then(|old| old.row), -1);
    }

    /// Starts to hold a spanning group, or notes that its parts are about to change.
    pub fn touch(&mut self, key: Key) -> &mut HeldGroup {
        let new = || {
            let group = HeldGroup {
                location: GroupLocation::Parts(Vec::with_capacity(1)),
                row: None,
                is_stale: false,
                merged: None,
                listed_bytes: 0,
            };
            self.bytes += group.bytes(&key);
            group
        };
        let group = self.groups.entry(key.clone()).or_insert_with(new);
        group.merged = None;
        if !std::mem::replace(&mut group.is_stale, true) {
            self.stale.push(key);
        }
        group
    }

    /// Swaps `part` for the one that this cell sent before, if any. An empty part only removes that
    /// one. Returns whether the group is held.
    pub fn swap_part(&mut self, cell: CellIndex, key: &[Value], part: &mut Group) -> bool {
        let Some((key, group)) = self.groups.get_key_value_mut(key) else {
            return false;
        };
        if let GroupLocation::Parts(parts) = &mut group.location {
            self.listed_values += part.listed_values();
            let place = parts.binary_search_by_key(&cell, |(cell, _)| *cell);
            let freed = place.map_or(0, |index| listed_bytes(&parts[index].1));
            let added = if part.is_empty() {
                0
            } else {
                listed_bytes(part)
            };
            group.listed_bytes = group.listed_bytes + added - freed;
            self.bytes = self.bytes + added - freed;
            if let Some(merged) = &mut group.merged {
                if let Ok(index) = place {
                    merged.remove_values(&parts[index].1);
                }
                merged.add_values(part);
            }
            match place {
                Ok(index) if part.is_empty() => drop(parts.remove(index)),
                Err(_) if part.is_empty() => {}
                Ok(index) => std::mem::swap(&mut parts[index].1, part),
                Err(index) => parts.insert(index, (cell, part.clone())),
            }
            if !std::mem::replace(&mut group.is_stale, true) {
                self.stale.push(key.clone());
            }
        }
        true
    }

    /// Updates the part that this cell sent before. `changes` lists only the values whose counts
    /// have changed. Returns whether the group is held.
    pub fn change_part(&mut self, cell: CellIndex, key: &Key, changes: Group) -> bool {
        let Some(group) = self.groups.get_mut(key) else {
            return false;
        };
        // If there is no such part, the group has only just been followed, and the part comes next.
        if let GroupLocation::Parts(parts) = &mut group.location
            && let Ok(index) = parts.binary_search_by_key(&cell, |(cell, _)| *cell)
        {
            self.listed_values += changes.listed_values();
            let (added, freed) =
                apply_changes(&mut parts[index].1, group.merged.as_deref_mut(), changes);
            group.listed_bytes = group.listed_bytes + added - freed;
            self.bytes = self.bytes + added - freed;
            if !std::mem::replace(&mut group.is_stale, true) {
                self.stale.push(key.clone());
            }
        }
        true
    }

    /// Fails if the parts list more distinct values than `most`.
    pub fn check_listed_values(&mut self, most: usize) -> Result<(), SqlError> {
        if self.listed_values > most {
            let parts = (self.groups.values()).flat_map(|group| group.location.parts());
            self.listed_values = parts.map(|(_, part)| part.listed_values()).sum();
        }
        if self.listed_values > most {
            let message = format!(
                "this result needs more than {most} distinct values to be merged from \
                 several workers; add a filter, or count the rows of a SELECT DISTINCT in the view"
            );
            return Err(SqlError::new("54000", message));
        }
        Ok(())
    }

    /// Brings every row up to date. Call it only when all the parts asked for have come.
    pub fn finish(&mut self, view: &View, search: &Search) -> Result<(), SqlError> {
        for keys in std::mem::take(&mut self.stale).chunks(BATCH) {
            self.warm(keys.iter().map(|key| &key[..]), None);
            self.finish_groups(view, search, keys);
        }
        self.failure.clone().map_or(Ok(()), Err)?;
        if self.copies > i64::MAX.into() {
            self.all_rows()?;
        }
        Ok(())
    }

    fn finish_groups(&mut self, view: &View, search: &Search, keys: &[Key]) {
        let mut groups = std::mem::take(&mut self.groups);
        for key in keys {
            let Some(HeldGroup {
                location: GroupLocation::Parts(parts),
                row,
                is_stale,
                merged,
                ..
            }) = groups.get_mut(key)
            else {
                continue;
            };
            let outcome = if let [(_, only)] = &parts[..] {
                search.finish(view, key, only)
            } else {
                let mut all = Group::empty(view);
                match merged.take() {
                    Some(merged) => all.distinct = merged.distinct,
                    None => parts.iter().for_each(|(_, part)| all.add_values(part)),
                }
                parts.iter().for_each(|(_, part)| all.merge_totals(part));
                let outcome = search.finish(view, key, &all);
                let values = parts.iter().map(|(_, part)| part.listed_values());
                *merged = (values.sum::<usize>() >= MIN_VALUES_KEPT_MERGED).then(|| Box::new(all));
                outcome
            };
            *is_stale = false;
            let old = std::mem::replace(row, self.accept(outcome));
            self.bytes = self.bytes + row_bytes(row) - row_bytes(&old);
            self.count(old, -1);
            // Nothing follows a streamed group, so nothing else would ever drop it.
            if parts.is_empty() && search.parts == Parts::Streamed && view.shape != Shape::Total {
                self.bytes -= groups.remove(key).map_or(0, |group| group.bytes(key));
            }
        }
        self.groups = groups;
    }

    fn accept(&mut self, outcome: Outcome) -> Option<Found> {
        let row = outcome.unwrap_or_else(|error| {
            self.fail(error);
            None
        });
        if self.changes.is_some() {
            self.count(row.clone(), 1);
        }
        row
    }

    fn count(&mut self, row: Option<Found>, sign: i64) {
        if let (Some(changes), Some(row)) = (&mut self.changes, row) {
            match narrow(row.copies) {
                Ok(copies) => {
                    self.copies += i128::from(copies * sign);
                    changes.push((row.values, copies * sign));
                }
                Err(error) => self.fail(error),
            }
        }
    }

    fn fail(&mut self, error: SqlError) {
        self.failure = self.failure.take().into_iter().chain([error]).min();
    }

    fn each_row(&self) -> impl Iterator<Item = Result<(Row, i64), SqlError>> {
        let rows = self.groups.values().filter_map(|group| group.row.as_ref());
        (rows.map(|row| Ok((row.values.clone(), narrow(row.copies)?))))
            .chain(self.packed.rows().map(|row| Ok(row.unpacked())))
    }

    /// Every row that it holds, with its copies.
    pub fn all_rows(&self) -> Result<Changes, SqlError> {
        let rows: Changes = self.each_row().collect::<Result<_, _>>()?;
        check_copies(rows.iter().map(|(row, copies)| {
            (
                &row[..row.len().saturating_sub(self.hidden_columns)],
                *copies as Count,
            )
        }))?;
        Ok(rows)
    }

    /// The rows as they were before `changes`.
    pub fn published_rows(&self) -> Changes {
        let rows = self.each_row().flatten();
        let undone = (self.changes.iter().flatten()).map(|(row, copies)| (row.clone(), -copies));
        let packed = (self.packed_changes.iter()).map(|it| it.clone().negated().unpacked());
        net(rows.chain(undone).chain(packed).collect())
    }

    /// The rows that are within the threshold, in order.
    pub fn ranked(&self, threshold: Option<&Rank>) -> Vec<&Found> {
        debug_assert!(self.stale.is_empty(), "some parts have not been merged");
        let rows = self.groups.values().filter_map(|group| group.row.as_ref());
        let mut rows: Vec<_> = rows.filter(|row| is_within(&row.rank, threshold)).collect();
        rows.sort_unstable_by(|a, b| a.rank.cmp(&b.rank));
        rows
    }
}

/// Applies a cell's changes to its part, and to the merge of all the group's parts if that is kept.
/// Returns the memory of the values that have come, and of those that have gone.
fn apply_changes(
    part: &mut Group,
    mut merged: Option<&mut Group>,
    changes: Group,
) -> (usize, usize) {
    let (mut added, mut freed) = (0, 0);
    (part.partial, part.counted) = (changes.partial, changes.counted);
    for (index, (values, changed)) in part.distinct.iter_mut().zip(changes.distinct).enumerate() {
        let mut all = merged.as_mut().and_then(|it| it.distinct.get_mut(index));
        for (value, count) in changed {
            let before = match count {
                0 => values.remove(&value),
                _ => values.insert(value.clone(), count),
            };
            match (before, count) {
                (None, 1..) => added += value_bytes(&value),
                (Some(_), 0) => freed += value_bytes(&value),
                _ => {}
            }
            match (&mut all, before.unwrap_or(0)) {
                (Some(all), before) if count > before => add_value(all, &value, count - before),
                (Some(all), before) if count < before => remove_value(all, &value, before - count),
                _ => {}
            }
        }
    }
    (added, freed)
}

/// Fails if equal rows of several groups together have more copies than a subscriber can be told.
pub(crate) fn check_copies<'a>(
    rows: impl Iterator<Item = (&'a [Value], Count)> + Clone,
) -> Result<(), SqlError> {
    let all = rows.clone().map(|(_, copies)| copies);
    if narrow(all.fold(0, Count::saturating_add)).is_ok() {
        return Ok(());
    }
    let mut sums = Map::<_, Count>::default();
    for (row, copies) in rows {
        let sum = sums.entry(ExactRow(row)).or_default();
        *sum = sum.saturating_add(copies);
        narrow(*sum)?;
    }
    Ok(())
}

/// A bag's count as a subscriber gets it.
pub(crate) fn narrow(copies: Count) -> Result<i64, SqlError> {
    i64::try_from(copies).map_err(|_| SqlError::out_of_range("bigint"))
}
