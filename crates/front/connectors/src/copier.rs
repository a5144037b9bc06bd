//! The thread that copies one gateway's share of one topic.
//!
//! It keeps no state across a failure, and resumes from the offsets that the cluster already holds.
//! Two rules make that correct. First, bad records are saved to the rejects stream before their
//! offsets are marked as skipped, so a crash cannot lose them. Second, after each fetch the copier
//! checks that the topic's id has not changed, and that it has kept in [`Contact`] with the brokers,
//! before it saves anything. So it cannot confuse a recreated or restored topic with the old one.
//!
//! A table also needs each partition's records in order. The records of one fetch are saved in one
//! entry, and only after all earlier offsets have been. So whichever gateway copies them, each
//! offset first enters the log after those before it.
//!
//! A partition that has no leader when an attempt starts is left out of it. The copier says that it
//! fails meanwhile, and starts again once that partition has a leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::Scope;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use rdkafka::Message as _;
use rdkafka::consumer::Consumer;
use skewproof_gateway::Client;
use skewproof_input::{Producer, Progress, Records};
use skewproof_net::{CopyProgress, Copying};
use skewproof_query::{Catalog, Row, Stream, Topic, Value, View};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::changes::{Changes, LsnOrder, Preceding};
use crate::contact::{CONTACT_INTERVAL, Contact, LONGEST_PAUSE, LONGEST_SILENCE};
use crate::deletions::{Deletions, KEYS_IN_A_READ, Rows, highest_of, rows_of, with_deletions};
use crate::describe::{Description, describe};
use crate::lag::{Lag, MEASURING_INTERVAL, Saved};
use crate::lookups::{Known, Lookups};
use crate::overlap::{self, Overlap};
use crate::readers::{Readers, Reading, is_unexpanded};
use crate::stretch::{Message, Stretch, most_messages};
use crate::topics::{Access, BROKER_TIMEOUT};
use crate::unchanged::Unchanged;
use crate::{Share, Topics};

/// Messages are gathered for this long, or until they may take this many bytes once decoded.
const GATHERING: Duration = Duration::from_millis(50);
const FULL_BYTES: usize = 6 << 20;
/// How often a quiet topic is checked for new partitions, or for having been made again.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long the cluster may take to show what it has saved.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A copier whose gateway has seen no new version for this long says that it fails, so that another takes over.
const CUT_OFF_AFTER: Duration = Duration::from_secs(5);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

