//! Decides which frozen blocks must be read when a side factor gains rows.
//!
//! A machine's first event brings an entry to life in nearly every segment. An observer needs only those that
//! a scan would have shown it: the ones in its slices that score high enough, and the ones that it follows.

use skewproof_hash::{Map, Set};
use skewproof_join::{Bounds, FactorRow, Reach, Reading};
use skewproof_query::Value;

use super::scorer::{band_top, greatest_top};
use super::{Ranking, Scorer};

/// Reading a block costs about as much as placing this many wants.
const WANTS_A_BLOCK: usize = 16;

/// Some entries that an observer must be shown when they appear. The default is all of them.
#[derive(Default)]
pub struct Want {
    /// The values of some of their keys.
    pub fixed: Vec<(usize, Value)>,
    /// The least ceiling that they have under some ranking.
    pub least: Option<(Ranking, f64)>,
}

/// What is wanted of one segment.
#[derive(Default)]
struct Interest {
    has_unranked: bool,
    rankings: Vec<(Ranking, Scorer, f64)>,
}

impl Interest {
    fn add(&mut self, reading: Reading<'_>, least: Option<(Ranking, f64)>) {
        let Some((ranking, least)) = least else {
            return self.has_unranked = true;
        };
        match self.rankings.iter_mut().find(|it| it.0 == ranking) {
            Some(held) => held.2 = held.2.min(least),
            None => (self.rankings).push((ranking, Scorer::new(reading, ranking), least)),
        }
    }
}

/// Adds the frozen ids under some rows of a side that may be wanted. `wants` is told how many it may give.
pub(super) fn add_wanted_ids(
    reading: Reading<'_>,
    (side, rows): (usize, Vec<FactorRow<'_>>),
    wants: impl Fn(usize) -> Vec<Want>,
    ids: &mut Vec<u32>,
) {
    if rows.is_empty() || wants(0).is_empty() {
        return;
    }
    let blocks = reading.segments_under(side, &rows);
    if blocks == 0 {
        return;
    }
    let (mut named, mut interests) = (Set::default(), Map::<usize, Interest>::default());
    for Want { fixed, least } in wants(blocks * WANTS_A_BLOCK) {
        match reading.reach_of(side, &fixed) {
            Reach::Row(number) => named.extend(number),
            Reach::Segments(all) => (all.into_iter())
                .for_each(|at| interests.entry(at).or_default().add(reading, least)),
        }
    }
    let (named, others): (Vec<_>, Vec<_>) =
        (rows.into_iter()).partition(|row| named.contains(&row.number));
    reading.frozen_ids_under(side, &named, |_, _| true, |_, id| ids.push(id));
    let may_matter = |share, bounds: Bounds<'_>| {
        interests.get(&bounds.segment()).is_some_and(|it| {
            let mut rankings = it.rankings.iter();
            it.has_unranked
                || rankings.any(|(_, by, least)| by.block_bound(bounds, side, share) >= *least)
        })
    };
    add_ids_that_may_matter(reading, (side, &others), may_matter, ids);
}

/// Adds the frozen ids under some rows of a side, in the segments and blocks that pass a test. That is given the
/// `share` for [`Scorer::block_bound`], and must not fail for a greater share or wider bounds.
pub(super) fn add_ids_that_may_matter(
    reading: Reading<'_>,
    (side, rows): (usize, &[FactorRow<'_>]),
    may_matter: impl Fn(f64, Bounds<'_>) -> bool,
    ids: &mut Vec<u32>,
) {
    let greatest = greatest_top(reading, side);
    let share = |row: &FactorRow<'_>| greatest.map_or(1.0, |it| band_top(*row) / it);
    let most = rows.iter().map(share).fold(0.0, f64::max);
    reading.frozen_ids_within(
        (side, rows),
        |segment| may_matter(most, segment),
        |position, block| may_matter(share(&rows[position]), block),
        |_, id| ids.push(id),
    );
}
