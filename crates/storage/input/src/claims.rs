//! Decides which [guarded](Guard) commits enter their tables.
//!
//! The invariant is that a commit enters only if no record of its claimed keys has entered the partition
//! since its rows were read. Verdicts depend only on the partition's entries, so every reader agrees.
//!
//! Claims also form a queue, so that the commits for one row take turns. A place in it lapses by the
//! entries' stamps, in case its gateway has failed. A wrong clock can thus spoil the turns, but not the invariant.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::entry::Entry;
use crate::guard::{KeyPrint, key_prints};
use crate::{Claim, Guard, Stage, Staged, Verdict, key_hashes};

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
    /// In the order of the log.
    #[serde(deserialize_with = "none_if_absent")]
    staged: Vec<Staged>,
}

/// The checkpoints of earlier releases end before that field.
fn none_if_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<Vec<Staged>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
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
    /// The stages that have not ended.
    pub fn staged(&self) -> &[Staged] {
        &self.staged
    }

    /// The size of their entries.
    pub fn staged_bytes(&self) -> usize {
        self.staged.iter().map(|it| it.entry.len()).sum()
    }

    /// Keeps `entry`, which `stage` heads, if the verdict is [`Verdict::Unchanged`].
    pub(crate) fn stage(&mut self, stage: &Arc<Stage>, entry: Bytes, at: Moment) -> Verdict {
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
            (self.staged).push(Staged::new(at.table, stage.clone(), entry));
        }
        verdict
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
            Guard::Claim(ref claim, round) => {
                let own = self.open(claim, round, at);
                Some(self.verdict(Some(own), None, (claim.since, false), at))
            }
            Guard::Release(id) => {
                self.open.retain(|it| it.claim.id != id);
                None
            }
            Guard::Continued
            | Guard::Void
            | Guard::Stage(_)
            | Guard::EndStage { .. }
            | Guard::Held(..) => None,
        }
    }

    /// Notes that these `rows` of a section have entered its table. They come after so many of the `stages`.
    pub(crate) fn notice(&mut self, keys: &mut SectionKeys, rows: Range<usize>, stages: usize) {
        let table = keys.entry.sections[keys.section].stream;
        for earlier in (self.staged.iter_mut().take(stages)).filter(|it| it.stream == table) {
            earlier.overtake(keys, &rows);
        }
        let mut entered = None;
        for open in (self.open.iter_mut()).filter(|it| it.table == table && it.is_intact) {
            let entered = entered.get_or_insert_with(|| keys.sorted(&open.claim.key_slots, &rows));
            open.is_intact = !open.claim.meets(entered.as_deref());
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
        let keys = own.map_or(keys, |own| self.open[own].claim.keys.as_deref());
        // A commit that depends on no row lets puts count as later, and so those that are staged too.
        let is_awaited = |it: &Staged| {
            it.holds(at.table, keys) && (since < u64::MAX || it.stage.guard.is_some())
        };
        let is_ahead =
            |it: &Open| it.table == at.table && it.has_turn(at.time_micros) && it.claim.meets(keys);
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
