//! Copies existing Kafka topics into streams and tables, exactly once.
//!
//! A partition of a topic is a producer, and an offset gives a sequence number. The log's duplicate
//! filter thus makes any repeat harmless, and `skewproof.producers` says where to resume. So the
//! gateways need not agree on who copies what: dividing the partitions only saves work. While one
//! gateway fails to read its share of a topic, the next one that does not fail copies that share too.
//! So it does while a gateway says nothing about a stream, of which it may not have heard.
//!
//! The crate depends on `client` to save records, and on `http` to decode JSON. Start with [`run`],
//! and then read `copier.rs`.

mod agreement;
mod audit;
mod breaks;
mod changes;
mod checks;
mod contact;
mod copier;
mod describe;
mod feed;
mod filling;
mod gathering;
mod history;
mod holes;
mod lag;
mod lanes;
mod latest;
mod lookups;
mod lsn;
mod marks;
mod merge;
mod message;
mod origins;
mod overlap;
mod precedence;
mod proofs;
mod readers;
mod readings;
mod registered;
mod rows;
mod sequence;
mod settling;
mod snapshots;
mod stretch;
mod topics;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use copier::Copier;
use futures::FutureExt;
use lanes::Lanes;
pub use registered::RegistrySettings;
use skewproof_gateway::Client;
use skewproof_net::{NodeStatus, Status};
use skewproof_query::{SqlError, Stream};
use skewproof_sql::origins_definition;
pub use topics::Topics;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A gateway that has said nothing about a stream for this long is taken to fail. A sound one takes about 2 s.
const LONGEST_WITHOUT_REPORT: Duration = Duration::from_secs(5);

/// One gateway's part of every topic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    place: u64,
    gateways: u64,
}

impl Share {
    /// Whether a partition is in this share, and in the `lane` of so many `lanes` within that.
    fn holds(self, (lane, lanes): (u64, u64), stream: u64, partition: i32) -> bool {
        let turn = stream + partition as u64;
        turn % self.gateways == self.place && turn / self.gateways % lanes == lane
    }
}

/// Since when each gateway has said nothing about each stream.
#[derive(Default)]
struct Unreported(BTreeMap<(String, u64), Instant>);

impl Unreported {
    /// Notes which of `streams` the working gateways leave out of `status`.
    fn note(&mut self, status: &Status, streams: &[u64]) {
        let before = std::mem::take(&mut self.0);
        for node in working_gateways(status) {
            let is_left_out =
                |id: &&u64| node.streams.get(id).is_none_or(|it| it.copying.is_none());
            for stream in streams.iter().filter(is_left_out) {
                let key = (node.node.clone(), *stream);
                let since = before.get(&key).copied().unwrap_or_else(Instant::now);
                self.0.insert(key, since);
            }
        }
    }

    /// The streams about which this gateway has said nothing for too long.
    fn overdue(&self, gateway: &str) -> impl Iterator<Item = u64> {
        (self.0.iter())
            .filter(move |((name, _), since)| {
                name == gateway && since.elapsed() > LONGEST_WITHOUT_REPORT
            })
            .map(|((_, stream), _)| *stream)
    }
}

fn working_gateways(status: &Status) -> impl Iterator<Item = &NodeStatus> {
    (status.nodes.iter()).filter(|node| node.role == "gateway" && node.state == "up")
}

/// The working gateways, as one of them sees them.
struct Team {
    own: Share,
    /// For each place, the streams whose topics its gateway fails to read.
    failures: Vec<BTreeSet<u64>>,
}

impl Team {
    /// `None` while the coordinator does not hear from this gateway.
    fn of(gateway: &str, status: &Status, unreported: &Unreported) -> Option<Self> {
        let working = working_gateways(status);
        let working = BTreeMap::from_iter(working.map(|node| (node.node.as_str(), &node.streams)));
        let failures = working.iter().map(|(name, streams)| {
            let failing = (streams.iter()).filter(|(_, it)| matches!(it.copying, Some(Err(_))));
            let failing = failing.map(|(stream, _)| *stream);
            failing.chain(unreported.overdue(name)).collect()
        });
        Some(Self {
            own: Share {
                place: working.keys().position(|name| *name == gateway)? as u64,
                gateways: working.len() as u64,
            },
            failures: failures.collect(),
        })
    }

