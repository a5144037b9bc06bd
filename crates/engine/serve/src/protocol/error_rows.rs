//! A search that lists a view's errors treats each group's errors as that group's row.

use skewproof_aggregate::{Count, Failure, FailureCount, Group, State};
use skewproof_query::{Row, Value, View};

use crate::ranking::rank::{Direction, Place, Rank};

/// The order of parts by their counts, in a search for errors.
pub(crate) const LARGEST_FIRST: Direction = Direction {
    descending: true,
    nulls_first: false,
};

/// More than the number of cells in any plan. A sum can overflow only if one of its parts would
/// overflow when multiplied by this.
const MAX_PARTS: Count = 1 << 20;

/// What an error was raised on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unit {
    /// A record, in an expression of its own stream.
    Record,
    /// A combination of records, in an expression across streams.
    Combination,
    /// A group, in an aggregate, HAVING or an output.
    Group,
}

impl Unit {
    /// Its name, in lower case.
    pub fn name(self) -> &'static str {
        match self {
            Self::Record => "record",
            Self::Combination => "combination",
            Self::Group => "group",
        }
    }
}

/// A view's errors, with one count for each unit and SQLSTATE.
pub type Errors = Vec<(Unit, FailureCount)>;

/// A complete group's errors as a row: the failure and count of its combinations, then its own
/// failure.
pub(crate) fn encode(view: &View, key: &[Value], group: &Group) -> Option<Row> {
    let failures = (group.partial.failure.as_deref()).filter(|failures| failures.combinations > 0);
    let combination = failures.and_then(|failures| failures.combination.as_ref());
    let own = group.own_failure(view, key);
    let count = failures.map_or(0, |failures| failures.combinations);
    let (digits, scale) = (count.try_into().unwrap_or(i128::MAX), 0);
    (combination.is_some() || own.is_some()).then(|| {
        let value = |failure: Option<&Failure>| failure.map_or(Value::Null, Failure::to_value);
        vec![
            value(combination),
            Value::Decimal { digits, scale },
            value(own.as_ref()),
        ]
    })
}

pub(crate) fn decode(row: &[Value]) -> Errors {
    let [combination, Value::Decimal { digits, .. }, own] = row else {
        return Errors::new();
    };
    let both = [
        (Unit::Combination, combination, digits.unsigned_abs()),
        (Unit::Group, own, 1),
    ];
    let failed = both
        .into_iter()
        .filter(|(_, failure, _)| !failure.is_null());
    Vec::from_iter(failed.map(|(unit, failure, count)| {
        let least = Failure::from_value(failure);
        (unit, FailureCount { count, least })
    }))
}

/// A rank that is within the threshold if this part gives reason to look at its whole group.
pub(crate) fn rank_part(view: &View, part: &Group) -> Rank {
    let mut aggregates = part.partial.states.iter().zip(&view.aggregates);
    let may_overflow = aggregates.any(|(state, aggregate)| {
        matches!(state, State::Sum { .. }) && state.times(MAX_PARTS).value(aggregate).is_err()
    });
    let failures = part.partial.failure.as_deref();
    let has_failed = failures.is_some_and(|failures| failures.combinations > 0);
    match i64::try_from(part.partial.count) {
        Ok(count) if !may_overflow && !has_failed => vec![LARGEST_FIRST.place(Value::Int(count))],
        _ => vec![Place::Best],
    }
}
