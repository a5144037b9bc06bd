//! Judges a table's changes by the origins of their keys, and records the new ones. No I/O.
//!
//! **An old message overwrites what a statement or a producer wrote only after `SET`.** After any other `ALTER`, one
//! that was applied may only [fill](crate::filling) its row. One that was rejected is tried again only if the
//! table has never had another writer.

use std::collections::{BTreeSet, HashMap, HashSet};

use skewproof_input::{Producer, Progress};
use skewproof_query::{Keys, Row, Stream, Table, Topic};

use super::past::Past;
use super::{Arrival, Effect, KeyHash, Origin, versioned};
use crate::changes::{ANOTHER_ROW, Doubts};
use crate::filling::Filling;
use crate::message::Message;
use crate::proofs::Displaced;
use crate::snapshots::Cutoff;

/// So many origins are kept in memory. A copier need not wait until a read shows those.
const MOST_KNOWN: usize = 1 << 17;

const MOVED_BY_CLOCKS: &str = "this change is applied after one of its key in another partition, by their \
    producers' timestamps, as later ones may be; if those clocks disagree, such rows are out of date, so \
    write them again, and give the topic message.timestamp.type=LogAppendTime";
const NOT_FIXED: &str = "a key has moved here although the table says key_partition = 'fixed', and only \
    producers' clocks order its changes; write such rows again, and say timestamps = 'ordered' if those agree";
const OLDER_THAN_FORGOTTEN: &str = "this change is applied, as later ones may be, although it is older than \
    changes in other partitions that the table has forgotten; if each key stays in one partition, say \
    key_partition = 'fixed', or else look for rows that are out of date, and raise remember_deletions";
const HAD_NO_KEY: &str = "this change is not applied, nor are later ones whose keys could not be read at \
    first, since the table has forgotten whether those keys were deleted; write them again, or make the \
    table again";
const INSERTED_TWICE: &str = "the source has inserted a key that has a row here, as it may again; unless \
    that row's deletion was rejected, the source was truncated, or two rows had a deferrable key, so \
    compare the table with its source";
const INSERTED_AND_DELETED: &str = "a row leaves a key that the source has inserted twice, as may happen \
    again; unless Debezium was repeating itself, another row may still have that key, so compare the table \
    with its source, and send whole events";
const NEW_SNAPSHOT: &str = "Debezium has taken another snapshot; if it had lost its place, as when Connect \
    is killed before it has saved an offset, it never sends the deletions that it missed, so compare the \
    table with its source, or make it again from a snapshot in a new topic";
const REUSED_NAME: &str = "this change is not applied again, since one of its fields may be that of an \
    earlier column of the same name; write it again, or make the table again";
const UPDATES_NO_ROW: &str = "the source has updated a row that it never sent, as it may again; unless its snapshot \
    was partial, it has REPLICA IDENTITY USING INDEX and the row's key has changed, so delete the old row here, \
    and give the source REPLICA IDENTITY DEFAULT";
const HELD_BACK: &str = "this change was rejected, and is not tried again, nor are later ones, since it could \
    undo what was written here since, or fill the wrong column; if its row is out of date, SET or RESET \
    an option such as nulls, even if that changes nothing";

/// What to do with a message.
#[derive(Debug, PartialEq)]
enum Verdict {
    Apply,
    /// It has been applied before, and may now give other values. A put needs its row.
    Repeat,
    /// It has been applied before, and may have values that its row lacks.
    Fill,
    PassOver,
    Reject(String),
}

