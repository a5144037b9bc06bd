//! The product of payloads. Each aggregate enters the tree at one place, so a product only lines up
//! its operands' measures and scales each by the other operands' counts.

use skewproof_aggregate::Count;

use crate::payload::{Form, Layout, set_wide, wide, with_form};
use crate::storage::{Block, Row, Width};
use crate::word::Word;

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
        layout: &Layout,
    ) -> Self {
        rows.resize(counts.len());
        for (row, count) in rows.words_mut().zip(counts) {
            set_wide(&mut row[key.words..], 0, count);
        }
        Self {
            rows,
            key,
            counters: 1,
            extremes: layout.extremes_at(),
            sums: 0,
        }
    }

    /// Makes each row the payload of every way to take one of its combinations and one of its
    /// operand's, which is at `place`. Operands must come in the order that [`Layout::product`]
    /// was given.
    #[inline(always)]
    pub fn multiply<'r>(
        &mut self,
        layout: &Layout,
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

    /// Scales the measures of each side by the count of the other. `held` was the row's count.
    fn multiply_counters_and_sums(
        &mut self,
        index: usize,
        held: Count,
        layout: &Layout,
        operand: Row<'_>,
    ) {
        let product = self.rows.row_mut(index).after(self.key);
        let copies = layout.count(operand.words, 0);
        if copies != 1 {
            for position in 1..self.counters {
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

/// Multiplies the counts, and copies the operand's extremes to `extremes`. Returns the old count.
#[inline(always)]
fn multiply_words(form: Form, product: &mut [Word], extremes: usize, operand: &[Word]) -> Count {
    let held = wide(product, 0);
    set_wide(product, 0, times(held, form.count(operand, 0)));
    product[extremes..][..form.extremes]
        .copy_from_slice(&operand[form.extremes_at()..][..form.extremes]);
    held
}
