//! A selection compiled into what cells and the gateway both need to judge a group.
//!
//! A *whole* group lies in one cell, which finishes, filters and ranks it. A *spanning* group has
//! a *part* in each of several cells, and no one cell knows its row. [`Parts`] says which of those
//! parts the gateway must hear about.

use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Count, Group};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_join::{Ranked, Ranking};
use skewproof_query::{Expr, Function, Row, SqlError, Value, View};

use crate::rank::{self, Direction, Place, Rank};

/// A row that passed the filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Found {
    pub values: Row,
    pub copies: Count,
    /// Empty if the order of rows does not matter.
    pub rank: Rank,
}

/// What a complete group gives the reader.
pub(crate) type Outcome = Result<Option<Found>, SqlError>;

/// What cells do with parts of spanning groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Parts {
    /// Under this plan, no group of the search spans cells.
    Absent,
    /// Every part is sent, and so is every change to it.
    Streamed,
    /// Some part of a group ranks no later than the group does, as with a maximum or a key.
    /// A part that makes the cut nominates its group.
    Nominated,
    /// Parts add up, so a group can make the cut although none of them does. See `tally`.
    Tallied {
        /// The higher it is, the tighter the bounds and the more reports they take.
        precision: u8,
    },
}

/// One place of the rank that a part gives its group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Lead {
    /// Over the group keys, so every part knows it.
    Key(Expr, Direction),
    /// The part's own value of this aggregate.
    Aggregate(usize, Direction),
    /// A part says nothing about this place or later ones.
    Unknown,
}

/// A compiled selection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Search {
    /// Group keys that the filter sets equal to constants, ascending.
    pub fixed: Vec<(usize, Value)>,
    /// Other conditions that need only the group keys, written over them.
    pub key_filter: Vec<Expr>,
    /// The filter's conjuncts that `fixed` does not cover. Like `order` and `outputs`, they are
    /// over the view's columns.
    pub filter: Vec<Expr>,
    /// Whether a row that passes now may fail to later.
    pub is_volatile: bool,
    /// `None` if the order of rows does not matter.
    pub order: Option<Vec<(Expr, Direction)>>,
    /// `None` for all of the view's columns.
    pub outputs: Option<Vec<Expr>>,
    /// Whether only the first rows are wanted. If so the cut is a row's rank, and moves. If not,
    /// it stands for a condition on an aggregate, and concerns parts alone.
    pub is_limited: bool,
    /// Whether it wants a single group, or every group with the fixed keys.
    pub is_slice: bool,
    pub lead: Vec<Lead>,
    pub parts: Parts,
}

impl Search {
    /// Whether a group with these keys can pass the filter. Errors wait for [`Search::finish`].
    pub fn admits(&self, key: &[Value]) -> bool {
        self.key_filter
            .iter()
            .all(|condition| condition.eval(key).map_or(true, |v| v.is_true()))
    }

    /// Whether cells send whole groups as parts too, which spares sending them the plan. That
    /// suits a slice, all of which is wanted anyway. A total needs it, as its row exists even when
    /// no cell has any of it.
    pub fn sends_only_parts(&self) -> bool {
        self.parts == Parts::Streamed && self.is_slice
    }

    /// Judges a complete group.
    pub fn finish(&self, view: &View, key: &[Value], group: &Group) -> Outcome {
        let Some((row, copies)) = group.finish(view, key)? else {
            return Ok(None);
        };
        for condition in &self.filter {
            if !condition.eval(&row)?.is_true() {
                return Ok(None);
            }
        }
        let mut rank = Rank::new();
        if let Some(order) = &self.order {
            rank.reserve_exact(order.len() + key.len());
            for (term, direction) in order {
                rank.push(direction.place(term.eval(&row)?));
            }
            rank.extend(key.iter().map(|value| Direction::TIES.place(value.clone())));
        }
        let values = match &self.outputs {
            Some(outputs) => outputs
                .iter()
                .map(|output| output.eval(&row))
                .collect::<Result<_, _>>()?,
            None => row,
        };
        Ok(Some(Found {
            values,
            copies,
            rank,
        }))
    }

    /// The rank that one part gives its group. Unless positive parts add up, the earliest of a
    /// group's parts ranks no later than the group.
    pub fn rank_part(&self, view: &View, key: &[Value], part: &Group) -> Rank {
        let mut rank = Rank::with_capacity(self.lead.len());
        for lead in &self.lead {
            let place = match lead {
                _ if part.partial.failure.is_some() => None,
                Lead::Key(term, direction) => {
                    term.eval(key).ok().map(|value| direction.place(value))
                }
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
            && self.fixed.iter().all(|(key, _)| *key < view.group_keys)
            && self.lead.iter().all(|lead| match lead {
                Lead::Key(term, _) => within(view.group_keys)(term),
                Lead::Aggregate(index, _) => *index < view.aggregates.len(),
                Lead::Unknown => true,
            })
    }
}

fn place_part(view: &View, part: &Group, index: usize, direction: Direction) -> Option<Place> {
    let value = match (
        view.aggregates[index].function,
        part.aggregate(view, index).ok()?,
    ) {
        // Infinities of both signs make NaN, which sorts beyond either.
        (Function::Sum | Function::Avg, Value::Double(value)) if !value.is_finite() => return None,
        // A mean is rounded twice, so a group's can pass all of its parts' by a hair.
        (Function::Avg, Value::Double(mean)) => {
            let hair = mean.abs() * 1e-14 + f64::MIN_POSITIVE;
            Value::Double(if direction.descending {
                mean + hair
            } else {
                mean - hair
            })
        }
        (_, value) => value,
    };
    Some(direction.place(value))
}

/// The variables that these group keys fix, with their fingerprints.
fn known<'a>(
    view: &'a View,
    keys: impl IntoIterator<Item = (usize, &'a Value)> + 'a,
) -> impl Iterator<Item = (usize, u64)> + 'a {
    keys.into_iter()
        .filter_map(|(key, value)| Some((view.keys[key].as_column()?, value.fingerprint())))
}

/// The cells that can hold part of a group with these keys.
pub(crate) fn cells_meeting<'a>(
    view: &'a View,
    plan: &Plan,
    keys: impl IntoIterator<Item = (usize, &'a Value)> + 'a,
) -> Vec<CellIndex> {
    plan.cells_meeting(&known(view, keys).collect::<Vec<_>>())
}