/// One copier's knowledge of a table's origins.
pub struct Ledger {
    /// Whether the source's versions order the changes.
    has_own_version: bool,
    /// Whether the last record of a key wins. Otherwise no record can be sure to replace one of the same message.
    is_ordered: bool,
    may_keys_move: bool,
    has_ordered_timestamps: bool,
    has_immediate_key: bool,
    has_all_origins: bool,
    /// Whether the table had had no other writer when this copier started.
    is_sole_writer: bool,
    /// Whether no old message can have a field that meant another column then.
    has_clear_names: bool,
    /// How many slots the table was created with.
    first_slots: usize,
    past: Past,
    known: HashMap<KeyHash, Option<Origin>>,
    /// Stand-ins for the origins that an earlier release did not record.
    recalled: HashMap<KeyHash, Origin>,
    /// If the source's versions order the changes, the last insertions, by which it knows their repeats.
    insertions: HashSet<(KeyHash, u64, Option<u64>)>,
    /// The notices that the rejects have had, by partition.
    voiced: BTreeSet<(i32, &'static str)>,
    /// The partitions in which it has met a change that was no snapshot's row.
    streaming: BTreeSet<i32>,
    pub displaced: Displaced,
    truncation_key: KeyHash,
    /// The last revision, if those are times.
    last_revision: i64,
}

impl Ledger {
    /// For a table that has `saved` this progress in the topic with this `id`.
    pub fn new(
        (table, topic): (&Stream, &Topic),
        origins: &Stream,
        id: u128,
        saved: &[Progress],
    ) -> Self {
        let remembered = (origins.table.as_ref()).map_or(0, |it| it.remember_deletions_micros);
        let remembered = remembered.cast_unsigned() / 1000;
        Self {
            has_own_version: table.table.as_ref().and_then(|it| it.version) != table.lsn_version(),
            is_ordered: table.table.as_ref().is_some_and(Table::is_ordered),
            may_keys_move: !topic.spelling.has_fixed_keys,
            has_ordered_timestamps: topic.spelling.facts.has_ordered_timestamps,
            has_immediate_key: topic.spelling.facts.keys == Some(Keys::Immediate),
            has_all_origins: topic.has_all_origins,
            is_sole_writer: !has_other_writers(saved),
            has_clear_names: table.name_with_two_meanings().is_none(),
            first_slots: table.slot(table.declared_columns().len()) + 1,
            past: Past::new(id, saved, remembered),
            known: HashMap::new(),
            recalled: HashMap::new(),
            insertions: HashSet::new(),
            voiced: BTreeSet::new(),
            streaming: BTreeSet::new(),
            displaced: Displaced::default(),
            truncation_key: KeyHash::of_truncation(),
            last_revision: 0,
        }
    }

    pub fn has_own_version(&self) -> bool {
        self.has_own_version
    }

    pub fn has_all_origins(&self) -> bool {
        self.has_all_origins
    }

    /// When the latest snapshot began, if the table has been compared with it.
    pub fn checked_snapshot(&self) -> Option<u64> {
        self.past.checked_snapshot()
    }

    /// When the [snapshot](crate::snapshots) began that the table has yet to be compared with.
    pub fn unchecked_snapshot(&self) -> Option<u64> {
        (self.past.unchecked_snapshot()).filter(|_| !self.has_own_version)
    }

    /// The checksum of the source table that it has met, unless there are several.
    pub fn only_source(&self) -> Option<u32> {
        self.past.only_source()
    }

    /// The origin of the source's latest dated truncation, once it has [learned](Self::learn) that.
    pub fn truncation(&self) -> Option<Origin> {
        *self.known.get(&self.truncation_key)?
    }

    /// The rows that its latest truncation should have removed. If that came late, an immediate key may have been
    /// taken for a shared one, and a row spared.
    pub fn truncated(&self) -> Option<Cutoff> {
        let cutoff = Cutoff::of_truncation(&self.truncation()?)?;
        Some(Cutoff {
            includes_spared: self.has_immediate_key,
            ..cutoff
        })
    }

    /// The origin of this message if it is a truncation, and later than `old`.
    fn as_truncation(&self, new: &Arrival, old: Option<Origin>) -> Option<Origin> {
        let made = (new.origin.times.source).filter(|_| new.truncates && !self.has_own_version)?;
        let mut it = new.origin;
        (it.effect, it.sharing.lsn) = (Effect::Rejected, new.step.map(|it| it.lsn));
        it.revision = (made.millis.cast_signed()).max(old.map_or(0, |it| it.revision + 1));
        old.is_none_or(|old| old.moment() < it.moment())
            .then_some(it)
    }

    /// Returns the notes which say that the snapshot has been compared.
    pub fn note_checked_snapshot(&mut self, began: u64) -> Vec<(Producer, u64)> {
        self.past.settle_snapshots(0, began);
        self.take_notes(0)
    }

