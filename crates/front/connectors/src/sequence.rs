//! Gives each change of a table what follows from its place in the topic. No I/O.
//!
//! What a message says is up to [`Changes`], which has no memory. Three things depend on the messages
//! before it: whether it completes a deletion, its version if that is an LSN, and whether another
//! partition has overtaken it. A copier that starts reads those messages again, or finds them in its
//! notes, so none depends on when it started.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_input::{Progress, TopicPlace};
use skewproof_query::Stream;

use crate::changes::{Change, Changes, Deletion, Identity};
use crate::describe::Description;
use crate::feed::Fetched;
use crate::last_changes::Rereading;
use crate::lsn::LsnOrder;
use crate::message::Message;
use crate::recent::{Origin, Recent, Succession};
use crate::reread::Past;
use crate::scan::{BELOW_THE_FLOOR, Scanned};

const ROW_IS_GONE: &str = "this change is not applied again, since its row is gone and the topic may have \
    dropped its deletion; if the row should be here, write it again";
const MOVED_BY_CLOCKS: &str = "this change is applied after one of its key in another partition, by their \
    producers' timestamps, as later ones may be; if those clocks disagree, such rows are out of date, so \
    write them again, and give the topic message.timestamp.type=LogAppendTime";

pub struct Sequence {
    changes: Changes,
    /// For each partition, the deletion that its last message was, or was the tombstone of.
    deletions: BTreeMap<i32, Option<Deletion>>,
    order: LsnOrder,
    recent: Option<Recent>,
    earlier: Earlier,
    /// The partitions whose last new message was below the floor.
    passing_over: BTreeSet<i32>,
    /// The partitions for which [`MOVED_BY_CLOCKS`] has been said.
    moved_by_clocks: BTreeSet<i32>,
}

/// The messages that a [second reading](crate::reread) must not apply.
pub struct Earlier {
    pub scanned: Scanned,
    /// What the earlier readings have copied.
    pub pasts: BTreeMap<i32, Past>,
}

impl Sequence {
    /// `None` unless the stream is a table's. It has `saved` this progress, and rows up to `highest_lsn`.
    pub fn resume(
        stream: &Arc<Stream>,
        topic: &Description,
        saved: &[Progress],
        highest_lsn: u64,
        recent: Option<Recent>,
        earlier: Earlier,
    ) -> Option<Self> {
        Some(Self {
            changes: Changes::new(stream)?,
            deletions: BTreeMap::new(),
            order: LsnOrder::resume(topic.id, saved, highest_lsn),
            recent,
            earlier,
            passing_over: BTreeSet::new(),
            moved_by_clocks: BTreeSet::new(),
        })
    }

    pub fn begin_fetch(&mut self, now_millis: u64) {
        if let Some(recent) = &mut self.recent {
            recent.forget_the_oldest(now_millis);
        }
    }

    pub fn needs_more_history(&self) -> bool {
        self.recent.as_ref().is_some_and(|it| it.is_too_shallow)
    }

    /// Takes note of a message that has been copied already.
    pub fn pass_over(&mut self, fetched: &Fetched) {
        let _copied = self.follow(fetched, false);
    }

    /// A new message's record, unless it changes nothing.
    pub fn read(&mut self, place: TopicPlace, fetched: &Fetched) -> Option<Message> {
        let (partition, it) = (fetched.partition, fetched.fingerprint);
        let Earlier { scanned, pasts } = &self.earlier;
        let is_old = (pasts.get(&partition))
            .is_some_and(|past| it.offset < past.end && it.millis <= past.latest_millis);
        let is_below = is_old && it.millis < scanned.floor_millis;
        let mut followed = self.follow(fetched, !is_below);
        if !is_below {
            self.passing_over.remove(&partition);
        } else if self.passing_over.insert(partition) {
            followed = Err(BELOW_THE_FLOOR.into());
        } else {
            return None;
        }
        if is_old && let Ok(Some((change, _))) = &mut followed {
            match self.judge_again(change, fetched) {
                Rereading::PassOver => return None,
                Rereading::Compare => self.doubt_again(change, fetched),
                Rereading::Apply => {
                    (change.doubts.nulls, change.doubts.identity) = (Vec::new(), None);
                    self.doubt_again(change, fetched);
                }
                Rereading::Reject(why) => followed = Err(why.into()),
            }
        }
        let message = match followed.transpose()? {
            Err(why) => Message::bad(place, fetched.millis, why),
            Ok((mut change, has_moved)) => {
                let stream = self.changes.stream();
                let lsn_version = self
                    .order
                    .give_version(fetched.partition, &mut change, stream);
                let json = change.to_json(stream);
                let mut message = Message::new(place, fetched.millis, Some(json.as_bytes()));
                (message.lsn_version, message.has_moved) = (lsn_version, has_moved);
                let is_by_clocks = change.source_time.is_none() && change.lsn.is_none();
                if is_by_clocks
                    && has_moved
                    && !fetched.is_dated_by_broker
                    && self.moved_by_clocks.insert(partition)
                {
                    message.notice = Some(MOVED_BY_CLOCKS);
                }
                message.doubts = change.doubts;
                message
            }
        };
        Some(message.made_from(fetched.raw().value.or(fetched.raw().key)))
    }

    /// Adds the doubts about a change that may have been applied before.
    fn doubt_again(&self, change: &mut Change, fetched: &Fetched) {
        let (scanned, it) = (&self.earlier.scanned, fetched.fingerprint);
        let address = (fetched.partition, it.offset, it.millis);
        if scanned.never_applied.contains(&address) || self.changes.is_deletion(change) {
            return;
        }
        // Some releases did not note a renamed column's former name.
        let columns = 0..self.changes.table().columns.len();
        change.doubts.absent = columns.filter(|at| change.values[*at].is_none()).collect();
        if scanned.may_lack_deletions {
            change.doubts.identity.get_or_insert(Identity {
                source_key: Vec::new(),
                needs_row: true,
                otherwise: ROW_IS_GONE,
            });
        }
    }

    fn judge_again(&self, change: &Change, fetched: &Fetched) -> Rereading {
        let Some(key) = self.changes.key_of(&change.values) else {
            return Rereading::Compare;
        };
        let place = (&key, fetched.partition, fetched.fingerprint);
        (self.earlier.scanned.last_changes).judge(place, change.source_time)
    }

    /// A message's change, and whether its key has moved from another partition.
    fn follow<'a>(
        &mut self,
        fetched: &'a Fetched,
        is_new: bool,
    ) -> Result<Option<(Change<'a>, bool)>, String> {
        if let Some(placement) = self.recent.as_mut().and_then(|it| it.placement.as_mut()) {
            let key = self.changes.placed_key(fetched.stored_key());
            placement.note(key, fetched.partition, fetched.fingerprint.millis);
        }
        let deletion = self.deletions.entry(fetched.partition).or_default();
        if let Some(why) = &fetched.fault {
            *deletion = None;
            return Err(why.clone());
        }
        let Some(change) = self.changes.read_after(fetched.raw(), deletion)? else {
            return Ok(None);
        };
        let origin = Origin {
            partition: fetched.partition,
            offset: fetched.fingerprint.offset,
            millis: fetched.fingerprint.millis,
            lsn: change.lsn,
            source_time: change.source_time,
        };
        let note =
            |it: &mut Recent| Some(it.note(&self.changes.key_of(&change.values)?, origin, is_new));
        match self.recent.as_mut().and_then(note) {
            Some(Succession::Outdated(why)) => Err(why),
            succession => Ok(Some((change, succession == Some(Succession::Moved)))),
        }
    }
}
