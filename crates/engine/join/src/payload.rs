//! The aggregates that a row carries beside its key, and their sum.
//!
//! A payload's words are the row's count, one counter for each COUNT, SUM and AVG (the values that
//! were not NULL), and one word for each MIN and MAX. Exact sums lie beside the words. All zeros
//! is the payload of nothing.
//!
//! In a table's view, the first extremes are the columns of the greatest record. They are compared
//! as one tuple, and replaced together.
//!
//! # Failures
//!
//! Counts and aggregates cover only the combinations on which no expression failed, which is the
//! answer under `on_error = 'skip'`. A failure is one more measure beside them: the least
//! [`Failure`](skewproof_aggregate::Failure), as text. A failed record has a count of zero and that
//! measure, and still joins. So the failure reaches exactly the groups that the record would have,
//! whatever the order of arrival, and `'fail'` needs no other state. It follows that:
//!
//! - A row holds something if its count is above zero *or* it has a failure.
//! - A row whose count is zero has no values: see [`crate::product::Product::finish`].
//!
//! An expression across aliases also adds a counter, [`FAILED`], of the combinations that it failed
//! on.

use std::cmp::Ordering;

use skewproof_aggregate::{Count, ExactSum};
use skewproof_query::{Argument, Expr, Function, Type, Value, View};

use crate::storage::{Row, RowMut, Width};
use crate::weight::WIDE_WORDS;
use crate::word::{Boxes, NULL, Word, can_be_boxed, is_boxed, of_double};

/// Among a layout's counters: the combinations of good records that failed across aliases.
pub(crate) const FAILED: usize = usize::MAX;

/// A least or greatest value.
#[derive(Clone, Copy)]
pub(crate) struct Extreme {
    /// The aggregate that it serves, or `None` for a failure.
    pub aggregate: Option<usize>,
    /// Whether it comes from an expression across aliases.
    pub is_across: bool,
    pub ty: Type,
    /// How a value must compare with the one held to replace it.
    pub wins: Ordering,
}

/// Which measures a payload has. The numbers are indexes into the view's aggregates.
#[derive(Clone, Default)]
pub(crate) struct PayloadLayout {
    /// Counts of records take one word. Counts of combinations take two, or three as weights.
    pub wide: bool,
    /// Whether its counts are [weights](crate::weight).
    pub is_signed: bool,
    pub counters: Vec<usize>,
    pub extremes: Vec<Extreme>,
    /// How many of the first extremes are the columns of one record.
    pub latest: usize,
    pub sums: Vec<usize>,
    /// Those of the sums that are tallies.
    pub tallies: Vec<usize>,
}

/// What a loop over payloads must know of their layout.
#[derive(Clone, Copy)]
pub(crate) struct Form {
    /// How many words a count takes.
    pub count_words: usize,
    pub counters: usize,
    pub extremes: usize,
    pub latest: usize,
    /// Whether it is known that no extreme is boxed.
    pub is_plain: bool,
}

impl Form {
    /// The first word after the counts.
    #[inline(always)]
    pub fn extremes_at(self) -> usize {
        (1 + self.counters) * self.count_words
    }

    /// The form of the weights behind such a payload.
    #[inline(always)]
    pub fn weights(self) -> Self {
        Self {
            count_words: if self.count_words > 1 { WIDE_WORDS } else { 1 },
            extremes: 0,
            ..self
        }
    }

    #[inline(always)]
    pub fn count(self, words: &[Word], position: usize) -> Count {
        if self.count_words > 1 {
            wide(words, position)
        } else {
            words[position].into()
        }
    }

    #[inline(always)]
    fn add_count(self, total: &mut [Word], term: &[Word], position: usize) -> Count {
        if self.count_words > 1 {
            let sum = wide(total, position).saturating_add(wide(term, position));
            set_wide(total, position, sum);
            sum
        } else {
            total[position] = total[position].saturating_add(term[position]);
            total[position].into()
        }
    }
}

/// Compiles a loop once for each usual form of payload, so that the loops within it unroll.
macro_rules! with_form {
    ($known:expr, |$form:ident| $body:expr) => {
        with_form!($known, $form, $body,
            (1, 0, 0) (1, 0, 1) (1, 0, 2) (1, 1, 0)
            (2, 0, 0) (2, 0, 1) (2, 0, 2) (2, 1, 0))
    };
    ($known:expr, $form:ident, $body:expr, $(($words:tt, $counters:tt, $extremes:tt))*) => {{
        match $known {
            $($crate::payload::Form { count_words: $words, counters: $counters, extremes: $extremes, latest: 0, is_plain: true } => {
                let $form = $crate::payload::Form { count_words: $words, counters: $counters, extremes: $extremes, latest: 0, is_plain: true };
                $body
            })*
            $form => $body,
        }
    }};
}
pub(crate) use with_form;

