//! Reports the health of each stream's input: what has arrived, what was rejected, and how far the
//! copying of its Kafka topic has got.
//!
//! Every gateway gives the same report, because none of it comes from the gateway that is asked.
//! Counts of records come from the routers, for one version. Facts that only one gateway knows,
//! such as its rejected requests, reach the coordinator in that gateway's heartbeats. Health
//! matters most during a fault, so a part that cannot be fetched is reported as unknown.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join};
use serde::Serialize;
use skewproof_control::timing;
use skewproof_input::{Meter, Tally};
use skewproof_net::{CopyProgress, Copying, Status, StreamReport};
use skewproof_query::{Catalog, Defined, SqlError, Stream, Topic, TopicStart};
use tokio::time::timeout;

use crate::{Client, Snapshot};

/// Fails if a new stream could not read this topic. Otherwise it says where that would start.
pub(super) type TopicCheck =
    Box<dyn Fn(Topic) -> BoxFuture<'static, Result<TopicStart, SqlError>> + Send + Sync>;

/// One stream's input. A field is `None` if it is unknown, or if what it times has never happened.
#[derive(Clone, Debug, Serialize)]
pub struct StreamHealth {
    /// The stream's definition.
    #[serde(skip)]
    pub stream: Arc<Stream>,
    /// The records that it has taken in since it was created.
    pub records: Option<u64>,
    /// Their rate over the last ten seconds.
    pub records_per_second: Option<f64>,
    /// The time since the last of them was saved.
    pub last_record_age_seconds: Option<f64>,
    /// Whether they came steadily until then.
    pub was_flowing: Option<bool>,
    /// The records that were discarded because their numbers had been seen.
    pub duplicates: Option<u64>,
    /// The time since the last of those.
    pub last_duplicate_age_seconds: Option<f64>,
    /// The messages of its topic that were set aside as bad records.
    pub rejects: Option<u64>,
    /// The HTTP requests that running gateways have rejected as malformed.
    pub rejected_requests: Option<u64>,
    /// The time since the last of either.
    pub last_reject_age_seconds: Option<f64>,
    /// Absent unless the stream reads a topic.
    pub source: Option<SourceHealth>,
}

/// The progress of copying a topic, combined over all gateways.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SourceHealth {
    /// The worst that holds for any part of the topic.
    pub state: SourceState,
    /// The offsets that are yet to be copied, if that is known for every partition.
    pub lag: Option<u64>,
    /// Why it is failing.
    pub error: Option<String>,
}

/// What is known of a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "&str")]
pub enum SourceState {
    /// Every partition is being copied, and keeps up.
    Live,
    /// Messages have been waiting in the topic for some seconds.
    Behind,
    /// No gateway has said that it copies some of the partitions.
    Unknown,
    /// A gateway cannot read the topic, or what has been copied is known to be wrong.
    Failing,
}

impl From<SourceState> for &str {
    fn from(state: SourceState) -> Self {
        match state {
            SourceState::Live => "live",
            SourceState::Behind => "behind",
            SourceState::Unknown => "unknown",
            SourceState::Failing => "failing",
        }
    }
}

impl Client {
    /// The earliest and the latest that the time of day may be, in microseconds since 1970. This gateway's clock may
    /// be wrong, the versions' time may be old, and a jump of it may be undone.
    pub fn possible_times(&self) -> RangeInclusive<i64> {
        let (state, own) = (self.0.control.state(), self.0.endpoint.host().wall_micros());
        let in_doubt: i64 = state.time.jumps.iter().map(|it| it.length_micros).sum();
        let agreed = state.next_time_micros();
        own.min(agreed.saturating_sub(in_doubt))..=own.max(agreed)
    }

    /// Has every CREATE STREAM that names a topic pass `check` before it is logged. Only the first
    /// call has effect.
    pub fn check_topics_with(
        &self,
        check: impl Fn(Topic) -> BoxFuture<'static, Result<TopicStart, SqlError>>
        + Send
        + Sync
        + 'static,
    ) {
        self.0.topic_check.get_or_init(|| Box::new(check));
    }

    pub(super) async fn check_topic(
        &self,
        defined: &Defined,
    ) -> Result<Option<TopicStart>, SqlError> {
        if let Some(stream) = &defined.stream {
            stream.check_captured_version()?;
            stream.check_declarations(None)?;
            stream.check_former_names()?;
        }
        let topic = (defined.stream.as_ref()).and_then(|stream| stream.topic.clone());
        let topic = match defined.sink.as_ref().map(|it| &it.destination) {
            Some(skewproof_query::Destination::Topic(topic)) => Some(Topic::clone(topic)),
            _ => topic,
        };
        match topic.zip(self.0.topic_check.get()) {
            Some((topic, check)) => check(topic).await.map(Some),
            None => Ok(None),
        }
    }

    /// Counts an HTTP request for `stream` that was rejected as malformed.
    pub fn report_rejected_request(&self, stream: u64) {
        let now = self.0.endpoint.host().wall_micros();
        let mut report = self.0.endpoint.report();
        let stream = report.streams.entry(stream).or_default();
        stream.rejected_requests.add(1, now);
    }

    /// Replaces all that this gateway says about topics, and forgets the streams that have been dropped.
    pub fn report_copying(&self, copying: BTreeMap<u64, Copying>) {
        let catalog = self.catalog();
        let streams = &mut self.0.endpoint.report().streams;
        for report in streams.values_mut() {
            report.copying = None;
        }
        for (stream, copying) in copying {
            streams.entry(stream).or_default().copying = Some(copying);
        }
        for dropped in catalog.dropped_among(streams.keys().copied()) {
            streams.remove(&dropped);
        }
    }

