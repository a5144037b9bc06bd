//! What the rest of a process may ask of the node that it runs: whether it is ready, and to leave.

use std::sync::{Arc, OnceLock};

use skewproof_control::timing;
use skewproof_gateway::Client;
use skewproof_net::Endpoint;

/// A handle on a process's node, which is empty until that has started. Clones share it.
#[derive(Clone, Default)]
pub struct Presence {
    pub(crate) endpoint: Arc<OnceLock<Endpoint>>,
    pub(crate) client: Arc<OnceLock<Client>>,
}

impl Presence {
    /// Whether the node is playing its part in the cluster, and if not, why.
    pub async fn readiness(&self) -> Result<(), String> {
        if let Some(client) = self.client.get() {
            return client.health();
        }
        let endpoint = self.endpoint.get().ok_or("this node is starting")?;
        let standing = endpoint.standing().await;
        match &*standing
            .ok_or("no leading coordinator answers this node")?
            .state
        {
            "up" | "standby" => Ok(()),
            state => Err(format!("this node is {state}")),
        }
    }

    /// Hands the node's work over, and returns when the process should end.
    pub async fn leave(&self) {
        let Some(endpoint) = self.endpoint.get() else {
            return;
        };
        tracing::info!("told to stop: handing over first, unless told again");
        if self.client.get().is_some() {
            endpoint.start_leaving();
            tokio::time::sleep(timing::CLIENTS_SENT_AWAY_OVER).await;
        } else if endpoint.leave().await {
            tracing::info!("stopping: the cluster has no more to take over");
        } else {
            tracing::info!("stopping without the leader's word");
        }
    }
}
