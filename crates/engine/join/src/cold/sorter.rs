//! Sorts keys a little at a time: short runs first, which are then merged as the keys are taken.

use crate::word::Word;

#[derive(Default)]
pub(super) struct Sorter {
    /// The words in an item, of which the last is its label.
    width: usize,
    /// A heap, by each run's next item. A run is its items, and where the next one starts.
    runs: Vec<(Vec<Word>, usize)>,
}

impl Sorter {
    /// Adds some items, which lie one after another.
    pub fn add(&mut self, items: &[Word], width: usize) {
        let items = items.chunks_exact(width);
        let mut sorted = Vec::from_iter(items.map(|item| ((item[0], item[1]), item)));
        sorted.sort_unstable();
        if sorted.is_empty() {
            return;
        }
        let mut run = Vec::with_capacity(sorted.len() * width);
        sorted
            .iter()
            .for_each(|(_, item)| run.extend_from_slice(item));
        self.width = width;
        self.runs.push((run, 0));
        let mut at = self.runs.len() - 1;
        while at > 0 && self.next_of(at) < self.next_of((at - 1) / 2) {
            self.runs.swap(at, (at - 1) / 2);
            at = (at - 1) / 2;
        }
    }

    #[inline]
    fn next_of(&self, run: usize) -> &[Word] {
        let (items, next) = &self.runs[run];
        &items[*next..][..self.width]
    }

    /// Takes the least item, and returns its label.
    pub fn pop(&mut self) -> Option<Word> {
        let (items, next) = self.runs.first_mut()?;
        *next += self.width;
        let label = items[*next - 1];
        if *next == items.len() {
            self.runs.swap_remove(0);
        }
        let mut at = 0;
        while 2 * at + 1 < self.runs.len() {
            let (left, right) = (2 * at + 1, (2 * at + 2).min(self.runs.len() - 1));
            let child = if self.next_of(right) < self.next_of(left) {
                right
            } else {
                left
            };
            if self.next_of(at) <= self.next_of(child) {
                break;
            }
            self.runs.swap(at, child);
            at = child;
        }
        Some(label)
    }

    pub fn bytes(&self) -> usize {
        self.runs.iter().map(|run| size_of_val(&run.0[..])).sum()
    }
}
