//! What one Alertmanager should have of a sink's alerts, and which of them are due to be sent. It does no I/O.
//!
//! **Invariant:** it has one entry for each set of labels, as Alertmanager does, so it never says two things of one alert.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::alerts::REPEAT_RESOLVED_MS;
use super::labels::Pairs;

pub const REPEAT_INTERVAL: Duration = Duration::from_secs(15);
/// Alertmanager resolves an alert by itself if it hears nothing of it for this long.
pub const VALID_MS: i64 = 300_000;
/// Alertmanager ignores a resolution that is dated in its future. A proxy's `Date` may be a little ahead of it.
const END_MARGIN_MS: i64 = 1000;
/// Past this many, resolutions are no longer repeated.
const MAX_RESOLVED: usize = 100_000;

/// One alert as Alertmanager takes it.
#[derive(Clone, Debug)]
pub struct Alert {
    /// What tells it from all others.
    pub labels: Pairs,
    /// What else is known of it.
    pub annotations: Pairs,
    /// When it fired, in milliseconds since 1970.
    pub starts_ms: i64,
    /// When it was resolved, or else when it will be unless it is sent again.
    pub ends_ms: i64,
}

/// The alerts that Alertmanager has as firing, by their labels. Those from the sink that asked have their annotations.
pub type Listing = BTreeMap<Pairs, Option<Pairs>>;

/// The JSON of all an alert's labels.
pub type Key = Arc<str>;

struct Entry {
    /// What its annotations were made of.
    source: Arc<str>,
    annotations: Pairs,
    /// For how long it had been firing when that was noted here.
    age_ms: i64,
    /// Each is dated once, by Alertmanager's clock.
    starts_ms: Option<i64>,
    ends_ms: Option<i64>,
    resolved_at: Option<Instant>,
    /// When Alertmanager is to hear of it again. `None` if it has yet to hear whether it fires.
    due: Option<Instant>,
}

#[derive(Default)]
pub struct Told(BTreeMap<Key, Entry>);

impl Told {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn is_firing(&self, key: &Key) -> bool {
        self.0.get(key).is_some_and(|it| it.resolved_at.is_none())
    }

    /// `describe` makes annotations of `source`. A change of these alone waits for the next repeat.
    pub fn fire(
        &mut self,
        key: &Key,
        source: &Arc<str>,
        age_ms: i64,
        describe: impl FnOnce() -> Pairs,
    ) {
        match self.0.get_mut(key).filter(|it| it.resolved_at.is_none()) {
            Some(known) if known.source != *source && known.due <= Some(Instant::now()) => {
                (known.source, known.annotations) = (source.clone(), describe());
            }
            Some(_) => {}
            None => {
                let entry = Entry {
                    source: source.clone(),
                    annotations: describe(),
                    age_ms,
                    starts_ms: None,
                    ends_ms: None,
                    resolved_at: None,
                    due: None,
                };
                self.0.insert(key.clone(), entry);
            }
        }
    }

    /// Takes on an alert that Alertmanager has from another gateway.
    pub fn adopt(&mut self, key: &Key, annotations: Pairs) {
        if !self.is_firing(key) {
            self.fire(key, &"".into(), 0, || annotations);
            self.put_off(std::slice::from_ref(key), Instant::now());
        }
    }

    pub fn resolve(&mut self, key: &Key) {
        if let Some(entry) = self.0.get_mut(key).filter(|it| it.resolved_at.is_none()) {
            (entry.resolved_at, entry.due) = (Some(Instant::now()), None);
        }
    }

    pub fn resolve_all_but(&mut self, firing: &BTreeSet<&Key>) {
        let ended =
            (self.0.iter()).filter(|(key, it)| it.resolved_at.is_none() && !firing.contains(key));
        for key in Vec::from_iter(ended.map(|(key, _)| key.clone())) {
            self.resolve(&key);
        }
    }

    /// Forgets the resolutions that have been repeated for long enough.
    pub fn forget_resolved(&mut self) {
        let mut kept = 0;
        self.0.retain(|_, it| {
            it.resolved_at.is_none_or(|at| {
                let is_recent = (at.elapsed().as_millis() as i64) < REPEAT_RESOLVED_MS;
                kept += usize::from(is_recent);
                is_recent && (kept <= MAX_RESOLVED || it.due.is_none())
            })
        });
    }

    /// Those to send by `now`, each with whether it is only a repeat. News comes first, and then what has waited longest.
    pub fn due(&self, now: Instant) -> Vec<(Key, bool)> {
        let mut due = Vec::from_iter(self.0.iter().filter(|(_, it)| it.due <= Some(now)));
        due.sort_by_key(|(_, it)| it.due);
        Vec::from_iter((due.into_iter()).map(|(key, it)| (key.clone(), it.due.is_some())))
    }

    pub fn put_off(&mut self, keys: &[Key], until: Instant) {
        for key in keys {
            (self.0.get_mut(key).into_iter()).for_each(|it| it.due = Some(until));
        }
    }

    /// Makes all due, since Alertmanager may have none of them.
    pub fn repeat_all(&mut self, now: Instant) {
        (self.0.values_mut()).for_each(|it| it.due = it.due.min(Some(now)));
    }

    /// About how much it takes to send one.
    pub fn bytes(&self, key: &Key) -> usize {
        let annotations = self.0.get(key).into_iter().flat_map(|it| &it.annotations);
        annotations.fold(key.len(), |sum, (name, text)| sum + name.len() + text.len())
    }

    /// What to send of one, if Alertmanager's clock says at least `now_ms`. If it fires, that holds for `valid_ms`.
    pub fn alert(&mut self, key: &Key, now_ms: i64, valid_ms: i64) -> Option<Alert> {
        let entry = self.0.get_mut(key)?;
        let past_ms = now_ms - END_MARGIN_MS;
        let ends_ms = match entry.resolved_at {
            Some(_) => past_ms.min(*entry.ends_ms.get_or_insert(past_ms)),
            None => now_ms + valid_ms,
        };
        let starts_ms = *entry.starts_ms.get_or_insert(now_ms - entry.age_ms);
        Some(Alert {
            labels: serde_json::from_str(key).ok()?,
            annotations: entry.annotations.clone(),
            starts_ms: starts_ms.min(now_ms.min(ends_ms) - 1),
            ends_ms,
        })
    }
}
