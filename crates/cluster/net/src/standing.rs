//! How a node finds out where it stands in the cluster, and hands its work over before it stops.
//!
//! A node that is leaving says so in its heartbeats, and goes on working. The leader moves its duties
//! elsewhere (the coordinator's `departures.rs`). No answer depends on the hand-over, so a node that
//! gets no word, or waits too long, simply stops, and is then treated like any that has failed. But no
//! time is too long for a worker whose rows may be lost with it.

use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use skewproof_control::{Role, timing};
use tokio::time::{Instant, sleep};

use crate::{Call, Endpoint, Reply};

/// What the leader says of a process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// As in [`crate::NodeStatus::state`], or [`Self::ONLY_COPY`].
    pub state: String,
    /// Whether it is leaving, and the cluster would gain nothing from its staying any longer.
    pub may_stop: bool,
}

impl Standing {
    /// The state of a worker that is leaving, while its time limit does not run.
    pub const ONLY_COPY: &str = "draining, and may have the only good copy of some rows";
}

impl Endpoint {
    /// Asks the leader about this process. The answer also shows that its role is reading its messages.
    pub async fn standing(&self) -> Option<Standing> {
        let asks = self.coordinators().iter().map(|coordinator| {
            Box::pin(async move {
                let call = Call::Standing(self.node().clone());
                match self.call(coordinator, call, timing::STANDING_TIMEOUT).await {
                    Reply::Standing(standing) => Ok(standing),
                    _ => Err(()),
                }
            })
        });
        let asks = Some(Vec::from_iter(asks)).filter(|asks| !asks.is_empty())?;
        Some(select_ok(asks).await.ok()?.0)
    }

    /// Hands this process's work over, and returns when it should stop: with `true` if the leader said so.
    pub async fn leave(&self) -> bool {
        self.start_leaving();
        let limit = match self.node().role {
            Role::Coordinator => timing::LEAD_HANDED_OVER_WITHIN,
            Role::Gateway | Role::Router | Role::Worker => timing::WORK_HANDED_OVER_WITHIN,
        };
        let (mut began, mut answered, mut has_warned) = (Instant::now(), Instant::now(), false);
        while self.cluster().is_some()
            && began.elapsed() < limit
            && answered.elapsed() < timing::LEAVES_UNANSWERED_AFTER
        {
            match self.standing().await {
                Some(standing) if standing.may_stop => return true,
                Some(standing) if standing.state == Standing::ONLY_COPY => {
                    (began, answered) = (Instant::now(), Instant::now());
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "this worker may have the only good copy of some rows, so it stays until they are safe"
                        );
                    }
                }
                Some(_) => answered = Instant::now(),
                None => {}
            }
            sleep(timing::STANDING_INTERVAL).await;
        }
        false
    }
}