    /// Whether it must [forget](Self::forget) what it knows before it judges these messages.
    pub fn must_forget(&self, messages: &[&mut Message]) -> bool {
        // Other gateways write the origins of a table whose partitions they share.
        self.known.len() > MOST_KNOWN
            || (self.has_own_version && messages.iter().any(|it| it.is_old()))
    }

    /// Call it only once reads show all that it has recorded.
    pub fn forget(&mut self) {
        self.known.clear();
    }

    /// Whether it must be told if a message [finds a row](Arrival::finds_row), before it learns its origin.
    pub fn may_find_row(&self, it: &Arrival) -> bool {
        !(self.has_all_origins || self.has_own_version || it.is_old) && it.adds_row != Some(false)
    }

    /// The keys whose origins it must [learn](Self::learn) before it judges these messages.
    pub fn unknown_among(&self, messages: &[&mut Message]) -> Vec<KeyHash> {
        let arrivals = messages.iter().filter_map(|it| it.arrival.as_deref());
        let needed = arrivals.filter(|it| it.is_old || !self.has_own_version);
        let keys = needed.flat_map(|it| {
            let may_be_marked = self.has_own_version || self.past.may_have_had_no_key(&it.origin);
            let mark = (it.is_old && may_be_marked).then(|| it.origin.mark());
            [it.hash(), mark].into_iter().flatten()
        });
        self.unknown(keys.chain((!self.has_own_version).then_some(self.truncation_key)))
    }

    /// The keys whose origins it must learn before it [records](Self::record) that these messages are rejected.
    pub fn unknown_among_rejected<'a>(
        &self,
        rejected: impl Iterator<Item = &'a Arrival>,
    ) -> Vec<KeyHash> {
        self.unknown(rejected.filter_map(Arrival::hash))
    }

    fn unknown(&self, keys: impl Iterator<Item = KeyHash>) -> Vec<KeyHash> {
        let unknown = keys.filter(|it| !self.known.contains_key(it));
        Vec::from_iter(BTreeSet::from_iter(unknown))
    }

    pub fn learn(&mut self, origins: impl Iterator<Item = (KeyHash, Option<Origin>)>) {
        self.known.extend(origins);
    }

    /// Notes one of the last changes that were copied before it started, for a table that lacks some origins.
    pub fn recall(&mut self, copied: &Arrival) {
        let (Some(key), it) = (copied.hash(), copied.origin) else {
            return;
        };
        self.past.note_recalled(&it);
        let old = self.recalled.get(&key);
        if old.is_none_or(|old| old.is_in_partition_of(&it) || it.follows(old)) {
            self.recalled.insert(key, copied.applied_to(old));
        }
    }

