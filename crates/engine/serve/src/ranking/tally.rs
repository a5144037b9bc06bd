//! Upper bounds on sums and counts that are spread over cells.
//!
//! A group's sum can be within a top-N's threshold although none of its parts is, so parts cannot
//! simply nominate their groups. Instead, cells announce upper bounds on their larger parts, and
//! the gateway adds those up in a [`Tally`].
//!
//! Let `T` be the threshold's score, `k` the number of cells that a group may span, and `s` the
//! slack, which is `1 / precision`.
//!
//! - A cell says nothing about a part whose score is at most the *floor*, `sT/k`.
//! - Above the floor, it announces a *ceiling* of `1 + 2s` times the part's score, and says nothing
//!   more until the part passes that ceiling. A growing part is therefore announced a logarithmic
//!   number of times, however often it changes.
//! - No ceiling is under `sT/16`. Most groups have few parts, and this keeps their cells silent for
//!   longer.
//! - A part that falls keeps its ceiling, which is still a bound. So a range's step, which lowers
//!   nearly every part, costs few messages. A ceiling is lowered only while the gateway follows
//!   the group, which is when it does harm, and it is withdrawn when its row is empty.
//!
//! # Why no group within the threshold is missed
//!
//! Every part is at most its ceiling or at most the floor. There are at most `k` parts, so those of
//! the second kind add up to at most `sT`. A group's score can thus reach `T` only if its ceilings
//! add up to `(1 - s)T`. Such a group is a *suspect*, and the gateway follows all its parts
//! exactly.
//!
//! A cell's `T` is never above the gateway's once a tally has begun, and if `T` is lowered the cell
//! looks at all its parts again. Nor is its precision ever coarser than the one that the gateway goes by. So the floor
//! that a cell used is never above the one that the gateway assumes.
//!
//! # Crowds
//!
//! Very many groups may lie between `(1 - s)T` and `T`. Such a group can be given a *margin* of its own
//! instead of being followed. It then has no floor, and each of its ceilings is that margin above its
//! part. So it is a suspect only if its ceilings add up to `T` itself. Where groups share factors, they are
//! [mirrored](super::mirror) instead.

use std::hash::BuildHasher;

use hashbrown::hash_map::Entry;
use serde::{Deserialize, Serialize};
use skewproof_hash::Mixer;
use skewproof_hypercube::CellIndex;
use skewproof_query::Value;

use crate::ranking::rank::SCORE_ERROR;
use crate::{Key, Map, Set};

/// The precision, `1/s`, that a watch starts with.
pub(crate) const COARSEST: u8 = 2;

/// The precision beyond which fewer suspects are not worth more announcements.
pub(crate) const FINEST: u8 = 32;

/// The lowest ceiling is the slack's share of `T`, divided by this.
const LOWEST_CEILINGS: f64 = 16.0;

/// A ceiling this high makes a suspect by itself. No ceiling is higher, so sums stay finite.
const MAX_CEILING: f64 = 1e300;

/// A new ceiling is this many times its part's score.
fn headroom(precision: u8) -> f64 {
    1.0 + 2.0 / f64::from(precision)
}

/// About what the ceilings of parts with these scores would add up to, in a view with so many cells.
pub(crate) fn bound_of_parts(
    scores: impl Iterator<Item = f64>,
    threshold: f64,
    precision: u8,
    cells: usize,
) -> f64 {
    let slack = threshold / f64::from(precision);
    let announced = scores.filter(|score| *score > slack / cells as f64);
    announced
        .map(|score| (score * headroom(precision)).max(slack / LOWEST_CEILINGS))
        .sum()
}

/// A tally's threshold can be lowered to this share of the highest that it has been.
const LOWEST_SHARE: f64 = 0.6;

/// How far one group's ceilings are above its parts: by one part in two to the power of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Margin(u8);

impl Margin {
    /// Well above [`SCORE_ERROR`].
    const NARROWEST: f64 = 16.0;

    /// One that takes a group at most half of the way to `threshold`, unless it is too near for any.
    pub fn between(score: f64, threshold: f64) -> Option<Self> {
        let power = (-((threshold / score - 1.0) / 2.0).log2()).ceil();
        (score > 0.0 && power <= Self::NARROWEST).then_some(Self(power as u8))
    }

    pub fn is_much_wider_than(self, other: Self) -> bool {
        self.0 + 1 < other.0
    }

    fn headroom(self) -> f64 {
        1.0 + 0.5_f64.powi(self.0.into())
    }
}

