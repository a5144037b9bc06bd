//! Records which message each key's row came from, so that nothing has to be inferred from what the topic
//! still shows. No I/O.
//!
//! A table's *origins* are another table, whose records are saved in one entry with its own. It has a row
//! for each key that has one, or whose last change was rejected. A deletion is remembered there as in any
//! table with a version column, and then forgotten.
//!
//! **A key's origin only moves forward**, by its place within a partition and by
//! [precedence](crate::precedence) between two. That one rule, in [`Ledger::judge`], orders a key that has
//! moved, and keeps a second reading from taking any row back.
//!
//! A table with a version column of its source's own is ordered by that, and records only what a second reading
//! [must apply](versioned).

mod ledger;
mod past;
mod sharing;
#[cfg(test)]
mod tests;
mod versioned;

use base64::Engine;
use sha2::{Digest, Sha256};
use skewproof_input::TopicPlace;
use skewproof_query::{Row, Value};

pub use self::ledger::{Ledger, has_other_writers};
pub use self::sharing::{Sharer, Sharing, Step};
use crate::precedence::{LogPlace, SourceTime, Times};
use crate::snapshots::SnapshotEnd;

/// Stands for a key, whatever its size. Stored data depends on how it is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyHash([u8; 15]);

impl KeyHash {
    pub fn of(key: &[Value]) -> Self {
        let mut hasher = Sha256::new();
        for value in key {
            match value {
                Value::Double(number) => hasher.update((number + 0.0).to_le_bytes()),
                Value::Int(number) | Value::Timestamp(number) | Value::TimestampTz(number) => {
                    hasher.update(number.to_le_bytes());
                }
                other => {
                    let text = other.to_string();
                    hasher.update((text.len() as u64).to_le_bytes());
                    hasher.update(text);
                }
            }
        }
        let hash = hasher.finalize();
        Self(std::array::from_fn(|at| hash[at]))
    }

    /// Stands for the source's latest truncation, whose origin is kept as a key's is.
    fn of_truncation() -> Self {
        Self::of(&[Value::from("\0truncation")])
    }

    pub fn from_value(value: &Value) -> Option<Self> {
        let bytes = base64::engine::general_purpose::STANDARD.decode(value.to_string());
        Some(Self(bytes.ok()?.try_into().ok()?))
    }

    pub fn to_value(self) -> Value {
        let text = base64::engine::general_purpose::STANDARD.encode(self.0);
        Value::from(text.as_str())
    }
}

/// What an origin's message did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Put = 0,
    /// It deleted the row, and may be forgotten.
    Deletion = 1,
    /// It deleted the row, and a rejected change may follow it.
    KeptDeletion = 2,
    /// Nothing. It is the first of the key's changes that a second reading may apply.
    Rejected = 3,
    /// It put the row, and the deletion that came next was of another row that had had its key.
    SparedPut = 4,
    /// Nothing. It is rejected, and this record is its own [mark](versioned).
    Awaited = 5,
}

/// The message from which a key has its state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    /// The version of this record, which is greater than that of the key's previous one.
    pub revision: i64,
    pub effect: Effect,
    /// Half of the topic's id.
    pub topic: u64,
    pub partition: i32,
    pub place: TopicPlace,
    /// The partition's [position](skewproof_input::TopicNote::Position) at it, which never falls.
    pub position: u64,
    /// The greatest among the key's applied changes.
    pub times: Times,
    /// As the event has it, if the table's version column is an LSN.
    pub lsn: Option<u64>,
    /// It shares that one's column.
    pub log_place: Option<LogPlace>,
    /// When the [round](crate::merge) that fetched it began, by the gateway's clock. It was written earlier.
    pub round_millis: u64,
    /// The reading that applied it, and how many slots the table had then.
    pub reading: u16,
    pub slots: usize,
    /// The reading that first applied it, if an earlier one had rejected it, or 0. It shares `reading`'s column.
    pub retried_in: u16,
    /// How many of those have been added since it was first applied. It shares their column, above 32 bits.
    pub later_slots: usize,
    pub sharing: Sharing,
}