    /// Passes over, or rejects, those of these messages that must not be applied. They come in their order.
    /// Returns whether that rests on the table's having had no [other writers](has_other_writers).
    pub fn judge(&mut self, messages: &mut [&mut Message], now_millis: u64) -> bool {
        let mut needs_sole_writer = false;
        // As they would be if all the changes so far prove good.
        let mut expected = HashMap::<KeyHash, Origin>::new();
        let mut truncation = self.truncation();
        for message in messages {
            let Some(mut new) = message.arrival.take() else {
                continue;
            };
            truncation = self.as_truncation(&new, truncation).or(truncation);
            message.is_listed = !new.is_old || new.is_redeclared;
            if let Some(key) = new.hash() {
                let recalled = || self.recalled.get(&key).filter(|_| !new.is_old).copied();
                let old = (expected.get(&key).copied()).or_else(|| *self.known.get(&key)?);
                let recalled = recalled().filter(|_| old.is_none());
                let old = old.or(recalled);
                // A newcomer shares its key with no row that has been truncated.
                let is_gone = |old: Origin| truncation.is_some_and(|it| old.moment() < it.moment());
                if let Some(step) = new.step.as_mut().filter(|_| old.is_some_and(is_gone)) {
                    step.adds_row = false;
                }
                self.suspect_sharing(message, &mut new, old.as_ref(), recalled);
                let (verdict, notice) = match self.verdict(&new, old.as_ref(), now_millis) {
                    (Verdict::Apply, _) if self.is_truncated(&new, truncation) => {
                        (Verdict::PassOver, None)
                    }
                    other => other,
                };
                if let Some(old) = old.filter(|_| !(new.is_old || self.has_own_version)) {
                    new.sharer = new
                        .step
                        .and_then(|it| it.as_sharer(new.origin.effect, &old));
                    let is_unfixed = !(self.may_keys_move || self.has_ordered_timestamps)
                        && is_moved_by_clocks(&new, &old);
                    message.proof = is_unfixed.then_some(NOT_FIXED);
                }
                let is_of_new_snapshot = self.is_of_new_snapshot(&new, old.as_ref());
                let notice = notice.or(is_of_new_snapshot.then_some(NEW_SNAPSHOT));
                let is_unsaid = |it: &_| self.voiced.insert((new.origin.partition, *it));
                let notice = notice.filter(|_| !message.is_bad()).filter(is_unsaid);
                message.notice = notice.map(Into::into).or(message.notice.take());
                needs_sole_writer |= match verdict {
                    Verdict::Apply => new.is_old && !new.is_redeclared && !message.is_bad(),
                    Verdict::Fill => new.has_renamed_value && self.is_sole_writer,
                    _ => false,
                };
                self.carry_out(verdict, message, &mut new, old.as_ref());
                if let Some(old) = old.filter(|it| new.is_spared && it.has_row()) {
                    expected.insert(key, new.spared(&old));
                }
                if let Some(old) = old.filter(|it| message.is_bad() && new.outdates(it)) {
                    expected.insert(key, old.outdated());
                }
                if !(message.is_bad() || message.is_passed_over || self.has_own_version) {
                    message.has_moved = old.is_some_and(|it| !it.is_in_partition_of(&new.origin));
                    expected.insert(key, new.applied_to(old.as_ref()));
                }
            }
            message.arrival = Some(new);
        }
        needs_sole_writer
    }

    /// Whether it puts a row that a truncation has removed, by both of PostgreSQL's orders or by its partition's.
    /// It may be in a slower partition, be a repeat, or have been rejected at first.
    fn is_truncated(&self, new: &Arrival, truncation: Option<Origin>) -> bool {
        let is_older = |it: Origin| {
            let (millis, lsn) = it.moment();
            (new.step).is_some_and(|step| Some(step.millis) <= millis && Some(step.lsn) < lsn)
                || (new.is_old && it.is_in_partition_of(&new.origin) && new.origin.place < it.place)
        };
        new.origin.effect == Effect::Put
            && truncation.is_some_and(is_older)
            && self
                .only_source()
                .is_none_or(|it| new.source_table == Some(it))
            && !self.past.has_several_sources()
    }

    /// Sets the doubts of a change whose key may be shared by rows that no origin has counted. `recalled` is
    /// `old` if an earlier release copied that.
    fn suspect_sharing(
        &mut self,
        message: &mut Message,
        new: &mut Arrival,
        old: Option<&Origin>,
        recalled: Option<Origin>,
    ) {
        if self.has_own_version {
            message.doubts.is_outranked =
                new.adds_row == Some(true) && self.is_first_insertion(new);
            return;
        }
        if let Some(recalled) = &recalled {
            new.finds_row &= new.applied_to(Some(recalled)).sharing.others.is_some();
        }
        let is_suspected = match new.step {
            Some(step) => recalled.is_some_and(|it| it.has_row() && step.is_in_transaction_of(&it)),
            None => old.is_some_and(|it| it.sharing.is_suspected()),
        };
        let is_compared = is_suspected && !new.is_old && new.origin.effect == Effect::Deletion;
        if is_compared && message.doubts.old_row.is_empty() {
            message.doubts.old_row = std::mem::take(&mut new.old_row);
            message.doubts.is_only_reported = new.step.is_none();
        }
    }

    /// Whether an insertion is not known to be one that Debezium repeats.
    fn is_first_insertion(&mut self, new: &Arrival) -> bool {
        if self.insertions.len() > MOST_KNOWN {
            self.insertions.clear();
        }
        let (made, lsn) = (new.origin.times.source, new.step.map(|it| it.lsn));
        let identity = new.hash().zip(made).map(|(key, it)| (key, it.millis, lsn));
        !new.is_old && identity.is_none_or(|it| self.insertions.insert(it))
    }

