//! The segments of one table, and the directories that say which of them may have a key.
//!
//! **Invariant:** if a segment's listing is *entered*, the directory for its columns has all its hashes under
//! the segment's slot. A directory rules out only slots in which every segment is entered. It may also have
//! hashes that no segment needs, which cost only a search in vain.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use super::FIRST_FROZEN_ID;
use super::directory::{Directory, SLOTS, Slots};
use super::layout::Layout;
use super::search::Sought;
use super::segment::Segment;
use super::spans::Spans;
use crate::storage::PAGE_ROWS;
use crate::word::Word;

/// A long listing leaves its directory if it has ruled out no key in this many rounds of freezing.
const ROUNDS_A_REVIEW: usize = 8;
/// So many keys are looked up together.
const AT_ONCE: usize = 64;

pub(crate) struct Tier {
    pub layout: Arc<Layout>,
    /// In the order of their ids. Only [`Self::add`] and [`Self::retain`] may change the list.
    pub segments: Vec<Segment>,
    /// The segments in each slot, up to the last slot that has any.
    by_slot: Vec<Vec<usize>>,
    pub(super) taken: Slots,
    newest_first: Vec<u8>,
    /// One for each of the layout's listed sets of columns, in the order in which they are asked.
    guides: Vec<Guide>,
    /// Whether some long listing has become worth entering.
    wants_listing: AtomicBool,
    rounds: usize,
    pub(super) spans: Spans,
    /// For each order, the last key of all the segments, if that is known. New keys often come after it.
    pub(super) last_keys: Vec<Option<Box<[Word]>>>,
    /// What its table's hot rows took after their last turn in a round.
    pub(super) bytes_left: usize,
}

/// A directory, and what is known of its use.
#[derive(Default)]
struct Guide {
    set: usize,
    directory: Directory,
    /// The slots that it can rule out, and those that it has any hash for.
    covered: Slots,
    written: Slots,
    /// Since the last review: the slots that it has ruled out, and the keys that it has left with none.
    uses: Mutex<(Slots, usize)>,
}

impl Tier {
    pub(super) fn new(layout: Layout) -> Self {
        let guide = |set| Guide {
            set,
            ..Guide::default()
        };
        Self {
            guides: (0..layout.listed.len()).map(guide).collect(),
            layout: Arc::new(layout),
            segments: Vec::new(),
            by_slot: Vec::new(),
            taken: Slots::default(),
            newest_first: Vec::new(),
            wants_listing: AtomicBool::new(false),
            rounds: 0,
            spans: Spans::default(),
            last_keys: Vec::new(),
            bytes_left: 0,
        }
    }

    /// The start of the first gap among the ids that is wide enough.
    pub(super) fn free_ids(&self, rows: u32) -> Option<u32> {
        let ends = (self.segments.iter()).map(|it| it.ids().end.next_multiple_of(PAGE_ROWS as u32));
        let starts = self.segments.iter().map(|it| it.first_id);
        let last = u32::MAX - PAGE_ROWS as u32 + 1;
        let mut gaps = ([FIRST_FROZEN_ID].into_iter().chain(ends)).zip(starts.chain([last]));
        gaps.find_map(|(start, end)| (end - start >= rows).then_some(start))
    }

    /// Its ids must be free.
    pub(super) fn add(&mut self, mut segment: Segment) {
        let sharers = |slot: &usize| self.by_slot.get(*slot).map_or(0, Vec::len);
        let is_written = |slot: usize| self.guides.iter().any(|it| it.written.contains(slot as u8));
        let slot = (0..SLOTS).min_by_key(|slot| (sharers(slot), is_written(*slot)));
        segment.slot = slot.unwrap_or(0) as u8;
        if is_written(segment.slot.into()) {
            self.purge();
        }
        for guide in &mut self.guides {
            let listing = &mut segment.listings[guide.set];
            if listing.is_short {
                guide.enter(segment.slot, &listing.take_short());
                listing.is_entered = true;
            }
        }
        self.spans.forget_slot(segment.slot);
        let place = (self.segments).partition_point(|it| it.first_id < segment.first_id);
        self.segments.insert(place, segment);
        self.note_changes();
    }