/// A message, as the [`Ledger`] needs to know it.
pub struct Arrival {
    /// Absent if it cannot be read.
    pub key: Option<(KeyHash, Row)>,
    /// What its key's origin would be, if it had had none.
    pub origin: Origin,
    /// Whether an earlier reading has met it.
    pub is_old: bool,
    /// Whether it is old, and no reading has met it since the last `SET`.
    pub is_redeclared: bool,
    pub is_dated_by_broker: bool,
    /// See [`crate::changes::Change::is_insertion`].
    pub is_insertion: bool,
    /// See [`crate::changes::Change::is_of_snapshot`].
    pub is_of_snapshot: bool,
    pub snapshot_end: Option<SnapshotEnd>,
    /// See [`crate::changes::Change::source_table`].
    pub source_table: Option<u32>,
    /// Whether it is new, and says that the source was truncated.
    pub truncates: bool,
    /// Whether it is rejected for a decimal that is NaN or infinite.
    pub has_nan: bool,
    pub step: Option<Step>,
    /// Present if it is counted as one of several rows that have its key.
    pub sharer: Option<Sharer>,
    /// See [`crate::changes::Change::leaving_row`].
    pub leaving_row: Vec<(usize, Value)>,
    /// See [`crate::changes::Change::adds_row`].
    pub adds_row: Option<bool>,
    /// See [`crate::changes::Change::may_share_key`].
    pub may_share_key: bool,
    /// See [`crate::changes::Change::old_row`].
    pub old_row: Vec<(usize, Value)>,
    /// Whether the table has a row for its key, if an earlier release may have copied one.
    pub finds_row: bool,
    /// How many slots the table needs to take all its values.
    pub slots_needed: usize,
    /// If it is old, whether it has a value for a column that has been renamed.
    pub has_renamed_value: bool,
    /// If it is old, the columns that it has no field for.
    pub absent: Vec<usize>,
    /// If it is old, the last slot that it has a value for under a name which another column has had.
    pub reused_slot: Option<usize>,
    /// If it is old, the columns for which it has [two fields](crate::changes::Change::twice_named).
    pub twice_named: Vec<usize>,
    /// Whether it has been rejected as the deletion of another row.
    pub is_spared: bool,
}

impl Arrival {
    pub fn hash(&self) -> Option<KeyHash> {
        self.key.as_ref().map(|it| it.0)
    }

    /// Its key's origin once it has been applied.
    fn applied_to(&self, old: Option<&Origin>) -> Origin {
        let known = old.filter(|it| it.topic == self.origin.topic && it.effect != Effect::Rejected);
        let has_row = known.map_or(self.finds_row, Origin::has_row);
        let sharing = match self.step {
            _ if let Some(own) = known.filter(|it| it.is_of(&self.origin)) => own.sharing,
            Some(step) => step.sharing_after(self.origin.effect, known, has_row),
            None if has_row && self.may_share_key && self.origin.effect == Effect::Put => {
                Sharing::suspected(self.adds_row, known)
            }
            None => Sharing::default(),
        };
        Origin {
            sharing,
            ..self.origin.after(old)
        }
    }

    /// Whether Debezium is surely repeating a state that its key has left, by both of its source's orders.
    fn is_outdated(&self, old: &Origin) -> bool {
        if let Some(step) = self.step {
            return step.is_outdated(old);
        }
        let made = |it: &Origin| Some(it.times.source.filter(|it| !it.is_snapshot)?.millis);
        (self.origin.log_place.zip(old.log_place)).is_some_and(|(new, old)| new.is_before(old))
            && (made(&self.origin).zip(made(old))).is_some_and(|(new, old)| new < old)
            && old.effect != Effect::Rejected
    }

    /// Whether it is the deletion of one of several rows that have its key.
    fn leaves_a_row(&self, old: &Origin) -> bool {
        self.origin.effect == Effect::Deletion && self.step.is_some_and(|it| it.leaves_a_row(old))
    }

    /// For a rejected change: whether its row's deletion will now have other values, and so must not be compared.
    fn outdates(&self, old: &Origin) -> bool {
        let is_compared = old.sharing.lsn.is_none() && old.sharing.is_suspected();
        is_compared && !self.is_old && self.origin.effect == Effect::Put
    }

    /// Its key's origin once it has been taken for the deletion of another row.
    fn spared(&self, old: &Origin) -> Origin {
        Origin {
            revision: old.revision + 1,
            effect: Effect::SparedPut,
            sharing: match self.leaves_a_row(old) {
                true => self.applied_to(Some(old)).sharing,
                false => old.sharing,
            },
            ..*old
        }
    }
}

impl Origin {
    /// How many of a record's columns come between the key and `_deleted`.
    pub const WIDTH: usize = 15;
    /// The least value in the column `reading` of one that has been [retried](Self::retried_in).
    pub const RETRIED: u64 = 1 << 16;

