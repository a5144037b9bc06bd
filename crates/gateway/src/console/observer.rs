//! Looks at the cluster for any number of consoles and scrapers, at the cost of one.
//!
//! Nothing runs while nobody asks. An answer never waits long for the coordinator, because it is
//! wanted most when the coordinator is gone.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use skewproof_cluster::{Client, Migration, PlanStatus, Status, Vitals};
use tokio::sync::Mutex;

const REUSED_FOR: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Observer {
    client: Client,
    last: Mutex<Option<(Instant, Arc<Observation>)>>,
}

/// The cluster at one moment.
pub struct Observation {
    /// Seconds since the Unix epoch.
    pub time: f64,
    pub vitals: Vitals,
    /// Whether the leading coordinator answered. If not, `status` is empty.
    pub coordinated: bool,
    pub status: Status,
}

impl Observer {
    pub fn new(client: Client) -> Self {
        let last = Mutex::default();
        Self { client, last }
    }

    pub async fn observe(&self) -> Arc<Observation> {
        let mut last = self.last.lock().await;
        if let Some((_, seen)) = last.as_ref().filter(|(at, _)| at.elapsed() < REUSED_FOR) {
            return seen.clone();
        }
        let status = tokio::time::timeout(PATIENCE, self.client.status()).await;
        let status = status.ok().and_then(Result::ok);
        let time = SystemTime::now().duration_since(UNIX_EPOCH);
        let seen = Arc::new(Observation {
            time: time.unwrap_or_default().as_secs_f64(),
            vitals: self.client.vitals(),
            coordinated: status.is_some(),
            status: status.unwrap_or_default(),
        });
        *last = Some((Instant::now(), seen.clone()));
        seen
    }
}

impl Observation {
    /// How old a saved record can be and still be missing from a view that has all its cells.
    ///
    /// It errs on the high side, because word of the workers' progress travels by heartbeat.
    pub fn staleness_seconds(&self) -> f64 {
        // A silent gateway's last word would never change.
        let heard = self
            .status
            .nodes
            .iter()
            .filter(|node| node.state != "silent");
        let lags = heard.filter_map(|node| Some(node.admission?.lag_seconds));
        lags.fold(self.vitals.applied_age_seconds, f64::max)
    }

    pub fn plan(&self, view: &str) -> Option<&PlanStatus> {
        self.status.plans.iter().find(|plan| plan.view == view)
    }

    /// Newest first.
    pub fn migrations<'a>(&'a self, view: &'a str) -> impl Iterator<Item = &'a Migration> {
        let all = self.status.migrations.iter().rev();
        all.filter(move |migration| migration.view == view)
    }
}
