//! Decides which [guarded](Guard) commits enter their tables.
//!
//! The invariant is that a commit enters only if no record of its claimed keys has entered the partition
//! since its rows were read. Verdicts depend only on the partition's entries, so every reader agrees.
//!
//! A record that the duplicate filter discards has not entered, and changes nothing here. In format 27 it could,
//! so the claims and stages of that format have variants of their own, and replay as they did.
//!
//! Claims also form a queue, so that the commits for one row take turns. A place in it lapses by the
//! entries' stamps, in case its gateway has failed. A wrong clock can thus spoil the turns, but not the invariant.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::entry::{Entry, Section};
use crate::guard::{KeyPrint, key_prints, meet};
use crate::recent::RecentIds;
use crate::{Claim, Guard, Reach, Stage, Staged, Verdict, key_hashes};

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
#[serde(from = "Saved", into = "Saved")]
pub struct Claims {
    /// In the order of their turns.
    open: Vec<Open>,
    /// The ids of the entries that are [void](Guard::Void). They are rare, and may land however late.
    void: imbl::OrdSet<u64>,
    /// In the order of the log.
    staged: Vec<Staged>,
    /// The entries of the latest stages. Many commits must not make the duplicate filter forget other entries.
    pub(crate) stage_entries: RecentIds,
    /// By a stream's id, the epoch of its highest [fence](Guard::Fence).
    fences: Arc<BTreeMap<u64, u64>>,
}

/// [`Claims`] in a checkpoint. That is encoded by position, so what the items of a list have gained comes last.
#[derive(Serialize, Deserialize)]
struct Saved {
    open: Vec<Open>,
    void: imbl::OrdSet<u64>,
    #[serde(deserialize_with = "none_if_absent")]
    staged: Vec<Staged>,
    /// One for each of `open`.
    #[serde(deserialize_with = "none_if_absent")]
    reaches: Vec<Option<Reach>>,
    /// One for each of `staged`.
    #[serde(deserialize_with = "none_if_absent")]
    ignores_repeats: Vec<bool>,
    #[serde(deserialize_with = "none_if_absent")]
    stage_entries: RecentIds,
    #[serde(deserialize_with = "none_if_absent")]
    fences: Arc<BTreeMap<u64, u64>>,
}

/// The checkpoints of earlier releases end before such a field.
fn none_if_absent<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

impl From<Claims> for Saved {
    fn from(
        Claims {
            open,
            void,
            staged,
            stage_entries,
            fences,
        }: Claims,
    ) -> Self {
        Self {
            reaches: open.iter().map(|it| it.reach).collect(),
            ignores_repeats: staged.iter().map(|it| it.ignores_repeats).collect(),
            open,
            void,
            staged,
            stage_entries,
            fences,
        }
    }
}

impl From<Saved> for Claims {
    fn from(mut saved: Saved) -> Self {
        for (open, reach) in saved.open.iter_mut().zip(saved.reaches) {
            open.reach = reach;
        }
        for (staged, ignores) in saved.staged.iter_mut().zip(saved.ignores_repeats) {
            staged.ignores_repeats = ignores;
        }
        Self {
            open: saved.open,
            void: saved.void,
            staged: saved.staged,
            stage_entries: saved.stage_entries,
            fences: saved.fences,
        }
    }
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
    /// `None` for a [`Guard::EarlierClaim`].
    #[serde(skip)]
    reach: Option<Reach>,
}

impl Open {
    /// The keys whose commits take turns with it, as in a [`Claim`].
    fn held_keys(&self) -> Option<&[u64]> {
        (self.claim.keys.as_deref()).filter(|_| self.reach != Some(Reach::Table))
    }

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

/// Consecutive rows of a section, of which some have entered their table.
pub(crate) struct Arrival<'a> {
    pub run: Range<usize>,
    /// Those of the section that have entered, ascending. None comes after the run.
    pub admitted: &'a [Range<usize>],
}

impl Arrival<'_> {
    /// The rows that count as having entered. Format 27 counted the whole run.
    pub fn rows(&self, ignores_repeats: bool) -> impl Iterator<Item = usize> {
        let (ranges, first) = match ignores_repeats {
            true => (self.admitted, self.run.start),
            false => (std::slice::from_ref(&self.run), 0),
        };
        let within = &ranges[ranges.partition_point(|it| it.end <= first)..];
        within
            .iter()
            .flat_map(move |it| it.start.max(first)..it.end)
    }
}