    /// This gateway's own share of a stream's topic, and those of the failing gateways just before it.
    fn shares(&self, stream: u64) -> impl Iterator<Item = Share> {
        let Share { place, gateways } = self.own;
        let fails = move |place: u64| self.failures[place as usize].contains(&stream);
        let earlier = (1..gateways).map(move |back| (place + gateways - back) % gateways);
        let covered = earlier.take_while(move |other| fails(*other) && !fails(place));
        (covered.chain([place])).map(move |place| Share { place, gateways })
    }
}

/// Has the client check the topic of each stream that it is asked to create, and hold back the writes that a
/// second reading could overwrite.
pub fn check_statements(client: &Client, topics: Topics) {
    client.judge_readings_with(readings::is_read_again);
    client.check_topics_with(move |topic| {
        let topics = topics.clone();
        let (sender, verdict) = tokio::sync::oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let checked = topics.check(&topic, || sender.is_closed());
            let _is_still_wanted = sender.send(checked);
        });
        verdict.map(|it| it.map_err(SqlError::internal)?).boxed()
    });
}

/// Gives origins to a table of stored format 26. It is not copied until it has them.
async fn add_origins(client: &Client, table: &Stream) {
    let added = async { client.define(&origins_definition(table)?).await };
    if let Ok(Err(error)) = tokio::time::timeout(LONGEST_WITHOUT_REPORT, added).await {
        tracing::warn!("table {} cannot get its origins: {error}", table.name);
    }
}

/// Copies this gateway's share of every stream's topic, and reports how that goes, for ever.
pub async fn run(client: Client, gateway: String, topics: Topics) -> Result<()> {
    let (mut copiers, mut team) = (BTreeMap::<(u64, Share), Lanes>::new(), None::<Team>);
    let mut unreported = Unreported::default();
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let catalog = client.catalog();
        let lacks_origins = |it: &Stream| it.follows_topic() && catalog.origins_of(it).is_none();
        for table in catalog.streams().filter(|it| lacks_origins(it)) {
            add_origins(&client, table).await;
        }
        let streams = catalog.streams().filter(|stream| stream.topic.is_some());
        let streams = streams.filter(|it| !lacks_origins(it));
        let streams: BTreeMap<_, _> = streams.map(|stream| (stream.id, stream)).collect();
        copiers.retain(|(id, _), copier| streams.get(id) == Some(&&copier.stream));
        // Only its own share is reported, so that a partition which nobody can read does not make
        // every gateway seem to fail.
        let own = team.as_ref().map(|team| team.own);
        let states = (copiers.iter().filter(|((_, share), _)| Some(*share) == own))
            .filter_map(|((id, _), copier)| Some((*id, copier.state()?)));
        client.report_copying(states.collect());
        if streams.is_empty() {
            continue;
        }
        // If no coordinator answers, the gateways keep their current shares.
        if let Ok(status) = client.status().await {
            unreported.note(&status, &Vec::from_iter(streams.keys().copied()));
            team = Team::of(&gateway, &status, &unreported).or(team);
        }
        let Some(team) = &team else { continue };
        copiers.retain(|(id, share), _| team.shares(*id).any(|wanted| wanted == *share));
        for (id, stream) in streams {
            for share in team.shares(id) {
                let old = copiers.get_mut(&(id, share));
                let state = old.as_ref().and_then(|it| it.state());
                if let Some(count) = old.map_or(Some(1), Lanes::other_count) {
                    let lanes = (0..count as u64).map(|lane| (lane, count as u64));
                    let new = lanes.filter_map(|lane| {
                        Copier::new(&client, &catalog, stream, share, lane, &topics)
                    });
                    let running = Result::<Vec<_>>::from_iter(new.map(Copier::start))?;
                    copiers.insert((id, share), Lanes::new(stream.clone(), running, state));
                }
            }
        }
    }
}
