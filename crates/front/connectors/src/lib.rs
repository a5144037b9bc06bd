//! Copies existing Kafka topics of JSON records into streams and tables, exactly once.
//!
//! A partition of a topic is a producer, and an offset is a sequence number. The log's duplicate
//! filter thus makes any repeat harmless, and `skewproof.producers` says where to resume. So the
//! gateways need not agree on who copies what: dividing the partitions only saves work.
//!
//! The crate depends on `client` to save records, and on `http` to decode JSON. Start with [`run`],
//! and then read `copier.rs`.

mod changes;
mod copier;
mod describe;
mod lag;
mod stretch;
mod topics;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use copier::{Copier, Running};
use futures::FutureExt;
use skewproof_client::Client;
use skewproof_net::Status;
use skewproof_query::SqlError;
use tokio::task::JoinError;
pub use topics::Topics;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// One gateway's part of every topic.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Share {
    place: u64,
    gateways: u64,
}

impl Share {
    /// `None` while the coordinator does not hear from this gateway.
    fn of(gateway: &str, status: &Status) -> Option<Self> {
        let nodes = status.nodes.iter();
        let working = nodes.filter(|node| node.role == "gateway" && node.state == "up");
        let names: BTreeSet<&str> = working.map(|node| node.node.as_str()).collect();
        Some(Self {
            place: names.iter().position(|name| *name == gateway)? as u64,
            gateways: names.len() as u64,
        })
    }

    fn holds(self, stream: u64, partition: i32) -> bool {
        (stream + partition as u64) % self.gateways == self.place
    }
}

/// Has the client check the topic of each stream that it is asked to create.
pub fn check_new_topics(client: &Client, topics: Topics) {
    client.check_topics_with(move |topic| {
        let topics = topics.clone();
        let check = tokio::task::spawn_blocking(move || topics.check(&topic));
        let failed = |error: JoinError| Err(SqlError::internal(error));
        check.map(move |ended| ended.unwrap_or_else(failed)).boxed()
    });
}

/// Copies this gateway's share of every stream's topic, and reports how that goes, for ever.
pub async fn run(client: Client, gateway: String, topics: Topics) -> Result<()> {
    let (mut copiers, mut share) = (BTreeMap::<u64, Running>::new(), None);
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let catalog = client.catalog();
        let streams = catalog.streams().filter(|stream| stream.topic.is_some());
        let streams: BTreeMap<_, _> = streams.map(|stream| (stream.id, stream)).collect();
        copiers.retain(|id, _| streams.contains_key(id));
        let states = (copiers.iter()).filter_map(|(id, copier)| Some((*id, copier.state()?)));
        client.report_copying(states.collect());
        if streams.is_empty() {
            continue;
        }
        // If no coordinator answers, the gateways keep their current shares.
        if let Ok(status) = client.status().await
            && let Some(new) = Share::of(&gateway, &status)
            && share.replace(new) != Some(new)
        {
            copiers.clear();
        }
        let Some(share) = share else { continue };
        for (id, stream) in streams {
            if !copiers.contains_key(&id)
                && let Some(copier) = Copier::new(&client, &catalog, stream, share, &topics)
            {
                copiers.insert(id, copier.start()?);
            }
        }
    }
}
