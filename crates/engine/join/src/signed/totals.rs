//! Replaces one term in a row of a node's relation.
//!
//! The word after the row's payload says how many terms it has. If it has two or more, and the
//! payload has extremes, the word instead names the row's [`Candidates`]. A row with a single term
//! needs none, because its extremes are that term's.

use std::hint::select_unpredictable;

use skewproof_aggregate::{Count, ExactSum};
use skewproof_hash::Map;

use super::Used;
use super::candidates::Candidates;
use crate::payload::{Form, PayloadLayout, set_wide, wide};
use crate::storage::{Row, RowMut, STRIDE, prefetch};
use crate::word::{Boxes, NULL, Word};

/// Set in a word that names a slot of [`Totals::candidates`].
const SLOT: Word = 1 << 63;

/// How a term changes. A term that is absent has counts and sums of zero, and extremes that mean
/// nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// It was absent.
    Enter,
    Update,
    /// It is absent now.
    Leave,
}

impl Step {
    /// For a term that is present before, or after, or both.
    #[inline(always)]
    pub fn between(was_present: bool, is_present: bool) -> Self {
        let step = select_unpredictable(is_present, Self::Update, Self::Leave);
        select_unpredictable(was_present, step, Self::Enter)
    }
}

/// What the rows of one relation need to know of their terms.
#[derive(Default)]
pub(crate) struct Totals {
    candidates: Vec<Candidates>,
    free: Vec<u32>,
    /// The memory that the candidates hold outside their slots.
    candidate_bytes: usize,
    /// By row and position, the low and high parts of each count that is stored as saturated.
    overflows: Map<(u32, usize), (Count, u64)>,
}

impl Totals {
    /// Whether any row has [`Candidates`].
    pub fn has_candidates(&self) -> bool {
        self.candidates.len() > self.free.len()
    }

    /// Whether the word after a row's payload names its [`Candidates`].
    pub fn names_candidates(word: Word) -> bool {
        word & SLOT != 0
    }

    /// Whether any count is too great to be stored in its row.
    pub fn has_overflows(&self) -> bool {
        !self.overflows.is_empty()
    }

    /// Asks for the candidates of at most a stride of rows, given the word after each one's payload.
    #[inline]
    pub fn prefetch(&self, words: impl Iterator<Item = Word>) {
        let (mut slots, mut len) = ([0; STRIDE], 0);
        for word in words {
            slots[len % STRIDE] = word as u32;
            len += usize::from(word & SLOT != 0);
        }
        let slots = slots[..len]
            .iter()
            .map(|&slot| &self.candidates[slot as usize]);
        slots.clone().for_each(|candidates| prefetch(candidates));
        slots.for_each(Candidates::prefetch);
    }