    /// A record of the origins.
    fn to_row(self, key: KeyHash) -> Row {
        let int = |number: u64| Value::Int(number.cast_signed());
        let source = |is_snapshot| (self.times.source).filter(|it| it.is_snapshot == is_snapshot);
        vec![
            key.to_value(),
            Value::Int(self.revision),
            int(self.effect as u64),
            int(self.topic),
            Value::Int(self.partition.into()),
            int(self.place.number()),
            int(self.position),
            int(self.times.millis),
            source(false).map_or(Value::Null, |it| int(it.millis)),
            source(true).map_or(Value::Null, |it| int(it.millis)),
            (self.lsn.or(self.log_place.map(|it| it.0))).map_or(Value::Null, int),
            int(self.round_millis),
            int(u64::from(self.reading) + u64::from(self.retried_in) * Self::RETRIED),
            int(self.slots as u64 | (self.later_slots as u64) << 32),
            self.sharing.lsn.map_or(Value::Null, int),
            self.sharing.others.map_or(Value::Null, int),
            Value::Boolean(self.effect == Effect::Deletion),
        ]
    }

    /// From the [`Self::WIDTH`] values after a record's key.
    pub fn from_row(row: &[Value]) -> Option<Self> {
        let int = |at: usize| match row.get(at)? {
            Value::Int(number) => Some(number.cast_unsigned()),
            _ => None,
        };
        let source = |at, is_snapshot| {
            int(at).map(|millis| SourceTime {
                millis,
                is_snapshot,
            })
        };
        let effects = [
            Effect::Put,
            Effect::Deletion,
            Effect::KeptDeletion,
            Effect::Rejected,
            Effect::SparedPut,
            Effect::Awaited,
        ];
        Some(Self {
            revision: int(0)?.cast_signed(),
            effect: *effects.get(int(1)? as usize)?,
            topic: int(2)?,
            partition: int(3)?.try_into().ok()?,
            place: TopicPlace::from_number(int(4)?),
            position: int(5)?,
            times: Times {
                millis: int(6)?,
                source: source(7, false).or(source(8, true)),
            },
            lsn: int(9).filter(|it| it.cast_signed() >= 0),
            log_place: int(9).filter(|it| it.cast_signed() < 0).map(LogPlace),
            round_millis: int(10)?,
            reading: int(11)? as u16,
            retried_in: (int(11)? / Self::RETRIED).try_into().ok()?,
            slots: int(12)? as u32 as usize,
            later_slots: (int(12)? >> 32) as usize,
            sharing: Sharing {
                lsn: int(13),
                others: int(14),
            },
        })
    }

    /// The same, with its key no longer suspected of being shared.
    fn outdated(self) -> Self {
        Self {
            revision: self.revision + 1,
            sharing: Sharing::default(),
            ..self
        }
    }

    /// When its source made it, with its LSN.
    fn moment(&self) -> (Option<u64>, Option<u64>) {
        (self.times.source.map(|it| it.millis), self.sharing.lsn)
    }

    pub fn has_row(&self) -> bool {
        matches!(self.effect, Effect::Put | Effect::SparedPut)
    }

    /// Stands for a message, as a hash does for a key.
    fn mark(&self) -> KeyHash {
        let numbers = [self.topic, self.partition as u64, self.place.number()];
        let numbers = numbers.map(|it| Value::Int(it.cast_signed()));
        KeyHash::of(&[&[Value::from("\0")][..], &numbers].concat())
    }

    fn is_in_partition_of(&self, other: &Self) -> bool {
        (self.topic, self.partition) == (other.topic, other.partition)
    }

    /// Whether both come from one message.
    fn is_of(&self, other: &Self) -> bool {
        self.is_in_partition_of(other) && self.place == other.place
    }

    /// Whether it is the later of two changes in different partitions.
    fn follows(&self, old: &Self) -> bool {
        self.times.follow(old.times) && self.lsn.is_none_or(|it| old.lsn <= Some(it))
    }

    /// The origin of a key after this change, if it was `old` before.
    fn after(mut self, old: Option<&Self>) -> Self {
        // Within a partition it depends on no other message, so two gateways that copy at once agree on it.
        self.revision = match old {
            None => self.position.cast_signed(),
            Some(old) if old.is_in_partition_of(&self) => {
                (old.revision).wrapping_add(self.position.wrapping_sub(old.position).cast_signed())
            }
            Some(old) => old.revision + 1,
        };
        if let Some(old) = old.filter(|it| it.topic == self.topic && it.effect != Effect::Rejected)
        {
            self.times = self.times.greatest(old.times);
            self.lsn = self.lsn.or(old.lsn);
            if old.is_of(&self) {
                self.retried_in = old.retried_in;
                self.later_slots = old.later_slots + self.slots.saturating_sub(old.slots);
            }
            if old.is_of(&self) && (old.effect, self.effect) == (Effect::SparedPut, Effect::Put) {
                self.effect = old.effect;
            }
        }
        self
    }
}
