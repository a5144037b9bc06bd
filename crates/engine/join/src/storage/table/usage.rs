//! What a table notes of its rows once its cell may freeze them. See [`crate::cold`].

use crate::storage::{NO_ROW, PAGE_ROWS, RowSet, prefetch};

#[derive(Default)]
pub(crate) struct Usage {
    /// `None` until the cell may freeze rows.
    tick: Option<u16>,
    /// For each row, the tick in which it was last sought by its key in order to be written.
    written_at: Vec<u16>,
    /// How many such writes this tick has had.
    pub writes: usize,
    /// The rows of a dimension that are known to have no frozen fact row.
    with_all_children: RowSet,
}

impl Usage {
    pub fn set_tick(&mut self, tick: u16) {
        (self.tick, self.writes) = (Some(tick), 0);
    }

    #[inline]
    pub fn note_writes(&mut self, rows: &[u32]) {
        let Some(tick) = self.tick else {
            return;
        };
        self.writes += rows.len();
        for row in rows
            .iter()
            .filter(|row| **row != NO_ROW)
            .map(|row| *row as usize)
        {
            if row >= self.written_at.len() {
                let len = (2 * row + 1).min((row + 1).next_multiple_of(PAGE_ROWS));
                self.written_at.resize(len, 0);
            }
            self.written_at[row] = tick;
        }
    }

    #[inline]
    pub fn written_at(&self, row: u32) -> u16 {
        self.written_at.get(row as usize).copied().unwrap_or(0)
    }

    #[inline]
    pub fn prefetch(&self, row: u32) {
        prefetch(self.written_at.as_ptr().wrapping_add(row as usize));
    }

    pub fn has_all_children(&self, row: u32) -> bool {
        self.with_all_children.contains(row)
    }

    /// Returns whether that was not known before, in which case the caller must make it so.
    #[inline]
    pub fn note_all_children(&mut self, row: u32) -> bool {
        self.with_all_children.insert(row)
    }

    #[inline]
    pub fn doubt_children(&mut self, row: u32) {
        self.with_all_children.remove(row);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.written_at[..]) + self.with_all_children.bytes()
    }
}
