//! Upper bounds on sums and counts that are spread over cells.
//!
//! Let `T` be the cut's score, `k` the number of cells that a group may span, and `s` the slack.
//! A cell says nothing of a part while it is under the *floor* `sT/k`. Above that it announces a
//! *ceiling* `1 + 2s` times the part's score, and is silent again until the part passes it. No
//! ceiling is under `sT/16`: most groups have few parts, and their cells then stay silent longer.
//! Parts under the floor come to `sT` at most, so a group can make the cut only if its ceilings
//! come to `(1 - s)T`. Such a group is a *suspect*, and the gateway follows it exactly.
//!
//! `T` never falls while a watch is open, so old floors stay valid. A growing part is announced
//! a logarithmic number of times, however often it changes.

use crate::digest::digest_of;
use crate::protocol::Key;
use crate::rank::SCORE_ERROR;
use crate::{Map, Set};
use skewproof_query::Value;

/// The precision, `1/s`, that a watch starts with.
pub(crate) const COARSEST: u8 = 2;

/// The precision beyond which fewer suspects are not worth more announcements.
pub(crate) const FINEST: u8 = 32;

/// The lowest ceiling is the slack's share of `T`, divided by this.
const LOWEST_CEILINGS: f64 = 16.0;

/// A cell's side: the ceilings that it has announced, by the id of one of the part's entries.
/// A part that changes its id is announced twice, which only loosens the bound.
#[derive(Debug, Default)]
pub(crate) struct Ceilings(Map<u32, f64>);

impl Ceilings {
    pub fn floor(threshold: f64, precision: u8, span: usize) -> f64 {
        threshold.max(0.0) / (f64::from(precision) * span as f64)
    }

    /// The ceiling that has been announced, or zero.
    pub fn of(&self, id: u32) -> f64 {
        self.0.get(&id).copied().unwrap_or(0.0)
    }

    /// Puts the ceiling above `score`, and returns how far it rose.
    pub fn raise(&mut self, id: u32, score: f64, threshold: f64, precision: u8) -> f64 {
        let slack = f64::from(precision).recip();
        let ceiling = (score * (1.0 + 2.0 * slack)).max(threshold * slack / LOWEST_CEILINGS);
        ceiling - self.0.insert(id, ceiling).unwrap_or(0.0)
    }
}

/// For each entry by its id, a score under which it is known to be no news. That stays true, since
/// cuts and ceilings only rise, and a group's span is fixed for the life of a cell.
///
/// A score is kept as the top half of an `f32`, so it is rounded down by less than 1%.
#[derive(Debug, Default)]
pub(crate) struct Silence(Vec<u16>);

impl Silence {
    pub fn make_room(&mut self, ids: u32) {
        self.0.resize(self.0.len().max(ids as usize), 0);
    }

    #[inline]
    pub fn under(&self, id: u32) -> f64 {
        f32::from_bits(u32::from(self.0[id as usize]) << 16).into()
    }

    /// `score` must be positive.
    pub fn note(&mut self, id: u32, score: f64) {
        let lower = (score as f32).next_down().max(0.0);
        self.0[id as usize] = (lower.to_bits() >> 16) as u16;
    }
}

/// The gateway's side: the sum of each group's ceilings.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// By digest. Groups that share one share a bound, which holds for each.
    sums: Map<u64, f64>,
    /// Groups that were suspects when they last rose, and have not been taken yet.
    suspects: Set<Key>,
}

impl Tally {
    /// The least sum of ceilings that makes a suspect.
    pub fn bar(threshold: f64, precision: u8) -> f64 {
        threshold.max(0.0) * (1.0 - 1.0 / f64::from(precision) - 4.0 * SCORE_ERROR)
    }

    pub fn add(&mut self, key: Key, rise: f64, bar: f64) {
        let sum = self.sums.entry(digest_of(&key)).or_default();
        *sum += rise;
        if *sum >= bar {
            self.suspects.insert(key);
        }
    }

    pub fn reaches(&self, key: &[Value], bar: f64) -> bool {
        self.sums
            .get(&digest_of(key))
            .is_some_and(|&sum| sum >= bar)
    }

    /// Drops the suspects that `bar` clears or that are followed already, and counts the rest.
    pub fn review(&mut self, bar: f64, is_followed: impl Fn(&Key) -> bool) -> usize {
        self.suspects
            .retain(|key| self.sums[&digest_of(key)] >= bar && !is_followed(key));
        self.suspects.len()
    }

    /// Takes the suspects with the highest bounds.
    pub fn take(&mut self, most: usize) -> Vec<Key> {
        let mut suspects: Vec<_> = self
            .suspects
            .drain()
            .map(|key| (self.sums[&digest_of(&key)], key))
            .collect();
        if most < suspects.len() {
            suspects.select_nth_unstable_by(most, |a, b| b.0.total_cmp(&a.0));
            self.suspects
                .extend(suspects.drain(most..).map(|(_, key)| key));
        }
        suspects.into_iter().map(|(_, key)| key).collect()
    }
}
