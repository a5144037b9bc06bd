//! A node's interface to the network: one-way notices, calls that get replies, and heartbeats.
//!
//! Addresses can be reused by another cluster, so every message names its cluster, and a role sees
//! only messages from its own. A process belongs to one cluster for its whole life. A worker joins
//! the cluster of the first coordinator that answers its heartbeat, and every other role joins the
//! cluster of its log.
//!
//! A copy of the log has the same cluster id, and lists the original's workers. But its
//! coordinators get no heartbeats from them. So a worker takes layouts only from its *own*
//! coordinators: those at the addresses that it was given, and those that have answered its
//! heartbeat with an invitation, since they may advertise their addresses in another spelling.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use skewproof_control::{Address, ClusterId, Node, Role, Thread, split_address, timing};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::joint::Gatherings;
use crate::message::{Body, Envelope};
use crate::parcel::{self, Contents};
use crate::peers::Peers;
use crate::versions;
use crate::{Call, Host, NodeReport, Notice, Reply};

/// Workers are many, so each names only this many silent peers. That is enough to show it at fault.
const MAX_SILENT_PEERS_OF_A_WORKER: usize = 32;

/// Sends for one node, and matches replies to its calls. Clones share everything.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    node: Node,
    thread: Thread,
    process: Arc<Process>,
    host: Arc<dyn Host>,
    calls: Mutex<Calls>,
    /// Other nodes' calls that the role has yet to answer, and how long each caller has been silent.
    open_calls: Mutex<BTreeMap<(Address, u64), Duration>>,
    report: Mutex<NodeReport>,
}

/// What the nodes of one process have in common.
#[derive(Default)]
struct Process {
    cluster: OnceLock<ClusterId>,
    /// The version of the messages that is known to have been activated, or zero.
    active_version: AtomicU8,
    /// When it last warned that another cluster is sending to it.
    warned_at: Mutex<Option<Instant>>,
    coordinators: Vec<Address>,
    /// The advertised addresses of the coordinators of its cluster that have invited it.
    inviters: Mutex<BTreeSet<Address>>,
    peers: Mutex<Peers>,
    gatherings: Mutex<Gatherings>,
    news: Notify,
    told_to_stop_at: OnceLock<Instant>,
}

struct Calls {
    /// The counter starts at the node's random incarnation number, so that a reply to an earlier
    /// process at this address matches no call.
    next_id: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Reply>>,
}

/// A message that the node's role must handle.
pub enum Incoming {
    /// A notice, with the address of its sender.
    Notice(Address, Notice),
    /// A call, to be answered with [`Endpoint::reply`].
    Call(Caller, Call),
}

/// The sender of a call. While this value lives, inquiries about the call are ignored, so the
/// caller keeps waiting. Dropping it without a reply makes the call fail at the next inquiry.
pub struct Caller {
    /// The address of the node that made the call.
    pub address: Address,
    id: u64,
    /// The number of the parcel that brought the call, if one did.
    parcel: Option<u64>,
    callee: Endpoint,
}

impl Caller {
    /// Whether the caller still waits: it has not cancelled the call, nor been silent for `limit`.
    pub fn is_waiting(&self, limit: Duration) -> bool {
        let open_calls = lock(&self.callee.0.open_calls);
        (open_calls.get(&(self.address.clone(), self.id))).is_some_and(|silence| *silence < limit)
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        lock(&self.callee.0.open_calls).remove(&(self.address.clone(), self.id));
        if let Some(parcel) = self.parcel {
            self.callee.gatherings().end_call(parcel, &self.callee);
        }
    }
}

