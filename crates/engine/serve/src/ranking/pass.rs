//! One pass over a cell's changes, shared by any number of standing queries.
//!
//! Nearly all the cost of an entry is in cache misses, so the pass avoids three kinds of them.
//!
//! - An observer first sees a row of the root factor alone, which has the keys and bounds the
//!   score. Side factors are probed only for the rows that it wants.
//! - One record for a side factor changes all the entries under its row, and there may be very
//!   many. So a side's count is rounded up to the top of a *band*, and the entries are visited only
//!   when the count leaves that band.
//! - One record for a heavy key also changes all the entries under it. Its counts and sums have
//!   bands too, and every bound on a score allows for the *drift* within them.
//!
//! # Why no entry that matters is missed
//!
//! An entry's *ceiling* is the highest score that it can reach while its root row is unchanged and
//! its sides and heavy keys stay in their bands. An observer that is shown an entry whose ceiling
//! could matter to it asks for a *reminder*. The entry is then offered again after any of these:
//!
//! 1. Its root row changed.
//! 2. A side's row is new or was empty, has a failure, holds the ranked value, or has left its
//!    band. A fall to a lower band counts only if scores can be negative, since it raises no other.
//! 3. A side's row changed in any way, and there is a reminder.
//! 4. One of its heavy keys is new, has a failure, has left a band, or has a new minimum or maximum
//!    that scores high enough to matter. The entry's own can only stay as it was, or become that one.
//! 5. One of its heavy keys changed in any way, and there is a reminder for those. They change at
//!    nearly every version, so an observer asks for one only if the drift alone could make the entry
//!    matter. If a side must change too, then (3) lets it ask again.
//!
//! A reminder with slack waits until a count has grown enough, and `reminders` says why it may.
//! After any other change the score is still at most the ceiling, which the observer found too low
//! to matter. That remains so because thresholds only tighten.
//!
//! Nothing here assumes that rows only arrive. An entry *vanishes* when its root row or one of its
//! side rows becomes empty. That is a change like any other, so an observer that wants the row and
//! has asked for reminders is told of it. A fall that nobody follows costs only the prefilter.
//!
//! An entry that freezes or thaws vanishes under one id and is new under another. Frozen entries are
//! costly to visit, so in (2) a block of them is passed over if no ceiling in it could matter,
//! and it has no entry that is wanted at any score.

use std::cell::LazyCell;
use std::ops::Range;

use skewproof_join::{
    Bounds, Effect, Entry, FIRST_FROZEN_ID, HeavyKey, Measure, Reading, RootRows, STRIDE,
    as_double, prefetch,
};
use skewproof_query::Function;

use super::extremes::Extremes;
use super::interest::{Want, add_ids_that_may_matter, add_wanted_ids};
use super::moves::{Ids, drop_unseen};
use super::reminders::{Agenda, Reminders};
use super::scorer::band_top;
use super::{Ranked, Ranking, Scales, Scorer};

/// Why some entries are offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Their own rows or heavy keys may be others than before, or a reminder is due.
    Change,
    /// At most the values of their sides and heavy keys have changed, so only their bounds may be news.
    Bound,
}

/// What a pass shows entries to.
pub trait Observer {
    /// Learns why the next rows are prefiltered.
    fn expect(&mut self, _cause: Cause) {}

