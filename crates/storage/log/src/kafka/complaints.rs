//! Tells the brokers that this process can connect to which one it cannot.
//!
//! Kafka keeps a leader that the other brokers reach, even if no client does. Their guards hear these
//! complaints, and take that broker out of service while they last: see `Complaints.java`.
//!
//! A complaint is a request to describe a topic that does not exist, so brokers without a guard
//! ignore it. Nothing is tried or sent until a request has been slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use rdkafka::{
    admin::{AdminOptions, ResourceSpecifier},
    metadata::Metadata,
};
use tokio::{net::TcpStream, time::timeout};

use super::admin::Admin;
use crate::lock;

/// The brokers are tried once a request has taken this long.
const SLOW: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const COMPLAINT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Complaints {
    /// The host and port of each broker that has a copy of the log.
    addresses: Mutex<BTreeMap<i32, (String, u16)>>,
    /// Whether a request has been slow, or a broker was out of reach when last tried.
    is_in_doubt: AtomicBool,
    accused: Mutex<Option<i32>>,
}

impl Complaints {
    /// Notes the brokers of these topics. Kafka gives no address for one that is out of service, so
    /// its last is kept.
    pub fn learn(&self, metadata: &Metadata, topics: &[String]) {
        let ours = (metadata.topics().iter()).filter(|it| topics.iter().any(|n| n == it.name()));
        let partitions = ours.flat_map(|topic| topic.partitions());
        let replicas = BTreeSet::from_iter(partitions.flat_map(|it| it.replicas()));
        let mut addresses = lock(&self.addresses);
        for broker in metadata.brokers() {
            let address = (broker.host().to_owned(), broker.port() as u16);
            addresses.insert(broker.id(), address);
        }
        addresses.retain(|id, _| replicas.contains(id));
    }

    /// Awaits a request, and has the brokers tried if it is slow.
    pub async fn timing<T>(&self, request: impl Future<Output = T>) -> T {
        let mut request = pin!(request);
        if let Ok(outcome) = timeout(SLOW, &mut request).await {
            return outcome;
        }
        self.is_in_doubt.store(true, Relaxed);
        request.await
    }

    /// Tries each broker, if there is reason to, and complains if just one is out of reach. If more
    /// are, the fault is likely to be here, and doing without one would not mend it.
    pub async fn review(&self, admin: &Admin) {
        if !self.is_in_doubt.swap(false, Relaxed) {
            return;
        }
        let addresses = lock(&self.addresses).clone();
        let tries = addresses.values().map(accepts_connections);
        let outcomes = addresses.keys().zip(join_all(tries).await);
        let missed = Vec::from_iter(outcomes.filter(|(_, accepts)| !accepts).map(|(id, _)| *id));
        self.is_in_doubt.fetch_or(!missed.is_empty(), Relaxed);
        let accused = (missed.len() == 1).then(|| missed[0]);
        let was_accused = std::mem::replace(&mut *lock(&self.accused), accused);
        let Some(accused) = accused else {
            return;
        };
        if was_accused != Some(accused) {
            tracing::warn!("cannot connect to broker {accused}, and telling the others so");
        }
        let hearers = addresses.keys().filter(|id| **id != accused);
        join_all(hearers.map(|hearer| complain(admin, *hearer, accused))).await;
    }
}

async fn accepts_connections((host, port): &(String, u16)) -> bool {
    let connecting = TcpStream::connect((host.as_str(), *port));
    matches!(timeout(CONNECT_TIMEOUT, connecting).await, Ok(Ok(_)))
}

async fn complain(admin: &Admin, hearer: i32, accused: i32) {
    let name = format!("skewproof-cannot-reach-{accused}");
    // Naming a broker is what makes the client send the request there.
    let resources = [
        ResourceSpecifier::Broker(hearer),
        ResourceSpecifier::Topic(&name),
    ];
    let options = AdminOptions::new().request_timeout(Some(COMPLAINT_TIMEOUT));
    // If this fails, the next review sends it again.
    let _ = admin.client().describe_configs(&resources, &options).await;
}
