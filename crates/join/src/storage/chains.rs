//! Groups the rows of a table into chains, newest first, at four bytes a row.
//!
//! A chain is known by its *head*, one word that its owner keeps: its length and its first row. A
//! head of zero is an empty chain. Each step along a chain waits for the one before, so several
//! are best walked side by side.

use crate::word::Word;

/// Links are allocated this many at a time, and never move.
const CHUNK: usize = 1 << 14;

/// A chain, or what is left of one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Chain {
    pub len: u32,
    pub first: u32,
}

impl Chain {
    /// The chain whose head is the last word of a row.
    #[inline]
    pub fn under(row: &[Word]) -> Self {
        Self::of(row.last().copied().unwrap_or_default())
    }

    #[inline]
    fn of(head: Word) -> Self {
        Self {
            len: (head >> 32) as u32,
            first: head as u32,
        }
    }
}

#[derive(Default)]
pub(crate) struct Chains {
    len: u32,
    /// For each row, the one after it in its chain.
    next: Vec<Vec<u32>>,
}

impl Chains {
    /// How many rows have been linked.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Puts the next row in a chain, and returns the chain's new head.
    #[inline]
    pub(super) fn link(&mut self, head: Word) -> Word {
        let (row, chain) = (self.len, Chain::of(head));
        if (row as usize).is_multiple_of(CHUNK) {
            let room = if row == 0 { 0 } else { CHUNK };
            self.next.push(Vec::with_capacity(room));
        }
        self.next[row as usize / CHUNK].push(chain.first);
        self.len += 1;
        Word::from(chain.len + 1) << 32 | Word::from(row)
    }

    #[inline]
    fn next(&self, row: u32) -> u32 {
        self.next[row as usize / CHUNK][row as usize % CHUNK]
    }

    /// All but the first row of a chain that has one.
    #[inline]
    pub fn rest(&self, chain: Chain) -> Chain {
        Chain {
            len: chain.len - 1,
            first: self.next(chain.first),
        }
    }

    pub fn rows(&self, chain: Chain) -> impl Iterator<Item = u32> + use<'_> {
        (0..chain.len).scan(chain.first, |row, _| {
            Some(std::mem::replace(row, self.next(*row)))
        })
    }

    /// Takes at most `room` rows off some chains, and shows each to `visit` with its chain's
    /// label. No chain may be empty, and those that end are dropped.
    #[inline(always)]
    pub fn advance(
        &self,
        chains: &mut Vec<(u32, Chain)>,
        mut room: usize,
        mut visit: impl FnMut(u32, u32),
    ) {
        while (1..=room).contains(&chains.len()) {
            room -= chains.len();
            let mut kept = 0;
            for index in 0..chains.len() {
                let (label, chain) = chains[index];
                visit(label, chain.first);
                chains[kept] = (label, chain);
                kept += usize::from(chain.len > 1);
            }
            chains.truncate(kept);
            for (_, chain) in chains.iter_mut() {
                *chain = self.rest(*chain);
            }
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.next.iter().map(Vec::capacity).sum::<usize>() * size_of::<u32>()
    }
}