    /// Sets `wanted` for each row whose entry it must be shown. That must not depend on a side
    /// factor, other than through [`Scorer::upper_bound`].
    fn prefilter(&mut self, roots: &RootRows<'_>, scales: &Scales, wanted: &mut [bool]);

    /// Looks at an entry, and says after which small changes it must be shown it again.
    fn observe(&mut self, entry: Entry<'_>) -> Reminders;

    /// [`observe`](Self::observe), for an entry that it could have been shown before, and that has
    /// not failed then or now. The aggregates whose bits are in `same` have not changed since.
    fn observe_again(&mut self, entry: Entry<'_>, _same: u64) -> Reminders {
        self.observe(entry)
    }

    /// Learns that an entry that it wanted has vanished, and is shown it as it was before.
    fn observe_vanished(&mut self, _old: Entry<'_>) {}

    /// Learns that one of the rows just prefiltered is empty, so its id may go to another key.
    fn forget_id(&mut self, _roots: &RootRows<'_>, _position: usize) {}

    /// Whether it could want an entry under this key that had just come to have this score.
    fn may_want(&self, key: HeavyKey<'_>, ranking: Ranking, score: f64) -> bool;

    /// It wants no entry whose ceiling is under this, unless it has asked for a reminder or
    /// [wants it at any score](Self::wants_at_any_score).
    fn least_wanted(&self, ranking: Ranking) -> f64;

    /// At most `most` wants, which cover every entry whose growth matters however low its ceiling is.
    fn wants_at_any_score(&self, _most: usize) -> Vec<Want> {
        Vec::new()
    }

    /// At most `most` wants, which cover every entry that it must be shown if it appears.
    fn wants(&self, _most: usize) -> Vec<Want> {
        vec![Want::default()]
    }
}

/// Decides which changes to side factors an observer is shown. It belongs to one cell, and must be
/// taken from each version that it is used at to the next by offering all [`ChangeFilter::changes`].
#[derive(Debug, Default)]
pub struct ChangeFilter {
    /// Whether every change is wanted, with or without a reminder.
    pub wants_all: bool,
    /// An entry is shown whenever its ceiling under one of these may have risen.
    pub rankings: Vec<Ranking>,
    /// The aggregates, as bits, of which the observer is told whether they have changed.
    pub compared: u64,
    /// Whether entries that have [only frozen](super::moves) may be left out. No scan may then be under way.
    pub(crate) drops_moves: bool,
    /// The hot ids of those that the last pass left out. They may go to other keys.
    pub(crate) vacated: Vec<u32>,
    /// The hot entries that the observer has been shown.
    shown: Ids,
    reminders: Agenda,
    scales: Scales,
    /// Whether some ranking needs them.
    is_scaled: bool,
}

/// The ids that have yet to be offered to an observer. Each list is taken from its end.
#[derive(Debug, Default)]
pub struct Offers {
    /// These may repeat. Few are wanted, so repeats are cheaper to drop after the prefilter.
    changed: Vec<u32>,
    /// The same, for those that are offered only for their [bounds](Cause::Bound).
    risen: Vec<u32>,
    wanted: Vec<u32>,
    /// Each stride of these is prefiltered only when those before it have been shown, so that what
    /// the observer sees can make it want less.
    in_turn: Vec<u32>,
    /// Whether any of those may be offered for a [change](Cause::Change).
    have_changed: bool,
}

impl Offers {
    /// Some ids that do not repeat.
    pub fn of(ids: Vec<u32>) -> Self {
        Self {
            in_turn: ids,
            ..Self::default()
        }
    }

    /// The same, to be offered as if they had changed.
    pub fn of_changed(ids: Vec<u32>) -> Self {
        Self {
            have_changed: true,
            ..Self::of(ids)
        }
    }

    /// Whether all have been offered.
    pub fn is_empty(&self) -> bool {
        [&self.changed, &self.risen, &self.wanted, &self.in_turn]
            .iter()
            .all(|ids| ids.is_empty())
    }
}

impl ChangeFilter {
    /// Offers the observer every entry with an id in this range, newest first.
    pub fn observe_ids(&mut self, reading: Reading<'_>, ids: Range<u32>, to: &mut impl Observer) {
        if ids.len() > 1 {
            self.prepare_scales(reading);
        }
        let later = reading.ids()..FIRST_FROZEN_ID;
        let mut offers = Offers::of(Vec::from_iter(ids.filter(|id| !later.contains(id))));
        while !offers.is_empty() {
            self.offer(&mut offers, STRIDE, None, reading, to);
        }
    }

    /// Offers the observer up to `most` more entries, and no more than a stride. If they are
    /// [changes](Self::changes), `old` must be the version that they are changes since, and the observer
    /// must speak for all who have asked for reminders.
    pub fn offer(
        &mut self,
        offers: &mut Offers,
        most: usize,
        old: Option<Reading<'_>>,
        reading: Reading<'_>,
        to: &mut impl Observer,
    ) {
        let last = |ids: &mut Vec<u32>| ids.split_off(ids.len().saturating_sub(most.min(STRIDE)));
        if !(offers.changed.is_empty() && offers.risen.is_empty()) {
            let (ids, cause) = match offers.changed.is_empty() {
                true => (last(&mut offers.risen), Cause::Bound),
                false => (last(&mut offers.changed), Cause::Change),
            };
            to.expect(cause);
            self.prefilter(reading, &ids, to, &mut offers.wanted);
            if offers.changed.is_empty() && offers.risen.is_empty() {
                offers.wanted.sort_unstable();
                offers.wanted.dedup();
                (offers.in_turn).retain(|id| offers.wanted.binary_search(id).is_err());
            }
        } else if !offers.wanted.is_empty() {
            self.show(old, reading, &last(&mut offers.wanted), to);
        } else {
            let mut wanted = Vec::new();
            to.expect(if offers.have_changed {
                Cause::Change
            } else {
                Cause::Bound
            });
            self.prefilter(reading, &last(&mut offers.in_turn), to, &mut wanted);
            if !wanted.is_empty() {
                wanted.reverse();
                self.show(old, reading, &wanted, to);
            }
        }
    }

    /// Gives each id a scale, if some ranking is scaled. Returns the rankings' measures, and whether one is.
    fn prepare_scales(&mut self, reading: Reading<'_>) -> (Vec<Measure>, bool) {
        let measure = |ranking: &Ranking| Scorer::new(reading, *ranking).measure;
        let measures = Vec::from_iter(self.rankings.iter().filter_map(measure));
        let is_scaled = reading.factors() > 1 && measures.iter().any(|measure| measure.is_scaled);
        match is_scaled {
            true => self
                .scales
                .hot
                .resize(reading.ids() as usize, f32::INFINITY),
            false => self.scales = Scales::default(),
        }
        self.is_scaled = is_scaled;
        (measures, is_scaled)
    }

    /// The entries that are new or have vanished since `old`, or whose root row has changed, or that
    /// have a change to a side factor or a heavy key that passes this filter.
    pub fn changes<'a>(
        &mut self,
        old: Reading<'a>,
        reading: Reading<'a>,
        to: &impl Observer,
    ) -> Offers {
        let (measures, is_scaled) = self.prepare_scales(reading);
        let falls_matter = (self.rankings.iter()).any(|by| can_rise_as_counts_fall(reading, by));
        self.reminders.passes.begin();
        let mut offers = Offers {
            changed: reading.changed_ids(old),
            ..Offers::default()
        };
        if self.drops_moves && !self.wants_all {
            self.vacated = drop_unseen((old, reading), &self.shown, &mut offers.changed);
            (self.vacated.iter()).for_each(|&id| self.scales.note(id, f32::INFINITY));
        }
        for side in 1..reading.factors() {
            let wants_all = self.wants_all || measures.iter().any(|measure| measure.factor == side);
            let matters = |before, after| wants_all || (falls_matter && after < before);
            self.add_ids_under(side, (old, reading), (matters, is_scaled), to, &mut offers);
        }
        if reading.version() > old.version() + 1 {
            drop_repeats(&mut offers.changed, reading.ids());
        }
        // These may all have passed a threshold together, so it must be able to tighten among them.
        (offers.in_turn, offers.have_changed) = self.ids_under_heavy_keys(old, reading, to);
        offers.in_turn.reverse();
        offers
    }

    /// Adds the ids that a side factor's changes between two versions call for. `matters` is given
    /// the top of a changed row's band at each, and says whether all the ids under it are needed.
    /// Otherwise, if some ranking `is_scaled`, a higher band calls for those whose ceilings could matter.
    fn add_ids_under<'a>(
        &mut self,
        side: usize,
        (old, new): (Reading<'a>, Reading<'a>),
        (matters, is_scaled): (impl Fn(f64, f64) -> bool, bool),
        observer: &impl Observer,
        Offers {
            changed: ids,
            risen: bounded,
            ..
        }: &mut Offers,
    ) {
        let (mut rows, mut tops) = (Vec::new(), Vec::new());
        let (mut needed, mut fresh, mut risen) = (Vec::new(), Vec::new(), Vec::new());
        let may_freeze = new.may_freeze();
        for row in new.changed_rows(side, old) {
            let before = old.factor_row(side, row.number).map_or(0.0, band_top);
            let after = band_top(row);
            let needs_all = matters(before, after) || row.has_failed();
            if needs_all || before == 0.0 || (is_scaled && after > before) {
                rows.push(row);
                tops.push((before, after, needs_all || before == 0.0));
                match needs_all {
                    _ if !may_freeze => {}
                    true => needed.push(row),
                    false if before == 0.0 => fresh.push(row),
                    false => risen.push(row),
                }
            }
            let earlier = ids.len();
            self.reminders.take_due(side, row, new.ids(), ids);
            new.expect_under(side, row, &ids[earlier..]);
        }
        new.ids_under(side, &rows, |position, id| {
            let (before, after, has_changed) = tops[position];
            match has_changed {
                true => ids.push(id),
                false => bounded.push(id),
            }
            if let Some(scale) = self.scales.hot.get_mut(id as usize)
                && before != after
            {
                *scale = round_up(f64::from(*scale) * after / before);
            }
        });
        let scaled = LazyCell::new(|| {
            let all = self.rankings.iter().map(|&by| (Scorer::new(new, by), by));
            let scaled = all.filter(|(scorer, _)| scorer.measure.is_some_and(|it| it.is_scaled));
            Vec::from_iter(scaled.map(|(scorer, by)| (scorer, observer.least_wanted(by))))
        });
        let may_matter = |share, bounds: Bounds<'_>| {
            (scaled.iter()).any(|(it, least)| it.block_bound(bounds, side, share) >= *least)
        };
        new.frozen_ids_under(side, &needed, |_, _| true, |_, id| ids.push(id));
        add_wanted_ids(new, (side, fresh), |most| observer.wants(most), ids);
        add_ids_that_may_matter(new, (side, &risen), may_matter, bounded);
        add_wanted_ids(
            new,
            (side, risen),
            |most| observer.wants_at_any_score(most),
            bounded,
        );
    }

    /// Once each, the ids that the changes to heavy keys between two versions call for, and whether any
    /// is for a [change](Cause::Change).
    fn ids_under_heavy_keys<'a>(
        &mut self,
        old: Reading<'a>,
        new: Reading<'a>,
        observer: &impl Observer,
    ) -> (Vec<u32>, bool) {
        let (mut reminders, mut ids) = (std::mem::take(&mut self.reminders.heavy_keys), Vec::new());
        // A key that has become light has had its root rows written, but only if something was pending.
        for key in old.heavy_keys().filter(|key| key.at(new).is_none()) {
            ids.extend(key.ids().filter(|id| *id < new.ids()));
        }
        let mut have_changed = !ids.is_empty();
        for key in new.heavy_keys() {
            let reminded = reminders.remove(&key.id());
            let before = key.at(old);
            if before.is_some_and(|before| !key.has_changed_since(before)) {
                (self.reminders.heavy_keys).extend(reminded.map(|it| (key.id(), it)));
                continue;
            }
            let matters = |before, &ranking: &Ranking| {
                let measure = Scorer::new(new, ranking).measure;
                // Without a measure every score is infinite, so reminders are enough.
                measure.is_some_and(|measure| match key.effect_since(before, &measure) {
                    Effect::WithinDrift => false,
                    Effect::MayBecome(value) => {
                        observer.may_want(key, ranking, ranking.score(&value))
                    }
                    Effect::Unbounded => true,
                })
            };
            let needs_all = before.is_none_or(|before| {
                let mut rankings = self.rankings.iter();
                self.wants_all || key.has_failed() || rankings.any(|by| matters(before, by))
            });
            have_changed |= before.is_none() || key.has_failed();
            if needs_all {
                ids.extend(key.ids());
            } else if let Some(mut waiting) = reminded {
                let passes = &self.reminders.passes;
                waiting.take_due(as_double(key.count()), new.ids(), passes, &mut ids);
                self.reminders.heavy_keys.insert(key.id(), waiting);
            }
        }
        ids.sort_unstable();
        ids.dedup();
        (ids, have_changed)
    }

    /// Adds to `wanted` those of at most a stride of ids that the observer wants.
    ///
    /// A row whose scale is not known is taken to have the greatest, which under skew is thousands of times
    /// too high. Finding its own costs far less than showing it, so the observer is then asked again.
    fn prefilter(
        &mut self,
        reading: Reading<'_>,
        ids: &[u32],
        observer: &mut impl Observer,
        wanted: &mut Vec<u32>,
    ) {
        let earlier = wanted.len();
        self.ask(reading, ids, observer, wanted);
        let is_unknown = |id: &u32| self.scales.hot.get(*id as usize) == Some(&f32::INFINITY);
        let unknown = Vec::from_iter(wanted[earlier..].iter().copied().filter(is_unknown));
        if !unknown.is_empty() {
            reading.sides_of(&unknown, |id, sides| {
                let scale = sides.iter().copied().map(band_top).product();
                self.scales.note(id, round_up(scale));
            });
            self.ask(reading, &wanted.split_off(earlier), observer, wanted);
        }
    }

    fn ask(
        &mut self,
        reading: Reading<'_>,
        ids: &[u32],
        observer: &mut impl Observer,
        wanted: &mut Vec<u32>,
    ) {
        if !self.scales.hot.is_empty() {
            let scales = self.scales.hot.as_ptr();
            (ids.iter()).for_each(|&id| prefetch(scales.wrapping_add(id as usize)));
        }
        let is_wanted = &mut [false; STRIDE][..ids.len()];
        reading.with_root_rows(ids, |rows| {
            self.scales.frozen.clear();
            if self.is_scaled && ids.iter().any(|id| *id >= FIRST_FROZEN_ID) {
                self.scales.frozen.resize(ids.len(), f32::INFINITY);
                rows.sides_of_frozen(|at, sides| {
                    self.scales.frozen[at] = round_up(sides.map(band_top).product());
                });
            }
            observer.prefilter(rows, &self.scales, is_wanted);
            if reading.ids_can_empty() {
                for position in rows.empty_positions() {
                    self.scales.note(ids[position], f32::INFINITY);
                    self.shown.remove(ids[position]);
                    observer.forget_id(rows, position);
                }
            }
        });
        let chosen = ids.iter().zip(is_wanted).filter(|(_, is)| **is);
        wanted.extend(chosen.map(|(id, _)| id));
    }

    /// Shows the entries of at most a stride of ids, and those that have vanished since `old`.
    fn show(
        &mut self,
        old: Option<Reading<'_>>,
        reading: Reading<'_>,
        ids: &[u32],
        observer: &mut impl Observer,
    ) {
        // Entries come in the order of their ids.
        let (mut unseen, mut absent) = (ids.iter().copied(), Vec::new());
        let before = old.and_then(|old| Extremes::read(old, reading, ids, self.compared));
        reading.entries(ids, |entry| {
            absent.extend(unseen.by_ref().take_while(|&id| id != entry.id()));
            let scale = entry.rows().skip(1).map(band_top).product();
            self.scales.note(entry.id(), round_up(scale));
            self.shown.insert(entry.id());
            let reminders = match before.as_ref().and_then(|it| it.same_in(entry)) {
                Some(same) => observer.observe_again(entry, same),
                None => observer.observe(entry),
            };
            self.reminders.add(entry, reminders, old.is_some());
        });
        absent.extend(unseen);
        if absent.is_empty() {
            return;
        }
        // A row that only lacks a side factor keeps this scale. That factor's first count then has
        // a band that was zero before, which makes the scale infinite.
        absent.iter().for_each(|&id| self.scales.note(id, 1.0));
        reading.with_root_rows(&absent, |rows| {
            (rows.empty_positions()).for_each(|at| self.scales.note(absent[at], f32::INFINITY));
        });
        if let Some(old) = old {
            old.entries(&absent, |entry| observer.observe_vanished(entry));
        }
    }
}

/// Sorts many ids, and leaves each hot one once. A reader that lags would otherwise look at a busy row again for
/// every version that it has missed, and so fall further behind.
fn drop_repeats(ids: &mut Vec<u32>, hot: u32) {
    let words = hot.div_ceil(u64::BITS) as usize;
    if ids.len() < words / 4 {
        return;
    }
    let mut seen = vec![0_u64; words];
    for id in ids.extract_if(.., |id| *id < hot) {
        seen[(id / u64::BITS) as usize] |= 1 << (id % u64::BITS);
    }
    for (first, mut word) in (0..hot).step_by(u64::BITS as usize).zip(seen) {
        while word != 0 {
            ids.push(first + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

/// Whether a score is a side's count times a number that may be negative.
fn can_rise_as_counts_fall(reading: Reading<'_>, ranking: &Ranking) -> bool {
    let Ranked::Aggregate(index) = ranking.by else {
        return false;
    };
    match reading.view().aggregates[index].function {
        Function::Count => !ranking.descending,
        function => function == Function::Sum,
    }
}

fn round_up(scale: f64) -> f32 {
    (scale as f32).next_up()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lagging_reader_is_offered_each_hot_id_once_and_keeps_the_frozen_ones() {
        let mut ids = vec![129, 3, FIRST_FROZEN_ID, 64, 3, 129, 0];
        drop_repeats(&mut ids, 130);
        assert_eq!(ids, [FIRST_FROZEN_ID, 0, 3, 64, 129]);
    }
}