    /// Whether a snapshot's row comes after an earlier state of its key, or after changes in its partition.
    fn is_of_new_snapshot(&mut self, new: &Arrival, old: Option<&Origin>) -> bool {
        let Some(made) = new.origin.times.source.filter(|_| !new.is_old) else {
            return false;
        };
        if !made.is_snapshot {
            self.streaming.insert(new.origin.partition);
        }
        let is_earlier = |it: &Origin| it.times.source.is_some_and(|it| it.millis < made.millis);
        new.is_of_snapshot
            && (self.streaming.contains(&new.origin.partition) || old.is_some_and(is_earlier))
    }

    fn carry_out(
        &self,
        verdict: Verdict,
        message: &mut Message,
        new: &mut Arrival,
        old: Option<&Origin>,
    ) {
        match verdict {
            Verdict::Apply => {}
            Verdict::Repeat | Verdict::Fill => {
                message.needs_row = new.origin.effect == Effect::Put;
                message.is_listed |= !self.has_own_version;
                // The row is the one that it left, and not the one that its doubts were about.
                message.doubts = Doubts {
                    nulls: std::mem::take(&mut message.doubts.nulls),
                    applied_slots: Some(self.applied_slots(old)),
                    twice_named: std::mem::take(&mut new.twice_named),
                    ..Doubts::default()
                };
                if verdict == Verdict::Repeat {
                    message.doubts.absent = std::mem::take(&mut new.absent);
                } else {
                    // A statement that leaves a row its source's own version has not changed it.
                    let is_untouched = self.is_sole_writer || self.has_own_version;
                    message.doubts.filling = Some(match is_untouched || new.is_redeclared {
                        true => Filling::AddedAndRenamed,
                        false => Filling::Added,
                    });
                }
            }
            Verdict::PassOver => message.is_passed_over = true,
            Verdict::Reject(_) if message.is_bad() => {}
            Verdict::Reject(why) => {
                new.is_spared = why == ANOTHER_ROW;
                message.reject(why);
            }
        }
    }

    /// How many slots the table had, at least, when the message of this origin was applied.
    fn applied_slots(&self, old: Option<&Origin>) -> usize {
        (old.filter(|_| !self.has_own_version)).map_or(self.first_slots, |it| it.slots)
    }

    /// With a notice for the rejects, if there is one.
    fn verdict(
        &self,
        new: &Arrival,
        old: Option<&Origin>,
        now_millis: u64,
    ) -> (Verdict, Option<&'static str>) {
        let (verdict, notice) = match self.has_own_version {
            true => self.judge_versioned(new, old, now_millis),
            false => self.judge_ordered(new, old, now_millis),
        };
        let predates = |slot| old.is_none_or(|it| it.slots - it.later_slots <= slot);
        let is_spared = new.is_old
            && new.origin.effect == Effect::Deletion
            && old.is_some_and(|it| it.effect == Effect::SparedPut);
        let is_misread = new.reused_slot.is_some_and(predates);
        let may_repeat = new.is_redeclared && self.has_clear_names && self.is_ordered;
        let may_retry = (new.is_redeclared || self.is_sole_writer) && self.has_clear_names;
        let may_fill = new.has_renamed_value || self.applied_slots(old) < new.slots_needed;
        match verdict {
            Verdict::Repeat if is_spared => (Verdict::PassOver, None),
            Verdict::Repeat if is_misread || !may_repeat => {
                let notice = may_repeat.then_some(REUSED_NAME).or(notice);
                match may_fill {
                    true => (Verdict::Fill, notice),
                    false => (Verdict::PassOver, notice),
                }
            }
            Verdict::Apply if is_misread => (Verdict::PassOver, Some(REUSED_NAME)),
            Verdict::Apply if is_spared || old.is_some_and(|it| new.leaves_a_row(it)) => {
                (Verdict::Reject(ANOTHER_ROW.into()), None)
            }
            Verdict::Apply if new.is_old && !may_retry => (Verdict::PassOver, Some(HELD_BACK)),
            Verdict::Apply if old.is_some_and(|it| is_inserted_twice(new, it)) => {
                (verdict, Some(INSERTED_TWICE))
            }
            Verdict::Apply if old.is_some_and(|it| may_leave_a_row(new, it)) => {
                (verdict, Some(INSERTED_AND_DELETED))
            }
            _ => (verdict, notice),
        }
    }