impl PayloadLayout {
    /// The layout for the values of some aggregates' arguments. `is_across` says that its rows are
    /// combinations and not records, and `can_fail` that some other expression can fail on them.
    pub fn of(view: &View, aggregates: &[usize], is_across: bool, can_fail: bool) -> Self {
        let mut layout = Self::default();
        let mut can_fail = can_fail;
        for &index in aggregates {
            let Some(argument) = argument(view, index) else {
                continue;
            };
            can_fail |= argument.can_fail();
            let extreme = |wins| Extreme {
                aggregate: Some(index),
                is_across,
                ty: argument.ty(),
                wins,
            };
            match view.aggregates[index].function {
                Function::Min => layout.extremes.push(extreme(Ordering::Less)),
                Function::Max => layout.extremes.push(extreme(Ordering::Greater)),
                Function::Latest => {
                    layout.extremes.push(extreme(Ordering::Greater));
                    layout.latest += 1;
                }
                Function::Count => layout.counters.push(index),
                Function::Percentile(_) | Function::OfValues(_) => {}
                function @ (Function::Sum | Function::Avg | Function::Tally) => {
                    (layout.tallies).extend((function == Function::Tally).then_some(index));
                    layout.counters.push(index);
                    layout.sums.push(index);
                }
            }
        }
        if can_fail {
            layout.counters.extend(is_across.then_some(FAILED));
            layout.extremes.push(Extreme {
                aggregate: None,
                is_across,
                ty: Type::Text,
                wins: Ordering::Less,
            });
        }
        layout
    }

    /// The layout of the weights of signed records: this one's counts and sums, but signed.
    pub fn weights(&self) -> Self {
        Self {
            is_signed: true,
            extremes: Vec::new(),
            ..self.clone()
        }
    }

    /// The layout of a [`crate::product::Product`] of these operands.
    pub fn product<'a>(operands: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut product = Self {
            wide: true,
            ..Self::default()
        };
        for operand in operands {
            product.counters.extend(&operand.counters);
            product.extremes.extend(&operand.extremes);
            product.sums.extend(&operand.sums);
            product.tallies.extend(&operand.tallies);
        }
        product
    }

    #[inline(always)]
    pub fn form(&self) -> Form {
        Form {
            count_words: self.count_words(),
            counters: self.counters.len(),
            extremes: self.extremes.len(),
            latest: self.latest,
            is_plain: false,
        }
    }

    /// The form of payloads whose boxed values are all in `boxes`.
    pub fn form_under(&self, boxes: &Boxes) -> Form {
        let is_plain = |extreme: &Extreme| boxes.len() == 0 || !can_be_boxed(extreme.ty);
        Form {
            is_plain: self.extremes.iter().all(is_plain),
            ..self.form()
        }
    }

    /// How many words a count takes.
    #[inline(always)]
    pub fn count_words(&self) -> usize {
        1 + usize::from(self.wide) + usize::from(self.wide & self.is_signed)
    }

    /// The first word after the counts.
    #[inline]
    pub fn extremes_at(&self) -> usize {
        self.form().extremes_at()
    }

    #[inline]
    pub fn width(&self) -> Width {
        Width {
            words: self.extremes_at() + self.extremes.len(),
            sums: self.sums.len(),
        }
    }

    /// The row's count at position 0, or a counter at 1 and after.
    #[inline]
    pub fn count(&self, words: &[Word], position: usize) -> Count {
        self.form().count(words, position)
    }

    pub fn is_only_a_count(&self) -> bool {
        self.counters.is_empty() && self.extremes.is_empty()
    }

    pub fn can_fail(&self) -> bool {
        self.extremes
            .iter()
            .any(|extreme| extreme.aggregate.is_none())
    }

    /// The words of the failures that a payload has met.
    #[inline]
    pub fn failures(&self, words: &[Word]) -> impl Iterator<Item = Word> {
        let held = self.extremes.iter().zip(&words[self.extremes_at()..]);
        held.filter(|(extreme, word)| extreme.aggregate.is_none() && **word != NULL)
            .map(|(_, word)| *word)
    }

    /// Whether a payload stands for any record or combination, good or failed.
    #[inline]
    pub fn holds_any(&self, words: &[Word]) -> bool {
        self.count(words, 0) > 0 || self.failures(words).next().is_some()
    }

    /// The sum of a payload's [`FAILED`] counters.
    #[inline]
    pub fn failed_combinations(&self, words: &[Word]) -> Count {
        let failed = (1..).zip(&self.counters).filter(|(_, of)| **of == FAILED);
        failed.fold(0, |sum, (at, _)| sum.saturating_add(self.count(words, at)))
    }

    /// Returns the new count. `form` must be this layout's.
    #[inline(always)]
    pub fn add(&self, form: Form, total: RowMut<'_>, term: Row<'_>, boxes: &Boxes) -> Count {
        let (first, width) = (form.extremes_at(), form.extremes_at() + form.extremes);
        let (held, offered) = (&mut total.words[..width], &term.words[..width]);
        let rest = first + form.latest;
        if form.latest > 0 && self.is_later(|at| [offered[at], held[at]], boxes) {
            held[first..rest].copy_from_slice(&offered[first..rest]);
        }
        for (at, extreme) in (rest..).zip(&self.extremes[form.latest..form.extremes]) {
            held[at] = extreme.winner(form, held[at], offered[at], boxes);
        }
        if form.counters > 0 {
            for position in 1..1 + form.counters {
                form.add_count(held, offered, position);
            }
            for at in 0..self.sums.len() {
                total.sums[at].add(&term.sums[at]);
            }
        }
        form.add_count(held, offered, 0)
    }

    /// Whether one record is greater than another. `words` gives a word of both payloads. Of equal
    /// records, the first to have -0 for 0 is, so that their order of arrival never matters.
    #[inline]
    fn is_later(&self, words: impl Fn(usize) -> [Word; 2], boxes: &Boxes) -> bool {
        let columns = (self.extremes_at()..).zip(&self.extremes[..self.latest]);
        let mut orders = columns.clone().map(|(at, column)| {
            let is_negative_zero = |word| word == of_double(-0.0) && column.ty.is_float();
            match words(at).map(|word| word + Word::from(is_negative_zero(word))) {
                // NULL is the least word.
                [a, b] if a == NULL || b == NULL || !(is_boxed(a) || is_boxed(b)) => a.cmp(&b),
                [a, b] => boxes.compare(a, b, column.ty),
            }
        });
        let signs = || {
            columns
                .map(|(at, _)| words(at))
                .map(|[a, b]| b.cmp(&a))
                .find(|order| order.is_ne())
        };
        orders.find(|order| order.is_ne()).or_else(signs) == Some(Ordering::Greater)
    }

    /// Adds the second row of each pair to the first, among records' payloads that lie in columns.
    /// The second is in no other pair, and is of no use afterwards.
    pub fn add_rows(
        &self,
        words: &mut [Vec<Word>],
        sums: &mut [Vec<ExactSum>],
        pairs: &[(usize, usize)],
        boxes: &Boxes,
    ) {
        debug_assert!(self.is_signed || !self.wide);
        let form = self.form_under(boxes);
        for &(total, term) in pairs.iter().filter(|_| self.latest > 0) {
            if self.is_later(|at| [words[at][term], words[at][total]], boxes) {
                let columns = &mut words[form.extremes_at()..][..self.latest];
                (columns.iter_mut()).for_each(|column| column[total] = column[term]);
            }
        }
        let (counts, extremes) = words.split_at_mut(form.extremes_at());
        for count in counts.chunks_mut(form.count_words) {
            for &(total, term) in pairs {
                let mut carry = false;
                for words in &mut *count {
                    (words[total], carry) = words[total].carrying_add(words[term], carry);
                }
            }
        }
        for (extreme, words) in self.extremes.iter().zip(extremes).skip(self.latest) {
            for &(total, term) in pairs {
                words[total] = extreme.winner(form, words[total], words[term], boxes);
            }
        }
        for sums in sums {
            for &(total, term) in pairs {
                let term = std::mem::take(&mut sums[term]);
                sums[total].add(&term);
            }
        }
    }
}

