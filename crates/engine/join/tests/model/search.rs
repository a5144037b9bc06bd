//! A standing search for the entries that reach a threshold, fed only by a `ChangeFilter`.

use std::collections::BTreeMap;

use rand::prelude::*;
use skewproof_aggregate::{Partial, State};
use skewproof_join::{Entry, HeavyKey, Reading, RootRows};
use skewproof_query::{Argument, Function, Row, Value, View};
use skewproof_serve::ranking::{
    ChangeFilter, Observer, Ranked, Ranking, Reminders, Scales, Scorer,
};

use crate::naive::{Answer, comparable};

/// The exact value that a ranking sorts on, rounded once, if an entry by itself has one.
fn ranked_value(view: &View, by: Ranked, key: &Row, partial: &Partial) -> Option<Value> {
    let index = match by {
        _ if partial.failure.is_some() => return None,
        Ranked::Key(index) => return Some(key[index].clone()),
        Ranked::Aggregate(index) => index,
    };
    Some(
        match (&partial.states[index], &view.aggregates[index].argument) {
            (State::Implied, Argument::Star) => Value::Double(partial.count as f64),
            (State::Count(count), _) => Value::Double(*count as f64),
            (State::Min(value) | State::Max(value), _) => value.clone(),
            (State::Sum { values: 0, .. }, _) => Value::Null,
            (
                State::Sum { total, values },
                Argument::Local { expr, .. } | Argument::Across(expr),
            ) => {
                let divisor = if view.aggregates[index].function == Function::Avg {
                    *values
                } else {
                    1
                };
                Value::Double(
                    total.to_double() / 10_f64.powi(expr.ty().scale().into()) / divisor as f64,
                )
            }
            _ => return None,
        },
    )
}

pub struct Search {
    ranking: Ranking,
    threshold: f64,
    since: Option<u64>,
    filter: ChangeFilter,
    found: BTreeMap<Row, Partial>,
}

struct Pass<'a> {
    scorer: Scorer,
    threshold: f64,
    found: &'a mut BTreeMap<Row, Partial>,
}

impl Observer for Pass<'_> {
    fn prefilter(&mut self, roots: &RootRows<'_>, scales: &Scales, wanted: &mut [bool]) {
        let mut scores = Vec::new();
        self.scorer.upper_bounds(roots, scales, &mut scores);
        for (position, wanted) in wanted.iter_mut().enumerate() {
            assert_eq!(
                scores[position],
                self.scorer.upper_bound(roots, scales, position)
            );
            *wanted = scores[position] >= self.threshold;
        }
    }

    fn observe(&mut self, entry: Entry<'_>) -> Reminders {
        self.found.insert(entry.key(), comparable(entry));
        let scores = self.scorer.scores(entry);
        self.scorer.reminders(scores, self.threshold)
    }

    fn may_want(&self, _: HeavyKey<'_>, _: Ranking, score: f64) -> bool {
        score >= self.threshold
    }

    fn least_wanted(&self, _: Ranking) -> f64 {
        self.threshold
    }
}

impl Search {
    /// Forgets its cell.
    pub fn restart(&mut self) {
        *self = Self::new(self.ranking, self.threshold);
    }

    pub fn new(ranking: Ranking, threshold: f64) -> Self {
        let mut filter = ChangeFilter::default();
        filter.rankings.push(ranking);
        Self {
            ranking,
            threshold,
            since: None,
            filter,
            found: BTreeMap::new(),
        }
    }

    /// Checks that every entry that reaches the threshold has been seen as it is now.
    pub fn advance(&mut self, rng: &mut StdRng, reading: Reading<'_>, answer: &Answer) {
        let ranking = self.ranking;
        let score = |(key, partial)| {
            let value = ranked_value(reading.view(), ranking.by, key, partial);
            value.map_or(f64::INFINITY, |value| ranking.score(&value))
        };
        if let Some(entry) = answer
            .entries
            .iter()
            .choose(rng)
            .filter(|_| rng.random_bool(0.2))
        {
            // A threshold just above a score lets a change to a side carry the entry over it.
            *self = Self::new(
                ranking,
                score(entry) * [1.0, 1.05, 1.5][rng.random_range(0..3)],
            );
        }
        let threshold = self.threshold.min(f64::MAX) - 1e-12 * self.threshold.abs().min(f64::MAX);
        let pass = &mut Pass {
            scorer: Scorer::new(reading, ranking),
            threshold,
            found: &mut self.found,
        };
        let since = self.since.replace(reading.version());
        match since.and_then(|since| reading.earlier(since)) {
            Some(old) => {
                let mut offers = self.filter.changes(old, reading, pass);
                while !offers.is_empty() {
                    (self.filter).offer(&mut offers, usize::MAX, Some(old), reading, pass);
                }
            }
            None => {
                self.filter = Self::new(ranking, self.threshold).filter;
                let mut ids = reading.ids_below(u32::MAX, usize::MAX);
                while !ids.is_empty() {
                    let block = reading.block_at(ids.start);
                    if block.is_none_or(|(_, it)| pass.scorer.block_bound(it, 0, 1.0) >= threshold)
                    {
                        self.filter.observe_ids(reading, ids.clone(), pass);
                    }
                    ids = reading.ids_below(ids.start, usize::MAX);
                }
            }
        }
        for (key, partial) in answer
            .entries
            .iter()
            .filter(|&entry| score(entry) >= self.threshold)
        {
            assert_eq!(
                self.found.get(key),
                Some(partial),
                "{ranking:?} from {}",
                self.threshold
            );
        }
    }
}
