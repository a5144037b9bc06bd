//! A selection compiled into what cells and the gateway both need to judge a group.
//!
//! A *whole* group lies in one cell, which finishes, filters and ranks it. A *spanning* group has
//! a *part* in each of several cells, and no one cell knows its row. [`Parts`] says which of those
//! parts the gateway must hear about.

use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Count, Failure, Group};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Expr, Function, Metered, OnError, Row, SqlError, Value, View};

use super::error_rows;
use super::key_set::KeySet;
use super::row_reader::RowReader;
use crate::ranking::rank::{self, Direction, Place, Rank};
use crate::ranking::{Ranked, Ranking};

/// How many digits a decimal mean certainly has, whatever scale its sum and count give it.
const SURE_DIGITS: u32 = 13;

/// A row that passed the filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Found {
    pub values: Row,
    pub copies: Count,
    /// Empty if the order of rows does not matter.
    pub rank: Rank,
    /// The error of a value that has overflowed, and that the filter, the order or an output needs,
    /// or else the error of the group's HAVING or of one of its columns.
    /// The row then has the earliest rank that it could have, and fails the read only if that is
    /// before the end of the limit.
    pub overflow: Option<Box<SqlError>>,
}

/// What a complete group gives the reader.
pub(crate) type Outcome = Result<Option<Found>, SqlError>;

/// How cells tell the gateway about their parts of spanning groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Parts {
    /// Under this plan, no group of the search spans cells.
    Absent,
    /// Every part is sent, and so is every change to it.
    #[default]
    Streamed,
    /// Some part of a group always ranks no later than the group does, as with a maximum or a key.
    /// So a cell only *nominates* a group when its part is within the threshold, and the gateway
    /// then asks for all the parts.
    Nominated,
    /// Parts add up, so a group can be within the threshold although none of them does. See
    /// `tally`.
    Tallied {
        /// The higher it is, the tighter the bounds and the more reports they take.
        precision: u8,
    },
}

/// How one place of a group's rank is bounded from a single part. A search has one for each leading
/// ORDER BY term.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Lead {
    /// An expression over the group keys, which has the same value in every part.
    Key(Expr, Direction),
    /// The part's own value of this aggregate.
    Aggregate(usize, Direction),
    /// A part says nothing about this place or later ones.
    Unknown,
}

/// A compiled selection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Search {
    /// The groups that the filter's equalities on keys leave.
    pub keys: KeySet,
    /// Other conditions that need only the group keys, written over them.
    pub key_filter: Vec<Expr>,
    /// The filter's conjuncts that `keys` does not cover. Like `order` and `outputs`, they are
    /// over the view's columns.
    pub filter: Vec<Expr>,
    /// Whether a row that passes now may fail to later.
    pub is_volatile: bool,
    /// `None` if the order of rows does not matter.
    pub order: Option<Vec<(Expr, Direction)>>,
    /// `None` for all of the view's columns.
    pub outputs: Option<Vec<Expr>>,
    /// Whether there is a LIMIT.
    pub has_limit: bool,
    /// Whether cells apply it. If so, the threshold is the rank of a row, and it tightens as
    /// better rows are found. If not, a threshold stands for a condition on an aggregate, is fixed,
    /// and applies only to parts.
    pub is_limited: bool,
    /// Whether it wants some listed groups, or every group of some slices. A subscription sends cells
    /// the plan only once, so it does not say so unless it [must](Search::sends_only_parts).
    pub is_slice: bool,
    /// Whether it is for a subscription to all its rows, which need no ranks.
    pub packs_rows: bool,
    /// The bits of the aggregates that decide a subscription's rows, if all are minima and maxima.
    pub extremes_read: u64,
    pub lead: Vec<Lead>,
    pub parts: Parts,
    pub on_error: OnError,
    /// Whether all its expressions, and the view's own, take little time on any row.
    pub is_cheap: bool,
    /// Whether a group's row is replaced by its errors. See `error_rows`.
    pub lists_errors: bool,
}

impl Search {
    /// Whether a group with these keys can pass the filter. Errors wait for [`Search::finish`].
    pub fn admits(&self, key: &[Value]) -> bool {
        let key = Metered::new(key);
        self.key_filter
            .iter()
            .all(|condition| key.eval(condition).map_or(true, |v| v.is_true()))
    }

    /// Whether cells send whole groups as if they were parts, in which case they need the plan
    /// only to count distinct values. That suits a slice, all of which is wanted anyway. An aggregate without GROUP BY
    /// requires it, because its row exists even when no cell has any part of it.
    pub fn sends_only_parts(&self) -> bool {
        self.parts == Parts::Streamed && self.is_slice
    }

