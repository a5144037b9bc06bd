//! Keeps a table's rows in the chains of its parents, and walks those chains.

use super::{Keys, Lookup, Table};
use crate::storage::{Chain, NO_ROW, Rows, STRIDE};
use crate::word::Word;

impl Table {
    /// Replaces each of some `rows` of a child with the row whose key is in its `columns`. A new key
    /// gets a row of zeros.
    pub fn locate_parents(&mut self, child: &Rows, columns: &[usize], rows: &mut [u32]) {
        let step = columns.len();
        let mut words = vec![0; rows.len() * step];
        // Rows with one parent often come together, and then it is sought once.
        let (mut distinct, mut last) = (0, None);
        for slot in rows.iter_mut() {
            let row = child.words(*slot);
            let mut differs = Word::from(last.is_none());
            for (word, &column) in words[distinct * step..].iter_mut().zip(columns) {
                *word = row[column];
                differs |= row[column] ^ last.unwrap_or(row)[column];
            }
            (distinct, last) = (distinct + usize::from(differs != 0), Some(row));
            *slot = distinct as u32 - 1;
        }
        let (words, found) = (&words[..], &mut [0; STRIDE][..distinct]);
        self.locate_keys(Keys { words, step }, found);
        rows.iter_mut()
            .for_each(|slot| *slot = found[*slot as usize]);
    }

    /// Brings the lookups up to date. Until this is called they may lack the last few rows, because
    /// rows are linked a stride at a time to overlap their cache misses.
    pub fn update_lookups(&mut self) {
        self.link_when(1);
    }

    pub(super) fn link_when(&mut self, waiting: usize) {
        while !self.lookups.is_empty() && self.unlinked_rows() >= waiting {
            let (rows, found) = (&mut [0; STRIDE], &mut [0; STRIDE]);
            let rows = self.take_unlinked(rows);
            skewproof_slice::spend(rows.len());
            for Lookup { columns, parent } in &mut self.lookups {
                parent.link(&self.rows, self.is_removable, columns, rows, found);
            }
        }
    }

    /// Lets its rows be removed, and returns whether that is new. If so, the caller must
    /// [link backward](crate::storage::Chains::link_backward) the chains of any parent but its lookups.
    /// Every new row of a table that `is_fact` counts as unlinked from now on, even if it has no parent.
    pub fn make_removable(&mut self, is_fact: bool) -> bool {
        self.is_child |= is_fact;
        if std::mem::replace(&mut self.is_removable, true) {
            return false;
        }
        (self.lookups.iter_mut()).for_each(|lookup| lookup.parent.chains.link_backward());
        true
    }

    /// How many new rows of a child are in no chain yet.
    pub fn unlinked_rows(&self) -> usize {
        (self.rows.len() - self.unlinked.0) as usize + self.unlinked.1.len()
    }

