//! Copies existing Kafka topics of JSON records into streams, exactly once.
//!
//! A partition of a topic is a producer, and an offset is a sequence number. The log's duplicate
//! filter thus makes any repeat harmless, and `skewproof.producers` says where to resume. So the
//! gateways need not agree on who copies what: dividing the partitions only saves work.

mod copier;
mod describe;
mod stretch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use skewproof_cluster::{Client, Status};
use skewproof_log::Brokers;

use copier::Copier;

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

/// Copies this gateway's share of every stream's topic, for ever. A stream that names no brokers
/// reads from `usual`.
pub async fn run(client: Client, gateway: String, usual: Option<Brokers>) -> Result<()> {
    let (mut copiers, mut share) = (BTreeMap::new(), None);
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let catalog = client.catalog();
        let streams = catalog.streams().filter(|stream| stream.topic.is_some());
        let streams: BTreeMap<_, _> = streams.map(|stream| (stream.id, stream)).collect();
        copiers.retain(|id, _| streams.contains_key(id));
        if streams.is_empty() {
            continue;
        }
        // With no coordinator to ask, the last division stands.
        if let Ok(status) = client.status().await
            && let Some(new) = Share::of(&gateway, &status)
            && share.replace(new) != Some(new)
        {
            copiers.clear();
        }
        let Some(share) = share else { continue };
        for (id, stream) in streams {
            if !copiers.contains_key(&id)
                && let Some(copier) = Copier::new(&client, &catalog, stream, share, usual.as_ref())
            {
                copiers.insert(id, copier.start()?);
            }
        }
    }
}