    pub(super) fn retain(&mut self, mut keeps: impl FnMut(&mut Segment) -> bool) {
        let dropped = self.segments.extract_if(.., |it| !keeps(it));
        let slots = Slots::from_iter(dropped.map(|it| it.slot));
        if slots.is_empty() {
            return;
        }
        // A slot's hashes can only be removed all together.
        let sharers = self
            .segments
            .iter_mut()
            .filter(|it| slots.contains(it.slot));
        let withdrawn = sharers
            .flat_map(|it| &mut it.listings)
            .map(|it| it.withdraw())
            .count();
        self.note_changes();
        let written = (self.guides.iter()).fold(Slots::default(), |all, it| all | it.written);
        if withdrawn > 0 || (written & !self.taken).len() * 8 > self.segments.len() {
            self.purge();
        }
    }

    fn note_changes(&mut self) {
        let slots = self.segments.iter().map(|it| usize::from(it.slot) + 1);
        self.by_slot = vec![Vec::new(); slots.max().unwrap_or(0)];
        for (at, segment) in self.segments.iter().enumerate() {
            self.by_slot[usize::from(segment.slot)].push(at);
        }
        let mut by_age =
            Vec::from_iter(self.segments.iter().map(|it| (Reverse(it.serial), it.slot)));
        by_age.sort_unstable();
        self.newest_first = by_age.iter().map(|it| it.1).collect();
        self.taken = self.newest_first.iter().copied().collect();
        let last_key = |order: usize| {
            let all = self
                .segments
                .iter()
                .map(|it| it.copies[order].last_key.get());
            Option::<Vec<_>>::from_iter(all)?.into_iter().max().cloned()
        };
        self.last_keys = (0..self.layout.orders.len()).map(last_key).collect();
        for guide in &mut self.guides {
            let others = (self.segments.iter()).filter(|it| !it.listings[guide.set].is_entered);
            guide.covered = self.taken & !Slots::from_iter(others.map(|it| it.slot));
        }
    }

    /// Removes the hashes of the slots in which no listing is entered.
    fn purge(&mut self) {
        for guide in &mut self.guides {
            let entered = (self.segments.iter()).filter(|it| it.listings[guide.set].is_entered);
            let needed = Slots::from_iter(entered.map(|it| it.slot));
            if std::mem::replace(&mut guide.written, needed) != needed {
                guide.directory.remove(!needed);
            }
        }
    }

    /// Counts a round. Now and then it withdraws idle listings, and puts the cheapest useful directories first.
    pub(super) fn review(&mut self) {
        self.rounds += 1;
        if !self.rounds.is_multiple_of(ROUNDS_A_REVIEW) {
            return;
        }
        let is_long =
            |it: &Segment, set: usize| it.listings[set].is_entered && !it.listings[set].is_short;
        let has_long = |set| self.segments.iter().any(|it| is_long(it, set));
        (self.guides).sort_by_cached_key(|it| (has_long(it.set), Reverse(it.uses().1)));
        for guide in &self.guides {
            let (used, _) = std::mem::take(&mut *guide.uses());
            let long = (self.segments.iter_mut()).filter(|it| is_long(it, guide.set));
            for Segment { listings, slot, .. } in long {
                listings[guide.set].review(used.contains(*slot));
            }
        }
        self.note_changes();
        self.purge();
    }

    /// The keys that some segment may have, in ascending order, each with the slots of those segments.
    pub(super) fn slots_for(&self, sought: Sought<'_>) -> Vec<(usize, Slots)> {
        let mut keys = self.within_spans(sought);
        for guide in self.guides.iter().filter(|it| !it.covered.is_empty()) {
            if keys.is_empty() {
                break;
            } else if let Some(places) = sought.places(&self.layout.listed[guide.set]) {
                guide.narrow(&mut keys, |key| {
                    self.layout.hash(sought.words(key, &places))
                });
            }
        }
        keys
    }

