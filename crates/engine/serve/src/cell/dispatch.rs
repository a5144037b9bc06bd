//! Shows the rows of one pass to the watches that they concern.

use skewproof_join::{Entry, HeavyKey, RootRows};
use skewproof_query::{Row, Value};

use crate::cell::directory::Directory;
use crate::cell::followed::Followed;
use crate::cell::local::{GroupHandle, HashedRows, Local};
use crate::cell::watch::{Watch, listing};
use crate::protocol::WatchId;
use crate::protocol::key_hash::{hash_columns, hash_fingerprints, hash_key};
use crate::ranking::{Cause, Observer, Ranking, Reminders, Scales, Want};

/// The observer of a pass, for the watches in some directories.
pub(crate) struct Pass<'a> {
    local: Local<'a>,
    audience: Audience<'a>,
    followed: &'a mut Followed,
    /// How many rows have been prefiltered. One whose sides were probed counts twice.
    pub prefiltered: usize,
    /// How many entries have been seen.
    pub seen: usize,
    /// How many items have been added to reports.
    pub reported: usize,
    /// The first entry that a one-off read had no room for. It has passed over the later ones too.
    pub unseen: Option<u32>,
    /// Whether every watch [lists everything](listing), and whether the rows are the keys.
    is_listing: bool,
    shows_keys: bool,
    cause: Cause,
    key: Row,
    // Columns that are used again for each stride.
    fingerprints: Vec<Vec<u64>>,
    group_hashes: Vec<u64>,
    family_hashes: Vec<u64>,
    scores: Vec<f64>,
    passed: Vec<usize>,
}

struct Audience<'a> {
    directories: &'a mut [Directory],
    /// The one watch that is visited, if not all are.
    only: Option<WatchId>,
    /// Gains each watch that may have something to report.
    dirty: &'a mut Vec<WatchId>,
    /// Only saves an allocation.
    positions: Vec<usize>,
}

impl Audience<'_> {
    /// Visits each watch that may want the group whose keys have these fingerprints. It visits a
    /// watch once, even if the group is in several of its slices.
    #[inline]
    fn visit(&mut self, fingerprint: impl Fn(usize) -> u64, mut visit: impl FnMut(&mut Watch)) {
        for directory in &mut *self.directories {
            self.positions.clear();
            for family in &directory.families {
                let hash = hash_fingerprints(family.keys.iter().map(|&key| fingerprint(key)));
                self.positions.extend_from_slice(family.find(hash));
            }
            self.positions.sort_unstable();
            self.positions.dedup();
            for &position in &self.positions {
                if let Some(watch) = &mut directory.watches[position]
                    && self.only.is_none_or(|id| id == watch.id)
                {
                    let was_dirty = watch.is_dirty;
                    visit(watch);
                    (self.dirty).extend((watch.is_dirty && !was_dirty).then_some(watch.id));
                }
            }
        }
    }
}

impl<'a> Pass<'a> {
    pub fn new(
        local: Local<'a>,
        directories: &'a mut [Directory],
        followed: &'a mut Followed,
        dirty: &'a mut Vec<WatchId>,
    ) -> Self {
        let mut watches = directories.iter().flat_map(Directory::iter).peekable();
        let is_listing = watches.peek().is_some() && watches.all(|it| it.lists_everything(local));
        drop(watches);
        Self {
            local,
            is_listing,
            shows_keys: is_listing && listing::shows_keys(local.view),
            audience: Audience {
                directories,
                only: None,
                dirty,
                positions: Vec::new(),
            },
            followed,
            cause: Cause::Bound,
            prefiltered: 0,
            seen: 0,
            reported: 0,
            unseen: None,
            key: vec![Value::Null; local.view.group_keys],
            fingerprints: vec![Vec::new(); local.view.group_keys],
            group_hashes: Vec::new(),
            family_hashes: Vec::new(),
            scores: Vec::new(),
            passed: Vec::new(),
        }
    }

    /// Leaves the other watches alone. Once one has settled, the gateway expects no more of it at that version.
    pub fn only_for(mut self, watch: WatchId) -> Self {
        self.audience.only = Some(watch);
        self
    }

    fn read_key(&mut self, entry: Entry<'_>) {
        for (key, value) in self.key.iter_mut().enumerate() {
            *value = entry.key_value(key);
        }
    }
}

