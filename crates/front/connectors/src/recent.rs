//! Finds a change that reached its partition after a later one of the same key had been copied from
//! another. No I/O.
//!
//! The [merge](crate::merge) orders only what the topic holds. A producer that is still retrying a
//! write, or has yet to commit it, can add an older change afterwards. So each change is compared with
//! the last messages of the other partitions. A copier reads those again when it starts.
//!
//! A change can be older than one that is no longer remembered. It is then applied only if
//! [no key has moved since](crate::placement). Otherwise the copier starts again from further back, and
//! rejects the change if it cannot.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::BuildHasher;

use skewproof_query::Row;

use crate::placement::Placement;
use crate::precedence::{SourceTime, Times};

/// The partitions share this many remembered messages, within the two bounds below.
const REMEMBERED: usize = 1 << 18;
const LEAST_OF_A_PARTITION: usize = 256;
const MOST_OF_A_PARTITION: usize = 8192;
/// The partitions share this many when the copier has gone as far back as it can.
const MOST_REMEMBERED: usize = 1 << 21;
const TOO_LATE: &str = "this change is so much older than those of other partitions that its key may have \
    a later one there; if each key stays in one partition, say key_partition = 'fixed', or else write \
    it again with a new timestamp";

/// Where and when a change was written.
#[derive(Clone, Copy)]
pub struct Origin {
    pub partition: i32,
    pub offset: u64,
    pub millis: u64,
    /// As the event has it, if the table's version column is an LSN.
    pub lsn: Option<u64>,
    pub source_time: Option<SourceTime>,
}

impl Origin {
    fn times(self) -> Times {
        Times {
            millis: self.millis,
            source: self.source_time,
        }
    }
}

/// How a change stands to the last one of its key.
#[derive(Debug, PartialEq)]
pub enum Succession {
    /// That one is in the same partition, or is not remembered.
    InPlace,
    /// It is the later, and that one is in another partition.
    Moved,
    /// It must not be applied, for this reason.
    Outdated(String),
}

/// The last change of each key, among each partition's last messages.
pub struct Recent {
    /// By a keyed hash of the key. A collision could only cause a reject.
    last: HashMap<u64, Origin>,
    partitions: BTreeMap<i32, Lane>,
    /// How many of each partition's messages are remembered, at least.
    pub depth: usize,
    most_depth: usize,
    /// Absent if the table says that its keys do not move.
    pub placement: Option<Placement>,
    /// No partition's `forgotten_until` is later.
    forgotten_until: u64,
    /// The gateway's clock when this fetch began.
    now_millis: u64,
    /// Whether a change was met that a greater depth could judge. Nothing may be saved then.
    pub is_too_shallow: bool,
}

#[derive(Default)]
struct Lane {
    /// Hashes, offsets and timestamps, oldest first.
    messages: VecDeque<(u64, u64, u64)>,
    /// The time up to which its copied changes are not remembered.
    forgotten_until: u64,
    /// Whether the topic still holds some of those.
    can_go_back: bool,
}

impl Recent {
    pub fn usual_depth(partitions: usize) -> usize {
        (REMEMBERED / partitions).clamp(LEAST_OF_A_PARTITION, MOST_OF_A_PARTITION)
    }

    /// It remembers `times` as much as usual, up to a limit.
    pub fn new(partitions: usize, times: u64, may_keys_move: bool) -> Self {
        let usual = Self::usual_depth(partitions);
        let most_depth = usual.max(MOST_REMEMBERED / partitions);
        Self {
            last: HashMap::new(),
            partitions: BTreeMap::new(),
            depth: usual.saturating_mul(times as usize).min(most_depth),
            most_depth,
            placement: may_keys_move.then(|| Placement::new(partitions)),
            forgotten_until: 0,
            now_millis: 0,
            is_too_shallow: false,
        }
    }

    /// Notes that some of a partition's copied changes, none later than `millis`, will not be shown.
    pub fn start_after(&mut self, partition: i32, millis: u64, can_go_back: bool) {
        let lane = self.partitions.entry(partition).or_default();
        (lane.forgotten_until, lane.can_go_back) = (millis, can_go_back);
        self.forgotten_until = self.forgotten_until.max(millis);
    }

    /// Whether a forgotten change of another partition could be a later one of the same key.
    fn is_too_late(&mut self, new: Origin) -> bool {
        let may_have_moved = |it: &Placement| new.millis < it.fixed_since_millis();
        if new.millis >= self.forgotten_until
            || !self.placement.as_ref().is_some_and(may_have_moved)
        {
            return false;
        }
        let mut later = (self.partitions.iter())
            .filter(|(at, it)| **at != new.partition && new.millis < it.forgotten_until)
            .peekable();
        if later.peek().is_none() {
            return false;
        }
        self.is_too_shallow |= self.depth < self.most_depth && later.all(|it| it.1.can_go_back);
        true
    }