    pub(super) fn segments_in(&self, slots: Slots) -> impl Iterator<Item = usize> {
        slots.iter().flat_map(|slot| &self.by_slot[slot]).copied()
    }

    /// Takes from `slots` the `most` whose segments are newest.
    pub(super) fn take_newest(&self, slots: &mut Slots, most: usize) -> Slots {
        if slots.len() <= most {
            return std::mem::take(slots);
        }
        let newest = self
            .newest_first
            .iter()
            .copied()
            .filter(|it| slots.contains(*it));
        let newest = Slots::from_iter(newest.take(most));
        *slots = *slots & !newest;
        newest
    }

    /// Charges some searches of a segment to the least listing that would have saved them.
    pub(super) fn note_in_vain(&self, segment: usize, sought: Sought<'_>, searches: usize) {
        let Segment { listings, rows, .. } = &self.segments[segment];
        let mut all = listings.iter().zip(&self.layout.listed);
        let best = all.find(|(listing, columns)| {
            // It is as long as the listing of what was sought, so it must serve searches of its own too.
            let is_nearly_key = listing.values.is_some_and(|values| values > rows / 2)
                && self.layout.paths.contains(columns);
            let is_selective = listing.is_short || is_nearly_key || *columns == sought.columns;
            !listing.is_entered
                && is_selective
                && columns.iter().all(|it| sought.columns.contains(it))
        });
        if best.is_some_and(|(listing, _)| listing.note_in_vain(searches, *rows)) {
            self.wants_listing.store(true, Relaxed);
        }
    }

    /// Enters one listing whose absence has cost as much as that does, if there is any.
    pub(super) fn enter_wanted_listing(&mut self) {
        if !std::mem::take(self.wants_listing.get_mut()) {
            return;
        }
        for guide in &mut self.guides {
            let wanted = self.segments.iter_mut().find(|it| {
                let listing = &it.listings[guide.set];
                !listing.is_entered && listing.note_in_vain(0, it.rows)
            });
            if let Some(segment) = wanted {
                guide.enter(segment.slot, &segment.read_listing(&self.layout, guide.set));
                segment.listings[guide.set].is_entered = true;
                *self.wants_listing.get_mut() = true;
                return self.note_changes();
            }
        }
    }

    /// Whether most segments have needed their long listings for a set of columns.
    pub(super) fn needs_long_listings(&self, set: usize) -> bool {
        let listings = self.segments.iter().map(|it| &it.listings[set]);
        listings.filter(|it| it.is_entered && !it.is_short).count() * 2 > self.segments.len()
    }

    pub fn live_rows(&self) -> usize {
        (self.segments.iter().map(|it| it.liveness.live as usize)).sum()
    }

    /// Without its segments.
    pub(super) fn bytes(&self) -> usize {
        let directories = self.guides.iter().map(|it| it.directory.bytes());
        directories.sum::<usize>() + self.spans.bytes()
    }
}

impl Guide {
    fn uses(&self) -> std::sync::MutexGuard<'_, (Slots, usize)> {
        self.uses.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn enter(&mut self, slot: u8, hashes: &[u32]) {
        self.directory.add(slot, hashes);
        self.written.insert(slot);
    }

    /// Rules out slots for some keys, given their hashes, and drops the keys that are left with none.
    fn narrow(&self, keys: &mut Vec<(usize, Slots)>, hash_of: impl Fn(usize) -> u32) {
        let (hashes, before, mut uses) = (&mut [0; AT_ONCE], keys.len(), self.uses());
        for keys in keys.chunks_mut(AT_ONCE) {
            (hashes.iter_mut().zip(&*keys)).for_each(|(hash, (key, _))| *hash = hash_of(*key));
            let found = self.directory.find(&hashes[..keys.len()]);
            for ((_, slots), found) in keys.iter_mut().zip(found) {
                let ruled_out = *slots & self.covered & !found;
                (uses.0, *slots) = (uses.0 | ruled_out, *slots & !ruled_out);
            }
        }
        keys.retain(|(_, slots)| !slots.is_empty());
        uses.1 += before - keys.len();
    }
}
