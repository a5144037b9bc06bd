//! Sends the changes of views to webhooks and Kafka topics.
//!
//! Each sink has a *sender* among the gateways, and a *standby*. Both subscribe to its view, and remember its
//! recent changes (`observed.rs`). The sender numbers those and saves them in the sink's journal
//! (`journal.rs`), and delivers only what the journal has (`sender.rs`, `outlet.rs`). The standby saves the changes
//! that the sender has missed, as while it was restarting.
//!
//! # Why nothing is lost, and a repeat can be recognised
//!
//! Only the first record with each number enters the journal, and a gateway goes on only from a journal that
//! it has read or written itself. So there is one sequence of changes, however many gateways take themselves
//! for the sender, and it always adds up to the view. Each of them delivers it in order, from a point that
//! the receiver has confirmed. The choice of a sender therefore needs no lease.

mod journal;
mod observed;
mod outlet;
mod sender;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_gateway::Client;
use skewproof_log::Brokers;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::outlet::Outlets;
use crate::sender::Runner;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A gateway that is relieved of a sink stands by for this long, so that its successor misses no version.
const OVERLAP: Duration = Duration::from_secs(10);
const ANSWER_DEADLINE: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// A sink that this gateway follows.
struct Running {
    task: JoinHandle<()>,
    runner: Arc<Runner>,
    /// When this gateway was last the sink's sender or its standby.
    chosen_at: Instant,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// This gateway's place among the working ones, and their number.
async fn place(client: &Client, gateway: &str) -> Option<(u64, u64)> {
    let status = client.status().await.ok()?;
    let working = (status.nodes.iter()).filter(|it| it.role == "gateway" && it.state == "up");
    let names = BTreeSet::from_iter(working.map(|it| it.node.as_str()));
    Some((
        names.iter().position(|it| *it == gateway)? as u64,
        names.len() as u64,
    ))
}

/// Runs this gateway's share of the sinks, for ever. `brokers` are those of the topics that name none.
pub async fn run(client: Client, gateway: String, brokers: Option<Brokers>) {
    let (outlets, mut running) = (
        Arc::new(Outlets::new(brokers)),
        BTreeMap::<u64, Running>::new(),
    );
    let (mut own, mut asked_at, mut swept_at) = (None, None::<Instant>, Instant::now());
    loop {
        let (catalog, mut ends) = (client.catalog(), BTreeMap::new());
        if !catalog.sinks.is_empty() && asked_at.is_none_or(|it| it.elapsed() >= REVIEW_INTERVAL) {
            // If no coordinator answers, the gateways keep their shares.
            let asking = timeout(ANSWER_DEADLINE, place(&client, &gateway));
            let (place, read) =
                tokio::join!(asking, timeout(ANSWER_DEADLINE, client.journal_ends()));
            ends = read.ok().and_then(Result::ok).unwrap_or_default();
            (own, asked_at) = (place.ok().flatten().or(own), Some(Instant::now()));
        }
        let (mut earlier, now) = (std::mem::take(&mut running), Instant::now());
        for sink in catalog.sinks.values() {
            let rank = own.map_or(u64::MAX, |(place, count)| (sink.id + place) % count);
            let start = || {
                let runner = Arc::new(Runner::new(
                    client.clone(),
                    sink.clone(),
                    gateway.clone(),
                    outlets.clone(),
                ));
                Running {
                    task: tokio::spawn(runner.clone().run()),
                    runner,
                    chosen_at: now,
                }
            };
            let alive = earlier.remove(&sink.id).filter(|it| !it.task.is_finished());
            if let Some(mut it) = alive.or_else(|| (rank < 2).then(start)) {
                it.chosen_at = if rank < 2 { now } else { it.chosen_at };
                it.runner.review(rank == 0, ends.remove(&sink.id));
                running.extend((now - it.chosen_at < OVERLAP).then_some((sink.id, it)));
            }
        }
        if !catalog.sinks.is_empty()
            && matches!(own, Some((0, _)))
            && now - swept_at > SWEEP_INTERVAL
        {
            let client = client.clone();
            // What this one fails to delete is left for the next.
            tokio::spawn(async move { timeout(SWEEP_INTERVAL, client.sweep_outbox()).await });
            swept_at = now;
        }
        let _either = timeout(REVIEW_INTERVAL, client.until_sinks_change(&catalog)).await;
    }
}
