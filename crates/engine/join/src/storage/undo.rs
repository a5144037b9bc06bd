//! A factor's undo records: copies of rows as they were before their first change in a version.
//! They are numbered from the first ever made, and dropped from the front.

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::ops::Range;

use super::rows::Writer;
use super::{Block, Row, VersionMark, Width, prefetch_all, unrolled};

/// Records are allocated, and freed, this many at a time.
const PAGE: u64 = 256;
const SAMPLED_PAGES: usize = 4;

/// Copies of rows, in the order they were made.
pub(super) struct Copies {
    pub rows: Block,
    pub numbers: Vec<u32>,
}

impl Copies {
    pub fn new(width: Width) -> Self {
        Self {
            rows: Block::new(width),
            numbers: Vec::new(),
        }
    }

    pub fn push(&mut self, number: u32, row: Row<'_>) {
        self.rows.push(row);
        self.numbers.push(number);
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.numbers.capacity() * size_of::<u32>()
    }
}

#[derive(Default)]
pub(super) struct Undo {
    width: Width,
    /// Every page is allocated at its full size. The records from `end` on hold no valid data.
    pages: VecDeque<Copies>,
    /// Dropped pages, kept for reuse. There are never more of them than there are pages in use.
    spare: Vec<Copies>,
    /// The records before `start` have been dropped.
    start: u64,
    end: u64,
}

impl Undo {
    pub fn new(width: Width) -> Self {
        Self {
            width,
            ..Self::default()
        }
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    #[inline]
    fn split(&self, record: u64) -> (usize, usize) {
        let page = record / PAGE - self.start / PAGE;
        (page as usize, (record % PAGE) as usize)
    }

    /// Makes an undo record for each of these rows that has not changed since the latest seal, and
    /// updates its stamp.
    ///
    /// A branch on that condition would be hard to predict. So every row is copied, and a copy that
    /// was not needed is overwritten by the next.
    pub fn save(&mut self, rows: &mut Writer<'_>, numbers: &[u32], sealed: &VersionMark) {
        let mut numbers = numbers.iter();
        while numbers.len() > 0 {
            let (page, mut position) = self.split(self.end);
            if page == self.pages.len() {
                self.add_page();
            }
            let (first, page) = (self.end - position as u64, &mut self.pages[page]);
            let end = (position + numbers.len()).min(PAGE as usize);
            prefetch_all(&page.rows.words[position * self.width.words..end * self.width.words]);
            prefetch_all(&page.numbers[position..end]);
            unrolled!(self.width.words, 3 | 4 | 5 | 6 | 7 | 8, |width| {
                for &number in &mut numbers {
                    let (row, copy) = (rows.get(number), page.rows.row_mut(position));
                    let (words, sums) = (&mut row.words[..width], &*row.sums);
                    let is_needed = !sealed.predates(number, Row { words, sums });
                    copy.words[..width].copy_from_slice(words);
                    if !sums.is_empty() && is_needed {
                        copy.sums.clone_from_slice(sums);
                    }
                    page.numbers[position] = number;
                    position += usize::from(is_needed);
                    let stamp = &mut words[width - 1];
                    *stamp = select_unpredictable(is_needed, first + position as u64, *stamp);
                    if position as u64 == PAGE {
                        break;
                    }
                }
            });
            self.end = first + position as u64;
        }
    }

    fn add_page(&mut self) {
        let page = self.spare.pop().unwrap_or_else(|| {
            let mut rows = Block::new(self.width);
            rows.resize(PAGE as usize);
            let numbers = vec![0; PAGE as usize];
            Copies { rows, numbers }
        });
        self.pages.push_back(page);
    }

    #[inline]
    pub fn get(&self, record: u64) -> (u32, Row<'_>) {
        debug_assert!((self.start..self.end).contains(&record));
        let (page, position) = self.split(record);
        let page = &self.pages[page];
        (page.numbers[position], page.rows.row(position))
    }

    /// The numbers of the rows in those of some records that remain, a page at a time.
    pub fn numbers(&self, records: Range<u64>) -> impl Iterator<Item = &[u32]> {
        let mut record = records.start.max(self.start);
        std::iter::from_fn(move || {
            let left = records.end.checked_sub(record).filter(|left| *left > 0)?;
            let ((page, position), len) = (self.split(record), left.min(PAGE - record % PAGE));
            record += len;
            Some(&self.pages[page].numbers[position..][..len as usize])
        })
    }

    /// The records before `end` that hold a row as it was at a mark.
    #[inline]
    pub fn of<'a>(
        &'a self,
        mark: &'a VersionMark,
        end: u64,
    ) -> impl Iterator<Item = (u32, Row<'a>)> {
        let records = (mark.records.max(self.start)..end).map(|record| self.get(record));
        records.filter(|&(number, row)| !mark.predates(number, row))
    }

    pub fn drop_before(&mut self, start: u64) {
        assert!((self.start..=self.end).contains(&start));
        let dropped = self.split(start).0;
        self.spare.extend(self.pages.drain(..dropped));
        self.spare.truncate(self.pages.len());
        self.start = start;
    }

    pub fn bytes(&self) -> usize {
        self.bytes_of(self.pages.len() + self.spare.len())
    }

    /// The same without the first page, which even one changed row takes.
    pub fn further_bytes(&self) -> usize {
        self.bytes_of((self.pages.len() + self.spare.len()).saturating_sub(1))
    }

    /// Pages differ only in what their sums have allocated, which is judged from a few.
    fn bytes_of(&self, pages: usize) -> usize {
        let sample = self
            .pages
            .iter()
            .step_by(self.pages.len() / SAMPLED_PAGES + 1);
        let sampled = sample.len().max(1);
        sample.map(Copies::bytes).sum::<usize>() * pages / sampled
    }
}
