//! The thread that copies one gateway's share of one topic.
//!
//! It keeps no state across a failure, and resumes from the offsets that the cluster already holds.
//! Two rules make that correct. First, bad records are saved to the rejects stream before their
//! offsets are marked as skipped, so a crash cannot lose them. Second, after each fetch the copier
//! checks that the topic's id has not changed, and that it has kept in [`Contact`] with the brokers,
//! before it saves anything. So it cannot confuse a recreated or restored topic with the old one.
//! A save may still land long afterwards, so it first [claims](crate::history) the numbers that it uses.
//!
//! A table also needs each partition's records in order. The records of one fetch are saved in one
//! entry, and only after all earlier offsets have been. So whichever gateway copies them, each
//! offset first enters the log after those before it. Unless the table has a version column of its
//! source's own, it needs the partitions [merged](crate::merge) too, so all are in one gateway's share.
//!
//! A partition that has no leader when an attempt starts is left out of it. The copier says that it
//! fails meanwhile, and starts again once that partition has a leader. A merge waits for it instead.

mod stopping;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::Scope;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use rdkafka::consumer::Consumer;
use skewproof_gateway::Client;
use skewproof_input::{Producer, Progress, Records, Refusal, TopicNote};
use skewproof_net::{CopyProgress, Copying, lock};
use skewproof_query::{Catalog, Stream, Table, Topic, TopicEncoding};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::contact::{CONTACT_INTERVAL, Contact, LONGEST_PAUSE, LONGEST_SILENCE};
use crate::describe::{Description, describe};
use crate::feed::Feed;
use crate::gathering::{Gathering, Partition};
use crate::lag::{Lag, MEASURING_INTERVAL, Saved};
use crate::lookups::Lookups;
use crate::origins::Ledger;
use crate::overlap::{self, Overlap};
use crate::readers::{REPORTS_ENDS, Readers, is_unexpanded};
use crate::registered::Transcoder;
use crate::rows::{Reads, TableReads};
use crate::sequence::Sequence;
use crate::settling::{Settled, Shown, add_origins, settle};
use crate::stretch::{Stretch, is_granted, note_of};
use crate::topics::{Access, BROKER_TIMEOUT};
use crate::{Share, Topics, holes, latest, readings};

/// How often a quiet topic is checked for new partitions, or for having been made again.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A copier whose save has failed for this long says so, unless the cluster is only overloaded.
const LONGEST_FAILING_SAVE: Duration = Duration::from_secs(10);
/// A copier whose gateway has seen no new version for this long says that it fails, so that another takes over.
const CUT_OFF_AFTER: Duration = Duration::from_secs(5);
/// A table that lacks some origins [recalls](Ledger::recall) about so many changes, as its release did.
const RECALLED: u64 = 1 << 18;
/// How often the brokers are asked whether a topic has become compacted.
const SETTINGS_INTERVAL: Duration = Duration::from_secs(30);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

pub struct Copier {
    client: Client,
    runtime: Handle,
    stream: Arc<Stream>,
    rejects: Arc<Stream>,
    /// Present for a table.
    origins: Option<Arc<Stream>>,
    topic: Topic,
    topics: Topics,
    share: Share,
    /// Its place among the [copiers of that share](crate::lanes), and their number.
    lane: (u64, u64),
    /// Present once it has started, unless the topic is JSON.
    transcoder: Mutex<Option<Transcoder>>,
    /// Why its save keeps failing, while it does.
    failing_save: Mutex<Option<String>>,
    state: watch::Sender<Option<Copying>>,
}

/// A handle on a running copier. Dropping it stops the copier.
pub struct Running {
    _sender: mpsc::Sender<()>,
    state: watch::Receiver<Option<Copying>>,
}

impl Running {
    /// The copier's progress or its error, once either is known.
    pub fn state(&self) -> Option<Copying> {
        self.state.borrow().clone()
    }
}

/// Why an attempt has ended, if it did not fail.
#[derive(PartialEq)]
enum Ended {
    StoppedOrChanged,
    StartedTooLate,
}

