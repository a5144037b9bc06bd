//! Measures how old the results are that this gateway's subscribers have been given.
//!
//! Workers may have applied a version long before its round has been answered, so their progress does not tell.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use skewproof_control::ViewId;

/// Stands for the time of a lane that has no subscriber.
const NOBODY_WAITS: i64 = i64::MAX;
/// A heartbeat names only this many views, the stalest.
const MAX_VIEWS: usize = 64;

/// The lanes whose subscribers want every version at once.
#[derive(Default)]
pub struct Staleness(Mutex<Vec<(ViewId, Weak<AtomicI64>)>>);

/// The time of the version that one lane published last. The lane counts until this is dropped. A default one never does.
#[derive(Default)]
pub struct Published(Arc<AtomicI64>);

impl Published {
    pub fn set(&self, time_micros: Option<i64>) {
        self.0.store(time_micros.unwrap_or(NOBODY_WAITS), Relaxed);
    }
}

impl Staleness {
    pub fn add_lane(&self, view: ViewId) -> Published {
        let time = Arc::new(AtomicI64::new(NOBODY_WAITS));
        let mut lanes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        lanes.push((view, Arc::downgrade(&time)));
        Published(time)
    }

    /// For each view that has subscribers, the age in seconds of what its slowest lane published last.
    pub fn by_view(&self, now_micros: i64) -> BTreeMap<ViewId, f64> {
        let mut times = Vec::new();
        let mut lanes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        lanes.retain(|(view, lane)| {
            let time = lane.upgrade().map(|it| it.load(Relaxed));
            times.extend(time.filter(|it| *it != NOBODY_WAITS).map(|it| (it, *view)));
            time.is_some()
        });
        times.sort_unstable();
        let mut ages = BTreeMap::new();
        for (time, view) in times {
            let age = now_micros.saturating_sub(time).max(0) as f64 / 1e6;
            ages.entry(view).or_insert(age);
            if ages.len() == MAX_VIEWS {
                break;
            }
        }
        ages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_is_as_stale_as_its_slowest_lane_that_has_subscribers() {
        let staleness = Staleness::default();
        let [shared, apart, idle] = [1, 1, 2].map(|view| staleness.add_lane(view));
        shared.set(Some(9_000_000));
        apart.set(Some(6_000_000));
        idle.set(None);
        assert_eq!(staleness.by_view(10_000_000), [(1, 4.0)].into());
        drop(apart);
        assert_eq!(staleness.by_view(10_000_000), [(1, 1.0)].into());
    }
}