    /// Applies HAVING, the filter, ORDER BY and the outputs to a complete group.
    pub fn finish(&self, view: &View, key: &[Value], group: &Group) -> Outcome {
        if self.lists_errors {
            return Ok(error_rows::encode(view, key, group).map(|values| Found {
                values,
                copies: 1,
                rank: Rank::new(),
                overflow: None,
            }));
        }
        let row = match group.finish(view, key, self.on_error) {
            Ok(Some(row)) => row,
            Ok(None) => return Ok(None),
            Err(error) => return self.failing_row(view, key, group, error).map(Some),
        };
        let reader = RowReader::new(&row);
        if !reader.passes(&self.filter)? {
            return Ok(None);
        }
        let mut rank = Rank::new();
        if let Some(order) = &self.order {
            rank.reserve_exact(order.len() + key.len());
            for (term, direction) in order {
                rank.push(match reader.value(term)? {
                    Some(value) => direction.place(value),
                    None if !direction.descending && is_count(view, term) => Place::Worst,
                    None => Place::Best,
                });
            }
            rank.extend(key.iter().map(|value| Direction::TIES.place(value.clone())));
        }
        let output = |output| reader.value(output).map(Option::unwrap_or_default);
        let outputs =
            (self.outputs.as_ref()).map(|all| Result::<Row, _>::from_iter(all.iter().map(output)));
        let outputs = outputs.transpose()?;
        let overflow = reader.overflow().or(row.check(|_| outputs.is_none()).err());
        let overflow = match overflow.map(|it| Failure::of_group(view, key, it).explain(view)) {
            Some(error) if !self.has_limit || rank.first() == Some(&Place::Best) => {
                return Err(error);
            }
            overflow => overflow.map(Box::new),
        };
        Ok(Some(Found {
            values: outputs.unwrap_or(row.values),
            copies: row.copies,
            rank,
            overflow,
        }))
    }

    /// Stands for a group that fails, if its rank is known. Cells pass over a group that ranks too low
    /// without computing its row, so it must not matter whether they have.
    fn failing_row(
        &self,
        view: &View,
        key: &[Value],
        group: &Group,
        error: SqlError,
    ) -> Result<Found, SqlError> {
        let mut rank = self.rank_part(view, key, group);
        let is_ranked = self.has_limit && rank.first().is_some_and(|it| *it != Place::Best);
        let Some(order) = self.order.as_ref().filter(|_| is_ranked) else {
            return Err(error);
        };
        rank.resize(order.len(), Place::Best);
        rank.extend(key.iter().map(|value| Direction::TIES.place(value.clone())));
        let width = self.outputs.as_ref().map_or(view.columns.len(), Vec::len);
        Ok(Found {
            values: vec![Value::Null; width],
            copies: 1,
            rank,
            overflow: Some(Box::new(error)),
        })
    }

    /// Whether a complete group has no row because it fails and is skipped. It may have had one.
    pub fn skips(&self, view: &View, key: &[Value], group: &Group) -> bool {
        self.on_error == OnError::Skip
            && !self.lists_errors
            && group.own_failure(view, key).is_some()
    }

    /// The rank that one part gives its group. Unless positive parts add up, the earliest of a
    /// group's parts ranks no later than the group.
    pub fn rank_part(&self, view: &View, key: &[Value], part: &Group) -> Rank {
        if self.lists_errors {
            return error_rows::rank_part(view, part);
        }
        let metered = Metered::new(key);
        let mut rank = Rank::with_capacity(self.lead.len());
        for lead in &self.lead {
            let place = match lead {
                _ if part.partial.failure.is_some() && self.on_error == OnError::Fail => None,
                Lead::Key(term, direction) => metered
                    .eval_kept(term)
                    .ok()
                    .map(|value| direction.place(value)),
                Lead::Aggregate(index, direction) => place_part(view, part, *index, *direction),
                Lead::Unknown => None,
            };
            let Some(place) = place else {
                rank.push(Place::Best);
                break;
            };
            rank.push(place);
        }
        rank
    }

    /// What a part of this rank adds to its group's tally, if it is tallied and does not nominate.
    pub fn tallied_score(&self, rank: &Rank) -> Option<f64> {
        let ranking = self
            .ranking()
            .filter(|_| matches!(self.parts, Parts::Tallied { .. }))?;
        let is_number = matches!(
            rank.first(),
            Some(Place::Ascending(_) | Place::Descending(_))
        );
        Some(rank::score(&ranking, rank)).filter(|&score| is_number && score > 0.0)
    }