impl Observer for Pass<'_> {
    fn expect(&mut self, cause: Cause) {
        self.cause = cause;
    }

    fn prefilter(&mut self, roots: &RootRows<'_>, scales: &Scales, wanted: &mut [bool]) {
        self.prefiltered += wanted.len();
        if self.is_listing {
            return wanted.fill(true);
        }
        for (key, column) in self.fingerprints.iter_mut().enumerate() {
            roots.fingerprints(key, column);
        }
        hash_columns(&self.fingerprints, wanted.len(), &mut self.group_hashes);
        self.followed
            .prefilter(&self.group_hashes, &mut self.passed, wanted);
        if self.cause == Cause::Change {
            (self.followed).prefilter_mirrored(&self.group_hashes, &mut self.passed, wanted);
        }
        let rows = HashedRows {
            roots,
            scales,
            fingerprints: &self.fingerprints,
            hashes: &self.group_hashes,
        };
        for Directory {
            families, watches, ..
        } in &mut *self.audience.directories
        {
            for family in families {
                if family.keys.is_empty() {
                    for &at in family.find(hash_fingerprints([])) {
                        if let Some(watch) = &mut watches[at] {
                            watch.prefilter(&self.local, &rows, &mut self.scores, wanted);
                        }
                    }
                    continue;
                }
                let columns = family.keys.iter().map(|&key| &self.fingerprints[key]);
                hash_columns(columns, wanted.len(), &mut self.family_hashes);
                family.bloom.pass(&self.family_hashes, &mut self.passed);
                for &position in &self.passed {
                    for &at in family.find(self.family_hashes[position]) {
                        if let Some(watch) = &mut watches[at] {
                            wanted[position] |= watch.wants(&self.local, &rows, position);
                        }
                    }
                }
            }
        }
    }

    fn observe(&mut self, entry: Entry<'_>) -> Reminders {
        self.observe_again(entry, 0)
    }

    fn observe_again(&mut self, entry: Entry<'_>, same: u64) -> Reminders {
        let answer = self.local.answer;
        if answer.is_full() && !answer.is_standing && !self.local.has_distinct() {
            self.unseen.get_or_insert(entry.id());
            return Reminders::NONE;
        }
        self.seen += 1;
        if self.is_listing {
            let list = |watch: &mut Watch| {
                watch.list(
                    (self.local, self.shows_keys),
                    entry,
                    &mut self.key,
                    self.followed,
                );
                self.reported += 1;
            };
            self.audience.visit(|_| 0, list);
            return Reminders::NONE;
        }
        self.read_key(entry);
        let seed = &self.local.view.seed;
        let fingerprint = |key: usize| self.key[key].fingerprint(seed);
        let handle = GroupHandle {
            id: entry.id(),
            hash: hash_key(&self.key, seed),
            fingerprint: &fingerprint,
        };
        let mut reminders = Reminders::NONE;
        self.audience.visit(fingerprint, |watch| {
            let reported = watch.reported();
            let wanted = watch.observe(
                &self.local,
                (entry, same),
                &self.key,
                &handle,
                self.followed,
            );
            reminders = reminders.and(wanted);
            self.reported += watch.reported() - reported;
        });
        reminders
    }

    fn observe_vanished(&mut self, old: Entry<'_>) {
        self.read_key(old);
        let seed = &self.local.view.seed;
        let hash = hash_key(&self.key, seed);
        let fingerprint = |key: usize| self.key[key].fingerprint(seed);
        self.audience.visit(fingerprint, |watch| {
            let is_followed = self.followed.may_have_for(watch.id, hash)
                || self.followed.may_mirror(watch.id, hash);
            watch.observe_vanished(&self.local, old.id(), &self.key, is_followed);
        });
    }

    fn forget_id(&mut self, roots: &RootRows<'_>, position: usize) {
        if self.is_listing {
            return;
        }
        let fingerprint = |key: usize| self.fingerprints[key][position];
        (self.audience).visit(fingerprint, |watch| watch.forget_id(roots.ids[position]));
    }

    fn may_want(&self, key: HeavyKey<'_>, ranking: Ranking, score: f64) -> bool {
        let mut watches = self.audience.directories.iter().flat_map(Directory::iter);
        watches.any(|watch| watch.may_want(key, ranking, score))
    }

    fn least_wanted(&self, ranking: Ranking) -> f64 {
        let watches = self.audience.directories.iter().flat_map(Directory::iter);
        (watches.filter_map(|watch| watch.least_wanted(ranking))).fold(f64::INFINITY, f64::min)
    }

    fn wants(&self, most: usize) -> Vec<Want> {
        let watches = self.audience.directories.iter().flat_map(Directory::iter);
        let sought = watches.flat_map(|watch| watch.wants_of_new(self.local));
        at_most(most, sought.chain(self.followed.wants()))
    }

    fn wants_at_any_score(&self, most: usize) -> Vec<Want> {
        at_most(most, self.followed.wants_of_margins())
    }
}

/// These wants, or else one for everything.
fn at_most(most: usize, wants: impl Iterator<Item = Want>) -> Vec<Want> {
    let wants = Vec::from_iter(wants.take(most + 1));
    match wants.len() > most {
        true => vec![Want::default()],
        false => wants,
    }
}

/// Asks to be reminded of every entry that it is shown.
pub(crate) struct RemindAll;

impl Observer for RemindAll {
    fn prefilter(&mut self, _: &RootRows<'_>, _: &Scales, wanted: &mut [bool]) {
        wanted.fill(true);
    }

    fn observe(&mut self, _: Entry<'_>) -> Reminders {
        Reminders::ALL
    }

    fn may_want(&self, _: HeavyKey<'_>, _: Ranking, _: f64) -> bool {
        true
    }

    fn least_wanted(&self, _: Ranking) -> f64 {
        f64::NEG_INFINITY
    }
}
