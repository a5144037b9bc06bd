//! The aggregates that a row carries beside its key, and their sum and product.
//!
//! A payload's words are the row's count, one counter for each COUNT, SUM and AVG (the values that
//! were not NULL), and one word for each MIN and MAX. Exact sums lie beside the words. All zeros
//! is the payload of nothing. Each aggregate enters the tree at one place, so a product only lines
//! up its operands' measures and scales each by the other operands' counts.
//!
//! A failed expression is one more measure: the least text of any error. So it spoils exactly the
//! groups that its record joins, and the same error shows whatever the order of arrival.

use std::cmp::Ordering;

use skewproof_aggregate::{Count, ExactSum};
use skewproof_query::{Argument, Expr, Function, SqlError, Type, Value, View};

use crate::storage::{Row, RowMut, Width};
use crate::word::{Boxes, NULL, Word};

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

    /// The layout that [`multiply`] writes for these operands.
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

    /// The first word after the counts.
    #[inline]
    pub fn extremes_at(&self) -> usize {
        (1 + self.counters.len()) << usize::from(self.wide)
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
        if self.wide {
            Count::from(words[2 * position]) | Count::from(words[2 * position + 1]) << 64
        } else {
            words[position].into()
        }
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

    #[inline]
    pub fn add(&self, total: RowMut<'_>, term: Row<'_>, boxes: &Boxes) {
        for position in 0..=self.counters.len() {
            if self.wide {
                let sum = self
                    .count(total.words, position)
                    .saturating_add(self.count(term.words, position));
                set_wide(total.words, position, sum);
            } else {
                total.words[position] = total.words[position].saturating_add(term.words[position]);
            }
        }
        for (at, extreme) in (self.extremes_at()..).zip(&self.extremes) {
            let (held, offered) = (total.words[at], term.words[at]);
            if offered != NULL {
                let wins = held == NULL || boxes.compare(offered, held, extreme.ty) == extreme.wins;
                total.words[at] = std::hint::select_unpredictable(wins, offered, held);
            }
        }
        for at in 0..self.sums.len() {
            total.sums[at].add(&term.sums[at]);
        }
    }
}

#[inline]
fn set_wide(words: &mut [Word], position: usize, count: Count) {
    words[2 * position] = count as u64;
    words[2 * position + 1] = (count >> 64) as u64;
}

/// Writes the payload of every way to take one combination from each operand.
#[inline]
pub(crate) fn multiply(layout: &Layout, product: RowMut<'_>, operands: &[(&Layout, Row<'_>)]) {
    let count_without = |left_out: usize| {
        let others = operands
            .iter()
            .enumerate()
            .filter(|(index, _)| *index != left_out);
        others.fold(1, |count: Count, (_, (layout, row))| {
            count.saturating_mul(layout.count(row.words, 0))
        })
    };
    set_wide(product.words, 0, count_without(operands.len()));
    let (mut counter, mut extreme, mut sum) = (1, layout.extremes_at(), 0);
    for (index, (layout, row)) in operands.iter().enumerate() {
        for at in layout.extremes_at()..layout.width().words {
            product.words[extreme] = row.words[at];
            extreme += 1;
        }
        if layout.counters.is_empty() {
            continue;
        }
        let copies = count_without(index);
        for position in 1..=layout.counters.len() {
            set_wide(
                product.words,
                counter,
                layout.count(row.words, position).saturating_mul(copies),
            );
            counter += 1;
        }
        for term in &row.sums[..layout.sums.len()] {
            product.sums[sum] = if copies == 1 {
                term.clone()
            } else {
                term.times(copies)
            };
            sum += 1;
        }
    }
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
