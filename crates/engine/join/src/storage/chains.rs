//! Groups the rows of a table into chains, newest first, at four bytes a row. Where rows can be
//! removed, a chain is linked both ways, for four bytes more.
//!
//! A chain is known by its *head*, one word that its owner keeps: its length and its first row. A
//! head of zero is an empty chain. Each step along a chain waits for the one before, so several
//! are best walked side by side.

use super::{NO_ROW, PAGE_ROWS, prefetch};
use crate::word::Word;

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
            first: (head as u32).wrapping_sub(1),
        }
    }

    /// A head holds one more than the first row, so that an empty chain starts at [`NO_ROW`].
    #[inline]
    fn head(len: u32, first: u32) -> Word {
        Word::from(len) << 32 | Word::from(first + 1)
    }
}

/// A row number for each row, in the same pages as the rows.
#[derive(Default)]
struct Links(Vec<Vec<u32>>);

impl Links {
    #[inline]
    fn get(&self, row: u32) -> &u32 {
        &self.0[row as usize / PAGE_ROWS][row as usize % PAGE_ROWS]
    }

    #[inline(always)]
    fn set(&mut self, row: u32, link: u32) {
        let (page, position) = (row as usize / PAGE_ROWS, row as usize % PAGE_ROWS);
        match self.0.get_mut(page).and_then(|page| page.get_mut(position)) {
            Some(held) => *held = link,
            None => *self.grow(page, position) = link,
        }
    }

    /// Makes room for a link, and returns its place.
    #[cold]
    fn grow(&mut self, page: usize, position: usize) -> &mut u32 {
        if page >= self.0.len() {
            self.0.resize(page + 1, Vec::new());
        }
        // Only the first page grows by steps, so that a small table stays small.
        let len = match page {
            0 => (position + 1).next_power_of_two(),
            _ => PAGE_ROWS,
        };
        self.0[page].resize(len, NO_ROW);
        &mut self.0[page][position]
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(Vec::capacity).sum::<usize>() * size_of::<u32>()
    }
}

#[derive(Default)]
pub(crate) struct Chains {
    /// For each row, the one after it in its chain, or [`NO_ROW`].
    next: Links,
    /// The same for the one before it, if rows can be removed.
    previous: Links,
}

impl Chains {
    /// Puts a row in a chain, and returns the chain's new head.
    #[inline(always)]
    pub(super) fn link(&mut self, head: Word, row: u32, is_removable: bool) -> Word {
        let Chain { len, first: next } = Chain::of(head);
        self.next.set(row, next);
        if is_removable {
            self.previous.set(row, NO_ROW);
            if next != NO_ROW {
                self.previous.set(next, row);
            }
        }
        Chain::head(len + 1, row)
    }

    /// Takes a removable row out of its chain, and returns the chain's new head.
    #[inline]
    pub(super) fn unlink(&mut self, head: Word, row: u32) -> Word {
        let Chain { len, mut first } = Chain::of(head);
        if len == 1 {
            debug_assert_eq!(first, row);
            return 0;
        }
        let (previous, next) = (*self.previous.get(row), self.next(row));
        match previous {
            NO_ROW => first = next,
            previous => self.next.set(previous, next),
        }
        if next != NO_ROW {
            self.previous.set(next, previous);
        }
        Chain::head(len - 1, first)
    }

    /// Links both ways the chains from which no row could be removed so far.
    pub fn link_backward(&mut self) {
        let pages = self.next.0.iter();
        self.previous = Links(pages.map(|page| vec![NO_ROW; page.len()]).collect());
        for (first, page) in (0..).step_by(PAGE_ROWS).zip(&self.next.0) {
            skewproof_slice::spend(page.len() / 8);
            let links = (first..).zip(page).filter(|(_, next)| **next != NO_ROW);
            links.for_each(|(row, &next)| self.previous.set(next, row));
        }
    }

    /// Frees the links of some pages of rows, none of which is in a chain.
    pub fn give_back(&mut self, pages: &[usize]) {
        for links in [&mut self.next, &mut self.previous] {
            for &page in pages {
                links.0.get_mut(page).map(std::mem::take);
            }
        }
    }

    /// Asks for the links of a removable row.
    #[inline]
    pub(super) fn prefetch(&self, row: u32) {
        prefetch(self.next.get(row));
        self.prefetch_previous(row);
    }

    #[inline]
    pub(super) fn prefetch_previous(&self, row: u32) {
        prefetch(self.previous.get(row));
    }

    #[inline]
    fn next(&self, row: u32) -> u32 {
        *self.next.get(row)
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
        self.next.bytes() + self.previous.bytes()
    }
}