struct Stop(mpsc::Receiver<()>);

/// Does `work` after every `interval`, on a thread of its own, until the result is dropped.
fn repeat<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    interval: Duration,
    mut work: impl FnMut(&Stop) + Send + 'scope,
) -> Result<mpsc::Sender<()>> {
    let (sender, receiver) = mpsc::channel();
    let stop = Stop(receiver);
    (std::thread::Builder::new().name(name.into())).spawn_scoped(scope, move || {
        while !stop.comes_within(interval) {
            work(&stop);
        }
    })?;
    Ok(sender)
}

impl Stop {
    fn comes_within(&self, wait: Duration) -> bool {
        self.0.recv_timeout(wait) != Err(RecvTimeoutError::Timeout)
    }
}

impl Copier {
    /// `None` unless the stream reads a topic.
    pub fn new(
        client: &Client,
        catalog: &Catalog,
        stream: &Arc<Stream>,
        share: Share,
        lane: (u64, u64),
        topics: &Topics,
    ) -> Option<Self> {
        let topic = stream.topic.clone()?;
        let rejects = catalog.streams().find(|other| other.id == topic.rejects)?;
        Some(Self {
            client: client.clone(),
            runtime: Handle::current(),
            stream: stream.clone(),
            rejects: rejects.clone(),
            origins: catalog.origins_of(stream).cloned(),
            topics: topics.clone(),
            state: watch::Sender::new(None),
            topic,
            share,
            lane,
            transcoder: Mutex::default(),
            failing_save: Mutex::default(),
        })
    }

    pub fn start(self) -> Result<Running> {
        let (_sender, receiver) = mpsc::channel();
        let (stop, state) = (Stop(receiver), self.state.subscribe());
        let thread = std::thread::Builder::new().name("copier".into());
        thread.spawn(move || {
            let (mut pause, mut distance) = (Duration::ZERO, overlap::STEP);
            let mut access = Access {
                topics: &self.topics,
                topic: &self.topic,
                has_large_batches: false,
            };
            while !stop.comes_within(pause) {
                let ended = self.attempt(access, distance, &stop);
                if !access.has_large_batches && ended.as_ref().is_err_and(is_unexpanded) {
                    access.has_large_batches = true;
                    continue;
                }
                distance = match ended {
                    Ok(Ended::StartedTooLate) => distance.saturating_mul(overlap::STEP),
                    _ => overlap::STEP,
                };
                pause = ended.map_or_else(
                    |error| {
                        let (stream, topic) = (&self.stream.name, &self.topic.name);
                        tracing::warn!("stream {stream} cannot read topic {topic}: {error:#}");
                        self.report(Err(error));
                        PAUSE_AFTER_FAILURE
                    },
                    |_| Duration::ZERO,
                );
            }
        })?;
        Ok(Running { _sender, state })
    }

    fn report(&self, state: Result<CopyProgress>) {
        (self.state).send_replace(Some(state.map_err(|error| format!("{error:#}"))));
    }

