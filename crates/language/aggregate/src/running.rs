//! The merge of many partials, from which any one can be taken out again.
//!
//! A group with COUNT(DISTINCT) has a partial for each distinct value. With this, a change to one of
//! them costs little, however many the others are.

use std::collections::BTreeMap;

use skewproof_query::{ExactRow, Value, View};

use crate::{Count, Partial, State};

/// Sums of counts up to this never saturate, so they can be subtracted again. It is already more
/// than a BIGINT holds.
pub(crate) const MAX_ORDINARY_COUNT: Count = 1 << 64;

type Multiset = BTreeMap<ExactRow<[Value; 1]>, usize>;

/// Merges partials, each of which has a name of type `K`.
#[derive(Debug)]
pub struct RunningPartial<K> {
    ordinary: Partial,
    /// For each minimum and maximum, how many partials have each value. It is empty unless they
    /// can recede.
    extremes: Vec<Multiset>,
    /// The partials that cannot be subtracted, because they have a failure or a huge count.
    unusual: BTreeMap<K, Partial>,
}

impl<K: Ord> RunningPartial<K> {
    /// The merge of no partials. Unless `extremes_can_recede`, a partial may only be taken out for one
    /// whose minima are no higher and whose maxima are no lower. That saves remembering them all.
    pub fn new(view: &View, extremes_can_recede: bool) -> Self {
        let extremes = usize::from(extremes_can_recede) * view.aggregates.len();
        Self {
            ordinary: Partial::empty(view),
            extremes: vec![BTreeMap::new(); extremes],
            unusual: BTreeMap::new(),
        }
    }

    /// Takes in a partial, under a name that no other has.
    pub fn add(&mut self, name: impl FnOnce() -> K, partial: &Partial) {
        if is_unusual(partial) {
            self.unusual.insert(name(), partial.clone());
            return;
        }
        self.ordinary.merge(partial);
        for (values, state) in self.extremes.iter_mut().zip(&partial.states) {
            if let Some(value) = extreme(state) {
                *values.entry(value).or_default() += 1;
            }
        }
    }

    /// Takes out a partial that was added under this name.
    pub fn remove(&mut self, name: impl FnOnce() -> K, partial: &Partial) {
        if is_unusual(partial) {
            self.unusual.remove(&name());
            return;
        }
        self.ordinary.count -= partial.count;
        let states = self.ordinary.states.iter_mut().zip(&partial.states);
        for (index, (state, gone)) in states.enumerate() {
            match (state, gone, self.extremes.get_mut(index)) {
                (State::Count(count), State::Count(fewer), _) => *count -= fewer,
                (
                    State::Sum { total, values },
                    State::Sum {
                        total: term,
                        values: fewer,
                    },
                    _,
                ) => {
                    total.subtract(term);
                    *values -= fewer;
                }
                (State::Min(least), _, Some(values)) => {
                    remove_extreme(values, gone);
                    *least = values
                        .keys()
                        .next()
                        .map_or(Value::Null, |it| it.0[0].clone());
                }
                (State::Max(most), _, Some(values)) => {
                    remove_extreme(values, gone);
                    *most = values
                        .keys()
                        .next_back()
                        .map_or(Value::Null, |it| it.0[0].clone());
                }
                _ => {}
            }
        }
    }

    /// How many values and partials it holds besides their merge.
    pub fn items(&self) -> usize {
        self.extremes.iter().map(BTreeMap::len).sum::<usize>() + self.unusual.len()
    }

    /// How many partials [`Self::total`] must merge one by one.
    pub fn unmerged(&self) -> usize {
        self.unusual.len()
    }

    /// The merge of the partials that it has now.
    pub fn total(&self) -> Partial {
        let mut total = self.ordinary.clone();
        self.unusual.values().for_each(|it| total.merge(it));
        total
    }
}

fn is_unusual(partial: &Partial) -> bool {
    partial.failure.is_some() || partial.count > MAX_ORDINARY_COUNT
}

fn extreme(state: &State) -> Option<ExactRow<[Value; 1]>> {
    match state {
        State::Min(value) | State::Max(value) if !value.is_null() => {
            Some(ExactRow([value.clone()]))
        }
        _ => None,
    }
}

fn remove_extreme(values: &mut Multiset, state: &State) {
    if let Some(value) = extreme(state)
        && let Some(copies) = values.get_mut(&value)
    {
        *copies -= 1;
        if *copies == 0 {
            values.remove(&value);
        }
    }
}