    /// Judges and remembers a change. One that has been copied already is not `is_new`.
    pub fn note(&mut self, key: &Row, new: Origin, is_new: bool) -> Succession {
        let hash = self.last.hasher().hash_one(key);
        let lane = self.partitions.entry(new.partition).or_default();
        // What came before the remembered changes is older than they are only if they include the latest.
        if !is_new && (new.millis >= lane.forgotten_until || lane.forgotten_until > self.now_millis)
        {
            let first = lane.messages.front().map_or(new.millis, |it| it.2);
            lane.forgotten_until = lane.forgotten_until.min(first);
        }
        let succession = match self.last.get(&hash).copied() {
            None if is_new && self.is_too_late(new) => {
                return Succession::Outdated(TOO_LATE.into());
            }
            None => Succession::InPlace,
            Some(old) if old.partition == new.partition => Succession::InPlace,
            Some(old)
                if new.times().follow(old.times())
                    && new.lsn.is_none_or(|it| old.lsn <= Some(it)) =>
            {
                Succession::Moved
            }
            Some(old) => {
                return Succession::Outdated(format!(
                    "its key has a change at offset {} of partition {} that is no older, so this one \
                     is not applied; if it should be, write it again",
                    old.offset, old.partition
                ));
            }
        };
        self.last.insert(hash, new);
        let lane = self.partitions.entry(new.partition).or_default();
        lane.messages.push_back((hash, new.offset, new.millis));
        succession
    }

    /// Call it only when all that was noted has been saved, so that no move within a fetch is missed.
    pub fn forget_the_oldest(&mut self, now_millis: u64) {
        self.now_millis = now_millis;
        for (&partition, lane) in &mut self.partitions {
            // One message that is dated in the future must not put all others in doubt.
            let newest = lane.messages.back().map_or(0, |it| it.2);
            let excess = lane.messages.len().saturating_sub(self.depth);
            for (hash, offset, millis) in lane.messages.drain(..excess) {
                let limit = if millis > now_millis { newest } else { millis };
                lane.forgotten_until = lane.forgotten_until.max(millis.min(limit));
                lane.can_go_back = true;
                self.forgotten_until = self.forgotten_until.max(lane.forgotten_until);
                let last = self.last.get(&hash);
                if last.is_some_and(|it| (it.partition, it.offset) == (partition, offset)) {
                    self.last.remove(&hash);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use skewproof_query::Value;

    use super::*;

    #[test]
    fn a_key_is_remembered_until_its_last_change_is_old() {
        let mut recent = Recent::new(1 << 20, 1, true);
        let mut note = |key, partition, offset, millis| {
            let origin = Origin {
                partition,
                offset,
                millis,
                lsn: None,
                source_time: None,
            };
            recent.forget_the_oldest(1000);
            recent.note(&vec![Value::Int(key)], origin, true)
        };
        assert_eq!(note(1, 0, 0, 10), Succession::InPlace);
        assert_eq!(note(1, 0, 1, 9), Succession::InPlace);
        assert_eq!(note(1, 1, 0, 20), Succession::Moved);
        (2..500).for_each(|offset| drop(note(2, 0, offset, 15)));
        assert!(matches!(note(1, 0, 500, 20), Succession::Outdated(_)));
        (1..500).for_each(|offset| drop(note(3, 1, offset, 30)));
        assert_eq!(note(1, 0, 501, 19), Succession::Outdated(TOO_LATE.into()));
        assert_eq!(note(1, 0, 502, 40), Succession::InPlace);
        // A backfill's old timestamps do not hide how late the forgotten changes are.
        assert_eq!(note(4, 1, 500, 90), Succession::InPlace);
        (501..999).for_each(|offset| drop(note(3, 1, offset, 31)));
        assert_eq!(note(4, 0, 503, 80), Succession::Outdated(TOO_LATE.into()));
    }

    #[test]
    fn a_restart_within_a_backfill_does_not_hide_how_late_the_forgotten_changes_are() {
        let origin = |partition, millis| Origin {
            partition,
            offset: 0,
            millis,
            lsn: None,
            source_time: None,
        };
        let mut recent = Recent::new(2, 1, true);
        recent.start_after(1, 90, false);
        recent.forget_the_oldest(1000);
        recent.note(&vec![Value::Int(3)], origin(1, 31), false);
        let late = recent.note(&vec![Value::Int(4)], origin(0, 80), true);
        assert_eq!(late, Succession::Outdated(TOO_LATE.into()));
    }
}