impl Claims {
    /// The stages that have not ended.
    pub fn staged(&self) -> &[Staged] {
        &self.staged
    }

    /// The size of their entries.
    pub fn staged_bytes(&self) -> usize {
        self.staged.iter().map(|it| it.entry.len()).sum()
    }

    /// Keeps `entry`, which `stage` heads, if the verdict is [`Verdict::Unchanged`].
    pub(crate) fn stage(
        &mut self,
        stage: &Arc<Stage>,
        entry: Bytes,
        ignores_repeats: bool,
        at: Moment,
    ) -> Verdict {
        let keys = stage.keys.as_deref();
        let is_ahead = |it: &Staged| {
            stage.is_joint && stage.is_judged() && it.stage.is_joint && it.holds(at.table, keys)
        };
        let verdict = match &stage.guard {
            _ if self.staged.iter().any(is_ahead) => Verdict::Behind,
            Some(guard) => self.judge_for(guard, keys, at).unwrap_or(Verdict::InDoubt),
            None => Verdict::Unchanged,
        };
        if verdict == Verdict::Unchanged {
            (self.staged).push(Staged::new(at.table, stage.clone(), entry, ignores_repeats));
        }
        verdict
    }

    /// Whether a fence turns these requests away.
    pub(crate) fn is_fenced(&self, section: &Section) -> bool {
        (section.epoch.zip(self.fences.get(&section.stream)))
            .is_some_and(|(own, fence)| own < *fence)
    }

    /// Whether a stream has a fence.
    pub fn has_fence(&self, stream: u64) -> bool {
        self.fences.contains_key(&stream)
    }

    /// Frees the fence of a stream that has been dropped.
    pub fn forget(&mut self, stream: u64) {
        Arc::make_mut(&mut self.fences).remove(&stream);
    }

