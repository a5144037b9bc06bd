//! Gives each change of a table what follows from its place in the topic. No I/O.
//!
//! What a message says is up to [`Changes`], which has no memory. Two things depend on the messages
//! before it: whether it completes a deletion, and its version if that is an LSN. A copier that starts
//! reads those messages again, or finds them in its notes, so neither depends on when it started.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_input::{Progress, TopicPlace};
use skewproof_query::{Row, Stream};

use crate::changes::{Change, Changes, Deletion, NOT_A_DECIMAL, TRUNCATED};
use crate::feed::Fetched;
use crate::filling::was_renamed;
use crate::lsn::LsnOrder;
use crate::message::Message;
use crate::origins::{Arrival, Effect, KeyHash, Origin, Sharing};
use crate::precedence::Times;
use crate::readings::{CopiedSpans, copied_spans, has_met};

pub struct Sequence {
    changes: Changes,
    topic: u128,
    /// For each partition, the deletion that its last message was, or was the tombstone of.
    deletions: BTreeMap<i32, Option<Deletion>>,
    order: LsnOrder,
    /// What the earlier readings have copied.
    earlier: CopiedSpans,
    /// What those since the last `SET` have.
    since_set: CopiedSpans,
    /// The columns that an old message may fill, and those whose names others have had. Newest first.
    fillable: Vec<usize>,
    reused: Vec<usize>,
}

impl Sequence {
    /// `None` unless the stream is a table's. It has `saved` this progress in the `topic` with that id, and
    /// rows up to `highest_lsn`.
    pub fn resume(
        stream: &Arc<Stream>,
        topic: u128,
        saved: &[Progress],
        highest_lsn: u64,
    ) -> Option<Self> {
        let changes = Changes::new(stream)?;
        let columns = (0..changes.table().columns.len()).rev();
        let (reused, fillable) = columns.partition(|at| stream.has_reused_name(*at));
        let (redeclared, rereads) = (changes.topic().redeclared, changes.topic().rereads);
        Some(Self {
            topic,
            deletions: BTreeMap::new(),
            order: LsnOrder::resume(topic, saved, highest_lsn),
            earlier: copied_spans(saved, topic, 0..rereads.into()),
            since_set: copied_spans(saved, topic, redeclared.into()..rereads.into()),
            fillable,
            reused,
            changes,
        })
    }

    /// Takes note of a message that has been copied already. Returns it if its origin may not be recorded.
    pub fn pass_over(&mut self, fetched: &Fetched) -> Option<Arrival> {
        let change = self.follow(fetched).ok()??;
        let place = TopicPlace::new(fetched.fingerprint.epoch, fetched.fingerprint.offset)?;
        (!self.changes.topic().has_all_origins).then(|| self.arrival_of(&change, place, fetched))
    }

    /// A new message's record, unless it changes nothing.
    pub fn read(&mut self, place: TopicPlace, fetched: &Fetched) -> Option<Message> {
        let message = match self.follow(fetched).transpose()? {
            Err(why) => {
                let key = self.changes.key_of_bad(fetched.raw());
                let mut arrival = self.arrival(place, fetched, key);
                arrival.truncates = why == TRUNCATED && !arrival.is_old;
                arrival.has_nan = why.ends_with(NOT_A_DECIMAL);
                let (made, step) = Changes::place_of_bad(fetched.raw());
                arrival.origin.times.source = made;
                arrival.step = step.filter(|_| arrival.truncates || arrival.has_nan);
                let mut message = Message::bad(place, fetched.millis, why);
                message.arrival = Some(Box::new(arrival));
                message
            }
            Ok(mut change) => {
                let (stream, arrival) = (
                    self.changes.stream(),
                    self.arrival_of(&change, place, fetched),
                );
                let lsn_version = (self.order).give_version(fetched.partition, &mut change, stream);
                let json = change.to_json(stream);
                let mut message = Message::new(place, fetched.millis, Some(json.as_bytes()));
                (message.lsn_version, message.doubts) = (lsn_version, change.doubts);
                message.arrival = Some(Box::new(arrival));
                message
            }
        };
        Some(message.made_from(fetched.raw().value.or(fetched.raw().key)))
    }

