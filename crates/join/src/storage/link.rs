//! The number of one table's row, kept in a row of another.

use super::Rows;
use crate::word::Word;

/// Half a word of a row, which holds one more than a row's number.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    word: usize,
    shift: u32,
}

impl Link {
    /// One of the links that lie two to a word from `first` on.
    pub fn new(first: usize, number: usize) -> Self {
        Self {
            word: first + number / 2,
            shift: number as u32 % 2 * 32,
        }
    }

    /// [`super::NO_ROW`] until it is set.
    #[inline(always)]
    pub fn get(self, row: &[Word]) -> u32 {
        ((row[self.word] >> self.shift) as u32).wrapping_sub(1)
    }

    /// A link is only ever set to one row.
    #[inline(always)]
    pub fn set(self, row: &mut [Word], target: u32) {
        row[self.word] |= Word::from(target + 1) << self.shift;
    }
}

/// Where a change goes after it is stored. Asking for that row while storing hides the wait.
#[derive(Clone, Copy)]
pub(crate) struct Onward<'a> {
    pub link: Link,
    pub rows: &'a Rows,
}