impl Extreme {
    /// The least or the greatest of two words. NULL loses to any value.
    #[inline(always)]
    pub fn winner(&self, form: Form, held: Word, offered: Word, boxes: &Boxes) -> Word {
        let wins = if !form.is_plain && is_boxed(held) | is_boxed(offered) {
            offered != NULL && (held == NULL || boxes.compare(offered, held, self.ty) == self.wins)
        } else if self.wins == Ordering::Greater {
            offered > held
        } else {
            // NULL is the least word, and must lose here too.
            offered.wrapping_sub(1) < held.wrapping_sub(1)
        };
        std::hint::select_unpredictable(wins, offered, held)
    }
}

#[inline]
pub(crate) fn wide(words: &[Word], position: usize) -> Count {
    Count::from(words[2 * position]) | Count::from(words[2 * position + 1]) << 64
}

#[inline]
pub(crate) fn set_wide(words: &mut [Word], position: usize, count: Count) {
    words[2 * position] = count as u64;
    words[2 * position + 1] = (count >> 64) as u64;
}

/// The expression that an aggregate measures, unless it follows from counts and keys.
pub(crate) fn argument(view: &View, aggregate: usize) -> Option<&Expr> {
    match &view.aggregates[aggregate].argument {
        Argument::Local { expr, .. } | Argument::Across(expr) => Some(expr),
        Argument::Star | Argument::Distinct(_) => None,
    }
}

#[inline]
pub(crate) fn add_to_sum(sum: &mut ExactSum, value: &Value) {
    match *value {
        Value::Int(int) => sum.add_int(int.into()),
        Value::Decimal { digits, .. } => sum.add_int(digits),
        Value::Double(double) => sum.add_double(double),
        _ => {}
    }
}
