//! Knows each key's last change among those that a table has copied. No I/O.
//!
//! A [second reading](crate::reread) passes over the others. So it takes no row through an earlier
//! state, and can stop anywhere.
//!
//! A last change may have [doubts](Doubts) that only the row before it can settle. The table will not
//! hold that row, so they are settled here, by its [`Outline`].

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use skewproof_query::{Row, Stream};

use crate::agreement::Fingerprint;
use crate::changes::{Change, Doubts, Outline};
use crate::precedence::{SourceTime, Times};

#[derive(Default)]
pub struct LastChanges {
    hashers: [RandomState; 2],
    /// By a keyed hash of the key, and then by partition.
    last: BTreeMap<([u64; 2], i32), Last>,
}

/// What a second reading does with a change.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Rereading {
    /// Its key has another change that is no older.
    PassOver,
    /// It is applied if the table's row dispels its doubts.
    #[default]
    Compare,
    /// The changes before it have dispelled its doubts.
    Apply,
    Reject(Box<str>),
}

#[derive(Default)]
struct Last {
    offset: u64,
    millis: u64,
    /// The greatest timestamp of the key's changes in this partition.
    latest_millis: u64,
    source_time: Option<SourceTime>,
    rereading: Rereading,
    /// The row that this partition's changes leave.
    row: Option<Outline>,
    /// False if the change that left it may have been unsound.
    is_row_sure: bool,
}

impl Last {
    fn become_that_of(&mut self, message: Fingerprint) {
        (self.offset, self.millis) = (message.offset, message.millis);
        self.latest_millis = self.latest_millis.max(message.millis);
    }
}

impl LastChanges {
    /// Notes a change that would leave `row`. Each partition's changes must come in their order.
    pub fn note(
        &mut self,
        (key, partition, message): (&Row, i32, Fingerprint),
        (change, was_bad): (&Change, bool),
        row: Option<Outline>,
        stream: &Stream,
    ) {
        let last = self.last.entry((self.hash(key), partition)).or_default();
        let fault = Outline::confirms(last.row.as_ref(), key, &change.doubts, stream);
        let Doubts {
            nulls, identity, ..
        } = &change.doubts;
        last.rereading = match fault {
            // It deletes another of the source's rows.
            Some(_) if row.is_none() && last.is_row_sure => return,
            Some(_) if was_bad && last.is_row_sure => return,
            Some(why) if row.is_some() && last.row.is_some() => Rereading::Reject(why.into()),
            fault => {
                let stands_alone = nulls.is_empty() && identity.is_none();
                last.is_row_sure = stands_alone || (last.is_row_sure && fault.is_none());
                last.row = row;
                match last.is_row_sure {
                    true => Rereading::Apply,
                    false => Rereading::Compare,
                }
            }
        };
        last.become_that_of(message);
        last.source_time = change.source_time;
    }

    /// A bad message counts too, since other options may have let it be applied.
    pub fn note_bad(&mut self, (key, partition, message): (&Row, i32, Fingerprint)) {
        let last = self.last.entry((self.hash(key), partition)).or_default();
        last.become_that_of(message);
        (last.source_time, last.rereading) = (None, Rereading::Compare);
    }

    pub fn judge(
        &self,
        (key, partition, message): (&Row, i32, Fingerprint),
        source: Option<SourceTime>,
    ) -> Rereading {
        let hash = self.hash(key);
        let mut lasts = self.last.range((hash, 0)..=(hash, i32::MAX));
        let own = self.last.get(&(hash, partition));
        let latest_millis = own.map_or(message.millis, |it| it.latest_millis.max(message.millis));
        let ours = Times {
            millis: message.millis,
            source,
        };
        let is_no_older =
            |(&(_, other), last): (&(_, i32), &Last)| match last.source_time.zip(source) {
                _ if other == partition => last.offset > message.offset,
                Some(_) => !ours.follow(Times {
                    millis: last.millis,
                    source: last.source_time,
                }),
                None => last.millis >= message.millis || last.latest_millis >= latest_millis,
            };
        if lasts.clone().any(is_no_older) {
            return Rereading::PassOver;
        }
        match (lasts.next(), lasts.next()) {
            (Some((at, only)), None) if (at.1, only.offset) == (partition, message.offset) => {
                only.rereading.clone()
            }
            _ => Rereading::Compare,
        }
    }

    fn hash(&self, key: &Row) -> [u64; 2] {
        self.hashers.each_ref().map(|it| it.hash_one(key))
    }
}
