//! Exact ranks. A rank is a row's position in a result, and a lesser rank comes earlier.
//!
//! A *threshold* is a rank too. A row is *within* it if the row's rank is no greater.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use skewproof_query::Value;

use crate::ranking::Ranking;

/// Relative room left for rounding wherever exact values are compared through their scores.
pub(crate) const SCORE_ERROR: f64 = 1e-6;

/// A place for each ORDER BY term, then one for each GROUP BY key, so no two groups tie.
pub(crate) type Rank = Vec<Place>;

/// One sort term's value, wrapped so that the derived order is the one asked for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Place {
    /// Not known, so possibly before every value.
    Best,
    NullFirst,
    Ascending(Value),
    Descending(Reverse<Value>),
    NullLast,
    /// Sorts after every value. As the last place of a threshold, it admits all rows that tie on
    /// the earlier places.
    Worst,
}

/// How one term sorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
}

impl Direction {
    /// How group keys break ties.
    pub const TIES: Self = Self {
        descending: false,
        nulls_first: false,
    };

    pub fn place(self, value: Value) -> Place {
        match value {
            Value::Null if self.nulls_first => Place::NullFirst,
            Value::Null => Place::NullLast,
            _ if self.descending => Place::Descending(Reverse(value)),
            _ => Place::Ascending(value),
        }
    }
}

/// Whether `rank` is within the threshold. Without a threshold, every rank does.
pub(crate) fn is_within(rank: &Rank, threshold: Option<&Rank>) -> bool {
    threshold.is_none_or(|threshold| rank <= threshold)
}

/// The score of a rank's first place. A higher score comes earlier.
pub(crate) fn score(ranking: &Ranking, rank: &[Place]) -> f64 {
    match rank.first() {
        Some(Place::Ascending(value) | Place::Descending(Reverse(value))) => ranking.score(value),
        Some(Place::NullFirst | Place::NullLast) => ranking.score(&Value::Null),
        Some(Place::Best) => f64::INFINITY,
        Some(Place::Worst) | None => f64::NEG_INFINITY,
    }
}

/// A score that no row within the threshold is under, whatever was lost to rounding.
pub(crate) fn least_score(ranking: &Ranking, threshold: Option<&Rank>) -> f64 {
    let score = threshold.map_or(f64::NEG_INFINITY, |threshold| score(ranking, threshold));
    score * (1.0 - SCORE_ERROR.copysign(score)) - 1e-15
}