    /// The first place of a rank, as a score that cells can compute cheaply.
    pub fn ranking(&self) -> Option<Ranking> {
        let (by, direction) = match self.lead.first()? {
            Lead::Key(term, direction) => (Ranked::Key(term.as_column()?), direction),
            Lead::Aggregate(index, direction) => (Ranked::Aggregate(*index), direction),
            Lead::Unknown => return None,
        };
        Some(Ranking {
            by,
            descending: direction.descending,
            nulls_first: direction.nulls_first,
        })
    }

    /// Whether it names only keys, columns and aggregates that `view` has.
    pub fn suits(&self, view: &View) -> bool {
        let within = |width| move |expr: &Expr| expr.columns().iter().all(|&column| column < width);
        let order = self.order.iter().flatten().map(|(term, _)| term);
        let mut over_columns = self
            .filter
            .iter()
            .chain(order)
            .chain(self.outputs.iter().flatten());
        over_columns.all(within(view.columns.len()))
            && self.key_filter.iter().all(within(view.group_keys))
            && self.keys.suits(view)
            && self.lead.iter().all(|lead| match lead {
                Lead::Key(term, _) => within(view.group_keys)(term),
                Lead::Aggregate(index, _) => *index < view.aggregates.len(),
                Lead::Unknown => true,
            })
    }
}

/// Whether a term is a column of the view that shows a count, which can only overflow upwards.
fn is_count(view: &View, term: &Expr) -> bool {
    let input = (term.as_column()).and_then(|column| view.outputs[column].as_column());
    let index = input.and_then(|input| input.checked_sub(view.group_keys));
    index.is_some_and(|index| view.aggregates[index].function == Function::Count)
}

fn place_part(view: &View, part: &Group, index: usize, direction: Direction) -> Option<Place> {
    let value = match (
        view.aggregates[index].function,
        part.aggregate(view, index).ok()?,
    ) {
        // Infinities of both signs make NaN, which sorts beyond either.
        (Function::Sum | Function::Avg, Value::Double(value)) if !value.is_finite() => return None,
        // A mean is rounded twice, so a group's mean can be very slightly beyond those of all its
        // parts.
        (Function::Avg, Value::Double(mean)) => {
            let hair = mean.abs() * 1e-14 + f64::MIN_POSITIVE;
            Value::Double(if direction.descending {
                mean + hair
            } else {
                mean - hair
            })
        }
        // A decimal mean has at least 16 digits, but the group's may have more than its parts'.
        (Function::Avg, Value::Decimal { digits, scale })
            if may_have_other_scale(digits, scale)
                && !is_short_mean(view, part, index, digits, scale) =>
        {
            let hair = digits.abs() / 10_i128.pow(SURE_DIGITS) + 1;
            let digits = digits + if direction.descending { hair } else { -hair };
            Value::Decimal { digits, scale }
        }
        (Function::Avg, Value::LongDecimal(_)) => return None,
        (_, value) => value,
    };
    Some(direction.place(value))
}

/// Whether another quotient that is about equal to this one could have another scale. PostgreSQL guesses
/// a quotient's size from its operands' first digits in base 10,000, and errs only if those are equal. The
/// quotient is then from one to two times a power of 10,000. Anywhere else, rounding keeps means in order.
fn may_have_other_scale(digits: i128, scale: u8) -> bool {
    let digits = digits.unsigned_abs();
    digits.checked_ilog10().is_none_or(|power| {
        (power as i32 - i32::from(scale)) % 4 == 0 && digits <= 2 * 10_u128.pow(power)
    })
}

/// Whether a part's mean is exact, and so short that no group's mean is rounded past it. It then
/// needs no widening, so that its group's keys can break a tie with the threshold.
fn is_short_mean(view: &View, part: &Group, index: usize, mut digits: i128, mut scale: u8) -> bool {
    while scale > 0 && digits % 10 == 0 {
        (digits, scale) = (digits / 10, scale - 1);
    }
    digits.unsigned_abs() < 10_u128.pow(SURE_DIGITS)
        && part.partial.states[index].has_mean(&view.aggregates[index], digits, scale)
}

/// The variables that these group keys fix, with their fingerprints.
fn known<'a>(
    view: &'a View,
    keys: impl IntoIterator<Item = (usize, &'a Value)> + 'a,
) -> impl Iterator<Item = (usize, u64)> + 'a {
    keys.into_iter().filter_map(|(key, value)| {
        Some((view.keys[key].as_column()?, value.fingerprint(&view.seed)))
    })
}

/// The cells that can hold part of a group with these keys.
pub(crate) fn cells_meeting<'a>(
    view: &'a View,
    plan: &Plan,
    keys: impl IntoIterator<Item = (usize, &'a Value)> + 'a,
) -> Vec<CellIndex> {
    plan.cells_meeting(&known(view, keys).collect::<Vec<_>>())
}
