//! What some of a group's joining combinations add up to.

use serde::{Deserialize, Serialize};
use skewproof_query::{Aggregate, Argument, ExactRow, Function, Value, View};

use crate::running::MAX_ORDINARY_COUNT;
use crate::{ExactSum, GroupFailures};

/// A number of combinations. Arithmetic on it saturates, and `Count::MAX` means "too many":
/// reading a value that depends on such a count is an error.
pub type Count = u128;

/// One aggregate's share of a [`Partial`].
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub enum State {
    /// `COUNT(*)`, `COUNT(DISTINCT)` and percentiles, which follow from the count and from the keys.
    Implied,
    /// `COUNT(x)`: the values that were not NULL.
    Count(Count),
    /// `SUM`, `AVG` and tallies.
    Sum {
        /// The sum of the values, or of their digits if they are decimals.
        total: ExactSum,
        /// The values that were not NULL.
        values: Count,
    },
    /// The least value, or NULL if there is none yet.
    Min(Value),
    /// The greatest value, or NULL if there is none yet.
    Max(Value),
    /// One value of the greatest record. A [`Partial`] merges all such states together.
    Latest(Value),
}

/// States are equal only if no reader could tell their values apart, as it could 0 and -0.
impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Implied, Self::Implied) => true,
            (Self::Count(a), Self::Count(b)) => a == b,
            (
                Self::Sum { total, values },
                Self::Sum {
                    total: other,
                    values: others,
                },
            ) => values == others && total == other,
            (Self::Min(a), Self::Min(b))
            | (Self::Max(a), Self::Max(b))
            | (Self::Latest(a), Self::Latest(b)) => exact(a) == exact(b),
            _ => false,
        }
    }
}

/// The value in an order that has -0 below 0, so that an extreme never depends on what came first.
fn exact(value: &Value) -> ExactRow<&[Value]> {
    ExactRow(std::slice::from_ref(value))
}

impl State {
    /// The state of no values.
    pub fn empty(aggregate: &Aggregate) -> Self {
        match (&aggregate.argument, &aggregate.function) {
            (Argument::Star | Argument::Distinct(_), _)
            | (_, Function::Percentile(_) | Function::OfValues(_)) => Self::Implied,
            (_, Function::Count) => Self::Count(0),
            (_, Function::Sum | Function::Avg) => Self::Sum {
                total: ExactSum::default(),
                values: 0,
            },
            (_, Function::Tally) => Self::Sum {
                total: ExactSum::tally_of(&Value::Null),
                values: 0,
            },
            (_, Function::Min) => Self::Min(Value::Null),
            (_, Function::Max) => Self::Max(Value::Null),
            (_, Function::Latest) => Self::Latest(Value::Null),
        }
    }

    /// Takes in `copies` copies of a value. NULL changes nothing.
    pub fn add(&mut self, value: &Value, copies: Count) {
        if copies == 0 || matches!(value, Value::Null) {
            return;
        }
        match self {
            Self::Implied => {}
            Self::Count(count) => *count = count.saturating_add(copies),
            Self::Sum { total, values } => {
                let mut term = ExactSum::default();
                match *value {
                    _ if total.is_tally() => term = ExactSum::tally_of(value),
                    Value::Int(int) => term.add_int(int.into()),
                    Value::Decimal { digits, .. } => term.add_int(digits),
                    Value::Double(double) => term.add_double(double),
                    _ => {}
                }
                total.add(&term.times(copies));
                *values = values.saturating_add(copies);
            }
            Self::Min(least) if matches!(least, Value::Null) || exact(value) < exact(least) => {
                *least = value.clone()
            }
            Self::Max(most) if matches!(most, Value::Null) || exact(value) > exact(most) => {
                *most = value.clone()
            }
            Self::Min(_) | Self::Max(_) | Self::Latest(_) => {}
        }
    }

    /// Takes in another state of the same aggregate.
    pub fn merge(&mut self, other: &Self) {
        match (self, other) {
            (Self::Count(count), Self::Count(more)) => *count = count.saturating_add(*more),
            (
                Self::Sum { total, values },
                Self::Sum {
                    total: term,
                    values: more,
                },
            ) => {
                total.add(term);
                *values = values.saturating_add(*more);
            }
            (extreme, Self::Min(value) | Self::Max(value)) => extreme.add(value, 1),
            _ => {}
        }
    }

    /// The state of `copies` copies of every value, where `copies` is at least one.
    #[must_use]
    pub fn times(&self, copies: Count) -> Self {
        match self {
            Self::Count(count) => Self::Count(count.saturating_mul(copies)),
            Self::Sum { total, values } => Self::Sum {
                total: total.times(copies),
                values: values.saturating_mul(copies),
            },
            Self::Implied | Self::Min(_) | Self::Max(_) | Self::Latest(_) => self.clone(),
        }
    }
}

/// The aggregates of some of the combinations that share a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partial {
    /// How many combinations there are on which no expression failed.
    pub count: Count,
    /// One state for each of the view's aggregates, over those combinations.
    pub states: Vec<State>,
    /// What went wrong with the others, if there are any.
    pub failure: Option<Box<GroupFailures>>,
}

impl Partial {
    /// The aggregates of no combinations.
    pub fn empty(view: &View) -> Self {
        Self {
            count: 0,
            states: view.aggregates.iter().map(State::empty).collect(),
            failure: None,
        }
    }

    /// Its count, limited so that sums of weights never saturate and can be subtracted again. A count
    /// beyond that limit is too large for any aggregate to tell from it.
    pub fn weight(&self) -> Count {
        self.count.min(MAX_ORDINARY_COUNT)
    }

    /// Takes in other combinations of the same view.
    pub fn merge(&mut self, other: &Self) {
        self.count = self.count.saturating_add(other.count);
        let is_later = other.latest().gt(self.latest());
        for (state, more) in self.states.iter_mut().zip(&other.states) {
            match more {
                State::Latest(_) if is_later => state.clone_from(more),
                _ => state.merge(more),
            }
        }
        if let Some(failures) = &other.failure {
            self.fail(failures);
        }
    }

    /// The values of the greatest record, each in a form that sorts NULL first.
    fn latest(&self) -> impl Iterator<Item = Option<&Value>> {
        self.states.iter().map_while(|state| match state {
            State::Latest(value) => Some((!value.is_null()).then_some(value)),
            _ => None,
        })
    }

    /// Notes some failures.
    pub fn fail(&mut self, failures: &GroupFailures) {
        self.failure.get_or_insert_default().merge(failures);
    }
}