    /// At most a stride of those rows. The caller must link them to every parent.
    pub fn take_unlinked<'a>(&mut self, rows: &'a mut [u32; STRIDE]) -> &'a [u32] {
        let rows = &mut rows[..self.unlinked_rows().min(STRIDE)];
        let (next, reused) = &mut self.unlinked;
        let (old, new) = rows.split_at_mut(reused.len().min(STRIDE));
        old.copy_from_slice(&reused[reused.len() - old.len()..]);
        reused.truncate(reused.len() - old.len());
        (new.iter_mut().zip(*next..)).for_each(|(slot, row)| *slot = row);
        *next += new.len() as u32;
        rows
    }

    /// Chains at most a stride of its child's rows, and returns the parent of each.
    pub fn link_children<'a>(
        &mut self,
        child: &Self,
        columns: &[usize],
        rows: &[u32],
        found: &'a mut [u32; STRIDE],
    ) -> &'a [u32] {
        self.link(&child.rows, child.is_removable, columns, rows, found)
    }

    fn link<'a>(
        &mut self,
        child: &Rows,
        is_removable: bool,
        columns: &[usize],
        rows: &[u32],
        found: &'a mut [u32; STRIDE],
    ) -> &'a [u32] {
        let found = &mut found[..rows.len()];
        found.copy_from_slice(rows);
        self.locate_parents(child, columns, found);
        for &parent in found.iter().filter(|_| is_removable) {
            let chain = self.chain(parent);
            if chain.len > 0 {
                self.chains.prefetch_previous(chain.first);
            } else if let Some(gained) = &mut self.gained {
                gained.push(parent);
            }
        }
        let mut parents = self.rows.write(found.iter().copied());
        for (&parent, &row) in found.iter().zip(rows) {
            if let Some(head) = parents.get(parent).words.last_mut() {
                *head = self.chains.link(*head, row, is_removable);
            }
        }
        found
    }

    /// Takes some of its child's rows out of the chains of their `parents`, and returns those that
    /// are left with no children.
    pub fn unlink_children(&mut self, rows: &[u32], parents: &[u32]) -> Vec<u32> {
        for (&parent, &row) in parents.iter().zip(rows) {
            self.rows.prefetch(parent);
            self.chains.prefetch(row);
        }
        let (mut stored, mut childless) = (self.rows.write(parents.iter().copied()), Vec::new());
        for (&parent, &row) in parents.iter().zip(rows) {
            if let Some(head) = stored.get(parent).words.last_mut() {
                *head = self.chains.unlink(*head, row);
                childless.extend((*head == 0).then_some(parent));
            }
        }
        childless
    }

    /// The child's rows under one row of a parent, or under [`NO_ROW`].
    #[inline]
    pub fn chain(&self, row: u32) -> Chain {
        match row {
            NO_ROW => Chain::default(),
            row => Chain::under(self.rows.words(row)),
        }
    }

    /// The parent table that implements a lookup.
    #[inline]
    pub fn lookup(&self, lookup: usize) -> &Self {
        &self.lookups[lookup].parent
    }

    /// How many rows have these values in a lookup's columns.
    pub fn count_under(&self, lookup: usize, key: &[Word]) -> usize {
        let parent = self.lookup(lookup);
        parent.chain(parent.find(key).unwrap_or(NO_ROW)).len as usize
    }

    /// From now on it notes the keys that a lookup gains.
    pub fn note_gained_keys(&mut self, lookup: usize) {
        self.make_removable(false);
        self.lookups[lookup].parent.gained.get_or_insert_default();
    }

    /// The words of those keys since the last call, unless they have gone again. Some may be repeated, or be zeros.
    pub fn take_gained_keys(&mut self, lookup: usize) -> Vec<Word> {
        self.update_lookups();
        let parent = &mut self.lookups[lookup].parent;
        let mut rows = parent
            .gained
            .as_mut()
            .map(std::mem::take)
            .unwrap_or_default();
        rows.dedup();
        let keys = rows
            .into_iter()
            .map(|row| &parent.rows.words(row)[..parent.keys]);
        keys.flatten().copied().collect()
    }

    /// The rows with these values in a lookup's columns.
    pub fn walk<'a>(&'a self, lookup: usize, key: &[Word]) -> impl Iterator<Item = u32> + use<'a> {
        let parent = self.lookup(lookup);
        let chain = parent.chain(parent.find(key).unwrap_or(NO_ROW));
        parent.chains.rows(chain)
    }

    /// Shows `visit` the child's rows under each of the `len` keys in `words`, with the key's
    /// position. The chains are walked side by side.
    pub fn walk_all(&self, words: &[Word], len: usize, mut visit: impl FnMut(usize, u32)) {
        let mut chains = Vec::new();
        for first in (0..len).step_by(STRIDE) {
            let found = &mut [NO_ROW; STRIDE][..STRIDE.min(len - first)];
            self.find_all(&words[first * self.keys..], found);
            let labelled = (0..).zip(found.iter().map(|&row| self.chain(row)));
            chains.extend(labelled.filter(|(_, chain)| chain.len > 0));
            while !chains.is_empty() {
                (self.chains).advance(&mut chains, STRIDE, |key, row| {
                    visit(first + key as usize, row)
                });
            }
        }
    }
}