    fn judge_ordered(
        &self,
        new: &Arrival,
        old: Option<&Origin>,
        now_millis: u64,
    ) -> (Verdict, Option<&'static str>) {
        let it = &new.origin;
        let Some(old) = old else {
            if new.is_old {
                return self.judge_unrecorded(it, Verdict::PassOver, now_millis);
            }
            let is_late = self.may_keys_move && self.past.may_have_overtaken(it, now_millis);
            let is_update = it.effect == Effect::Put && new.step.is_some_and(|it| !it.adds_row);
            let lacks_its_row = is_update && self.has_all_origins && self.past.has_every_row();
            let notice = is_late.then_some(OLDER_THAN_FORGOTTEN);
            return (
                Verdict::Apply,
                notice.or(lacks_its_row.then_some(UPDATES_NO_ROW)),
            );
        };
        let verdict = if old.topic != it.topic {
            Verdict::Apply
        } else if old.partition == it.partition {
            match it.place == old.place {
                false if new.is_outdated(old) => Verdict::PassOver,
                _ if !new.is_old || it.place > old.place => Verdict::Apply,
                true if old.effect == Effect::Rejected => Verdict::Apply,
                true => Verdict::Repeat,
                false => Verdict::PassOver,
            }
        } else if it.follows(old) {
            return (
                Verdict::Apply,
                is_moved_by_clocks(new, old).then_some(MOVED_BY_CLOCKS),
            );
        } else if new.is_old {
            Verdict::PassOver
        } else if old.effect == Effect::Rejected {
            Verdict::Apply
        } else {
            Verdict::Reject(format!(
                "its key has a change at offset {} of partition {} that is no older, so this one is \
                 not applied; if it should be, write it again",
                old.place.offset(),
                old.partition
            ))
        };
        (verdict, None)
    }

    /// Only a change that was rejected may make a row, since a version cannot lose to a forgotten deletion.
    fn judge_versioned(
        &self,
        new: &Arrival,
        old: Option<&Origin>,
        now_millis: u64,
    ) -> (Verdict, Option<&'static str>) {
        match old {
            _ if !new.is_old => (Verdict::Apply, None),
            Some(old) if versioned::is_awaited(&new.origin, old, self.mark_of(&new.origin)) => {
                (Verdict::Apply, None)
            }
            _ => self.judge_unrecorded(&new.origin, Verdict::Repeat, now_millis),
        }
    }

    /// An old message whose key has no origin. That key has been deleted, unless it could not be read.
    fn judge_unrecorded(
        &self,
        message: &Origin,
        if_deleted: Verdict,
        now_millis: u64,
    ) -> (Verdict, Option<&'static str>) {
        match self.is_marked(message) {
            false => (if_deleted, None),
            true if self.past.may_have_forgotten(now_millis) => (if_deleted, Some(HAD_NO_KEY)),
            true => (Verdict::Apply, None),
        }
    }

    /// Whether an earlier reading rejected this message without knowing its key.
    fn is_marked(&self, message: &Origin) -> bool {
        self.past.may_have_had_no_key(message) && self.mark_of(message) == Some(Effect::Rejected)
    }

    fn mark_of(&self, message: &Origin) -> Option<Effect> {
        Some(self.known.get(&message.mark())?.as_ref()?.effect)
    }

