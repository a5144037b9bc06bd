//! A node's end of the network: notices, calls with replies, and heartbeats.
//!
//! Addresses are reused, so every message names its cluster, and a role sees only its own cluster's.
//! A process belongs to one cluster for life: that of its log or, for a worker, that of the first
//! coordinator to answer its heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, timeout};

use crate::message::{Body, Call, Envelope, Heartbeat, Notice, Reply, Report};
use crate::node::{Address, ClusterId, Node, Role};
use crate::{Host, wire};

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(125);
/// How often a caller asks whether its call is still in hand.
pub(crate) const INQUIRY_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Sends for one node, and matches replies to its calls. Clones share everything.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    node: Node,
    cluster: OnceLock<ClusterId>,
    /// When it last said that another cluster is sending to it.
    warned_at: Mutex<Option<Instant>>,
    coordinators: Vec<Address>,
    host: Arc<dyn Host>,
    calls: Mutex<Calls>,
    /// Other nodes' calls that the role has yet to answer.
    in_hand: Mutex<BTreeSet<(Address, u64)>>,
    report: Mutex<Report>,
    news: Notify,
}

struct Calls {
    /// Starts at the incarnation, so that a reply to an earlier process matches nothing.
    next_id: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Reply>>,
}

/// A message that the node's role must handle.
pub(crate) enum Incoming {
    Notice(Address, Notice),
    Call(Caller, Call),
}

/// Where a reply goes. The call is in hand for as long as this lives.
pub(crate) struct Caller {
    pub address: Address,
    id: u64,
    callee: Endpoint,
}

impl Drop for Caller {
    fn drop(&mut self) {
        lock(&self.callee.0.in_hand).remove(&(self.address.clone(), self.id));
    }
}

