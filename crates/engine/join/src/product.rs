//! The product of payloads. Each aggregate enters the tree at one place, so a product only lines up
//! its operands' measures and scales each by the other operands' counts.

use std::ops::Range;
use std::sync::Arc;

use skewproof_aggregate::Count;

use crate::payload::{FAILED, Form, PayloadLayout, set_wide, wide, with_form};
use crate::plan::{Home, Program, Relation};
use crate::storage::{Block, Row, RowMut, Width};
use crate::word::{NULL, Word};

#[inline(always)]
pub(crate) fn times(a: Count, b: Count) -> Count {
    if (a | b) >> 64 == 0 {
        Count::from(a as u64) * Count::from(b as u64)
    } else {
        a.saturating_mul(b)
    }
}

/// The payloads of some rows, which are multiplied by one operand after another.
pub(crate) struct Product<'a> {
    rows: &'a mut Block,
    key: Width,
    layout: &'a PayloadLayout,
    /// Where the next operand's measures go.
    counters: usize,
    extremes: usize,
    sums: usize,
}

impl<'a> Product<'a> {
    /// Makes `rows` into a row for each count, after room for a key. Its other words are left as
    /// they were, for the key and the operands to overwrite.
    #[inline(always)]
    pub fn new(
        rows: &'a mut Block,
        counts: impl ExactSizeIterator<Item = Count>,
        key: Width,
        layout: &'a PayloadLayout,
    ) -> Self {
        rows.resize(counts.len());
        for (row, count) in rows.words_mut().zip(counts) {
            set_wide(&mut row[key.words..], 0, count);
        }
        Self {
            rows,
            key,
            layout,
            counters: 1,
            extremes: layout.extremes_at(),
            sums: 0,
        }
    }

    /// Makes each row the payload of every way to take one of its combinations and one of its
    /// operand's, which is at `place`. Operands must come in the order that
    /// [`PayloadLayout::product`] was given.
    #[inline(always)]
    pub fn multiply<'r>(
        &mut self,
        layout: &PayloadLayout,
        place: Width,
        operands: impl Iterator<Item = Row<'r>>,
    ) {
        if self.counters > 1 || !layout.counters.is_empty() {
            for (index, operand) in operands.enumerate() {
                let (key, operand) = (self.key, operand.after(place));
                let product = self.rows.row_mut(index).after(key);
                let held =
                    multiply_words(layout.form(), product.words, self.extremes, operand.words);
                self.multiply_counters_and_sums(index, held, layout, operand);
            }
        } else {
            let (key, extremes) = (self.key.words, self.extremes);
            // Extremes are only copied.
            let known = Form {
                is_plain: true,
                ..layout.form()
            };
            with_form!(known, |form| {
                for (product, operand) in self.rows.words_mut().zip(operands) {
                    let operand = &operand.words[place.words..];
                    multiply_words(form, &mut product[key..], extremes, operand);
                }
            });
        }
        self.counters += layout.counters.len();
        self.extremes += layout.extremes.len();
        self.sums += layout.sums.len();
    }

    /// Ends the product. An operand that has only failures leaves no good combination, and the
    /// other operands' least and greatest values, which were merely copied, must go too.
    #[inline(always)]
    pub fn finish(self) {
        let Self { layout, key, .. } = self;
        if layout.can_fail() {
            let payloads = self.rows.words_mut().map(|row| &mut row[key.words..]);
            for payload in payloads.filter(|payload| wide(payload, 0) == 0) {
                let extremes = payload[layout.extremes_at()..]
                    .iter_mut()
                    .zip(&layout.extremes);
                for (word, _) in extremes.filter(|(_, extreme)| extreme.aggregate.is_some()) {
                    *word = NULL;
                }
            }
        }
    }

    /// Scales the measures of each side by the count of the other. `held` was the row's count.
    ///
    /// A combination that fails on both sides is counted once, by the side that was there first.
    fn multiply_counters_and_sums(
        &mut self,
        index: usize,
        held: Count,
        layout: &PayloadLayout,
        operand: Row<'_>,
    ) {
        let product = self.rows.row_mut(index).after(self.key);
        let copies = layout.count(operand.words, 0);
        let failed = layout.failed_combinations(operand.words);
        if copies != 1 || failed != 0 {
            for (position, &counted) in (1..self.counters).zip(&self.layout.counters) {
                let copies = copies.saturating_add(if counted == FAILED { failed } else { 0 });
                let counter = times(wide(product.words, position), copies);
                set_wide(product.words, position, counter);
            }
            for sum in &mut product.sums[..self.sums] {
                *sum = sum.times(copies);
            }
        }
        for position in 0..layout.counters.len() {
            let counter = times(layout.count(operand.words, 1 + position), held);
            set_wide(product.words, self.counters + position, counter);
        }
        let terms = &operand.sums[..layout.sums.len()];
        for (sum, term) in product.sums[self.sums..].iter_mut().zip(terms) {
            *sum = if held == 1 {
                term.clone()
            } else {
                term.times(held)
            };
        }
    }
}