/// What the ceilings of a group must add up to for it to be a suspect.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bar {
    pub usual: f64,
    /// For a group that has a margin.
    pub strict: f64,
}

impl Bar {
    pub const UNREACHABLE: Self = Self {
        usual: f64::INFINITY,
        strict: f64::INFINITY,
    };

    pub fn new(threshold: f64, precision: u8) -> Self {
        let less =
            |slack: f64| (threshold.max(0.0) * (1.0 - slack - 4.0 * SCORE_ERROR)).min(MAX_CEILING);
        Self {
            usual: less(1.0 / f64::from(precision)),
            strict: less(0.0),
        }
    }
}

/// Changes to one cell's ceilings. A new watch may announce most of a view, so they travel as
/// columns, which take no allocation for each part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Announcements {
    /// The ids that no longer have a ceiling, unless `ceilings` gives them one again.
    withdrawn: Vec<u32>,
    ceilings: Vec<(u32, f64)>,
    /// The keys of the groups in `ceilings`, one after another.
    keys: Vec<Value>,
}

impl Announcements {
    pub fn len(&self) -> usize {
        self.withdrawn.len() + self.ceilings.len()
    }
}

/// A cell's side: the ceilings that it has announced, by the id of one of the part's entries.
/// A part that changes its id is announced twice, which only loosens the bound.
#[derive(Debug)]
pub(crate) struct Ceilings {
    precision: u8,
    by_id: Map<u32, f64>,
    /// For each id, a score under which its entry need not be reported, kept as the top half of an
    /// `f32`. Thresholds only rise and a group's span changes only as its id is given up, so such a
    /// bound holds until the ceiling is lowered or the id is given up.
    skip_bounds: Vec<u16>,
}

impl Ceilings {
    pub fn new(precision: u8) -> Self {
        Self {
            precision: precision.max(COARSEST),
            by_id: Map::default(),
            skip_bounds: Vec::new(),
        }
    }

    pub fn floor(&self, threshold: f64, span: usize) -> f64 {
        threshold.max(0.0) / (f64::from(self.precision) * span as f64)
    }

    /// Returns whether it is finer. Every part must then be shown again, and is announced as if it had no ceiling.
    pub fn set_precision(&mut self, precision: u8) -> bool {
        let is_finer = precision > self.precision;
        self.precision = precision.max(COARSEST);
        if is_finer {
            self.by_id.values_mut().for_each(|it| *it = 0.0);
        }
        is_finer
    }

    /// Whether the gateway has a ceiling under this id.
    pub fn has(&self, id: u32) -> bool {
        self.by_id.contains_key(&id)
    }

    /// The ceiling that has been announced, or zero if there is none or it is of a coarser precision.
    pub fn of(&self, id: u32) -> f64 {
        self.by_id.get(&id).copied().unwrap_or(0.0)
    }

    /// The highest score that a part can have without being announced.
    fn covered(&self, part: TalliedPart<'_>, span: usize) -> f64 {
        match part.margin {
            Some(_) => self.of(part.id),
            None => self.floor(part.threshold, span).max(self.of(part.id)),
        }
    }

    fn ceiling_for(&self, part: TalliedPart<'_>) -> f64 {
        let lowest = part.threshold / f64::from(self.precision) / LOWEST_CEILINGS;
        let ceiling = match part.margin {
            Some(margin) => part.score * margin.headroom(),
            None => (part.score * headroom(self.precision)).max(lowest),
        };
        ceiling.min(MAX_CEILING)
    }

    /// Announces a higher ceiling, if a part's score has passed the floor and the one that it has.
    /// Returns the highest score that is [covered](Self::covered) afterwards.
    pub fn raise(&mut self, part: TalliedPart<'_>, span: usize, out: &mut Announcements) -> f64 {
        let covered = self.covered(part, span);
        if part.score.min(MAX_CEILING) <= covered {
            return covered;
        }
        self.announce(part, out);
        self.ceiling_for(part)
    }

    /// Announces a lower ceiling, if a part's score has fallen well below the one that it has.
    pub fn lower(&mut self, part: TalliedPart<'_>, out: &mut Announcements) {
        let headroom = (part.margin).map_or(headroom(self.precision), Margin::headroom);
        let is_loose = |held: &f64| *held == 0.0 || self.ceiling_for(part) * headroom < *held;
        if self.by_id.get(&part.id).is_some_and(is_loose) {
            self.announce(part, out);
        }
    }

