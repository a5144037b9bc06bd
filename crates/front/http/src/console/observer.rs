//! Collects the cluster's status once on behalf of all consoles and metrics scrapers.
//!
//! Nothing runs while there are no requests. A request never waits long for the coordinator,
//! because the status matters most when the coordinator is down.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use skewproof_control::{Migration, ViewState, timing};
use skewproof_gateway::{Client, ClusterSummary, ErrorSource, StreamHealth, ViewSummary};
use skewproof_net::{NodeStatus, PlanStatus, Status, ViewStatus};
use tokio::sync::Mutex;

use super::connections::{self, LongRunning};
use super::errors::{ErrorWatch, ErrorsByView};
use skewproof_log::Damage;

const REUSED_FOR: Duration = Duration::from_millis(500);
const MAX_WAIT: Duration = Duration::from_secs(1);

pub struct Observer {
    pub(super) client: Client,
    errors: [ErrorWatch; 2],
    last: Mutex<Option<(Instant, Arc<Observation>)>>,
}

/// The cluster at one moment.
pub struct Observation {
    /// Seconds since the Unix epoch.
    pub time: f64,
    pub summary: ClusterSummary,
    /// Whether the leading coordinator answered. If not, `status` is empty.
    pub coordinated: bool,
    pub status: Status,
    pub streams: Vec<StreamHealth>,
    pub connections: Vec<LongRunning>,
    /// Each view's errors. They may be some seconds old, or minutes for the groups of a large view.
    pub errors: ErrorsByView,
}

impl Observer {
    pub fn new(client: Client) -> Self {
        let last = Mutex::default();
        let sources = [ErrorSource::Records, ErrorSource::Groups];
        let errors = sources.map(|source| ErrorWatch::new(client.clone(), source));
        Self {
            client,
            errors,
            last,
        }
    }

    pub async fn observe(&self) -> Arc<Observation> {
        let mut last = self.last.lock().await;
        if let Some((_, seen)) = last.as_ref().filter(|(at, _)| at.elapsed() < REUSED_FOR) {
            return seen.clone();
        }
        let status = self.client.status_and_streams(MAX_WAIT);
        let listed = tokio::time::timeout(MAX_WAIT, self.client.connections());
        let [of_records, of_groups] = self.errors.each_ref().map(ErrorWatch::latest);
        let ((status, streams), mut errors, of_groups, listed) =
            tokio::join!(status, of_records, of_groups, listed);
        for (view, more) in of_groups {
            errors.entry(view).or_default().extend(more);
        }
        let time = SystemTime::now().duration_since(UNIX_EPOCH);
        let time = time.unwrap_or_default().as_secs_f64();
        let seen = Arc::new(Observation {
            time,
            connections: connections::longest(listed.iter().flat_map(|it| it.iter()), time),
            summary: self.client.summary(),
            coordinated: status.is_some(),
            status: status.unwrap_or_default(),
            streams,
            errors,
        });
        *last = Some((Instant::now(), seen.clone()));
        seen
    }
}

impl Observation {
    /// How old a saved record can be and still be missing from a view that has all its cells, or from its subscribers' results.
    /// A view that has been left behind counts only if it is critical.
    ///
    /// It errs on the high side, because word of the workers' progress travels by heartbeat.
    pub fn staleness_seconds(&self) -> f64 {
        let lags = (self.heard_nodes()).filter_map(|node| Some(node.admission?.lag_seconds));
        let counted = self.summary.views.iter().filter(|view| {
            let left_behind_after = timing::LEFT_BEHIND_AFTER.as_secs_f64();
            let keeps_up = self
                .view(view)
                .is_some_and(|it| it.lag_seconds <= left_behind_after);
            view.options.is_critical() || (keeps_up && view.state == ViewState::Live)
        });
        let lags = lags.chain(counted.map(|view| self.subscribers_staleness_seconds(view)));
        let critical = (self.summary.views.iter()).filter(|it| it.options.is_critical());
        let lags = lags.chain(critical.filter_map(|it| Some(self.view(it)?.lag_seconds)));
        lags.fold(self.summary.applied_age_seconds, f64::max)
    }

    /// The age of the oldest results that a view's subscribers have, on any gateway. It is 0 if there are none.
    pub fn subscribers_staleness_seconds(&self, view: &ViewSummary) -> f64 {
        let all = self.heard_nodes().map(|node| &node.subscribers_staleness);
        let ages = all.filter_map(|it| it.get(&view.provider.id).copied());
        ages.fold(0.0, f64::max)
    }

    /// Silent nodes are left out, because what they reported last would never change.
    fn heard_nodes(&self) -> impl Iterator<Item = &NodeStatus> {
        (self.status.nodes.iter()).filter(|node| node.state != "silent")
    }

    /// The damaged copies of the log. This gateway's own are known even if no coordinator can read the log.
    pub fn damage(&self) -> Vec<Damage> {
        Damage::merge(self.status.damage.iter().chain(&self.summary.damage))
    }

    pub fn view(&self, view: &ViewSummary) -> Option<&ViewStatus> {
        self.status.views.get(&view.provider.id)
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