    /// Takes a stage out, and says how many of the others came before it.
    pub(crate) fn unstage(&mut self, id: u64) -> Option<(Staged, usize)> {
        let place = self.staged.iter().position(|it| it.stage.id == id)?;
        Some((self.staged.remove(place), place))
    }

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
        if let Some((_, Guard::Void)) = entry.guard() {
            self.void.insert(entry.stamp.id);
        }
        self.void.contains(&entry.stamp.id)
    }

    /// Acts on a guard, and returns its verdict if it gets one of its own.
    pub(crate) fn judge(&mut self, guard: &Guard, at: Moment) -> Option<Verdict> {
        self.judge_for(guard, None, at)
    }

    /// The same for a commit that may have named its `keys`, though it has no claim.
    fn judge_for(&mut self, guard: &Guard, keys: Option<&[u64]>, at: Moment) -> Option<Verdict> {
        match *guard {
            Guard::Emptying { guarded, .. } if guarded != at.guarded => Some(Verdict::InDoubt),
            Guard::Commit { since, claim } | Guard::Emptying { since, claim, .. } => {
                let own = claim.and_then(|(id, _)| self.find(id));
                let is_intact = (own.map(|own| &self.open[own]))
                    .is_some_and(|it| it.is_intact && claim == Some((it.claim.id, it.round)));
                let verdict = self.verdict(own, keys, (since, is_intact), at);
                if let (Some(own), Verdict::Unchanged) = (own, verdict) {
                    self.open.remove(own);
                }
                Some(verdict)
            }
            Guard::Claim(ref claim, round, reach) => {
                Some(self.claim(claim, round, Some(reach), at))
            }
            Guard::EarlierClaim(ref claim, round) => Some(self.claim(claim, round, None, at)),
            Guard::Release(id) => {
                self.open.retain(|it| it.claim.id != id);
                None
            }
            Guard::Fence(epoch) => {
                let fence = Arc::make_mut(&mut self.fences).entry(at.table).or_default();
                *fence = epoch.max(*fence);
                None
            }
            Guard::Continued
            | Guard::Void
            | Guard::Stage(_)
            | Guard::EarlierStage(_)
            | Guard::EndStage { .. }
            | Guard::EarlierEndStage(..)
            | Guard::Held(..) => None,
        }
    }

    /// Notes that some rows of a section have entered its table. They come after so many of the `stages`.
    pub(crate) fn notice(&mut self, keys: &mut SectionKeys, arrival: &Arrival, stages: usize) {
        let table = keys.entry.sections[keys.section].stream;
        for earlier in (self.staged.iter_mut().take(stages)).filter(|it| it.stream == table) {
            earlier.overtake(keys, arrival);
        }
        let mut entered = [None, None];
        for open in (self.open.iter_mut()).filter(|it| it.table == table && it.is_intact) {
            let ignores_repeats = open.reach.is_some();
            let sort = || keys.sorted(&open.claim.key_slots, arrival.rows(ignores_repeats));
            let entered = entered[usize::from(ignores_repeats)].get_or_insert_with(sort);
            open.is_intact = !meet(open.claim.keys.as_deref(), entered.as_deref());
        }
    }

    fn find(&self, id: u64) -> Option<usize> {
        self.open.iter().position(|it| it.claim.id == id)
    }

    /// A commit that has named no keys is behind all the table's claims and stages.
    fn verdict(
        &self,
        own: Option<usize>,
        keys: Option<&[u64]>,
        (since, is_intact): (u64, bool),
        at: Moment,
    ) -> Verdict {
        let keys = own.map_or(keys, |own| self.open[own].held_keys());
        // A commit that depends on no row lets puts count as later, and so those that are staged too.
        let is_awaited = |it: &Staged| {
            it.holds(at.table, keys) && (since < u64::MAX || it.stage.guard.is_some())
        };
        let is_ahead = |it: &Open| {
            it.table == at.table && it.has_turn(at.time_micros) && meet(it.held_keys(), keys)
        };
        match self.open[..own.unwrap_or(self.open.len())]
            .iter()
            .any(is_ahead)
            || self.staged.iter().any(is_awaited)
        {
            true => Verdict::Behind,
            false if is_intact || at.records <= since => Verdict::Unchanged,
            false => Verdict::InDoubt,
        }
    }

    fn claim(
        &mut self,
        claim: &Arc<Claim>,
        round: u32,
        reach: Option<Reach>,
        at: Moment,
    ) -> Verdict {
        let own = self.enqueue(Open {
            table: at.table,
            claim: claim.clone(),
            round,
            logged_micros: at.time_micros,
            entries_since: 0,
            is_intact: true,
            reach,
        });
        self.verdict(Some(own), None, (claim.since, false), at)
    }

    /// Returns the claim's place, which it keeps if it is renewed in time.
    fn enqueue(&mut self, open: Open) -> usize {
        if let Some(own) = self.find(open.claim.id) {
            if self.open[own].has_turn(open.logged_micros) {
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
    /// With the slots that they are of. An early stage may have those of another table.
    prints: Option<(Vec<usize>, Vec<KeyPrint>)>,
}

impl<'a> SectionKeys<'a> {
    pub fn new(entry: &'a Entry, section: usize) -> Self {
        Self {
            entry,
            section,
            hashes: None,
            prints: None,
        }
    }

    /// One for each record, unless they cannot be read.
    pub fn prints(&mut self, slots: &[usize]) -> Option<&[KeyPrint]> {
        if self.prints.as_ref().is_none_or(|it| it.0 != slots) {
            let records = self.entry.batch(self.section, slots).ok()?;
            self.prints = Some((slots.to_vec(), key_prints(&records, slots)));
        }
        self.prints.as_ref().map(|it| &it.1[..])
    }

    /// `None` if they cannot be read, and so might be any. A table's key always has the same `slots`.
    fn sorted(&mut self, slots: &[usize], rows: impl Iterator<Item = usize>) -> Option<Vec<u64>> {
        if self.hashes.is_none() {
            let records = self.entry.batch(self.section, slots).ok()?;
            self.hashes = Some(key_hashes(&records, slots));
        }
        let all = self.hashes.as_ref()?;
        let mut hashes = rows
            .map(|row| all.get(row).copied())
            .collect::<Option<Vec<_>>>()?;
        hashes.sort_unstable();
        Some(hashes)
    }
}