    pub fn announce(&mut self, part: TalliedPart<'_>, out: &mut Announcements) {
        let ceiling = self.ceiling_for(part);
        if self.by_id.insert(part.id, ceiling) > Some(ceiling) {
            self.forget_skip_bound(part.id);
        }
        out.ceilings.push((part.id, ceiling));
        out.keys.extend_from_slice(part.key);
    }

    /// Forgets an id that adds nothing to a tally any more, and may be given to another group.
    pub fn withdraw(&mut self, id: u32, out: &mut Announcements) {
        self.forget_skip_bound(id);
        out.withdrawn.extend(self.by_id.remove(&id).map(|_| id));
    }

    /// Lets the ids under this have skip bounds. Frozen ones never do.
    pub fn make_room(&mut self, ids: u32) {
        let len = self.skip_bounds.len().max(ids as usize);
        self.skip_bounds.resize(len, 0);
    }

    #[inline]
    pub fn skip_bound(&self, id: u32) -> f64 {
        let held = self.skip_bounds.get(id as usize).copied().unwrap_or(0);
        f32::from_bits(u32::from(held) << 16).into()
    }

    /// `score` must be positive. It is rounded down by less than 1%.
    pub fn note_skip_bound(&mut self, id: u32, score: f64) {
        let lower = (score as f32).next_down().max(0.0);
        if let Some(bound) = self.skip_bounds.get_mut(id as usize) {
            *bound = (lower.to_bits() >> 16) as u16;
        }
    }

    /// Withdraws the ceiling of a part that is mirrored, and passes over it whatever its score, unless that is
    /// infinite. Returns whether it may not have been so already.
    pub fn suspend(&mut self, id: u32, out: &mut Announcements) -> bool {
        let is_new = self.skip_bound(id) != f64::INFINITY;
        self.withdraw(id, out);
        if let Some(bound) = self.skip_bounds.get_mut(id as usize) {
            *bound = (f32::INFINITY.to_bits() >> 16) as u16;
        }
        is_new
    }

    pub fn forget_skip_bounds(&mut self) {
        self.skip_bounds.fill(0);
    }

    pub fn forget_skip_bound(&mut self, id: u32) {
        if let Some(bound) = self.skip_bounds.get_mut(id as usize) {
            *bound = 0;
        }
    }
}

/// A part with a positive score, and the score of the threshold that it is judged by.
#[derive(Clone, Copy)]
pub(crate) struct TalliedPart<'a> {
    pub id: u32,
    pub key: &'a [Value],
    pub score: f64,
    pub threshold: f64,
    /// That of its group, if it has one.
    pub margin: Option<Margin>,
}

/// The ceilings of one group, or of all the groups that share a hash.
#[derive(Debug, Default)]
struct Sum {
    /// No less than their sum, because every step is rounded up.
    total: f64,
    ceilings: u32,
}

/// The gateway's side: the sum of each group's ceilings.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// By the hash of the key. Groups that share one share a bound, which holds for each.
    sums: Map<u64, Sum>,
    /// Each cell's ceilings by id, with their groups' hashes, so that they can be taken out again.
    by_cell: Map<CellIndex, Map<u32, (u64, f64)>>,
    mixer: Mixer,
    /// Groups that were suspects when they last rose, and have not been taken yet.
    suspects: Set<Key>,
    /// The groups that a coarser precision or a lower threshold could make suspects, and how many of them were last kept.
    near: Set<Key>,
    near_when_pruned: usize,
    /// Whether the threshold may be lowered.
    can_fall: bool,
    /// The highest strict bar that `near` has been judged by.
    highest: f64,
    pub margins: Map<Key, Margin>,
}

impl Tally {
    /// One whose threshold `can_fall` keeps the keys of more groups.
    pub fn new(can_fall: bool) -> Self {
        Self {
            can_fall,
            ..Self::default()
        }
    }

    /// About how many groups would be suspects if this tally, which has `precision`, were begun
    /// again with a `coarser` one.
    pub fn suspects_at(&self, threshold: f64, precision: u8, coarser: u8) -> usize {
        let bar = Bar::new(threshold, coarser).usual * headroom(precision) / headroom(coarser);
        self.sums.values().filter(|sum| sum.total >= bar).count()
    }