pub struct Copier {
    client: Client,
    runtime: Handle,
    stream: Arc<Stream>,
    rejects: Arc<Stream>,
    topic: Topic,
    topics: Topics,
    share: Share,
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

/// One partition that is being copied.
struct Partition {
    stretch: Stretch,
    overlap: Overlap,
    /// What was looked up for the sake of its first message, until that has come.
    known: Known,
    /// [`Reading::breaks`] at its last message.
    breaks: u64,
    preceding: Preceding,
}

type Partitions = BTreeMap<i32, Partition>;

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
    mut work: impl FnMut() + Send + 'scope,
) -> Result<mpsc::Sender<()>> {
    let (sender, receiver) = mpsc::channel();
    let stop = Stop(receiver);
    (std::thread::Builder::new().name(name.into())).spawn_scoped(scope, move || {
        while !stop.comes_within(interval) {
            work();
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
        topics: &Topics,
    ) -> Option<Self> {
        let topic = stream.topic.clone()?;
        let rejects = catalog.streams().find(|other| other.id == topic.rejects)?;
        Some(Self {
            client: client.clone(),
            runtime: Handle::current(),
            stream: stream.clone(),
            rejects: rejects.clone(),
            topics: topics.clone(),
            state: watch::Sender::new(None),
            topic,
            share,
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
        let readers = &Readers::connect(access, &[])?;
        let describe = &|| describe(readers.any().client(), &self.topic.name, BROKER_TIMEOUT);
        let description = &describe()?;
        let left_out = description.leaderless.iter().copied();
        let left_out = &Vec::from_iter(left_out.filter(|it| self.share.holds(self.stream.id, *it)));
        let progress = self.progress(description)?;
        let [awake, answered] = &[LONGEST_PAUSE, LONGEST_SILENCE].map(Contact::starting_now);
        let saved = &watch::Sender::default();
        let mut lag = Lag::connect(access, description.partitions)?;
        std::thread::scope(|scope| {
            let _ticking = repeat(scope, "awake", CONTACT_INTERVAL, || awake.renew())?;
            let _asking = repeat(scope, "contact", CONTACT_INTERVAL, || {
                if describe().is_ok() {
                    answered.renew();
                }
            })?;
            let mut lookups = Lookups::new(access);
            let (partitions, reading) =
                self.resume(readers, &mut lookups, description, &progress, distance)?;
            saved.send_replace(starts(&partitions));
            // The first measurement comes after a wait, so that a copier that fails at once is never
            // reported as healthy.
            let _measuring = repeat(scope, "lag", MEASURING_INTERVAL, move || {
                self.report(if self.client.standstill() > CUT_OFF_AFTER {
                    Err(anyhow!(
                        "this gateway learns of no new version from the log"
                    ))
                } else if let Some(partition) = left_out.first() {
                    Err(anyhow!("partition {partition} has no leader"))
                } else {
                    lag.measure(|| saved.borrow().clone())
                });
            })?;
            let is_in_contact = || awake.is_unbroken() && answered.is_unbroken();
            let is_unchanged = || {
                let now = describe()?;
                let is_same = (now.id, now.partitions) == (description.id, description.partitions);
                let none_is_back = left_out.iter().all(|it| now.leaderless.contains(it));
                anyhow::Ok(is_same && none_is_back && is_in_contact())
            };
            let may_save = |partitions: &mut Partitions| {
                Ok(self.compare_with_rows(description, partitions)? && is_unchanged()?)
            };
            self.copy(reading, lookups, partitions, may_save, saved, stop)
        })
    }

    /// Keeps `saved` at the partitions' next offsets to save.
    fn copy(
        &self,
        mut reading: Reading,
        mut lookups: Lookups,
        mut partitions: Partitions,
        may_save: impl Fn(&mut Partitions) -> Result<bool>,
        saved: &watch::Sender<Saved>,
        stop: &Stop,
    ) -> Result<Ended> {
        let (mut checked, mut changes) = (Instant::now(), Changes::new(&self.stream));
        while !stop.comes_within(Duration::ZERO) {
            self.gather(
                &mut reading,
                &mut lookups,
                &mut partitions,
                changes.as_mut(),
            )?;
            if partitions
                .values()
                .any(|it| it.overlap == Overlap::TooShort)
            {
                return Ok(Ended::StartedTooLate);
            }
            let is_idle = partitions.values().all(|it| it.stretch.is_empty());
            if is_idle && checked.elapsed() < IDLE_CHECK_INTERVAL {
                continue;
            }
            if !(are_continuous(&mut partitions, &mut lookups)? && may_save(&mut partitions)?) {
                break;
            }
            checked = Instant::now();
            let (mut bad, mut good) = (Vec::new(), Vec::new());
            for it in partitions.values_mut() {
                let sorted = it.stretch.take(&self.stream, &self.rejects)?;
                bad.push(sorted.bad);
                good.push(sorted.good);
            }
            if !(self.save(&bad, stop) && self.save(&good, stop)) {
                break;
            }
            saved.send_replace(starts(&partitions));
        }
        Ok(Ended::StoppedOrChanged)
    }

    /// The partitions of our share that can be read.
    fn partitions(&self, topic: &Description) -> impl Iterator<Item = i32> {
        (0..topic.partitions)
            .filter(|it| self.share.holds(self.stream.id, *it) && !topic.leaderless.contains(it))
    }

    /// The stream's progress, with all that has been saved from our partitions so far. A span that
    /// was saved but not yet shown could be confused with another of the same epoch.
    fn progress(&self, topic: &Description) -> Result<Vec<Progress>> {
        self.runtime.block_on(async {
            self.until_shown(topic).await?;
            let mut progress = self.client.snapshot().await?.progress().await?;
            progress.retain(|it| it.stream == self.stream.id);
            Ok(progress)
        })
    }

    /// Waits until reads see all that has been saved from our partitions.
    async fn until_shown(&self, topic: &Description) -> Result<()> {
        let id = topic.id;
        let producers = (self.partitions(topic)).map(|partition| Producer::Topic { id, partition });
        let shown = self.client.until_all_visible(&self.stream, producers);
        let shown = tokio::time::timeout(PROGRESS_TIMEOUT, shown).await;
        Ok(shown.context("the cluster does not say what it has copied")??)
    }

    fn table_view(&self) -> Result<Arc<View>> {
        let catalog = self.client.catalog();
        let view = catalog.view(&self.stream.name).filter(|view| {
            view.streams().any(|it| it.id == self.stream.id) && view.table().is_some()
        });
        view.cloned().context("the table is gone")
    }

    /// The highest version among the rows, if it is an LSN, and otherwise 0.
    fn highest_lsn(&self) -> Result<u64> {
        let Some(at) = self.stream.lsn_version() else {
            return Ok(0);
        };
        let selection = highest_of(at, &self.table_view()?);
        let rows = self.runtime.block_on(self.client.select(&selection))?;
        Ok(match rows.first().and_then(|row| row.first()) {
            Some(&Value::Int(highest)) => u64::try_from(highest).unwrap_or(0),
            _ => 0,
        })
    }

    /// Rejects each gathered change that may have left out a part of its row, or whose doubtful
    /// version would lose to that row. Returns false if the row may be one which another gateway has just
    /// copied from the same messages.
    fn compare_with_rows(&self, topic: &Description, partitions: &mut Partitions) -> Result<bool> {
        let (stream, mut has_rejected) = (&self.stream, false);
        if let Some(unchanged) = Unchanged::among(gathered(partitions), stream)? {
            let view = self.table_view()?;
            let rows = self.look_up(topic, &unchanged.keys(), &unchanged.columns, &view)?;
            has_rejected |= unchanged.reject_the_unclear(rows, stream);
        }
        if let Some(deletions) = Deletions::among(gathered(partitions), stream)? {
            let mut view = self.table_view()?;
            if stream.lsn_version().is_some() {
                view = with_deletions(&view);
            }
            let version = view.table().and_then(|table| table.version);
            let rows = self.look_up(topic, &deletions.keys(), version.as_slice(), &view)?;
            has_rejected |= deletions.reject_the_losers(rows, stream);
        }
        if !has_rejected {
            return Ok(true);
        }
        let saved = self.progress(topic)?;
        Ok(!(partitions.values()).any(|it| it.stretch.is_overtaken(&saved)))
    }

    /// Some columns of these keys' rows, after all that has been saved from our partitions.
    fn look_up(
        &self,
        topic: &Description,
        keys: &[&Row],
        columns: &[usize],
        view: &Arc<View>,
    ) -> Result<Rows> {
        let mut rows = Rows::new();
        self.runtime.block_on(self.until_shown(topic))?;
        for keys in keys.chunks(KEYS_IN_A_READ) {
            let selection = rows_of(keys, columns, view).context("it is not a table")?;
            for mut key in self.runtime.block_on(self.client.select(&selection))? {
                let values = key.split_off(key.len() - columns.len());
                rows.insert(key, values);
            }
        }
        Ok(rows)
    }

    /// Starts to read before the first offset that the cluster lacks, in each of our partitions.
    fn resume<'a>(
        &self,
        readers: &'a Readers,
        lookups: &mut Lookups,
        topic: &Description,
        progress: &[Progress],
        distance: u64,
    ) -> Result<(Partitions, Reading<'a>)> {
        let (mut partitions, mut starts) = (BTreeMap::new(), BTreeMap::new());
        let (mut likely, highest_lsn) = (BTreeMap::new(), self.highest_lsn()?);
        let held = readers.all_held(&Vec::from_iter(self.partitions(topic)))?;
        for (&partition, offsets) in &held {
            let stretch = Stretch::resume(topic.id, partition, progress, offsets.start)?;
            let (start, overlap) = Overlap::start(stretch.start(), offsets, distance);
            starts.insert(partition, start);
            likely.extend((stretch.history.likely_lookups(start)).map(|it| (partition, it)));
            partitions.insert(
                partition,
                Partition {
                    stretch,
                    overlap,
                    known: Known::new(),
                    breaks: 0,
                    preceding: Preceding {
                        order: LsnOrder::resume(topic.id, partition, progress, highest_lsn),
                        deleted_key: None,
                    },
                },
            );
        }
        let reading = readers.start(&starts)?;
        for (partition, known) in lookups.ahead(&likely, &held) {
            partitions
                .entry(partition)
                .and_modify(|it| it.known = known);
        }
        Ok((partitions, reading))
    }

    fn gather(
        &self,
        reading: &mut Reading,
        lookups: &mut Lookups,
        partitions: &mut Partitions,
        mut changes: Option<&mut Changes>,
    ) -> Result<()> {
        let deadline = Instant::now() + GATHERING;
        let (mut room, mut bytes) = (most_messages(&self.stream), 0);
        while room > 0
            && bytes < FULL_BYTES
            && let Some((fingerprint, message)) = reading.next(deadline)?
        {
            let it = partitions.get_mut(&message.partition());
            let Partition {
                stretch,
                overlap,
                known,
                breaks,
                preceding,
            } = it.context("a message came from another partition")?;
            if std::mem::replace(breaks, reading.breaks()) != *breaks {
                stretch.history.doubt_previous();
            }
            let (millis, value) = (message.timestamp().to_millis(), message.payload());
            let read = |place| {
                let mut read = match &mut changes {
                    None => Message::new(place, millis, value),
                    Some(changes) => Message::of_change(
                        place,
                        millis,
                        (message.key(), value),
                        changes,
                        preceding,
                    )?,
                };
                (room, bytes) = (room - 1, bytes + read.weigh(&self.stream));
                Some(read)
            };
            let source = &mut lookups.of(message.partition(), std::mem::take(known));
            let is_new = stretch.push(fingerprint, source, read)?.is_new();
            overlap.meet(!is_new);
            if let Some(changes) = changes.as_mut().filter(|_| !is_new) {
                changes.pass_over(message.key(), value, preceding);
            }
        }
        for (partition, next) in reading.positions()? {
            if let Some(it) = partitions.get_mut(&partition) {
                it.overlap.reach(next);
                it.stretch.reach(next)?;
            }
        }
        Ok(())
    }

    /// Retries until each partition's requests are saved. Returns false if the copier was stopped
    /// first.
    fn save(&self, partitions: &[Vec<Records>], stop: &Stop) -> bool {
        let requests = Vec::from_iter(partitions.iter().filter(|requests| !requests.is_empty()));
        let save = |requests: &&Vec<Records>| self.client.save_together(requests.to_vec());
        while (self.runtime)
            .block_on(try_join_all(requests.iter().map(save)))
            .is_err()
        {
            if stop.comes_within(PAUSE_AFTER_REFUSAL) {
                return false;
            }
        }
        true
    }
}

/// Whether no partition has been rewritten among the messages that have been gathered from it.
fn are_continuous(partitions: &mut Partitions, lookups: &mut Lookups) -> Result<bool> {
    let offsets = (partitions.iter())
        .filter_map(|(index, it)| Some((*index, it.stretch.history.first_unchecked()?)));
    let mut known = lookups.together(&offsets.collect());
    for (index, it) in partitions {
        let source = &mut lookups.of(*index, known.remove(index).unwrap_or_default());
        if !it.stretch.history.is_continuous(source)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn gathered(partitions: &mut Partitions) -> Vec<&mut Message> {
    Vec::from_iter(partitions.values_mut().flat_map(|it| it.stretch.messages()))
}

fn starts(partitions: &Partitions) -> Saved {
    Saved::from_iter((partitions.iter()).map(|(partition, it)| (*partition, it.stretch.start())))
}