    fn arrival_of(&self, change: &Change, place: TopicPlace, fetched: &Fetched) -> Arrival {
        let (stream, values) = (self.changes.stream(), &change.values);
        let mut it = self.arrival(place, fetched, self.changes.key_of(values));
        (it.origin.times.source, it.origin.lsn) = (change.source_time, change.lsn);
        it.origin.log_place = change.log_place;
        (it.is_insertion, it.step) = (change.is_insertion, change.step);
        (it.is_of_snapshot, it.adds_row) = (change.is_of_snapshot, change.adds_row);
        it.may_share_key = change.may_share_key;
        (it.snapshot_end, it.source_table) = (change.snapshot_end, change.source_table);
        it.old_row.clone_from(&change.old_row);
        it.leaving_row.clone_from(&change.leaving_row);
        if self.changes.is_deletion(change) {
            (it.origin.effect, it.slots_needed) = (Effect::Deletion, 0);
        } else if it.is_old {
            let has_value = |at: &&usize| values[**at].as_ref().is_some_and(|it| it != "null");
            let may_have_value = |at: &&usize| has_value(at) || change.doubts.nulls.contains(at);
            let newest = self.fillable.iter().find(may_have_value);
            it.slots_needed = newest.map_or(0, |at| stream.slot(*at) + 1);
            it.has_renamed_value =
                (self.fillable.iter()).any(|at| was_renamed(stream, *at) && has_value(&at));
            it.reused_slot = self
                .reused
                .iter()
                .find(has_value)
                .map(|at| stream.slot(*at));
            it.twice_named.clone_from(&change.twice_named);
            let columns = 0..self.changes.table().columns.len();
            it.absent = columns.filter(|at| values[*at].is_none()).collect();
        }
        it
    }

    /// With what does not depend on a message's value. Its stretch gives it a position.
    fn arrival(&self, place: TopicPlace, fetched: &Fetched, key: Option<Row>) -> Arrival {
        let slots = self.changes.stream().slots_used();
        let is_among = |spans| has_met(spans, fetched.partition, fetched.fingerprint);
        let is_old = is_among(&self.earlier);
        Arrival {
            key: key.map(|it| (KeyHash::of(&it), it)),
            origin: Origin {
                revision: 0,
                effect: Effect::Put,
                topic: self.topic as u64,
                partition: fetched.partition,
                place,
                position: 0,
                times: Times {
                    millis: fetched.fingerprint.millis,
                    source: None,
                },
                lsn: None,
                log_place: None,
                round_millis: fetched.round_millis,
                reading: self.changes.topic().rereads,
                slots,
                retried_in: 0,
                later_slots: 0,
                sharing: Sharing::default(),
            },
            is_old,
            is_redeclared: is_old && !is_among(&self.since_set),
            is_dated_by_broker: fetched.is_dated_by_broker,
            is_insertion: false,
            is_of_snapshot: false,
            snapshot_end: None,
            source_table: None,
            truncates: false,
            has_nan: false,
            step: None,
            sharer: None,
            leaving_row: Vec::new(),
            adds_row: Some(false),
            may_share_key: false,
            old_row: Vec::new(),
            finds_row: false,
            slots_needed: slots,
            has_renamed_value: false,
            absent: Vec::new(),
            reused_slot: None,
            twice_named: Vec::new(),
            is_spared: false,
        }
    }

    fn follow<'a>(&mut self, fetched: &'a Fetched) -> Result<Option<Change<'a>>, String> {
        let deletion = self.deletions.entry(fetched.partition).or_default();
        if let Some(why) = &fetched.fault {
            *deletion = None;
            return Err(why.clone());
        }
        self.changes.read_after(fetched.raw(), deletion)
    }
}