    /// Takes in a cell's announcements about groups that have `width` keys.
    pub fn receive(&mut self, cell: CellIndex, news: Announcements, width: usize, bar: Bar) {
        if news.len() == 0 || news.keys.len() != news.ceilings.len() * width {
            return;
        }
        self.highest = self.highest.max(bar.strict);
        let lowest = if self.can_fall { LOWEST_SHARE } else { 1.0 };
        let near = Bar::new(bar.strict * lowest * (1.0 - SCORE_ERROR), COARSEST).usual;
        if self.near.len() > 2 * self.near_when_pruned {
            let total = |key| self.sums.get(&self.mixer.hash_one(key)).map(|it| it.total);
            self.near.retain(|key| total(key.clone()) >= Some(near));
            self.near_when_pruned = self.near.len();
        }
        let held = self.by_cell.entry(cell).or_default();
        for old in news.withdrawn.iter().filter_map(|id| held.remove(id)) {
            subtract(&mut self.sums, old);
        }
        if held.is_empty() {
            held.reserve(news.ceilings.len());
        }
        for (at, (id, ceiling)) in news.ceilings.into_iter().enumerate() {
            let key = &news.keys[at * width..][..width];
            let hash = self.mixer.hash_one(key);
            if let Some(old) = held.insert(id, (hash, ceiling)) {
                subtract(&mut self.sums, old);
            }
            let sum = self.sums.entry(hash).or_default();
            (sum.total, sum.ceilings) = ((sum.total + ceiling).next_up(), sum.ceilings + 1);
            if sum.total >= near {
                self.near.get_or_insert_with(key, |key| key.into());
            }
            if sum.total >= bar.strict
                || (sum.total >= bar.usual && !self.margins.contains_key(key))
            {
                self.suspects.get_or_insert_with(key, |key| key.into());
            }
        }
    }

    /// Takes out all the ceilings of a cell that has been replaced.
    pub fn forget_cell(&mut self, cell: CellIndex) {
        for (_, old) in self.by_cell.remove(&cell).into_iter().flatten() {
            subtract(&mut self.sums, old);
        }
    }

    pub fn total(&self, key: &[Value]) -> Option<f64> {
        Some(self.sums.get(&self.mixer.hash_one(key))?.total)
    }

    pub fn reaches(&self, key: &[Value], bar: Bar) -> bool {
        self.total(key) >= Some(bar.strict)
            || (self.needs_margin(key, bar) && !self.margins.contains_key(key))
    }

    /// Whether a group would be a suspect without a margin.
    pub fn needs_margin(&self, key: &[Value], bar: Bar) -> bool {
        self.total(key) >= Some(bar.usual)
    }

    pub fn can_lower_to(&self, bar: Bar) -> bool {
        self.highest == 0.0 || (self.can_fall && bar.strict >= self.highest * LOWEST_SHARE)
    }

    /// The groups that would be suspects under the bar of a coarser precision.
    pub fn near_reaching(&self, bar: Bar) -> Vec<Key> {
        Vec::from_iter(self.near.iter().filter(|it| self.reaches(it, bar)).cloned())
    }

    /// Makes a suspect of each group that a coarser or [lower](Self::can_lower_to) bar may, until the next review.
    pub fn lower(&mut self) {
        self.suspects.extend(self.near.iter().cloned());
    }

    /// Makes a suspect of a group that has lost its margin, until the next review.
    pub fn suspect(&mut self, key: Key) {
        self.suspects.insert(key);
    }

    /// Drops the suspects that `bar` clears or that are followed already, and counts the rest.
    pub fn review(&mut self, bar: Bar, is_followed: impl Fn(&Key) -> bool) -> usize {
        let mut suspects = std::mem::take(&mut self.suspects);
        suspects.retain(|key| self.reaches(key, bar) && !is_followed(key));
        self.suspects = suspects;
        self.suspects.len()
    }

    pub fn suspects(&self) -> usize {
        self.suspects.len()
    }

    /// Takes the suspects with the highest bounds.
    pub fn take(&mut self, most: usize) -> Vec<Key> {
        let suspects = std::mem::take(&mut self.suspects).into_iter();
        let mut suspects =
            Vec::from_iter(suspects.filter_map(|key| Some((self.total(&key)?, key))));
        if most < suspects.len() {
            suspects.select_nth_unstable_by(most, |a, b| b.0.total_cmp(&a.0));
            self.suspects
                .extend(suspects.drain(most..).map(|(_, key)| key));
        }
        suspects.into_iter().map(|(_, key)| key).collect()
    }
}

fn subtract(sums: &mut Map<u64, Sum>, (hash, ceiling): (u64, f64)) {
    if let Entry::Occupied(mut entry) = sums.entry(hash) {
        let sum = entry.get_mut();
        (sum.total, sum.ceilings) = ((sum.total - ceiling).next_up(), sum.ceilings - 1);
        if sum.ceilings == 0 {
            entry.remove();
        }
    }
}