    /// `form` must be the layout's.
    #[inline(always)]
    pub fn replace(
        &mut self,
        layout: &PayloadLayout,
        form: Form,
        (row, total): (u32, RowMut<'_>),
        step: Step,
        [before, after]: [Row<'_>; 2],
        boxes: &Boxes,
    ) {
        for position in 0..1 + form.counters {
            let held = wide(total.words, position);
            let (less, more) = (wide(before.words, position), wide(after.words, position));
            let mut count = held.wrapping_sub(less).saturating_add(more);
            if count == Count::MAX || held == Count::MAX {
                count = self.replace_saturated((row, position), held, less, more);
            }
            set_wide(total.words, position, count);
        }
        let first = form.extremes_at();
        let (extremes, [terms, ..]) = total.words[first..].split_at_mut(form.extremes) else {
            unreachable!("a sum that can shrink has a word for its terms");
        };
        let old = &before.words[first..first + form.extremes];
        let new = &after.words[first..first + form.extremes];
        if form.extremes == 0 || *terms == Word::from(step != Step::Enter) {
            for (held, &new) in extremes.iter_mut().zip(new) {
                *held = if step == Step::Leave { NULL } else { new };
            }
            *terms = *terms + Word::from(step == Step::Enter) - Word::from(step == Step::Leave);
        } else if step != Step::Update || old.iter().zip(new).any(|(old, new)| old != new) {
            self.replace_extremes(layout, (extremes, terms), step, [old, new], boxes);
        }
        if form.counters > 0 {
            for (at, sum) in total.sums[..layout.sums.len()].iter_mut().enumerate() {
                if *terms == 0 {
                    *sum = ExactSum::default();
                } else {
                    sum.subtract(&before.sums[at]);
                    sum.add(&after.sums[at]);
                }
            }
        }
    }

    /// Keeps a saturated count's true value, so that it is exact again once enough terms have left.
    #[cold]
    fn replace_saturated(
        &mut self,
        at: (u32, usize),
        held: Count,
        less: Count,
        more: Count,
    ) -> Count {
        let (low, high) = self.overflows.remove(&at).unwrap_or((held, 0));
        let (low, carry) = low.overflowing_add(more);
        let (low, borrow) = low.overflowing_sub(less);
        let high = high + u64::from(carry) - u64::from(borrow);
        if high == 0 && low < Count::MAX {
            return low;
        }
        self.overflows.insert(at, (low, high));
        Count::MAX
    }

    /// For a row that has at least two terms, before the step or after it.
    #[inline(never)]
    fn replace_extremes(
        &mut self,
        layout: &PayloadLayout,
        (extremes, terms): (&mut [Word], &mut Word),
        step: Step,
        [old, new]: [&[Word]; 2],
        boxes: &Boxes,
    ) {
        if *terms & SLOT == 0 {
            assert!(
                *terms == 1 && step == Step::Enter,
                "a term is missing from its sum"
            );
            *terms = SLOT | Word::from(self.add_slot(Candidates::new(extremes)));
        }
        let slot = *terms as u32;
        let candidates = &mut self.candidates[slot as usize];
        self.candidate_bytes -= candidates.bytes();
        let (old, new) = (
            (step != Step::Enter).then_some(old),
            (step != Step::Leave).then_some(new),
        );
        candidates.replace(old, new, boxes);
        let form = layout.form();
        for (column, (held, extreme)) in extremes.iter_mut().zip(&layout.extremes).enumerate() {
            let best = extreme.winner(form, *held, new.map_or(NULL, |new| new[column]), boxes);
            let has_left = old.is_some_and(|old| old[column] == best)
                && new.is_none_or(|new| new[column] != best);
            *held = match has_left {
                true => candidates.winner(layout, column, boxes),
                false => best,
            };
        }
        if candidates.has_one_term(extremes.len()) {
            *candidates = Candidates::default();
            self.free.push(slot);
            *terms = 1;
        }
        self.candidate_bytes += candidates.bytes();
    }

    fn candidates_of(&self, word: Word) -> Option<&Candidates> {
        (word & SLOT != 0).then(|| &self.candidates[word as u32 as usize])
    }

    /// How many terms a row has, given the word after its payload.
    pub fn terms(&self, word: Word, layout: &PayloadLayout) -> u64 {
        (self.candidates_of(word)).map_or(word, |it| it.terms(layout.extremes.len()) as u64)
    }

    /// The extremes of all those terms, if the row has candidates.
    pub fn extremes_of_terms(&self, word: Word) -> Vec<Word> {
        self.candidates_of(word)
            .map_or(Vec::new(), Candidates::words)
    }

    /// Forgets the counts that were too great for a row, which is being blanked.
    pub fn forget_overflows(&mut self, row: u32, layout: &PayloadLayout) {
        (0..=layout.counters.len()).for_each(|at| _ = self.overflows.remove(&(row, at)));
    }

    /// Whether one of a row's counts is too great to be stored in it.
    pub fn has_overflow(&self, row: u32, layout: &PayloadLayout) -> bool {
        (0..=layout.counters.len()).any(|position| self.overflows.contains_key(&(row, position)))
    }

    /// Frees the candidates of a row that is freezing.
    pub fn release(&mut self, word: Word) {
        if word & SLOT != 0 {
            self.candidate_bytes -=
                std::mem::take(&mut self.candidates[word as u32 as usize]).bytes();
            self.free.push(word as u32);
        }
    }

    /// The word for a row that is thawing, given its [`Self::extremes_of_terms`].
    pub fn restore(&mut self, extremes: Vec<Word>, layout: &PayloadLayout, boxes: &Boxes) -> Word {
        SLOT | Word::from(self.add_slot(Candidates::of(extremes, layout.extremes.len(), boxes)))
    }

    fn add_slot(&mut self, candidates: Candidates) -> u32 {
        self.candidate_bytes += candidates.bytes();
        let slot = self.free.pop().unwrap_or_else(|| {
            self.candidates.push(Candidates::default());
            self.candidates.len() as u32 - 1
        });
        self.candidates[slot as usize] = candidates;
        slot
    }

    /// Marks the boxed words among the terms' extremes.
    pub fn mark(&self, used: &mut Used) {
        (self.candidates.iter()).for_each(|candidates| candidates.mark(used));
    }

    /// The part of [`Self::bytes`] that is free slots.
    pub fn spare_bytes(&self) -> usize {
        let used = self.candidates.len() - self.free.len();
        (self.candidates.capacity() - used) * size_of::<Candidates>()
            + self.free.capacity() * size_of::<u32>()
    }

    pub fn bytes(&self) -> usize {
        self.candidates.capacity() * size_of::<Candidates>()
            + self.free.capacity() * size_of::<u32>()
            + self.candidate_bytes
            + self.overflows.allocation_size()
    }
}
