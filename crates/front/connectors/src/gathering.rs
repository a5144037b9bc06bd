//! Gathers the messages of one fetch into their partitions' stretches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use skewproof_gateway::Hold;
use skewproof_http::Scales;
use skewproof_query::Stream;

use crate::changes::{Half, Records};
use crate::feed::{Feed, Fetched};
use crate::lag::{Ends, Saved};
use crate::lookups::{Known, Lookups};
use crate::message::{Message, most_messages};
use crate::origins::Ledger;
use crate::overlap::Overlap;
use crate::registered::Transcoder;
use crate::sequence::Sequence;
use crate::snapshots::Awaited;
use crate::stretch::Stretch;

/// Messages are gathered for this long, or until they may take this many bytes once decoded.
const GATHERING: Duration = Duration::from_millis(50);
const FULL_BYTES: usize = 6 << 20;
/// It goes on for this much longer while an update of a key lacks a half.
const PAIRING: Duration = Duration::from_millis(500);

/// One partition that is being copied.
pub struct Partition {
    stretch: Stretch,
    overlap: Overlap,
    /// What was looked up for the sake of its first message, until that has come.
    pub known: Known,
    /// [`crate::readers::Reading::breaks`] at its last message.
    breaks: u64,
}

impl Partition {
    pub fn new(stretch: Stretch, overlap: Overlap) -> Self {
        Self {
            stretch,
            overlap,
            known: Known::new(),
            breaks: 0,
        }
    }
}

/// What a copier has fetched and not yet saved.
pub struct Gathering {
    partitions: BTreeMap<i32, Partition>,
    /// Present for a table.
    sequence: Option<Sequence>,
    records: Records,
    /// The suspicions that the rejects have been told.
    voiced: BTreeSet<&'static str>,
    /// Present for a table.
    pub ledger: Option<Ledger>,
    /// Present while what has been gathered depends on which rows the table has.
    pub hold: Option<Hold>,
    pub snapshot: Awaited,
    pub truncation: Awaited,
    pub retries: Awaited,
}

impl Gathering {
    pub fn new(partitions: BTreeMap<i32, Partition>, sequence: Option<Sequence>) -> Self {
        Self {
            partitions,
            sequence,
            records: Records::default(),
            voiced: BTreeSet::new(),
            ledger: None,
            hold: None,
            snapshot: Awaited::default(),
            truncation: Awaited::default(),
            retries: Awaited::default(),
        }
    }

    /// All that was gathered before must have been taken.
    pub fn gather(
        &mut self,
        stream: &Stream,
        feed: &mut Feed,
        lookups: &mut Lookups,
        mut transcoder: Option<&mut Transcoder>,
    ) -> Result<()> {
        let (most, mut count, mut bytes) = (most_messages(stream), 0, 0);
        let scales = Scales::new(stream);
        let mut unpaired = BTreeSet::new();
        let mut take = |mut fetched: Fetched| -> Result<(bool, bool)> {
            if let Some(transcoder) = &mut transcoder {
                fetched.transcode(transcoder, self.sequence.is_some())?;
            }
            let it = self.partitions.get_mut(&fetched.partition);
            let it = it.context("a message came from another partition")?;
            if std::mem::replace(&mut it.breaks, fetched.breaks) != it.breaks {
                it.stretch.history.doubt_previous();
            }
            let read = |place| {
                let mut read =
                    match &mut self.sequence {
                        None if let Some(why) = &fetched.fault => {
                            Message::bad(place, fetched.millis, why.clone())
                                .made_from(fetched.raw().value)
                        }
                        None => Message::new(place, fetched.millis, fetched.raw().value)
                            .into_records(stream, &self.records, fetched.raw().schema),
                        Some(sequence) => sequence.read(place, &fetched)?,
                    };
                read.half = Half::of(fetched.raw()).filter(|_| stream.table.is_some());
                if let Some(half) = read.half.filter(|it| !unpaired.remove(&it.place)) {
                    unpaired.insert(half.place);
                }
                let suspicion = read.doubts.suspicion.filter(|it| self.voiced.insert(it));
                read.notice = suspicion.map(Into::into);
                read.turn = count;
                (count, bytes) = (count + 1, bytes + read.weigh(&scales));
                Some(read)
            };
            let source = &mut lookups.of(fetched.partition, std::mem::take(&mut it.known));
            let is_new = it.stretch.push(fetched.fingerprint, source, read)?.is_new();
            it.overlap.meet(!is_new);
            if let Some(sequence) = self.sequence.as_mut().filter(|_| !is_new)
                && let Some((copied, ledger)) =
                    sequence.pass_over(&fetched).zip(self.ledger.as_mut())
            {
                ledger.recall(&copied);
            }
            Ok((count < most && bytes < FULL_BYTES, !unpaired.is_empty()))
        };
        let (mut has_room, mut lacks_a_half) = (true, false);
        feed.deliver(Instant::now() + GATHERING, |fetched| {
            (has_room, lacks_a_half) = take(fetched)?;
            Ok(has_room)
        })?;
        if has_room && lacks_a_half {
            feed.deliver(Instant::now() + PAIRING, |it| Ok(take(it)? == (true, true)))?;
        }
        for (partition, next) in feed.positions()? {
            if let Some(it) = self.partitions.get_mut(&partition) {
                it.overlap.reach(next);
                it.stretch.reach(next)?;
            }
        }
        Ok(())
    }

    /// See [`Stretch::watch_backlog`].
    pub fn watch_backlogs(&mut self, (at, ends): Ends, is_too_long: impl Fn(Duration) -> bool) {
        for (partition, end) in ends {
            (self.partitions.entry(partition))
                .and_modify(|it| it.stretch.watch_backlog(at, end, &is_too_long));
        }
    }

    /// Those that are not passed over, in the order in which they were gathered.
    pub fn messages(&mut self) -> Vec<&mut Message> {
        let mut messages = Vec::from_iter(self.stretches().flat_map(Stretch::messages));
        messages.retain(|it| !it.is_passed_over);
        messages.sort_by_key(|it| it.turn);
        messages
    }

    pub fn stretches(&mut self) -> impl Iterator<Item = &mut Stretch> {
        self.partitions.values_mut().map(|it| &mut it.stretch)
    }

    /// Each partition's first offset that has not been taken.
    pub fn starts(&self) -> Saved {
        Saved::from_iter((self.partitions.iter()).map(|(index, it)| (*index, it.stretch.start())))
    }

    /// The partitions' [holes](Stretch::hole).
    pub fn holes(&self) -> Saved {
        let hole = |(index, it): (&i32, &Partition)| Some((*index, it.stretch.hole?));
        self.partitions.iter().filter_map(hole).collect()
    }

    pub fn has_started_too_late(&self) -> bool {
        (self.partitions.values()).any(|it| it.overlap == Overlap::TooShort)
    }

    /// Whether no partition has been rewritten among the messages that have been gathered from it.
    pub fn is_continuous(&mut self, lookups: &mut Lookups) -> Result<bool> {
        let offsets = (self.partitions.iter())
            .filter_map(|(index, it)| Some((*index, it.stretch.history.first_unchecked()?)));
        let mut known = lookups.together(offsets.collect())?;
        for (index, it) in &mut self.partitions {
            let source = &mut lookups.of(*index, known.remove(index).unwrap_or_default());
            if !it.stretch.history.is_continuous(source)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
