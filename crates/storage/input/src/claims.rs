//! Decides which [guarded](Guard) commits enter their tables.
//!
//! The invariant is that a commit enters only if no record of its claimed keys has entered the partition
//! since its rows were read. Verdicts depend only on the partition's entries, so every reader agrees.
//!
//! Claims also form a queue, so that the commits for one row take turns. A place in it lapses by the
//! entries' stamps, in case its gateway has failed. A wrong clock can thus spoil the turns, but not the invariant.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::{Claim, Guard, Producer, Verdict, key_hashes};

/// A claim holds others back for this long after it was last logged.
const TURN_MICROS: u64 = 10_000_000;
/// It is forgotten once both this much time and this many entries have passed.
const KEPT_MICROS: u64 = 600_000_000;
const KEPT_ENTRIES: u32 = 4096;
/// The oldest make way beyond either of these.
const MAX_CLAIMS: usize = 4096;
const MAX_KEYS: usize = 2 * Claim::MAX_KEYS;

/// What the guards in a prefix of a partition say about its later entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    /// In the order of their turns.
    open: Vec<Open>,
    /// The ids of the entries that are [void](Guard::Void). They are rare, and may land however late.
    void: imbl::OrdSet<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Open {
    table: u64,
    claim: Arc<Claim>,
    round: u32,
    logged_micros: i64,
    entries_since: u32,
    /// Whether no record of its keys has entered since it was last logged.
    is_intact: bool,
}

impl Open {
    fn has_turn(&self, time_micros: i64) -> bool {
        self.logged_micros.abs_diff(time_micros) <= TURN_MICROS
    }
}

/// Where a request stands in the partition.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub table: u64,
    /// How many of the table's records come before it.
    pub records: u64,
    /// How many of those were guarded.
    pub guarded: u64,
    pub time_micros: i64,
}

impl Claims {
    /// Call this before each entry.
    pub(crate) fn age(&mut self, time_micros: i64) {
        self.open.retain_mut(|it| {
            it.entries_since = it.entries_since.saturating_add(1);
            it.entries_since <= KEPT_ENTRIES
                || it.logged_micros.abs_diff(time_micros) <= KEPT_MICROS
        });
    }

    /// Whether this entry is void, or makes its id so.
    pub(crate) fn note_void(&mut self, entry: &Entry) -> bool {
        let first = entry.sections.first().and_then(|it| it.runs.first());
        if first.is_some_and(|it| it.producer == Producer::Guarded(Guard::Void)) {
            self.void.insert(entry.stamp.id);
        }
        self.void.contains(&entry.stamp.id)
    }

    /// Acts on a guard, and returns its verdict if it gets one of its own.
    pub(crate) fn judge(&mut self, guard: &Guard, at: Moment) -> Option<Verdict> {
        match *guard {
            Guard::Emptying { guarded, .. } if guarded != at.guarded => Some(Verdict::InDoubt),
            Guard::Commit { since, claim } | Guard::Emptying { since, claim, .. } => {
                let own = claim.and_then(|(id, _)| self.find(id));
                let is_intact = (own.map(|own| &self.open[own]))
                    .is_some_and(|it| it.is_intact && claim == Some((it.claim.id, it.round)));
                let verdict = self.verdict(own, is_intact || at.records <= since, at);
                if let (Some(own), Verdict::Unchanged) = (own, verdict) {
                    self.open.remove(own);
                }
                Some(verdict)
            }
            Guard::Claim(ref claim, round) => {
                let own = self.open(claim, round, at);
                Some(self.verdict(Some(own), at.records <= claim.since, at))
            }
            Guard::Release(id) => {
                self.open.retain(|it| it.claim.id != id);
                None
            }
            Guard::Continued | Guard::Void => None,
        }
    }

    /// Notes that these `rows` of a section have entered its table.
    pub(crate) fn notice(&mut self, keys: &mut SectionKeys, rows: Range<usize>) {
        let table = keys.entry.sections[keys.section].stream;
        let mut entered = None;
        for open in (self.open.iter_mut()).filter(|it| it.table == table && it.is_intact) {
            let entered = entered.get_or_insert_with(|| keys.sorted(&open.claim.key_slots, &rows));
            open.is_intact = !open.claim.meets(entered.as_deref());
        }
    }

    fn find(&self, id: u64) -> Option<usize> {
        self.open.iter().position(|it| it.claim.id == id)
    }

    /// A commit without a claim has not named its keys, so it is behind all the table's claims.
    fn verdict(&self, own: Option<usize>, is_unchanged: bool, at: Moment) -> Verdict {
        let keys = own.and_then(|own| self.open[own].claim.keys.as_deref());
        let is_ahead =
            |it: &Open| it.table == at.table && it.has_turn(at.time_micros) && it.claim.meets(keys);
        match self.open[..own.unwrap_or(self.open.len())]
            .iter()
            .any(is_ahead)
        {
            true => Verdict::Behind,
            false if is_unchanged => Verdict::Unchanged,
            false => Verdict::InDoubt,
        }
    }

    /// Returns the claim's place, which it keeps if it is renewed in time.
    fn open(&mut self, claim: &Arc<Claim>, round: u32, at: Moment) -> usize {
        let open = Open {
            table: at.table,
            claim: claim.clone(),
            round,
            logged_micros: at.time_micros,
            entries_since: 0,
            is_intact: true,
        };
        if let Some(own) = self.find(claim.id) {
            if self.open[own].has_turn(at.time_micros) {
                self.open[own] = open;
                return own;
            }
            self.open.remove(own);
        }
        self.open.push(open);
        let keys = |it: &Open| it.claim.keys.as_ref().map_or(0, Vec::len);
        while self.open.len() > MAX_CLAIMS
            || (self.open.len() > 1 && self.open.iter().map(keys).sum::<usize>() > MAX_KEYS)
        {
            self.open.remove(0);
        }
        self.open.len() - 1
    }
}

/// The keys of one section's records, which are decoded only if a claim needs them.
pub(crate) struct SectionKeys<'a> {
    pub entry: &'a Entry,
    pub section: usize,
    hashes: Option<Vec<u64>>,
}

impl<'a> SectionKeys<'a> {
    pub fn new(entry: &'a Entry, section: usize) -> Self {
        Self {
            entry,
            section,
            hashes: None,
        }
    }

    /// `None` if they cannot be read, and so might be any. A table's key always has the same `slots`.
    fn sorted(&mut self, slots: &[usize], rows: &Range<usize>) -> Option<Vec<u64>> {
        if self.hashes.is_none() {
            let records = self.entry.batch(self.section, slots).ok()?;
            self.hashes = Some(key_hashes(&records, slots));
        }
        let mut hashes = self.hashes.as_ref()?.get(rows.clone())?.to_vec();
        hashes.sort_unstable();
        Some(hashes)
    }
}