    /// Copies, and measures its lag, until it is stopped, the topic changes, or something fails.
    /// It starts `distance` offsets before those that the cluster lacks.
    fn attempt(&self, access: Access, distance: u64, stop: &Stop) -> Result<Ended> {
        self.stream.check_captured_version()?;
        self.restart_transcoder()?;
        let readers = &Readers::connect(
            access,
            self.is_in_order().then_some(REPORTS_ENDS).as_slice(),
        )?;
        let describe = &|| describe(readers.any().client(), &self.topic.name, BROKER_TIMEOUT);
        let description = &describe()?;
        let left_out = description.leaderless.iter().copied();
        let left_out = &Vec::from_iter(left_out.filter(|it| self.holds(*it)));
        if let Some(partition) = left_out.first().filter(|_| self.is_in_order()) {
            bail!("partition {partition} has no leader");
        }
        let mut lag = Lag::connect(access, description.partitions)?;
        let progress = self.reads(description).progress()?;
        let [awake, answered] = &[LONGEST_PAUSE, LONGEST_SILENCE].map(Contact::starting_now);
        let (saved, ends) = (&watch::Sender::default(), lag.newest.subscribe());
        let holes = &watch::Sender::<Saved>::default();
        std::thread::scope(|scope| {
            let _ticking = repeat(scope, "awake", CONTACT_INTERVAL, |_| awake.renew())?;
            let _asking = repeat(scope, "contact", CONTACT_INTERVAL, |_| {
                if describe().is_ok() {
                    answered.renew();
                }
            })?;
            let mut lookups = Lookups::new(access);
            let was_compacted = readings::was_compacted(&progress, description.id);
            if was_compacted {
                lookups.note_past_compaction();
            }
            let note = move || self.note_compaction(access, description);
            let mut is_noted = was_compacted || (progress.is_empty() && note());
            let note = move |_: &Stop| is_noted = is_noted || note();
            let _noting = repeat(scope, "settings", SETTINGS_INTERVAL, note)?;
            let (gathering, feed) = self.resume(
                (access, readers),
                &mut lookups,
                description,
                &progress,
                distance,
            )?;
            saved.send_replace(gathering.starts());
            // The first measurement comes after a wait, so that a copier that fails at once is never
            // reported as healthy.
            let _measuring = repeat(scope, "lag", MEASURING_INTERVAL, move |_| {
                let measure = |()| lag.measure(|| saved.borrow().clone());
                self.report(self.check_health(left_out).and_then(measure));
            })?;
            let _auditing = (self.stream.table.as_ref())
                .map(|_| self.keep_auditing(scope, access, description, holes))
                .transpose()?;
            let is_in_contact = || awake.is_unbroken() && answered.is_unbroken();
            let is_unchanged = || {
                let now = describe()?;
                let is_same = (now.id, now.partitions) == (description.id, description.partitions);
                let none_is_back = left_out.iter().all(|it| now.leaderless.contains(it));
                anyhow::Ok(is_same && none_is_back && is_in_contact())
            };
            let may_save = |gathering: &mut Gathering| {
                let newest = ends.borrow().clone();
                holes.send_replace(gathering.holes());
                self.check_for_older_rows((access, description), gathering, &newest, stop)?;
                Ok(self.settle(description, gathering)?
                    && is_unchanged()?
                    && self.claim_spans(description, gathering, stop)?)
            };
            let tombstone_life = LazyCell::new(|| holes::tombstone_life(access));
            let watch = |gathering: &mut Gathering| {
                let ends = ends.borrow().clone();
                gathering.watch_backlogs(ends, |wait| {
                    wait > holes::LEAST_LAG && wait > *tombstone_life
                });
            };
            let source = (description, feed, lookups);
            self.copy(source, gathering, (watch, may_save), saved, stop)
        })
    }

    /// Fails if something keeps it from copying its whole share, although its attempt goes on.
    fn check_health(&self, left_out: &[i32]) -> Result<()> {
        if self.client.standstill() > CUT_OFF_AFTER {
            bail!("this gateway learns of no new version from the log");
        } else if let Some(why) = &*lock(&self.failing_save) {
            bail!("its records cannot be saved: {why}");
        } else if let Some(partition) = left_out.first() {
            bail!("partition {partition} has no leader");
        }
        Ok(())
    }

    /// Saves a note if the topic is compacted, and says whether it has.
    fn note_compaction(&self, access: Access, topic: &Description) -> bool {
        let save = |partition| {
            let note = Producer::TopicNote(topic.id, partition, TopicNote::WasCompacted.into());
            let requests = note_of(&self.stream, &note, 1).ok()?;
            (self.runtime)
                .block_on(self.client.save_together(requests))
                .ok()
        };
        (self.partitions(topic).next())
            .is_some_and(|it| holes::is_said_to_be_compacted(access) && save(it).is_some())
    }