    /// The cluster's status and every stream's health, as far as they can be fetched within
    /// `time_limit`. This appends no marker, so it works while the log is unavailable.
    pub async fn status_and_streams(
        &self,
        time_limit: Duration,
    ) -> (Option<Status>, Vec<StreamHealth>) {
        self.pin_newest(|_| crate::Pinned::Input)
            .status_and_streams(time_limit)
            .await
    }
}

impl Snapshot {
    /// The health of each stream of this version. The counts of records are the version's.
    pub async fn streams(&self) -> Vec<StreamHealth> {
        self.status_and_streams(timing::HEALTH_TIMEOUT).await.1
    }

    async fn status_and_streams(
        &self,
        time_limit: Duration,
    ) -> (Option<Status>, Vec<StreamHealth>) {
        let tallies = timeout(time_limit, self.tallies());
        let (tallies, status) = join(tallies, timeout(time_limit, self.client.status())).await;
        // Before the first version no router has been assigned, so their silence proves nothing.
        let tallies = (tallies.ok().and_then(Result::ok)).filter(|_| self.version() > 0);
        let status = status.ok().and_then(Result::ok);
        let now = self.client.0.endpoint.host().wall_micros();
        let mut streams = assess(&self.catalog(), tallies.as_ref(), status.as_ref(), now);
        for health in &mut streams {
            let why = self.pin.state.why_distrusted(health.stream.id);
            if let Some((source, why)) = health.source.as_mut().zip(why) {
                source.state = SourceState::Failing;
                source
                    .error
                    .get_or_insert_with(|| format!("its reads are stopped: {why}"));
            }
        }
        (status, streams)
    }
}

fn assess(
    catalog: &Catalog,
    tallies: Option<&BTreeMap<u64, Tally>>,
    status: Option<&Status>,
    now_micros: i64,
) -> Vec<StreamHealth> {
    let nothing = Tally::default();
    let tally = |stream: u64| tallies.map(|tallies| tallies.get(&stream).unwrap_or(&nothing));
    let age = |meter: &Meter| meter.age_seconds(now_micros);
    let nodes = status.iter().flat_map(|status| &status.nodes);
    let gateways = Vec::from_iter(nodes.filter(|node| !node.streams.is_empty()));
    let health = |stream: &Arc<Stream>| {
        let reports = gateways
            .iter()
            .filter_map(|node| node.streams.get(&stream.id));
        let reports: Vec<&StreamReport> = reports.collect();
        let requests = reports.iter().map(|report| &report.rejected_requests);
        let records = tally(stream.id).map(|tally| &tally.records);
        let duplicates = tally(stream.id).map(|tally| &tally.duplicates);
        let rejects = match &stream.topic {
            Some(topic) => tally(topic.rejects).map(|tally| &tally.records),
            None => Some(&nothing.records),
        };
        let copying = reports.iter().filter_map(|report| report.copying.as_ref());
        StreamHealth {
            stream: stream.clone(),
            records: records.map(Meter::total),
            records_per_second: records.map(|meter| meter.rate(now_micros)),
            last_record_age_seconds: records.and_then(age),
            was_flowing: records.map(Meter::was_flowing),
            duplicates: duplicates.map(Meter::total),
            last_duplicate_age_seconds: duplicates.and_then(age),
            rejects: rejects.map(Meter::total),
            rejected_requests: status.map(|_| requests.clone().map(Meter::total).sum()),
            last_reject_age_seconds: requests.chain(rejects).filter_map(age).reduce(f64::min),
            source: stream.topic.as_ref().map(|_| SourceHealth::of(copying)),
        }
    };
    catalog.listed_streams().map(health).collect()
}

impl SourceHealth {
    fn of<'a>(shares: impl Iterator<Item = &'a Copying>) -> Self {
        let without_lag = |state, error| Self {
            state,
            lag: None,
            error,
        };
        let shares: Vec<&CopyProgress> = match shares.map(Result::as_ref).collect() {
            Ok(shares) => shares,
            Err(error) => return without_lag(SourceState::Failing, Some(error.clone())),
        };
        let copied: u32 = shares.iter().map(|share| share.partitions).sum();
        let wanted = shares.iter().map(|share| share.all_partitions).max();
        if wanted.is_none_or(|wanted| copied < wanted) {
            return without_lag(SourceState::Unknown, None);
        }
        Self {
            state: match shares.iter().any(|share| share.is_behind) {
                true => SourceState::Behind,
                false => SourceState::Live,
            },
            lag: Some(shares.iter().map(|share| share.lag).sum()),
            error: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_topic_is_live_only_if_every_partition_is_known_to_keep_up() {
        let share = |partitions, lag, is_behind| {
            Ok(CopyProgress {
                partitions,
                all_partitions: 3,
                lag,
                is_behind,
            })
        };
        let judge = |shares: &[Copying]| {
            let health = SourceHealth::of(shares.iter());
            (health.state, health.lag)
        };
        let first = share(2, 5, false);
        let with = |other| judge(&[first.clone(), other]);
        assert_eq!(with(share(1, 1, false)), (SourceState::Live, Some(6)));
        assert_eq!(with(share(1, 9, true)), (SourceState::Behind, Some(14)));
        assert_eq!(with(share(0, 0, false)), (SourceState::Unknown, None));
        assert_eq!(with(Err("gone".into())), (SourceState::Failing, None));
        assert_eq!(judge(&[]), (SourceState::Unknown, None));
    }
}