    /// Notes that a message is applied, or else rejected. Returns the records to save in the origins, if any.
    pub fn record(&mut self, new: &Arrival, is_applied: bool, now_millis: u64) -> [Option<Row>; 2] {
        self.past.note(new, is_applied, now_millis);
        let mut it = new.origin;
        let Some(key) = new.hash() else {
            (it.effect, it.revision) = (Effect::Rejected, 0);
            let truncation = self.as_truncation(new, self.truncation());
            (self.known).extend(truncation.map(|it| (self.truncation_key, Some(it))));
            return [
                (!new.is_old).then(|| it.to_row(it.mark())),
                truncation.map(|it| it.to_row(self.truncation_key)),
            ];
        };
        if !self.has_own_version {
            return [self.record_ordered(new, key, is_applied), None];
        }
        let old = self.known.get(&key).copied().flatten();
        let mark = new.is_old.then(|| self.mark_of(&it)).flatten();
        let [of_key, of_message] = versioned::records(new, is_applied, old, mark).map(|it| {
            let mut it = it?;
            self.last_revision = (self.last_revision + 1).max(now_millis.cast_signed() * 1000);
            it.revision = self.last_revision.max(it.revision + 1);
            Some(it)
        });
        self.known.extend(of_key.map(|it| (key, Some(it))));
        [
            of_key.map(|it| it.to_row(key)),
            of_message.map(|it| it.to_row(it.mark())),
        ]
    }

    fn record_ordered(&mut self, new: &Arrival, key: KeyHash, is_applied: bool) -> Option<Row> {
        let old = self.known.get(&key).copied().flatten();
        let is_deletion = new.origin.effect == Effect::Deletion;
        let is_repeat = old.is_some_and(|it| it.has_row() && it.is_of(&new.origin));
        let mut it = new.applied_to(old.as_ref());
        match (is_applied, old) {
            // The rest of this reading may take longer than a deletion is remembered.
            (true, _) if is_deletion && new.is_old => it.effect = Effect::KeptDeletion,
            (true, _) if new.is_old && !is_repeat => it.retried_in = it.reading,
            (true, _) => {}
            (false, Some(old)) if new.is_spared && old.has_row() => it = new.spared(&old),
            // An earlier release copied the row that stays.
            (false, None) if new.is_spared => it.effect = Effect::SparedPut,
            (false, _) if is_deletion => return None,
            (false, None) => it.effect = Effect::Rejected,
            (false, Some(old)) if old.effect == Effect::Deletion => {
                it = old;
                (it.effect, it.revision) = (Effect::KeptDeletion, old.revision + 1);
            }
            (false, Some(old)) if new.outdates(&old) => it = old.outdated(),
            (false, Some(_)) => return None,
        }
        self.known.insert(key, Some(it));
        Some(it.to_row(key))
    }

    /// The notes to save with what has been recorded from a partition.
    pub fn take_notes(&mut self, partition: i32) -> Vec<(Producer, u64)> {
        self.past.take_notes(partition)
    }
}

/// Whether a table that has `saved` this progress has had any record that did not come from a topic.
pub fn has_other_writers(saved: &[Progress]) -> bool {
    let is_topics = |it: &Producer| matches!(it, Producer::Topic { .. } | Producer::TopicNote(..));
    saved.iter().any(|it| !is_topics(&it.producer))
}

/// Whether a key has moved to another partition, and only producers' clocks say which of its changes is the later.
fn is_moved_by_clocks(new: &Arrival, old: &Origin) -> bool {
    let it = &new.origin;
    let is_by_source = it.times.source.and(old.times.source).is_some() || it.lsn.is_some();
    let was_seen_to_follow =
        it.round_millis != old.round_millis && it.times.millis >= old.round_millis;
    let is_sure = is_by_source || new.is_dated_by_broker || (was_seen_to_follow && it.follows(old));
    old.topic == it.topic && old.partition != it.partition && !is_sure
}

/// Whether a deletion that cannot be counted is likely to be of one of several rows.
fn may_leave_a_row(new: &Arrival, old: &Origin) -> bool {
    let is_uncounted = new.origin.effect == Effect::Deletion && new.step.is_none();
    is_uncounted && !new.is_old && old.sharing.is_likely()
}

/// Debezium also repeats insertions after a restart, but those are no later than the key's last change.
fn is_inserted_twice(new: &Arrival, old: &Origin) -> bool {
    let made = |it: &Origin| {
        it.times
            .source
            .filter(|it| !it.is_snapshot)
            .map(|it| it.millis)
    };
    let is_later = made(&new.origin)
        .zip(old.times.source)
        .is_some_and(|(new, old)| new > old.millis);
    new.is_insertion && !new.is_old && is_later && old.has_row() && old.topic == new.origin.topic
}