    fn restart_transcoder(&self) -> Result<()> {
        match &mut *lock(&self.transcoder) {
            Some(transcoder) => transcoder.restart()?,
            none => *none = self.new_transcoder()?,
        }
        Ok(())
    }

    /// `None` if the topic is JSON.
    fn new_transcoder(&self) -> Result<Option<Transcoder>> {
        let registry = self.topics.registry.as_ref();
        (self.topic.encoding != TopicEncoding::Json)
            .then(|| Transcoder::new(&self.topic, registry, self.runtime.clone()))
            .transpose()
    }

    /// Keeps `saved` at the partitions' next offsets to save.
    fn copy(
        &self,
        (topic, mut feed, mut lookups): (&Description, Feed, Lookups),
        mut gathering: Gathering,
        (watch_backlogs, may_save): (
            impl Fn(&mut Gathering),
            impl Fn(&mut Gathering) -> Result<bool>,
        ),
        saved: &watch::Sender<Saved>,
        stop: &Stop,
    ) -> Result<Ended> {
        if gathering.stretches().any(|it| it.closes_readings()) {
            self.save_gathered(topic, &mut gathering, stop)?;
            return Ok(Ended::StoppedOrChanged);
        }
        let mut checked = Instant::now();
        while !stop.comes_within(Duration::ZERO) {
            if self.stream.table.is_some() {
                watch_backlogs(&mut gathering);
            }
            gathering.gather(
                &self.stream,
                &mut feed,
                &mut lookups,
                lock(&self.transcoder).as_mut(),
            )?;
            if gathering.has_started_too_late() {
                return Ok(Ended::StartedTooLate);
            }
            let is_idle = gathering.stretches().all(|it| it.is_empty());
            if is_idle && checked.elapsed() < IDLE_CHECK_INTERVAL {
                continue;
            }
            if !(gathering.is_continuous(&mut lookups)? && may_save(&mut gathering)?) {
                break;
            }
            if !(is_idle || self.confirm_definition(stop)) {
                break;
            }
            checked = Instant::now();
            if !self.save_gathered(topic, &mut gathering, stop)? {
                break;
            }
            saved.send_replace(gathering.starts());
        }
        Ok(Ended::StoppedOrChanged)
    }

    /// Returns false if another copier was the first to claim one of the spans that have just been begun,
    /// or if this one was stopped.
    fn claim_spans(
        &self,
        topic: &Description,
        gathering: &mut Gathering,
        stop: &Stop,
    ) -> Result<bool> {
        let claims = gathering.stretches().map(|it| it.take_claims(&self.stream));
        let claims = claims.collect::<Result<Vec<_>>>()?;
        if claims.iter().all(Vec::is_empty) {
            return Ok(true);
        }
        if !self.save(&claims, stop) {
            return Ok(false);
        }
        let saved = self.reads(topic).progress()?;
        Ok(claims.iter().flatten().all(|it| is_granted(it, &saved)))
    }

    /// Returns false if the copier was stopped first, or if a key that it held has been written.
    fn save_gathered(
        &self,
        topic: &Description,
        gathering: &mut Gathering,
        stop: &Stop,
    ) -> Result<bool> {
        let sorted = (gathering.stretches()).map(|it| it.take(&self.stream, &self.rejects));
        let mut sorted = sorted.collect::<Result<Vec<_>>>()?;
        if let Some((ledger, shown)) = gathering.ledger.as_mut().zip(self.shown(topic)) {
            let (streams, now) = ([&*self.stream, shown.origins], holes::now());
            add_origins(&mut sorted, ledger, streams, &shown, now.as_millis() as u64)?;
        }
        self.distrust(sorted.iter_mut().flat_map(|it| it.proofs.drain(..)))?;
        let (bad, mut good): (Vec<_>, Vec<_>) =
            sorted.into_iter().map(|it| (it.bad, it.good)).unzip();
        // A change is skipped if another partition's supersedes it, so both go in one entry.
        if self.stream.table.as_ref().is_some_and(Table::is_ordered) {
            good = vec![good.into_iter().flatten().collect()];
        }
        Ok(self.save(&bad, stop)
            && match gathering.hold.take() {
                Some(hold) => self.runtime.block_on(hold.save(good.concat())),
                None => self.save(&good, stop),
            })
    }