/// Locks state that no panic can leave half changed.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Endpoint {
    /// The endpoint of `node`, which reports to the coordinators at these addresses.
    pub fn new(node: Node, coordinators: &[String], host: Arc<dyn Host>) -> Self {
        Self(Arc::new(Shared {
            calls: Mutex::new(Calls {
                next_id: node.incarnation,
                waiting: BTreeMap::new(),
            }),
            node,
            cluster: OnceLock::new(),
            warned_at: Mutex::default(),
            coordinators: coordinators
                .iter()
                .map(|address| address.as_str().into())
                .collect(),
            host,
            in_hand: Mutex::default(),
            report: Mutex::default(),
            news: Notify::new(),
        }))
    }

    /// Sends the role's latest report to every coordinator, for ever. A real process runs this on
    /// another thread than the role, with its own `host`, so that a busy node is not taken for dead.
    pub async fn heartbeats(self, host: Arc<dyn Host>) {
        for beat in 0.. {
            let heartbeat = Heartbeat {
                node: self.node().clone(),
                beat,
                usage: host.usage(),
                report: self.report().clone(),
            };
            let bytes = self.seal(Notice::Heartbeat(Box::new(heartbeat)));
            for coordinator in &self.0.coordinators {
                host.send(coordinator, bytes.clone());
            }
            // Time running out is the usual way on.
            let _ = timeout(HEARTBEAT_INTERVAL, self.0.news.notified()).await;
        }
    }

    pub(crate) fn node(&self) -> &Node {
        &self.0.node
    }

    pub(crate) fn host(&self) -> &dyn Host {
        &*self.0.host
    }

    /// Makes this node one of `cluster`, unless it already belongs to one.
    pub(crate) fn join(&self, cluster: ClusterId) {
        if self.0.cluster.set(cluster).is_ok() {
            self.hurry_report();
        }
    }

    /// The report that the next heartbeat will carry.
    pub(crate) fn report(&self) -> MutexGuard<'_, Report> {
        lock(&self.0.report)
    }

    /// Sends the next heartbeat now, because a coordinator is waiting for what it says.
    pub(crate) fn hurry_report(&self) {
        self.0.news.notify_one();
    }

    /// A number that this node has not used before, and that no other is likely to.
    pub(crate) fn unique(&self) -> u64 {
        let mut calls = lock(&self.0.calls);
        calls.next_id = calls.next_id.wrapping_add(1);
        calls.next_id
    }

    /// Encodes a notice, to be sent through the host to several nodes or several times.
    pub(crate) fn seal(&self, notice: Notice) -> Bytes {
        self.encode(Body::Notice(notice))
    }

    pub(crate) fn tell_coordinators(&self, notice: Notice) {
        let bytes = self.seal(notice);
        for coordinator in &self.0.coordinators {
            self.host().send(coordinator, bytes.clone());
        }
    }

    pub(crate) fn reply(&self, to: &Caller, reply: Reply) {
        self.host()
            .send(&to.address, self.encode(Body::Reply(to.id, reply)));
    }

    /// Sends a call once and waits for its reply. Silence becomes [`Reply::Refused`].
    pub(crate) async fn call(&self, to: &str, call: Call, patience: Duration) -> Reply {
        let (message, waiting) = self.prepare_call(call);
        self.host().send(to, message);
        waiting.reply(to, patience).await
    }

    /// A call's message, which the caller must send, and the way to its reply.
    pub(crate) fn prepare_call(&self, call: Call) -> (Bytes, Waiting) {
        let (sender, receiver) = oneshot::channel();
        let (endpoint, id) = (self.clone(), self.unique());
        lock(&self.0.calls).waiting.insert(id, sender);
        let waiting = Waiting {
            endpoint,
            id,
            receiver,
        };
        (self.encode(Body::Call(id, call)), waiting)
    }

    /// The next message for the role. Replies go to their callers on the way, so a role must keep
    /// calling this. Cancel-safe.
    pub(crate) async fn receive(&self, inbox: &mut mpsc::Receiver<Bytes>) -> Incoming {
        while let Some(bytes) = inbox.recv().await {
            if let Some(incoming) = self.open(&bytes) {
                return incoming;
            }
        }
        std::future::pending().await
    }

    /// Like [`Self::receive`], but only if a message is already here.
    pub(crate) fn try_receive(&self, inbox: &mut mpsc::Receiver<Bytes>) -> Option<Incoming> {
        std::iter::from_fn(|| inbox.try_recv().ok()).find_map(|bytes| self.open(&bytes))
    }

    fn open(&self, bytes: &[u8]) -> Option<Incoming> {
        let envelope: Envelope = wire::decode(bytes)
            .inspect_err(|error| tracing::warn!("dropped a message: {error}"))
            .ok()?;
        if envelope.cluster.is_none() || envelope.cluster.as_ref() != self.0.cluster.get() {
            return self.meet_stranger(envelope);
        }
        let Envelope { from, body, .. } = envelope;
        match body {
            Body::Notice(Notice::Invitation(_)) => None,
            Body::Notice(notice) => Some(Incoming::Notice(from, notice)),
            Body::Call(id, call) => {
                lock(&self.0.in_hand).insert((from.clone(), id));
                let caller = Caller {
                    address: from,
                    id,
                    callee: self.clone(),
                };
                Some(Incoming::Call(caller, call))
            }
            Body::Inquiry(id) => {
                // A reply that is on its way arrives first, and then this one is ignored.
                if !lock(&self.0.in_hand).contains(&(from.clone(), id)) {
                    let lost = Reply::Refused(format!(
                        "a message to or from {} was lost",
                        self.node().name
                    ));
                    self.host().send(&from, self.encode(Body::Reply(id, lost)));
                }
                None
            }
            Body::Reply(id, reply) => {
                // A caller that has given up needs no answer.
                let _ = lock(&self.0.calls).waiting.remove(&id)?.send(reply);
                None
            }
        }
    }

    /// Drops a message from outside the cluster, but for the two by which a worker comes in. A role
    /// sees an invitation only if it is from a second cluster.
    fn meet_stranger(&self, envelope: Envelope) -> Option<Incoming> {
        let (own, node, from) = (self.0.cluster.get(), self.node(), envelope.from);
        let mut warned_at = lock(&self.0.warned_at);
        if own.and(envelope.cluster).is_some()
            && warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL)
        {
            *warned_at = Some(Instant::now());
            tracing::warn!("refusing messages from {from}, which belongs to another cluster");
        }
        match (envelope.body, node.role, own) {
            (Body::Notice(Notice::Heartbeat(beat)), Role::Coordinator, Some(_))
                if beat.node.role == Role::Worker =>
            {
                let invitation = self.seal(Notice::Invitation(beat.node.incarnation));
                self.host().send(&from, invitation);
            }
            (Body::Notice(notice @ Notice::Invitation(invited)), Role::Worker, _)
                if invited == node.incarnation =>
            {
                self.join(envelope.cluster?);
                return own.map(|_| Incoming::Notice(from, notice));
            }
            _ => {}
        }
        None
    }

    fn encode(&self, body: Body) -> Bytes {
        wire::encode(&Envelope {
            cluster: self.0.cluster.get().copied(),
            from: self.node().address.clone(),
            body,
        })
    }
}

/// A call that has been sent. It is forgotten when its caller stops waiting.
pub(crate) struct Waiting {
    endpoint: Endpoint,
    id: u64,
    receiver: oneshot::Receiver<Reply>,
}

impl Waiting {
    /// Inquiries tell a lost message from a slow answer, so a long `patience` does not delay recovery.
    pub async fn reply(mut self, from: &str, patience: Duration) -> Reply {
        let mut left = patience;
        loop {
            let wait = left.min(INQUIRY_INTERVAL);
            left -= wait;
            match timeout(wait, &mut self.receiver).await {
                Ok(Ok(reply)) => return reply,
                Err(_) if !left.is_zero() => {
                    let inquiry = self.endpoint.encode(Body::Inquiry(self.id));
                    self.endpoint.host().send(from, inquiry);
                }
                _ => return Reply::Refused(format!("{from} did not answer in {patience:?}")),
            }
        }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        lock(&self.endpoint.0.calls).waiting.remove(&self.id);
    }
}

impl Reply {
    /// Why this is not the reply that its caller hoped for.
    pub(crate) fn complaint(self) -> String {
        match self {
            Self::Refused(why) => why,
            _ => "the reply was of the wrong kind".into(),
        }
    }
}