/// Locks state that no panic can leave half changed.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Endpoint {
    /// The endpoint of a process's first `node`, which reports to the coordinators at these addresses.
    pub fn new(node: Node, coordinators: &[String], host: Arc<dyn Host>) -> Self {
        let process = Process {
            coordinators: coordinators.iter().map(|it| it.as_str().into()).collect(),
            ..Process::default()
        };
        Self::in_process(Arc::new(process), node, host)
    }

    /// The endpoint of the worker on another `thread` of this first node's process.
    #[must_use]
    pub fn on_thread(&self, thread: Thread, host: Arc<dyn Host>) -> Self {
        Self::in_process(self.0.process.clone(), self.node().on_thread(thread), host)
    }

    fn in_process(process: Arc<Process>, node: Node, host: Arc<dyn Host>) -> Self {
        Self(Arc::new(Shared {
            calls: Mutex::new(Calls {
                next_id: node.incarnation,
                waiting: BTreeMap::new(),
            }),
            thread: node.thread(),
            node,
            process,
            host,
            open_calls: Mutex::default(),
            report: Mutex::default(),
        }))
    }

    pub(crate) fn coordinators(&self) -> &[Address] {
        &self.0.process.coordinators
    }

    pub(crate) fn gatherings(&self) -> MutexGuard<'_, Gatherings> {
        lock(&self.0.process.gatherings)
    }

    pub(crate) async fn until_hurried(&self) {
        self.0.process.news.notified().await;
    }

    /// This node's identity.
    pub fn node(&self) -> &Node {
        &self.0.node
    }

    /// The cluster that this node belongs to, once it has joined one.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.0.process.cluster.get().copied()
    }

    /// The machine under this node.
    pub fn host(&self) -> &dyn Host {
        &*self.0.host
    }

    /// Makes this node one of `cluster`, unless it already belongs to one.
    pub fn join(&self, cluster: ClusterId) {
        if self.0.process.cluster.set(cluster).is_ok() {
            self.hurry_report();
        }
    }

    /// The report that the next heartbeat will carry.
    pub fn report(&self) -> MutexGuard<'_, NodeReport> {
        lock(&self.0.report)
    }

    /// Sends the next heartbeat now, because a coordinator is waiting for what it says.
    pub fn hurry_report(&self) {
        self.0.process.news.notify_one();
    }

    /// For how long this process has been [handing its work over](Self::leave), if it is.
    pub fn leaving_for(&self) -> Option<Duration> {
        self.0.process.told_to_stop_at.get().map(Instant::elapsed)
    }

    /// Has this process's heartbeats say that it is leaving.
    pub fn start_leaving(&self) {
        self.0.process.told_to_stop_at.get_or_init(Instant::now);
        self.hurry_report();
    }

    /// A number that this node has not used before, and that no other is likely to.
    pub fn unique(&self) -> u64 {
        let mut calls = lock(&self.0.calls);
        calls.next_id = calls.next_id.wrapping_add(1);
        calls.next_id
    }

    /// Encodes a notice, to be sent through the host to several nodes or several times.
    pub fn encode_notice(&self, notice: Notice) -> Bytes {
        self.encode(Body::Notice(notice))
    }

    /// Sends a notice to every coordinator.
    pub fn tell_coordinators(&self, notice: Notice) {
        let bytes = self.encode_notice(notice);
        for coordinator in &self.0.process.coordinators {
            self.host().send(coordinator, bytes.clone());
        }
    }

    /// Sends an encoded notice to all these nodes, as one message to each of their processes.
    pub fn tell_all<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>, notice: &Bytes) {
        let mut processes = BTreeMap::<_, Vec<_>>::new();
        for (process, thread) in nodes.into_iter().map(|it| split_address(&it.address)) {
            processes.entry(process).or_default().push(thread);
        }
        for (process, threads) in processes {
            let message = match threads[..] {
                [0] => notice.clone(),
                _ => parcel::for_threads(threads, notice),
            };
            self.host().send(process, message);
        }
    }

    /// Answers a call.
    pub fn reply(&self, to: &Caller, reply: Reply) {
        let unsent = match to.parcel {
            Some(parcel) => self.gatherings().add(parcel, &to.address, to.id, reply),
            None => Some(reply),
        };
        if let Some(reply) = unsent {
            (self.host()).send(&to.address, self.encode(Body::Reply(to.id, reply)));
        }
    }

    /// Adds to the silence of every caller. The role counts only time in which it has read its
    /// messages, so that it does not wake from a long task to find all its callers gone.
    pub fn age_calls(&self, time: Duration) {
        for silence in lock(&self.0.open_calls).values_mut() {
            *silence = silence.saturating_add(time);
        }
    }

    /// Notes that this node is waiting to hear from `peer`. If it does not, its heartbeats will say
    /// so. A call does this by itself.
    pub fn watch(&self, peer: &Address) {
        lock(&self.0.process.peers).watch(split_address(peer).0);
    }

    /// The name of a peer that this node needs, and to which the leader has found its link broken.
    pub fn unreachable_peer(&self) -> Option<String> {
        lock(&self.0.process.peers).unreachable()
    }

    /// Pings and reports silent peers if a round is due, and returns when the next one is. The role
    /// must have read all its messages. Links join processes, so only the first node of each does this.
    fn tend_peers(&self) -> Option<Instant> {
        if self.0.thread > 0 {
            return None;
        }
        let (mut peers, now) = (lock(&self.0.process.peers), Instant::now());
        if let Some(due) = peers.next_round_at(now) {
            return Some(due);
        }
        let most = match self.node().role {
            Role::Worker => MAX_SILENT_PEERS_OF_A_WORKER,
            _ => usize::MAX,
        };
        let pinged = peers.start_round(now);
        let (round, silent) = (peers.round(), peers.silent().take(most).collect());
        drop(peers);
        for peer in pinged {
            self.host().send(&peer, self.encode(Body::Ping));
        }
        let mut report = self.report();
        (report.round, report.silent_peers) = (round, silent);
        Some(now + timing::LINK_ROUND)
    }

    /// The next message, or `None` if none can come any more.
    async fn next_message(&self, inbox: &mut mpsc::Receiver<Bytes>) -> Option<Bytes> {
        while inbox.is_empty()
            && let Some(due) = self.tend_peers()
        {
            if let Ok(message) = timeout_at(due, inbox.recv()).await {
                return message;
            }
        }
        inbox.recv().await
    }

    /// Sends a call once and waits for its reply. A timeout or a lost message is returned as
    /// [`Reply::Refused`].
    pub async fn call(&self, to: &str, call: Call, time_limit: Duration) -> Reply {
        let waiting = self.expect_reply(&to.into());
        self.host()
            .send(to, self.encode(Body::Call(waiting.id, call)));
        waiting.reply(time_limit).await
    }

    /// Numbers a call that is about to be sent, and returns the handle with which to wait for its reply.
    pub(crate) fn expect_reply(&self, to: &Address) -> Waiting {
        let (sender, receiver) = oneshot::channel();
        let (endpoint, id) = (self.clone(), self.unique());
        lock(&self.0.calls).waiting.insert(id, sender);
        self.watch(to);
        Waiting {
            endpoint,
            callee: to.clone(),
            id,
            receiver,
        }
    }

    /// The next notice or call for the role. This also delivers replies to their callers, so a role
    /// must keep calling it. Cancel-safe.
    pub async fn receive(&self, inbox: &mut mpsc::Receiver<Bytes>) -> Incoming {
        while let Some(bytes) = self.next_message(inbox).await {
            if let Some(incoming) = self.open(&bytes) {
                return incoming;
            }
        }
        std::future::pending().await
    }

    /// Like [`Self::receive`], but only if a message is already here.
    pub fn try_receive(&self, inbox: &mut mpsc::Receiver<Bytes>) -> Option<Incoming> {
        let mut messages = std::iter::from_fn(|| inbox.try_recv().ok());
        let incoming = messages.find_map(|bytes| self.open(&bytes));
        if incoming.is_none() {
            self.tend_peers();
        }
        incoming
    }

    fn open(&self, bytes: &[u8]) -> Option<Incoming> {
        let opened = parcel::open(bytes, self.0.thread)?;
        let envelope: Envelope = versions::decode(opened.message)
            .inspect_err(|error| tracing::warn!("dropped a message: {error}"))
            .ok()?;
        if envelope.cluster.is_none() || envelope.cluster.as_ref() != self.0.process.cluster.get() {
            return self.handle_foreign(envelope);
        }
        let Envelope { from, body, .. } = envelope;
        lock(&self.0.process.peers).hear(split_address(&from).0);
        if matches!(body, Body::Notice(Notice::Frame(_))) {
            self.speak(versions::of(opened.message).ok()?);
        }
        match body {
            Body::Ping => {
                self.host().send(&from, self.encode(Body::Pong));
                None
            }
            Body::Pong => None,
            Body::Notice(Notice::LinkTest(test)) => {
                if test.incarnation == self.node().incarnation {
                    lock(&self.0.process.peers).test(test);
                }
                None
            }
            Body::Notice(Notice::Invitation(invited)) => {
                lock(&self.0.process.inviters)
                    .extend((invited == self.node().incarnation).then_some(from));
                None
            }
            Body::Notice(Notice::Layout(_) | Notice::Patch(_)) if !self.reports_to(&from) => {
                self.warn_of(&from, "is not one of this node's coordinators");
                None
            }
            Body::Notice(Notice::Frame(mut frame)) if !opened.part.is_empty() => {
                (frame.worker, frame.partitions) = crate::frames::read_rows(opened.part)?;
                Some(Incoming::Notice(from, Notice::Frame(frame)))
            }
            Body::Notice(notice) => Some(Incoming::Notice(from, notice)),
            Body::Call(id, call) => Some(self.take_call(from, id, None, call)),
            Body::JointCall => {
                let Contents::Calls { id: parcel, .. } = opened.contents else {
                    return None;
                };
                let (id, call) = postcard::from_bytes(opened.part).ok()?;
                Some(self.take_call(from, id, Some(parcel), call))
            }
            Body::Inquiry(id) => {
                self.answer_inquiry(from, id);
                None
            }
            Body::Cancel(id) => {
                lock(&self.0.open_calls).remove(&(from, id));
                None
            }
            Body::Reply(id, reply) => {
                self.take_replies([(id, reply)]);
                None
            }
            Body::Replies(replies) => {
                self.take_replies(replies);
                None
            }
        }
    }

    fn take_call(&self, from: Address, id: u64, parcel: Option<u64>, call: Call) -> Incoming {
        lock(&self.0.open_calls).insert((from.clone(), id), Duration::ZERO);
        let caller = Caller {
            address: from,
            id,
            parcel,
            callee: self.clone(),
        };
        Incoming::Call(caller, call)
    }

    fn answer_inquiry(&self, from: Address, id: u64) {
        if let Some(silence) = lock(&self.0.open_calls).get_mut(&(from.clone(), id)) {
            return *silence = Duration::ZERO;
        }
        // If there is a real reply, it normally arrives first, and the caller ignores this refusal.
        self.gatherings().hurry(id, self);
        let name = &self.node().name;
        let lost = Reply::Refused(format!("a message to or from {name} was lost"));
        self.host().send(&from, self.encode(Body::Reply(id, lost)));
    }

    fn take_replies(&self, replies: impl IntoIterator<Item = (u64, Reply)>) {
        let mut calls = lock(&self.0.calls);
        for (id, reply) in replies {
            // A caller that has given up needs no answer.
            if let Some(caller) = calls.waiting.remove(&id) {
                let _ = caller.send(reply);
            }
        }
    }

    fn reports_to(&self, coordinator: &Address) -> bool {
        self.0.process.coordinators.contains(coordinator)
            || lock(&self.0.process.inviters).contains(coordinator)
    }

    /// Tells `worker` that this coordinator gets its heartbeats.
    pub fn invite(&self, worker: &Node) {
        let invitation = self.encode_notice(Notice::Invitation(worker.incarnation));
        self.host().send(&worker.address, invitation);
    }

    fn warn_of(&self, sender: &str, why: &str) {
        let mut warned_at = lock(&self.0.process.warned_at);
        if warned_at.is_none_or(|at| at.elapsed() >= timing::FOREIGN_CLUSTER_WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            tracing::warn!("refusing messages from {sender}, which {why}");
        }
    }

    /// Handles a message from outside the cluster. All are dropped except a worker's heartbeat and
    /// a coordinator's invitation, which are how a worker joins. An invitation is passed to the
    /// role only if the worker already belongs to another cluster.
    fn handle_foreign(&self, envelope: Envelope) -> Option<Incoming> {
        let (own, node, from) = (self.0.process.cluster.get(), self.node(), envelope.from);
        if own.and(envelope.cluster).is_some() {
            self.warn_of(&from, "belongs to another cluster");
        }
        match (envelope.body, node.role, own) {
            (Body::Notice(Notice::Heartbeats(beats)), Role::Coordinator, Some(_)) => {
                let first = beats.first().filter(|it| it.node.role == Role::Worker)?;
                self.invite(&first.node);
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

    /// Has the process write this [version](versions) of the messages, unless it writes a later one.
    pub fn speak(&self, version: u8) {
        if version > self.0.process.active_version.load(Relaxed) {
            self.0.process.active_version.store(version, Relaxed);
        }
    }

    pub(crate) fn encode(&self, body: Body) -> Bytes {
        let version = (self.0.process.active_version.load(Relaxed)).max(versions::OLDEST);
        versions::encode(
            version,
            &Envelope {
                cluster: self.0.process.cluster.get().copied(),
                from: self.node().address.clone(),
                body,
            },
        )
    }
}

/// A call that has been sent. If its caller stops waiting, the callee is told.
pub struct Waiting {
    endpoint: Endpoint,
    callee: Address,
    id: u64,
    receiver: oneshot::Receiver<Reply>,
}

impl Waiting {
    pub(crate) fn id(&self) -> u64 {
        self.id
    }

    /// Waits for the reply, and periodically asks the callee whether it still has the call. A lost
    /// message is thus noticed quickly, even when `time_limit` is long.
    pub async fn reply(mut self, time_limit: Duration) -> Reply {
        let (from, mut left) = (&self.callee, time_limit);
        loop {
            let wait = left.min(timing::INQUIRY_INTERVAL);
            left -= wait;
            match timeout(wait, &mut self.receiver).await {
                Ok(Ok(reply)) => return reply,
                Err(_) if !left.is_zero() => {
                    let inquiry = self.endpoint.encode(Body::Inquiry(self.id));
                    self.endpoint.host().send(from, inquiry);
                    self.endpoint.watch(from);
                }
                _ => return Reply::Refused(format!("{from} did not answer in {time_limit:?}")),
            }
        }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let unanswered = lock(&self.endpoint.0.calls).waiting.remove(&self.id);
        if unanswered.is_some() {
            let cancel = self.endpoint.encode(Body::Cancel(self.id));
            self.endpoint.host().send(&self.callee, cancel);
        }
    }
}

impl Reply {
    /// The error message for a reply that is not of the kind that the caller expected.
    pub fn into_error(self) -> String {
        match self {
            Self::Refused(why) => why,
            _ => "the reply was of the wrong kind".into(),
        }
    }
}
