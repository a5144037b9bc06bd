//! The aggregates that a row carries beside its key, and their sum.
//!
//! A payload's words are the row's count, one counter for each COUNT, SUM and AVG (the values that
//! were not NULL), and one word for each MIN and MAX. Exact sums lie beside the words. All zeros
//! is the payload of nothing.
//!
//! A failed expression is one more measure: the least text of any error. So it spoils exactly the
//! groups that its record joins, and the same error shows whatever the order of arrival.

use std::cmp::Ordering;

use skewproof_aggregate::{Count, ExactSum};
use skewproof_query::{Argument, Expr, Function, SqlError, Type, Value, View};

use crate::storage::{Row, RowMut, Width};
use crate::word::{Boxes, NULL, Word, can_be_boxed, is_boxed};

/// A least or greatest value.
#[derive(Clone, Copy)]
pub(crate) struct Extreme {
    /// The aggregate that it serves, or `None` for a failure.
    pub aggregate: Option<usize>,
    pub ty: Type,
    /// How a value must compare with the one held to replace it.
    pub wins: Ordering,
}

/// Which measures a payload has. The numbers are indexes into the view's aggregates.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    /// Counts of records take one word; counts of combinations take two.
    wide: bool,
    pub counters: Vec<usize>,
    pub extremes: Vec<Extreme>,
    pub sums: Vec<usize>,
}

/// What a loop over payloads must know of their layout.
#[derive(Clone, Copy)]
pub(crate) struct Form {
    pub wide: bool,
    pub counters: usize,
    pub extremes: usize,
    /// Whether it is known that no extreme is boxed.
    pub is_plain: bool,
}

impl Form {
    /// The first word after the counts.
    #[inline(always)]
    pub fn extremes_at(self) -> usize {
        (1 + self.counters) << usize::from(self.wide)
    }

    #[inline(always)]
    pub fn count(self, words: &[Word], position: usize) -> Count {
        if self.wide {
            wide(words, position)
        } else {
            words[position].into()
        }
    }

    #[inline(always)]
    fn add_count(self, total: &mut [Word], term: &[Word], position: usize) -> Count {
        if self.wide {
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
            (false, 0, 0) (false, 0, 1) (false, 0, 2) (false, 1, 0)
            (true, 0, 0) (true, 0, 1) (true, 0, 2) (true, 1, 0))
    };
    ($known:expr, $form:ident, $body:expr, $(($wide:tt, $counters:tt, $extremes:tt))*) => {{
        match $known {
            $($crate::payload::Form { wide: $wide, counters: $counters, extremes: $extremes, is_plain: true } => {
                let $form = $crate::payload::Form { wide: $wide, counters: $counters, extremes: $extremes, is_plain: true };
                $body
            })*
            $form => $body,
        }
    }};
}
pub(crate) use with_form;

impl Layout {
    /// The layout for the values of some aggregates' arguments.
    pub fn of(view: &View, aggregates: &[usize], can_fail: bool) -> Self {
        let mut layout = Self::default();
        let mut can_fail = can_fail;
        for &index in aggregates {
            let Some(argument) = argument(view, index) else {
                continue;
            };
            can_fail |= argument.can_fail();
            let extreme = |wins| Extreme {
                aggregate: Some(index),
                ty: argument.ty(),
                wins,
            };
            match view.aggregates[index].function {
                Function::Min => layout.extremes.push(extreme(Ordering::Less)),
                Function::Max => layout.extremes.push(extreme(Ordering::Greater)),
                Function::Count => layout.counters.push(index),
                Function::Sum | Function::Avg => {
                    layout.counters.push(index);
                    layout.sums.push(index);
                }
            }
        }
        if can_fail {
            layout.extremes.push(Extreme {
                aggregate: None,
                ty: Type::Text,
                wins: Ordering::Less,
            });
        }
        layout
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
        }
        product
    }

    #[inline(always)]
    pub fn form(&self) -> Form {
        Form {
            wide: self.wide,
            counters: self.counters.len(),
            extremes: self.extremes.len(),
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
    pub fn count_words(&self) -> usize {
        1 + usize::from(self.wide)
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
    pub fn failures(&self, words: &[Word]) -> impl Iterator<Item = Word> {
        let held = self.extremes.iter().zip(&words[self.extremes_at()..]);
        held.filter(|(extreme, word)| extreme.aggregate.is_none() && **word != NULL)
            .map(|(_, word)| *word)
    }

    /// Returns the new count. `form` must be this layout's.
    #[inline(always)]
    pub fn add(&self, form: Form, total: RowMut<'_>, term: Row<'_>, boxes: &Boxes) -> Count {
        let (first, width) = (form.extremes_at(), form.extremes_at() + form.extremes);
        let (held, offered) = (&mut total.words[..width], &term.words[..width]);
        for (at, extreme) in (first..).zip(&self.extremes[..form.extremes]) {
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

    /// Adds the second row of each pair to the first, among records' payloads that lie in columns.
    /// The second is in no other pair, and is of no use afterwards.
    pub fn add_rows(
        &self,
        words: &mut [Vec<Word>],
        sums: &mut [Vec<ExactSum>],
        pairs: &[(usize, usize)],
        boxes: &Boxes,
    ) {
        debug_assert!(!self.wide);
        let form = self.form_under(boxes);
        let (counts, extremes) = words.split_at_mut(form.extremes_at());
        for counts in counts {
            for &(total, term) in pairs {
                counts[total] = counts[total].saturating_add(counts[term]);
            }
        }
        for (extreme, words) in self.extremes.iter().zip(extremes) {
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
    #[inline(always)]
    fn winner(&self, form: Form, held: Word, offered: Word, boxes: &Boxes) -> Word {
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

/// An error as a value that orders as errors do.
pub(crate) fn failure_value(error: &SqlError) -> Value {
    format!("{} {}", error.code, error.message).as_str().into()
}

/// The reverse of [`failure_value`].
pub(crate) fn failure_of(value: &Value) -> SqlError {
    let text = value.to_string();
    let (code, message) = text.split_once(' ').unwrap_or(("XX000", &text));
    SqlError::new(code, message)
}

/// Keeps the lesser error, and says whether that is the new one.
pub(crate) fn keep_least(least: &mut Option<SqlError>, error: &SqlError) -> bool {
    let is_less = least.as_ref().is_none_or(|known| error < known);
    if is_less {
        *least = Some(error.clone());
    }
    is_less
}