    /// Whether this is a table whose rows depend on the order in which its topic is copied.
    fn is_in_order(&self) -> bool {
        let is_ordered = self.stream.table.as_ref().is_some_and(Table::is_ordered);
        is_ordered || self.stream.lsn_version().is_some()
    }

    /// Whether a partition is in our share.
    fn holds(&self, partition: i32) -> bool {
        let partition = if self.is_in_order() { 0 } else { partition };
        self.share.holds(self.lane, self.stream.id, partition)
    }

    /// The partitions of our share that can be read.
    fn partitions(&self, topic: &Description) -> impl Iterator<Item = i32> {
        (0..topic.partitions).filter(|it| self.holds(*it) && !topic.leaderless.contains(it))
    }

    /// [Settles](crate::settling) a table's gathered changes. Returns false if they must be read again.
    fn settle(&self, topic: &Description, gathering: &mut Gathering) -> Result<bool> {
        let Some((mut ledger, mut shown)) = gathering.ledger.take().zip(self.shown(topic)) else {
            return Ok(true);
        };
        let now = holes::now().as_millis() as u64;
        let settled = settle(
            gathering.messages(),
            &mut ledger,
            &self.stream,
            &mut shown,
            now,
        )?;
        let may_save = match settled {
            Settled::Ready => true,
            Settled::UnlessOvertaken => {
                let saved = shown.progress()?;
                !gathering.stretches().any(|it| it.is_overtaken(&saved))
            }
            Settled::Outdated => false,
        };
        (gathering.ledger, gathering.hold) = (Some(ledger), shown.hold);
        Ok(may_save)
    }