/// Finishes a *coefficient*: a [`Product`] in which one operand was replaced by the payload of a
/// single record with no values, so that its real payload could be multiplied in later.
pub(crate) struct Substitution {
    product: Arc<Relation>,
    operand: Arc<Relation>,
    /// Which of the product's measures of each kind are the operand's.
    counters: Range<usize>,
    extremes: Range<usize>,
    sums: Range<usize>,
}

impl Substitution {
    /// For a relation that is an operand of a star.
    pub fn new(program: &Program, relation: usize) -> Self {
        let operand = Arc::clone(&program.relations[relation]);
        let Home::Operand { node, .. } = operand.home else {
            unreachable!("a factor is in no product");
        };
        let node = &program.nodes[node];
        let operands = node.sources.iter().flat_map(|source| &source.relations);
        let earlier = operands.take_while(|&&other| other != relation);
        let earlier =
            PayloadLayout::product(earlier.map(|&other| &program.relations[other].layout));
        let (own, range) = (&operand.layout, |start, len| start..start + len);
        Self {
            counters: range(earlier.counters.len(), own.counters.len()),
            extremes: range(earlier.extremes.len(), own.extremes.len()),
            sums: range(earlier.sums.len(), own.sums.len()),
            product: Arc::clone(&program.relations[node.output]),
            operand,
        }
    }

    /// The operand's position for the counter at this position of the product, if it is the operand's.
    #[inline]
    pub fn own_counter(&self, position: usize) -> Option<usize> {
        Some(1 + offset(&self.counters, position.checked_sub(1)?)?)
    }

    /// The same for the index of a least or greatest value.
    #[inline]
    pub fn own_extreme(&self, index: usize) -> Option<usize> {
        offset(&self.extremes, index)
    }

    /// The same for the index of a sum.
    #[inline]
    pub fn own_sum(&self, index: usize) -> Option<usize> {
        offset(&self.sums, index)
    }

    /// Writes the product of a coefficient and a payload of the operand. Neither may be empty.
    #[inline]
    pub fn apply(&self, coefficient: Row<'_>, payload: Row<'_>, out: RowMut<'_>) {
        let (layout, own) = (&self.product.layout, &self.operand.layout);
        let (held, copies) = (wide(coefficient.words, 0), own.count(payload.words, 0));
        let count = times(held, copies);
        set_wide(out.words, 0, count);
        for (position, &counted) in (1..).zip(&layout.counters) {
            let counter = match self.own_counter(position) {
                Some(position) => times(own.count(payload.words, position), held),
                None if counted == FAILED => {
                    let copies = copies.saturating_add(own.failed_combinations(payload.words));
                    times(wide(coefficient.words, position), copies)
                }
                None => times(wide(coefficient.words, position), copies),
            };
            set_wide(out.words, position, counter);
        }
        for (index, extreme) in layout.extremes.iter().enumerate() {
            let at = layout.extremes_at() + index;
            out.words[at] = match self.own_extreme(index) {
                _ if count == 0 && extreme.aggregate.is_some() => NULL,
                Some(index) => payload.words[own.extremes_at() + index],
                None => coefficient.words[at],
            };
        }
        for index in 0..layout.sums.len() {
            out.sums[index] = match self.own_sum(index) {
                Some(index) => payload.sums[index].times(held),
                None => coefficient.sums[index].times(copies),
            };
        }
    }
}

#[inline]
fn offset(range: &Range<usize>, index: usize) -> Option<usize> {
    range.contains(&index).then(|| index - range.start)
}

/// Multiplies the counts, and copies the operand's extremes to `extremes`. Returns the old count.
#[inline(always)]
fn multiply_words(form: Form, product: &mut [Word], extremes: usize, operand: &[Word]) -> Count {
    let held = wide(product, 0);
    set_wide(product, 0, times(held, form.count(operand, 0)));
    product[extremes..][..form.extremes]
        .copy_from_slice(&operand[form.extremes_at()..][..form.extremes]);
    held
}
