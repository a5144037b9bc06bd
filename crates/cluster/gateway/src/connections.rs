//! The SQL connections of every gateway, so that any of them can list, cancel and end the others.
//!
//! Each gateway knows only its own. To list them all, it asks the other gateways that the leader has
//! heard from. A gateway that does not answer is left out, and so are all the others if the leader
//! does not answer: an operator needs this list most when something is wrong.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};

use futures::future::join_all;
use skewproof_control::{Role, timing};
use skewproof_net::{Activity, Call, Reply, Signal, lock};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Client;

/// This gateway's open connections, by their numbers.
#[derive(Clone, Default)]
pub(crate) struct Connections(Arc<Mutex<BTreeMap<i32, Arc<Open>>>>);

struct Open {
    secret: i32,
    activity: Mutex<Activity>,
    cancel: Notify,
    terminate: Notify,
}

/// A connection's entry in the list, which is removed when this is dropped.
pub struct Registration {
    connections: Connections,
    pid: i32,
    open: Arc<Open>,
}

impl Connections {
    /// Answers another gateway.
    pub fn answer(&self, call: &Call) -> Reply {
        match *call {
            Call::Connections => Reply::Connections(self.list()),
            Call::Signal(pid, signal) => Reply::Signalled(self.signal(pid, signal)),
            _ => Reply::Refused("a gateway does not answer this call".into()),
        }
    }

    fn list(&self) -> Vec<Activity> {
        let open: Vec<_> = lock(&self.0).values().cloned().collect();
        (open.iter().map(|open| lock(&open.activity).clone())).collect()
    }

    fn signal(&self, pid: i32, signal: Signal) -> bool {
        let Some(open) = lock(&self.0).get(&pid).cloned() else {
            return false;
        };
        match signal {
            // Unlike `notify_one`, this leaves nothing behind that could cancel a later statement.
            Signal::Cancel => open.cancel.notify_waiters(),
            Signal::Terminate => open.terminate.notify_one(),
        }
        true
    }
}

impl Registration {
    /// The connection's number.
    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// What the list says of it.
    pub fn activity(&self) -> MutexGuard<'_, Activity> {
        lock(&self.open.activity)
    }

    /// Returns when the statement that is running now is cancelled.
    pub async fn cancelled(&self) {
        self.open.cancel.notified().await
    }

    /// Returns once the connection has been told to close.
    pub async fn terminated(&self) {
        self.open.terminate.notified().await
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        lock(&self.connections.0).remove(&self.pid);
    }
}

impl Client {
    /// Lists a new connection, unless its number is taken. Whoever knows `secret` may cancel its
    /// statements.
    pub fn register(&self, activity: Activity, secret: i32) -> Option<Registration> {
        let (pid, connections) = (activity.pid, self.0.connections.clone());
        let open = Arc::new(Open {
            secret,
            activity: Mutex::new(Activity {
                gateway: self.0.endpoint.node().name.clone(),
                ..activity
            }),
            cancel: Notify::new(),
            terminate: Notify::new(),
        });
        match lock(&connections.0).entry(pid) {
            Entry::Vacant(entry) => entry.insert(open.clone()),
            Entry::Occupied(_) => return None,
        };
        Some(Registration {
            connections,
            pid,
            open,
        })
    }

    /// Cancels the statement of one of this gateway's connections, if `secret` is that connection's.
    pub fn cancel_by_secret(&self, pid: i32, secret: i32) {
        let open = lock(&self.0.connections.0).get(&pid).cloned();
        if let Some(open) = open.filter(|open| open.secret == secret) {
            open.cancel.notify_waiters();
        }
    }

    /// The connections of every gateway that answers.
    pub async fn connections(&self) -> ConnectionList {
        let own = &self.0.endpoint.node().address;
        let status = timeout(timing::GATEWAY_CALL_DEADLINE, self.status()).await;
        let nodes = status.into_iter().flatten().flat_map(|status| status.nodes);
        let others = nodes.filter(|node| {
            node.role == Role::Gateway.name() && node.state != "silent" && *node.address != **own
        });
        let lists = others.map(async |node| {
            let list = match self.call_gateway(&node.address, Call::Connections).await {
                Reply::Connections(list) => list,
                _ => Vec::new(),
            };
            (Some(node.address), list)
        });
        let mut gateways = join_all(lists).await;
        gateways.push((None, self.0.connections.list()));
        ConnectionList {
            client: self.clone(),
            gateways,
        }
    }

    async fn call_gateway(&self, address: &str, call: Call) -> Reply {
        let endpoint = &self.0.endpoint;
        (endpoint.call(address, call, timing::GATEWAY_CALL_DEADLINE)).await
    }
}

/// The connections of the cluster at one moment.
pub struct ConnectionList {
    client: Client,
    /// Each gateway's address, or `None` for this one, and its connections in the order of their numbers.
    gateways: Vec<(Option<String>, Vec<Activity>)>,
}

impl ConnectionList {
    /// Every connection.
    pub fn iter(&self) -> impl Iterator<Item = &Activity> {
        self.gateways.iter().flat_map(|(_, list)| list)
    }

    /// The connection with this number.
    pub fn get(&self, pid: i32) -> Option<&Activity> {
        self.find(pid).map(|(_, activity)| activity)
    }

    /// Signals a connection, and says whether it was still open.
    pub async fn signal(&self, pid: i32, signal: Signal) -> bool {
        match self.find(pid) {
            None => false,
            Some((None, _)) => self.client.0.connections.signal(pid, signal),
            Some((Some(address), _)) => {
                let reply = self.client.call_gateway(address, Call::Signal(pid, signal));
                matches!(reply.await, Reply::Signalled(true))
            }
        }
    }

    fn find(&self, pid: i32) -> Option<(Option<&str>, &Activity)> {
        self.gateways.iter().find_map(|(address, list)| {
            let position = list.binary_search_by_key(&pid, |it| it.pid).ok()?;
            Some((address.as_deref(), &list[position]))
        })
    }
}
