//! Tells the brokers that answer this process which one gives it no answer.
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
use skewproof_security::{Pems, answers_over_tls};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout},
};

use super::admin::Admin;
use crate::lock;

/// The brokers are tried once a request has taken this long.
const SLOW: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const COMPLAINT_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader that is out of reach has been replaced by then, unless Kafka cannot do without it.
const REPLACED_WITHIN: Duration = Duration::from_secs(10);
/// ApiVersions, version 0, with no client id: the one request that needs no login.
const PROBE: [u8; 14] = [0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 0, 0xff, 0xff];

#[derive(Default)]
pub struct Complaints {
    /// The host and port of each broker that has a copy of the log.
    addresses: Mutex<BTreeMap<i32, (String, u16)>>,
    /// Whether a request has been slow, or a broker was out of reach when last tried.
    is_in_doubt: AtomicBool,
    /// The brokers that lead the log's partitions.
    leaders: Mutex<BTreeSet<i32>>,
    /// Since when each of these brokers has been out of reach, while some other was not.
    missed: Mutex<BTreeMap<i32, Instant>>,
}

impl Complaints {
    /// Notes the brokers of these topics. Kafka gives no address for one that is out of service, so
    /// its last is kept.
    pub fn learn(&self, metadata: &Metadata, topics: &[String]) {
        let ours = (metadata.topics().iter()).filter(|it| topics.iter().any(|n| n == it.name()));
        let partitions = Vec::from_iter(ours.flat_map(|topic| topic.partitions()));
        *lock(&self.leaders) = partitions.iter().map(|it| it.leader()).collect();
        let replicas = BTreeSet::from_iter(partitions.iter().flat_map(|it| it.replicas()));
        let mut addresses = lock(&self.addresses);
        for broker in metadata.brokers() {
            let address = (broker.host().to_owned(), broker.port() as u16);
            addresses.insert(broker.id(), address);
        }
        addresses.retain(|id, _| replicas.contains(id));
    }

    /// A broker that has long been out of reach, and still leads one of the log's partitions.
    pub fn lost_leader(&self) -> Option<i32> {
        let leaders = lock(&self.leaders).clone();
        let is_long = |since: &Instant| since.elapsed() > REPLACED_WITHIN;
        (leaders.into_iter()).find(|id| lock(&self.missed).get(id).is_some_and(is_long))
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
        let pems = admin.pems();
        let tries = addresses
            .values()
            .map(|it| answers(it, admin.uses_tls(), pems.as_ref()));
        let outcomes = addresses.keys().zip(join_all(tries).await);
        let mut missed = Vec::from_iter(outcomes.filter(|(_, is_up)| !is_up).map(|(id, _)| *id));
        self.is_in_doubt.fetch_or(!missed.is_empty(), Relaxed);
        if missed.len() == addresses.len() {
            missed.clear();
        }
        self.note(&missed);
        let [accused] = missed[..] else {
            return;
        };
        let hearers = addresses.keys().filter(|id| **id != accused);
        join_all(hearers.map(|hearer| complain(admin, *hearer, accused))).await;
    }

    fn note(&self, missed_now: &[i32]) {
        let mut missed = lock(&self.missed);
        missed.retain(|id, _| missed_now.contains(id));
        for id in missed_now {
            missed.entry(*id).or_insert_with(|| {
                tracing::warn!("broker {id} gives no answer, though another does");
                Instant::now()
            });
        }
    }
}

/// A sound broker says something.
async fn answers((host, port): &(String, u16), expects_tls: bool, pems: Option<&Pems>) -> bool {
    let connecting = TcpStream::connect((host.as_str(), *port));
    let Ok(Ok(mut connection)) = timeout(CONNECT_TIMEOUT, connecting).await else {
        return false;
    };
    if expects_tls {
        // The request follows the handshake's last message, and must not wait for its acknowledgement.
        let _ = connection.set_nodelay(true);
        return answers_over_tls(host, connection, &PROBE, ANSWER_TIMEOUT, pems).await;
    }
    let asking = async {
        connection.write_all(&PROBE).await?;
        connection.read_u8().await
    };
    let outcome = timeout(ANSWER_TIMEOUT, asking).await;
    outcome.is_ok_and(|byte| byte.is_ok())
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

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_broker_that_hangs_up_on_tls_gives_no_answer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = ("127.0.0.1".into(), listener.local_addr().unwrap().port());
        tokio::spawn(async move { drop(listener.accept().await) });
        assert!(!answers(&address, true, None).await);
    }
}