    /// `None` unless it copies a table.
    fn shown(&self, topic: &Description) -> Option<TableReads<'_>> {
        Some(TableReads::new(self.reads(topic), self.origins.as_ref()?))
    }

    fn reads(&self, topic: &Description) -> Reads<'_> {
        let id = topic.id;
        let producers = (self.partitions(topic)).map(|partition| Producer::Topic { id, partition });
        Reads {
            client: &self.client,
            runtime: &self.runtime,
            stream: &self.stream,
            producers: producers.collect(),
        }
    }

    /// Starts to read before the first offset that the cluster lacks, in each of our partitions.
    fn resume<'a>(
        &self,
        (access, readers): (Access<'a>, &'a Readers),
        lookups: &mut Lookups,
        topic: &Description,
        progress: &[Progress],
        distance: u64,
    ) -> Result<(Gathering, Feed<'a>)> {
        let rereads = self.topic.rereads;
        let (mut partitions, mut starts) = (BTreeMap::new(), BTreeMap::new());
        let mut likely = BTreeMap::new();
        let highest_lsn = self.reads(topic).highest_lsn()?;
        let asked_at = holes::now();
        let mut held = readers.all_held(&Vec::from_iter(self.partitions(topic)))?;
        let ever = readings::pasts(progress, topic.id, 0..u32::from(rereads) + 1);
        let cut = latest::keep_wanted(
            (readers.any(), lookups),
            (&self.topic, topic.id),
            &ever,
            &mut held,
        )?;
        let is_merged = self.is_in_order() && held.len() > 1;
        let seen = readings::notes(progress, topic.id, TopicNote::Position);
        let pasts = readings::pasts(progress, topic.id, 0..rereads.into());
        let tombstone_life = LazyCell::new(|| holes::tombstone_life(access));
        let distance = match is_merged && !self.topic.has_all_origins {
            true => distance.saturating_add((RECALLED / held.len() as u64).clamp(256, 8192)),
            false => distance,
        };
        for (&partition, offsets) in &held {
            let mut stretch =
                Stretch::resume((topic.id, partition), rereads, progress, offsets.start)?;
            if cut.contains(&partition) {
                stretch.give_notice(offsets.start, latest::CUT_BELOW_THE_START.into())?;
            }
            let (start, overlap) = Overlap::start(stretch.start(), offsets, distance);
            stretch.copied_before = pasts.get(&partition).map_or(0, |it| it.end);
            // Such a table saves all its partitions' positions together, so one that has none has been added.
            if self.stream.table.as_ref().is_some_and(Table::is_ordered)
                && !seen.is_empty()
                && !seen.contains_key(&partition)
            {
                stretch.note_missed(0..offsets.start)?;
            }
            // A compacted topic's start also moves when later messages have replaced the first ones.
            if let Some(last) = stretch.missed.filter(|it| *it >= stretch.copied_before)
                && self.stream.table.is_some()
                && *tombstone_life == Duration::MAX
            {
                stretch.prove(last, last, readings::MISSED);
            }
            if let Some(past) = pasts.get(&partition).filter(|_| stretch.closes_readings()) {
                let why = [
                    (!self.topic.has_all_origins).then_some(readings::NOT_RECORDED),
                    (past.first < offsets.start).then_some(readings::NO_LONGER_HELD),
                ];
                if let Some(why) = why.into_iter().flatten().next() {
                    stretch.give_notice(offsets.start.saturating_sub(1), why.into())?;
                }
            }
            if self.stream.table.is_some() && ever.contains_key(&partition) {
                stretch.watch_backlog(asked_at, offsets.end, |wait| wait > *tombstone_life);
            }
            starts.insert(partition, start);
            likely.extend((stretch.history.likely_lookups(start)).map(|it| (partition, it)));
            partitions.insert(partition, Partition::new(stretch, overlap));
        }
        let reading = readers.start(&starts)?;
        for (partition, known) in lookups.ahead(&likely, &held)? {
            partitions
                .entry(partition)
                .and_modify(|it| it.known = known);
        }
        let sequence = Sequence::resume(&self.stream, topic.id, progress, highest_lsn);
        let mut gathering = Gathering::new(partitions, sequence);
        gathering.ledger = (self.origins.as_ref())
            .map(|origins| Ledger::new((&self.stream, &self.topic), origins, topic.id, progress));
        let feed = match is_merged {
            true => Feed::merged(reading, access, &gathering.starts())?,
            false => Feed::as_fetched(reading),
        };
        Ok((gathering, feed))
    }

    /// Waits until a catalog that is newer than the fetched messages defines the stream as this copier has it.
    /// **So what is written after an `ALTER` has returned is copied by the new definition.** Returns false if
    /// the copier was stopped first, as it soon is after an `ALTER`.
    fn confirm_definition(&self, stop: &Stop) -> bool {
        let is_altered = |it: &Arc<Stream>| it.id == self.stream.id && *it != self.stream;
        while !(self.runtime.block_on(self.client.fresh_catalog()))
            .is_ok_and(|catalog| !catalog.streams().any(is_altered))
        {
            if stop.comes_within(PAUSE_AFTER_REFUSAL) {
                return false;
            }
        }
        true
    }

    /// Retries until each partition's requests are saved. Returns false if the copier was stopped
    /// first.
    fn save(&self, partitions: &[Vec<Records>], stop: &Stop) -> bool {
        let requests = Vec::from_iter(partitions.iter().filter(|requests| !requests.is_empty()));
        let save = |requests: &&Vec<Records>| self.client.save_together(requests.to_vec());
        let started = Instant::now();
        while let Err(refusal) = (self.runtime).block_on(try_join_all(requests.iter().map(save))) {
            *lock(&self.failing_save) = match refusal {
                Refusal::Unknown(why) if started.elapsed() > LONGEST_FAILING_SAVE => Some(why),
                _ => None,
            };
            if stop.comes_within(PAUSE_AFTER_REFUSAL) {
                return false;
            }
        }
        *lock(&self.failing_save) = None;
        true
    }
}
